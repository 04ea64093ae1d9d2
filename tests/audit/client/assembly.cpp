// The collectives that the other programs leave out: long runs of short allreduces, and exchanges
// across an intercommunicator, along the edges of a graph, and through a file.
#include <algorithm>
#include <cinttypes>
#include <numeric>

#include "buffer.h"
#include "programs.h"
#include "record.h"
#include "sums.h"
#include "world.h"

namespace audit {
namespace {

constexpr int kShortSums = 40;
constexpr int kBlockLengths[] = {1, 300, 5000, 33'000, 70'001};
constexpr int kLongestBlock = std::ranges::max(kBlockLengths);
constexpr int kLongestFileOfOneRank = 4 * kMiB;

// One block of equal length to each of some ranks and from each of others, all of them recorded.
class Blocks {
 public:
  Blocks(const char* name, int step, const std::vector<int>& destinations, std::vector<int> sources,
         int longest = kLongestBlock)
      : length(
            std::min(longest, kBlockLengths[scramble(step, name[0]) % std::size(kBlockLengths)])),
        in(sources.size() * length),
        name_(name),
        sources_(std::move(sources)) {
    for (const int to : destinations) {
      const uint64_t seed = scramble(step, world.rank, to);
      const Bytes block = make_payload(length, seed, seed);
      out.insert(out.end(), block.begin(), block.end());
      record("send %s %d 0 -1 %d %" PRIx64, name_, to, length, digest(block));
    }
  }

  void record_arrivals() const {
    for (auto first = in.begin(); const int source : sources_) {
      const Bytes block(first, first + length);
      record("block %s %d 0 -1 %d %" PRIx64, name_, source, length, digest(block));
      first += length;
    }
  }

  const int length;
  Bytes out;
  Bytes in;

 private:
  const char* name_;
  std::vector<int> sources_;
};

bool is_on_small_side(int rank) { return rank % 3 == 0; }

class Assembly {
 public:
  explicit Assembly(bool shares_files);
  void run(int step);

 private:
  void sum_in_a_row(MPI_Comm group, int step);
  void cross_sides(int step);
  void follow_edges(int step);
  void transpose_through_file(int step);

  MPI_Comm uneven_ = MPI_COMM_NULL;  // has fewer ranks on some machines than on others
  MPI_Comm side_ = MPI_COMM_NULL;
  MPI_Comm both_sides_ = MPI_COMM_NULL;
  MPI_Comm graph_ = MPI_COMM_NULL;
  MPI_File file_ = MPI_FILE_NULL;
  int longest_in_file_ = kLongestBlock;
  std::vector<int> everyone_ = std::vector<int>(world.size);
  std::vector<int> other_side_;
  std::vector<int> ahead_;
  std::vector<int> behind_;
};

Assembly::Assembly(bool shares_files) {
  std::iota(everyone_.begin(), everyone_.end(), 0);
  CHECKED(MPI_Comm_split, MPI_COMM_WORLD, world.rank % 5 == 1, 0, &uneven_);

  const bool own_side = is_on_small_side(world.rank);
  std::ranges::copy_if(everyone_, std::back_inserter(other_side_),
                       [&](int rank) { return is_on_small_side(rank) != own_side; });
  CHECKED(MPI_Comm_split, MPI_COMM_WORLD, own_side, 0, &side_);
  CHECKED(MPI_Intercomm_create, side_, 0, MPI_COMM_WORLD, other_side_[0], 0, &both_sides_);

  for (const int distance : {1, 3, 4, 7}) {
    ahead_.push_back((world.rank + distance) % world.size);
    behind_.push_back((world.rank + world.size - distance) % world.size);
  }
  const std::vector<int> weights(ahead_.size(), 1);
  CHECKED(MPI_Dist_graph_create_adjacent, MPI_COMM_WORLD, behind_.size(), behind_.data(),
          weights.data(), ahead_.size(), ahead_.data(), weights.data(), MPI_INFO_NULL, 0, &graph_);

  // Without these hints each rank would read and write for itself, and no message would be sent.
  MPI_Info hints;
  MPI_Info_create(&hints);
  MPI_Info_set(hints, "romio_cb_read", "enable");
  MPI_Info_set(hints, "romio_cb_write", "enable");
  MPI_Info_set(hints, "cb_buffer_size", "500000");
  if (!shares_files) {
    // The one rank that reads and writes for all others is then the only one to open the file.
    MPI_Info_set(hints, "cb_nodes", "1");
    MPI_Info_set(hints, "romio_no_indep_rw", "true");
    longest_in_file_ = kLongestFileOfOneRank / world.size / world.size;
  }
  CHECKED(MPI_File_open, MPI_COMM_WORLD, path_in_folder("../matrix").c_str(),
          MPI_MODE_CREATE | MPI_MODE_RDWR, hints, &file_);
  MPI_Info_free(&hints);
}

// On three or four machines, up to three ranks of each share the exchange of a short allreduce.
// Four are pending at once, so that the packets of one can be mistaken for another's.
void Assembly::sum_in_a_row(MPI_Comm group, int step) {
  constexpr int kAtOnce = 4;
  int size = 0;
  MPI_Comm_size(group, &size);
  for (int first = step * kShortSums; first < (step + 1) * kShortSums; first += kAtOnce) {
    std::vector<double> sums[kAtOnce];
    MPI_Request requests[kAtOnce - 1];
    for (int i = 0; i < kAtOnce; ++i) {
      sums[i] = operands(group, first + i, kPeriod << scramble(first, i) % 6);
      if (i < kAtOnce - 1) {
        CHECKED(MPI_Iallreduce, MPI_IN_PLACE, sums[i].data(), sums[i].size(), MPI_DOUBLE, MPI_SUM,
                group, &requests[i]);
      } else {
        CHECKED(MPI_Allreduce, MPI_IN_PLACE, sums[i].data(), sums[i].size(), MPI_DOUBLE, MPI_SUM,
                group);
      }
    }
    for (MPI_Request& request : requests) CHECKED(MPI_Wait, &request, MPI_STATUS_IGNORE);
    for (int i = 0; i < kAtOnce; ++i) record_sums(first + i, size, sums[i], sums[i].size());
  }
  subtract(group, step * 5);  // an allreduce whose operands cannot be swapped
}

void Assembly::cross_sides(int step) {
  Blocks blocks("sides", step, other_side_, other_side_);
  CHECKED(MPI_Alltoall, blocks.out.data(), blocks.length, MPI_BYTE, blocks.in.data(), blocks.length,
          MPI_BYTE, both_sides_);
  blocks.record_arrivals();

  const std::vector<double> mine = operands(side_, step, step % 3 ? kPeriod : 5000 * kPeriod);
  std::vector<double> theirs(mine.size());
  CHECKED(MPI_Allreduce, mine.data(), theirs.data(), mine.size(), MPI_DOUBLE, MPI_SUM, both_sides_);
  record_sums(step, other_side_.size(), theirs, theirs.size());
}

void Assembly::follow_edges(int step) {
  Blocks blocks("edges", step, ahead_, behind_);
  MPI_Request request;
  CHECKED(MPI_Ineighbor_alltoall, blocks.out.data(), blocks.length, MPI_BYTE, blocks.in.data(),
          blocks.length, MPI_BYTE, graph_, &request);
  cross_sides(step);
  CHECKED(MPI_Wait, &request, MPI_STATUS_IGNORE);
  blocks.record_arrivals();
}

// Each rank writes a column of blocks and reads a row. On the file system of one host, a barrier
// between the two is enough.
void Assembly::transpose_through_file(int step) {
  Blocks blocks("file", step, everyone_, everyone_, longest_in_file_);
  const int row = world.size * blocks.length;
  MPI_Datatype column;
  MPI_Type_vector(world.size, blocks.length, row, MPI_BYTE, &column);
  MPI_Type_commit(&column);
  CHECKED(MPI_File_set_view, file_, world.rank * blocks.length, MPI_BYTE, column, "native",
          MPI_INFO_NULL);
  MPI_Type_free(&column);
  if (step % 2) {
    CHECKED(MPI_File_write_all, file_, blocks.out.data(), row, MPI_BYTE, MPI_STATUS_IGNORE);
  } else {
    MPI_Request request;
    CHECKED(MPI_File_iwrite_all, file_, blocks.out.data(), row, MPI_BYTE, &request);
    CHECKED(MPI_Wait, &request, MPI_STATUS_IGNORE);
  }
  CHECKED(MPI_Barrier, MPI_COMM_WORLD);
  CHECKED(MPI_File_set_view, file_, world.rank * row, MPI_BYTE, MPI_BYTE, "native", MPI_INFO_NULL);
  CHECKED(MPI_File_read_all, file_, blocks.in.data(), row, MPI_BYTE, MPI_STATUS_IGNORE);
  blocks.record_arrivals();
}

void Assembly::run(int step) {
  sum_in_a_row(MPI_COMM_WORLD, step);
  sum_in_a_row(uneven_, step);
  follow_edges(step);
  transpose_through_file(step);
}

}  // namespace

Sideline make_assembly() {
  return [assembly = new Assembly(/*shares_files=*/true)](int step) { assembly->run(step); };
}

Sideline make_assembly_apart() {
  return [assembly = new Assembly(/*shares_files=*/false)](int step) { assembly->run(step); };
}

}  // namespace audit
