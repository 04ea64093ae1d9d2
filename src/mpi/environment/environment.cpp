// Starting and ending, and what a process can ask about its surroundings.
#include <fmt/format.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <thread>

#include "mpi/collectives/call_ledger.h"
#include "mpi/collectives/spare_memory.h"
#include "mpi/entry.h"
#include "mpi/environment/crashes.h"
#include "mpi/files/open_file.h"
#include "mpi/gpu/driver.h"
#include "mpi/objects/communicator/communicator.h"
#include "mpi/objects/datatype/datatype.h"
#include "mpi/objects/info.h"
#include "mpi/objects/request/request.h"
#include "mpi/reductions/float_environment.h"
#include "mpi/text.h"
#include "os/host_name.h"

namespace sluice::mpi {
namespace {

std::thread::id main_thread;

Time initialized_at{};

void initialize(int thread_level) {
  if (this_process.stage != Stage::kNotStarted) fail(MPI_ERR_OTHER, "MPI can start only once");
  const FloatEnvironment defaults;  // reading the settings and building paths may round
  this_process.runtime = new Runtime;
  initialized_at = std::chrono::steady_clock::now();
  this_process.thread_level = std::clamp(thread_level, MPI_THREAD_SINGLE, MPI_THREAD_MULTIPLE);
  if (this_process.thread_level != MPI_THREAD_SINGLE) runtime().expect_other_threads();
  if (this_process.thread_level == MPI_THREAD_MULTIPLE) runtime().expect_calls_from_any_thread();
  main_thread = std::this_thread::get_id();
  Datatype::create_predefined_types();
  const std::span<const RankId> order = runtime().world_order();
  Communicator::create_world(runtime().rank(), order.empty()
                                                   ? Group::create(0, 1, runtime().shape().ranks)
                                                   : Group::of(order));
  // A file call needs these two before it can report a full heap, and their first use allocates.
  default_file_error_handler();
  OpenFile::find(MPI_FILE_NULL);
  keep_spare_memory();
  gpu::watch_for_driver();
  explain_crashes(runtime().world_rank());
  pthread_atfork(nullptr, nullptr, [] { this_process.is_forked_child = true; });
  this_process.stage = Stage::kRunning;
  check_job();
}

// It is put together from integers, since a division would raise the program's flags, or trap.
double as_seconds(Duration time) {
  constexpr int kFractionBits = 52;
  constexpr int kBias = 1023;
  const auto nanoseconds = static_cast<std::uint64_t>(time.count());
  if (nanoseconds == 0) return 0;
  const int scale = std::countl_zero(nanoseconds) + 28;  // the quotient then has 62 or 63 bits
  const auto scaled =
      static_cast<std::uint64_t>((__uint128_t{nanoseconds} << scale) / std::nano::den);
  const int highest = 63 - std::countl_zero(scaled);
  const std::uint64_t rounded = ((scaled >> (highest - kFractionBits - 1)) + 1) / 2;
  // The leading bit of `rounded` adds one to the exponent.
  return std::bit_cast<double>(
      (static_cast<std::uint64_t>(kBias + highest - scale - 1) << kFractionBits) + rounded);
}

}  // namespace

SLUICE_MPI(Init)(int* /*argc*/, char*** /*argv*/) {
  return enter_any_time(__func__, MPI_COMM_WORLD, [] { initialize(MPI_THREAD_SINGLE); });
}

SLUICE_MPI(Init_thread)(int* /*argc*/, char*** /*argv*/, int required, int* provided) {
  return enter_any_time(__func__, MPI_COMM_WORLD, [&] {
    initialize(required);
    if (provided) *provided = this_process.thread_level;
  });
}

// If the job has failed, the process stays in the running stage, so that later calls say why.
SLUICE_MPI(Finalize)() {
  return enter(__func__, [](const char* name) {
    // A child inherits the exit handlers, such as mpi4py's, but the rank is not its to end.
    if (this_process.is_forked_child) return this_process.stage.store(Stage::kFinalized);
    {
      Call call(name, Call::CheckLater());
      Request::release_abandoned(call);  // the last chance for their datatypes' delete callbacks
    }
    for (const MPI_Comm comm : {MPI_COMM_SELF, MPI_COMM_WORLD}) {
      Communicator::from(comm).attributes.clear(comm);
    }
    OpenFile::stop_all_workers(name);
    const bool has_ended_well = runtime().finalize(call_ledger);
    OpenFile::remove_what_all_opens_made();
    if (!has_ended_well) fail_job();
    this_process.stage = Stage::kFinalized;
    delete std::exchange(this_process.runtime, nullptr);
  });
}

SLUICE_MPI(Abort)(MPI_Comm /*comm*/, int code) {
  const int exit_code = (code & 0xff) != 0 ? code & 0xff : EXIT_FAILURE;
  if (is_running()) runtime().abort(exit_code, fmt::format("called MPI_Abort with code {}", code));
  std::fflush(nullptr);
  std::_Exit(exit_code);
}

SLUICE_MPI(Initialized)(int* flag) {
  return enter_any_time(__func__, MPI_COMM_WORLD,
                        [&] { required(flag, "flag") = this_process.stage != Stage::kNotStarted; });
}

SLUICE_MPI(Finalized)(int* flag) {
  return enter_any_time(__func__, MPI_COMM_WORLD,
                        [&] { required(flag, "flag") = this_process.stage == Stage::kFinalized; });
}

SLUICE_MPI(Query_thread)(int* provided) {
  return enter(__func__, [&] { required(provided, "provided") = this_process.thread_level; });
}

SLUICE_MPI(Is_thread_main)(int* flag) {
  return enter(__func__,
               [&] { required(flag, "flag") = std::this_thread::get_id() == main_thread; });
}

SLUICE_MPI(Get_version)(int* version, int* subversion) {
  return enter_any_time(__func__, MPI_COMM_WORLD, [&] {
    required(version, "version") = MPI_VERSION;
    required(subversion, "subversion") = MPI_SUBVERSION;
  });
}

SLUICE_MPI(Get_library_version)(char* version, int* length) {
  return enter_any_time(__func__, MPI_COMM_WORLD, [&] {
    required(length, "length") = copy_out("Sluice " SLUICE_LIBRARY_VERSION " (MPICH ABI)", version,
                                          MPI_MAX_LIBRARY_VERSION_STRING);
  });
}

SLUICE_MPI(Get_processor_name)(char* name, int* length) {
  return enter(__func__, [&] {
    required(length, "length") = copy_out(os::host_name(), name, MPI_MAX_PROCESSOR_NAME);
  });
}

// Not os::now(), which MPI_Init may shift.
// Not MPICH's, but for libsluice-checkpoint. In nanoseconds of MPI_Wtime's clock; 0 before
// MPI_Init.
extern "C" [[gnu::visibility("default")]] std::int64_t MPII_Get_init_time() {
  return initialized_at.time_since_epoch().count();
}

SLUICE_MPI_RETURNING(double, Wtime)() {
  return as_seconds(std::chrono::steady_clock::now().time_since_epoch());
}

SLUICE_MPI_RETURNING(double, Wtick)() {
  timespec resolution{};
  clock_getres(CLOCK_MONOTONIC, &resolution);
  return as_seconds(std::chrono::seconds(resolution.tv_sec) + Duration(resolution.tv_nsec));
}

SLUICE_MPI(Alloc_mem)(MPI_Aint size, MPI_Info info, void* address) {
  return enter(__func__, [&] {
    const std::size_t alignment = Info::least_alignment(info);
    void*& memory = required(static_cast<void**>(address), "address");
    if (size < 0) fail(MPI_ERR_ARG, "size {} is negative", size);
    constexpr std::size_t kCacheLine = 64;
    if (posix_memalign(&memory, std::max(alignment, kCacheLine), size) != 0) {
      fail(MPI_ERR_NO_MEM, "cannot allocate {} bytes", size);
    }
  });
}

SLUICE_MPI(Free_mem)(void* memory) {
  return enter(__func__, [&] { std::free(memory); });
}

// The standard defines this to do nothing: it is there for profiling tools to intercept.
SLUICE_MPI(Pcontrol)(int /*level*/, ...) { return MPI_SUCCESS; }

}  // namespace sluice::mpi
