// Preloaded into a rank, between libfabric and the verbs library. A cut cable raises no error in
// the time that a test can wait, so this makes the device itself fail, in the way that SABOTAGE
// names. It also aborts the rank if the device is given more access than Sluice promises.
#include <dlfcn.h>
#include <infiniband/verbs.h>
#include <mpi.h>
#include <rdma/rdma_cma.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <mutex>
#include <set>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#undef ibv_reg_mr

namespace {

using Range = std::span<const char>;

constexpr int kOperationsForEachFault = 20;

std::mutex mutex;
std::map<const ibv_mr*, Range> readable;  // by other machines
std::map<MPI_Request, Range> sends;
std::set<rdma_cm_id*> dialled;
decltype(ibv_context_ops::post_send) real_post = nullptr;
long reads_posted = 0;

// Sluice loads these libraries privately, so RTLD_NEXT would not find them.
template <class Function>
Function* original(Function*, const char* library, const char* name) {
  return reinterpret_cast<Function*>(dlsym(dlopen(library, RTLD_LAZY), name));
}
#define VERBS(name) original(name, "libibverbs.so.1", #name)
#define CONNECTION_MANAGER(name) original(name, "librdmacm.so.1", #name)

void require(bool holds, const char* complaint) {
  if (holds) return;
  std::fprintf(stderr, "the saboteur saw that %s\n", complaint);
  std::abort();
}

bool is_time_for(std::string_view fault) {
  static int operations = 0;
  const char* const wanted = std::getenv("SABOTAGE");
  if (!wanted || fault != wanted || ++operations % kOperationsForEachFault != 0) return false;
  std::fprintf(stderr, "sabotage: %s\n", wanted);
  return true;
}

// One rank gets the signal, once, while it has a piece exposed.
void maybe_signal(std::string_view fault, int signal) {
  static bool has_signalled = false;
  if (std::string_view(std::getenv("PMI_RANK")) != "3" || has_signalled) return;
  has_signalled = is_time_for(fault);
  if (has_signalled) std::raise(signal);
}

int post_and_maybe_reset(ibv_qp* queue, ibv_send_wr* work, ibv_send_wr** refused) {
  const std::scoped_lock lock(mutex);
  const int result = real_post(queue, work, refused);
  if (work->opcode != IBV_WR_RDMA_READ) return result;
  ++reads_posted;
  if (!is_time_for("reset")) return result;
  for (rdma_cm_id* connection : dialled) {
    if (connection->qp == queue) CONNECTION_MANAGER(rdma_disconnect)(connection);
  }
  return result;
}

void forget(rdma_cm_id* connection) {
  const std::scoped_lock lock(mutex);
  dialled.erase(connection);
}

}  // namespace

extern "C" {

long saboteur_reads_posted() {
  const std::scoped_lock lock(mutex);
  return reads_posted;
}

ibv_mr* ibv_reg_mr_iova2(ibv_pd* domain, void* start, size_t bytes, uint64_t address,
                         unsigned access) {
  static const auto real = VERBS(ibv_reg_mr_iova2);
  require(!(access & (IBV_ACCESS_REMOTE_WRITE | IBV_ACCESS_REMOTE_ATOMIC)),
          "other machines could write to this rank's memory");
  if (!(access & IBV_ACCESS_REMOTE_READ)) return real(domain, start, bytes, address, access);

  const std::scoped_lock lock(mutex);
  if (is_time_for("refusal")) return errno = ENOMEM, nullptr;
  if (is_time_for("wrong-bytes")) {
    // A region must lie at the same offset in its page as the address by which it is read.
    constexpr std::size_t kPage = 4096;
    alignas(kPage) static char zeros[(1 << 20) + kPage];
    require(bytes + kPage <= sizeof zeros, "a piece is larger than this library expects");
    start = zeros + address % kPage;
  }
  ibv_mr* const region = real(domain, start, bytes, address, access);
  if (!region) return nullptr;
  if (is_time_for("wrong-key")) region->rkey ^= 1;
  maybe_signal("pause", SIGSTOP);
  maybe_signal("kill", SIGKILL);
  readable[region] = {static_cast<const char*>(start), bytes};
  return region;
}

ibv_mr* ibv_reg_mr(ibv_pd* domain, void* start, size_t bytes, int access) {
  return ibv_reg_mr_iova2(domain, start, bytes, reinterpret_cast<uintptr_t>(start), access);
}

int ibv_dereg_mr(ibv_mr* region) {
  static const auto real = VERBS(ibv_dereg_mr);
  const std::scoped_lock lock(mutex);
  readable.erase(region);
  return real(region);
}

int rdma_connect(rdma_cm_id* connection, rdma_conn_param* parameters) {
  const std::scoped_lock lock(mutex);
  dialled.insert(connection);
  // ibv_post_send() is inline, and calls through this table.
  auto& post = connection->verbs->ops.post_send;
  if (post != post_and_maybe_reset) real_post = std::exchange(post, post_and_maybe_reset);
  return CONNECTION_MANAGER(rdma_connect)(connection, parameters);
}

int rdma_destroy_id(rdma_cm_id* connection) {
  forget(connection);
  return CONNECTION_MANAGER(rdma_destroy_id)(connection);
}

void rdma_destroy_ep(rdma_cm_id* connection) {
  forget(connection);
  CONNECTION_MANAGER(rdma_destroy_ep)(connection);
}

int MPI_Isend(const void* buffer, int count, MPI_Datatype type, int to, int tag, MPI_Comm comm,
              MPI_Request* request) {
  const int result = PMPI_Isend(buffer, count, type, to, tag, comm, request);
  const std::scoped_lock lock(mutex);
  sends[*request] = {static_cast<const char*>(buffer), static_cast<std::size_t>(count)};  // bytes
  return result;
}

int MPI_Waitall(int count, MPI_Request* requests, MPI_Status* statuses) {
  const std::vector<MPI_Request> awaited(requests, requests + count);
  const int result = PMPI_Waitall(count, requests, statuses);
  const std::scoped_lock lock(mutex);
  for (const MPI_Request request : awaited) {
    const auto send = sends.extract(request);
    if (!send) continue;
    for (const auto& [region, range] : readable) {
      require(range.end() <= send.mapped().begin() || send.mapped().end() <= range.begin(),
              "a buffer could still be read after its send had completed");
    }
  }
  return result;
}

}  // extern "C"
