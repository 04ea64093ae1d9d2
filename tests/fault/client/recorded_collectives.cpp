#include "recorded_collectives.h"

#include <bit>
#include <cmath>
#include <numeric>

namespace sluice_test {
namespace {

constexpr int kBlock = 6000;  // bytes, and so sent eagerly
constexpr int kTerms = 500;
constexpr int kFirstTag = 32;  // in the record alone, to tell the calls apart

int WaitIfStarted(int code, MPI_Request& request) {
  return code == MPI_SUCCESS ? MPI_Wait(&request, MPI_STATUS_IGNORE) : code;
}

}  // namespace

RecordedCollectives::RecordedCollectives(RecordedMpi& mpi, MPI_Comm comm,
                                         const std::string& file_name)
    : mpi_(mpi), comm_(comm), terms_(kTerms), sums_(kTerms) {
  MPI_Comm_rank(comm, &rank_);
  MPI_Comm_size(comm, &size_);
  const int world_rank = mpi.rank();
  members_.resize(size_);
  MPI_Allgather(&world_rank, 1, MPI_INT, members_.data(), 1, MPI_INT, comm);
  sent_.resize(size_ * kBlock);
  received_.resize(size_ * kBlock);

  MPI_Comm side;
  MPI_Comm_split(comm, rank_ % 2, 0, &side);
  MPI_Intercomm_create(side, 0, comm, 1 - rank_ % 2, 0, &inter_);
  for (int rank = 1 - rank_ % 2; rank < size_; rank += 2) other_side_.push_back(members_[rank]);

  std::vector<int> everyone(size_);
  std::iota(everyone.begin(), everyone.end(), 0);
  const std::vector<int> weights(size_, 1);
  MPI_Dist_graph_create_adjacent(comm, size_, everyone.data(), weights.data(), size_,
                                 everyone.data(), weights.data(), MPI_INFO_NULL, 0, &graph_);

  MPI_Alltoall_init(sent_.data(), kBlock, MPI_BYTE, received_.data(), kBlock, MPI_BYTE, comm,
                    MPI_INFO_NULL, &persistent_);
  OpenFile(file_name);
}

// The file is a matrix of blocks, in which a rank writes its column and reads its row. The hints
// make four ranks do that for all, in several rounds.
void RecordedCollectives::OpenFile(const std::string& name) {
  MPI_Info hints;
  MPI_Info_create(&hints);
  MPI_Info_set(hints, "romio_cb_read", "enable");
  MPI_Info_set(hints, "romio_cb_write", "enable");
  MPI_Info_set(hints, "cb_config_list", "*:4");
  MPI_Info_set(hints, "cb_buffer_size", "200000");
  MPI_File_open(comm_, name.c_str(), MPI_MODE_CREATE | MPI_MODE_RDWR, hints, &writer_);
  MPI_File_open(comm_, name.c_str(), MPI_MODE_RDONLY, hints, &reader_);
  MPI_Info_free(&hints);

  MPI_Datatype column;
  MPI_Type_vector(size_, kBlock, size_ * kBlock, MPI_BYTE, &column);
  MPI_Type_commit(&column);
  MPI_File_set_view(writer_, rank_ * kBlock, MPI_BYTE, column, "native", MPI_INFO_NULL);
  MPI_Type_free(&column);
}

void RecordedCollectives::Run(Call call) {
  if (call == Call::kInterAllreduce) return SumOfOtherSide();
  const std::vector<int>& peers = call == Call::kInterAlltoall ? other_side_ : members_;
  const int tag = kFirstTag + static_cast<int>(call);
  for (std::size_t i = 0; i < peers.size(); ++i) {
    std::ranges::copy(mpi_.Prepare(peers[i], tag, kBlock), &sent_[i * kBlock]);
  }
  mpi_.Invoke(call, [&] { return Exchange(call); });
  for (std::size_t i = 0; i < peers.size(); ++i) {
    mpi_.NoteArrival(peers[i], tag, std::span(received_).subspan(i * kBlock, kBlock));
  }
}

// The sums' bits depend on the order of adding. They go into the step's own sum, which the checker
// compares with that of a calm run.
void RecordedCollectives::SumOfOtherSide() {
  for (int i = 0; i < kTerms; ++i) {
    const std::uint64_t bits = Scramble(mpi_.received_fingerprint(), rank_, i);
    terms_[i] = std::ldexp(static_cast<double>(bits >> 11), static_cast<int>(bits % 8));
  }
  mpi_.Invoke(Call::kInterAllreduce, [&] { return Exchange(Call::kInterAllreduce); });
  for (int i = 0; i < kTerms; ++i) mpi_.NoteResult(std::bit_cast<std::uint64_t>(sums_[i]) + i);
}

int RecordedCollectives::Exchange(Call call) {
  unsigned char *out = sent_.data(), *in = received_.data();
  switch (call) {
    case Call::kInterAlltoall:
      return MPI_Alltoall(out, kBlock, MPI_BYTE, in, kBlock, MPI_BYTE, inter_);
    case Call::kInterAllreduce:
      return MPI_Allreduce(terms_.data(), sums_.data(), kTerms, MPI_DOUBLE, MPI_SUM, inter_);
    case Call::kNeighborAlltoall:
      return MPI_Neighbor_alltoall(out, kBlock, MPI_BYTE, in, kBlock, MPI_BYTE, graph_);
    case Call::kPersistentAlltoall:
      return WaitIfStarted(MPI_Start(&persistent_), persistent_);
    case Call::kLargeCountAlltoall: {
      const std::vector<MPI_Count> counts(size_, kBlock);
      std::vector<MPI_Aint> places(size_);
      std::exclusive_scan(counts.begin(), counts.end(), places.begin(), MPI_Aint{0});
      return MPI_Alltoallv_c(out, counts.data(), places.data(), MPI_BYTE, in, counts.data(),
                             places.data(), MPI_BYTE, comm_);
    }
    default:
      return ExchangeThroughFile(call == Call::kFileCollective);
  }
}

// The barriers keep one rank's reads from another's writes, which is enough on a local file system.
int RecordedCollectives::ExchangeThroughFile(bool is_blocking) {
  const int bytes = size_ * kBlock;
  const MPI_Offset row = MPI_Offset{rank_} * bytes;
  unsigned char *out = sent_.data(), *in = received_.data();
  MPI_Request request;
  int code = is_blocking
                 ? MPI_File_write_at_all(writer_, 0, out, bytes, MPI_BYTE, MPI_STATUS_IGNORE)
                 : WaitIfStarted(MPI_File_iwrite_at_all(writer_, 0, out, bytes, MPI_BYTE, &request),
                                 request);
  if (code == MPI_SUCCESS) code = MPI_Barrier(comm_);
  if (code != MPI_SUCCESS) return code;
  code = is_blocking
             ? MPI_File_read_at_all(reader_, row, in, bytes, MPI_BYTE, MPI_STATUS_IGNORE)
             : WaitIfStarted(MPI_File_iread_at_all(reader_, row, in, bytes, MPI_BYTE, &request),
                             request);
  return code == MPI_SUCCESS ? MPI_Barrier(comm_) : code;
}

void RecordedCollectives::Close() {
  for (MPI_File* file : {&writer_, &reader_}) {
    mpi_.Invoke(Call::kFileClose, [&] { return MPI_File_close(file); });
  }
}

void RecordedCollectives::CallEverything() {
  for (const Call call : kCollectives) mpi_.Invoke(call, [&] { return Exchange(call); });
  Close();
}

}  // namespace sluice_test
