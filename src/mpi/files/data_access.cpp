// Reading and writing files, in all of MPI's forms. Every form takes its place in the file, and
// moves its file pointer, before it returns. One that fails takes the move back.
#include "mpi/files/data_access.h"

#include <cstring>

#include "mpi/entry.h"
#include "mpi/files/file_request.h"
#include "mpi/objects/request/status.h"

namespace sluice::mpi {
namespace {

enum class Start : std::uint8_t { kAtOffset, kAtOwnPointer, kAtSharedPointer };

struct Arguments {
  Direction direction;
  Start start;
  MPI_Offset offset;
  const void* data;
  MPI_Count count;
  MPI_Datatype type;
};

// Takes back what a call has done to a file pointer, unless the call comes to its end.
struct AdvanceGuard {
  ~AdvanceGuard() { file.take_back(name, advance); }
  void keep() { advance = {}; }

  const char* name;
  OpenFile& file;
  OpenFile::Advance advance = {};
};

// The shared pointer is left to the caller, since how it moves depends on the party.
Access checked_access(const char* name, OpenFile& file, const Arguments& given,
                      AdvanceGuard& guard) {
  if (given.start == Start::kAtSharedPointer) file.take_back_what_is_owed(name);
  if (given.start != Start::kAtSharedPointer) file.forget_overtaken_failures();
  file.check_allows(given.direction);
  if (given.start != Start::kAtSharedPointer) file.check_not_sequential();
  if (file.atomic_mode.is_on()) check_job();  // it may depend on other ranks' locks
  Access access(name, given.direction, file.place().view, given.data, given.count,
                Datatype::committed(given.type));
  if (given.start == Start::kAtOffset) access.place_at(given.offset);
  if (given.start == Start::kAtOwnPointer) guard.advance.move = file.advance_own_pointer(access);
  return access;
}

Access independent_access(const char* name, OpenFile& file, const Arguments& given,
                          AdvanceGuard& guard) {
  Access access = checked_access(name, file, given, guard);
  if (given.start == Start::kAtSharedPointer) {
    guard.advance = file.advance_shared_pointer(name, access);
    access.place_at(guard.advance.move.from);
  }
  return access;
}

void run_in_rank_order(CollectiveFileCall& call, OpenFile& file, Access* access) {
  const SharedPointer::OrderedMove move =
      file.shared_pointer->advance_in_rank_order(call, access ? access->etypes() : 0);
  call.attempt([&] { access->place_at(move.own_position); });
  try {
    file.two_phase.run(call, access);
  } catch (const Error&) {  // it has failed on all ranks
    CollectiveFileCall taking_back(call.name(), file.ranks());
    file.shared_pointer->move(taking_back, [&](MPI_Offset position) {
      return position - move.of_all.from == move.of_all.etypes ? move.of_all.from : position;
    });
    throw;
  }
}

// These two return how many bytes of the buffer they have read or written.
std::uint64_t run_independently(const char* name, OpenFile& file, const Arguments& given) {
  AdvanceGuard guard{name, file};
  Access access = independent_access(name, file, given, guard);
  access.run_alone(file.disk, file.atomic_mode);
  guard.keep();
  return access.buffer_bytes_done();
}

std::uint64_t run_collectively(CollectiveFileCall call, OpenFile& file, const Arguments& given) {
  file.collective_worker.wait_until_idle(call.name());
  AdvanceGuard guard{call.name(), file};
  std::optional<Access> access;
  call.attempt([&] { access = checked_access(call.name(), file, given, guard); });
  if (given.start == Start::kAtSharedPointer) {
    run_in_rank_order(call, file, access ? &*access : nullptr);
  } else {
    file.two_phase.run(call, access ? &*access : nullptr);
  }
  guard.keep();
  return access->buffer_bytes_done();
}

void report(MPI_Status* status, std::uint64_t bytes) {
  fill(status, MPI_ANY_SOURCE, MPI_ANY_TAG, bytes);
}

int blocking(const char* function, MPI_File handle, Party party, const Arguments& given,
             MPI_Status* status) {
  return enter_file(function, handle, [&](const char* name, OpenFile& file) {
    report(status, party == Party::kAllRanks ? run_collectively({name, file.ranks()}, file, given)
                                             : run_independently(name, file, given));
  });
}

int nonblocking(const char* function, MPI_File handle, Party party, const Arguments& given,
                MPI_Request* request) {
  return enter_file(function, handle, [&](const char* name, OpenFile& file) {
    CollectiveFileCall call(name, file.ranks());
    AdvanceGuard guard{name, file};
    call.attempt([&] {
      required(request, "request") = MPI_REQUEST_NULL;
      check_job();  // before it takes a place that it would leave empty
      Access access = independent_access(name, file, given, guard);
      *request = start_file_request(name, file, party, std::move(access), guard.advance);
    });
    if (call.own_error()) {
      if (party == Party::kAllRanks) start_failed_collective(file, call);
      throw Error(*call.own_error());
    }
    guard.keep();
  });
}

// As MPI allows, the first half of a split collective call does all the work.
int begin_split(const char* function, MPI_File handle, const Arguments& given) {
  return enter_file(function, handle, [&](const char* name, OpenFile& file) {
    CollectiveFileCall call(name, file.ranks());
    call.attempt([&] {
      if (file.split_call) fail(MPI_ERR_IO, "the file's last split collective call has not ended");
    });
    file.split_call = run_collectively(call, file, given);
  });
}

int end_split(const char* function, MPI_File handle, MPI_Status* status) {
  return enter_file(function, handle, [&](const char*, OpenFile& file) {
    if (!file.split_call) fail(MPI_ERR_IO, "no split collective call has begun on the file");
    report(status, *std::exchange(file.split_call, std::nullopt));
  });
}

}  // namespace

int check_before_access(const char* pmpi_name, MPI_File handle, FunctionRef<void()> checks) {
  return enter_file(pmpi_name, handle, [&](const char* name, OpenFile& file) {
    CollectiveFileCall call(name, file.ranks());
    call.attempt(checks);
    if (!call.own_error()) return;
    const auto is = [&](const char* form) { return std::strstr(name, form) != nullptr; };
    if (is("_all") && is("File_i")) {
      start_failed_collective(file, call);
    } else if (is("_all") || is("_ordered")) {
      Arguments refused{};
      refused.start = is("_ordered") ? Start::kAtSharedPointer : Start::kAtOffset;
      run_collectively(call, file, refused);
    }
    throw Error(*call.own_error());
  });
}

// `run` is blocking or nonblocking, and `Last` is the type of its status or request.
#define SLUICE_AT_POINTER(name, Data, direction, start, run, party, Last)                         \
  SLUICE_MPI_AND_C(name, (MPI_File file, Data data, Count count, MPI_Datatype type, Last last), { \
    return run(__func__, file, Party::party, {direction, Start::start, 0, data, count, type},     \
               last);                                                                             \
  })

#define SLUICE_AT_OFFSET(name, Data, direction, run, party, Last)                                 \
  SLUICE_MPI_AND_C(                                                                               \
      name,                                                                                       \
      (MPI_File file, MPI_Offset offset, Data data, Count count, MPI_Datatype type, Last last), { \
        return run(__func__, file, Party::party,                                                  \
                   {direction, Start::kAtOffset, offset, data, count, type}, last);               \
      })

#define SLUICE_END(name, Data)                                       \
  SLUICE_MPI(name##_end)(MPI_File file, Data, MPI_Status * status) { \
    return end_split(__func__, file, status);                        \
  }

#define SLUICE_SPLIT_AT_POINTER(name, Data, direction, start)                                  \
  SLUICE_MPI_AND_C(name##_begin, (MPI_File file, Data data, Count count, MPI_Datatype type), { \
    return begin_split(__func__, file, {direction, Start::start, 0, data, count, type});       \
  })                                                                                           \
  SLUICE_END(name, Data)

#define SLUICE_SPLIT_AT_OFFSET(name, Data, direction)                                              \
  SLUICE_MPI_AND_C(name##_begin,                                                                   \
                   (MPI_File file, MPI_Offset offset, Data data, Count count, MPI_Datatype type),  \
                   {                                                                               \
                     return begin_split(__func__, file,                                            \
                                        {direction, Start::kAtOffset, offset, data, count, type}); \
                   })                                                                              \
  SLUICE_END(name, Data)

// clang-format off
#define SLUICE_DATA_ACCESS(verb, Data, way)                                                          \
  SLUICE_AT_POINTER(File_##verb, Data, way, kAtOwnPointer, blocking, kOneRank, MPI_Status*) \
  SLUICE_AT_POINTER(File_##verb##_all, Data, way, kAtOwnPointer, blocking, kAllRanks, MPI_Status*) \
  SLUICE_AT_POINTER(File_##verb##_shared, Data, way, kAtSharedPointer, blocking, kOneRank, MPI_Status*) \
  SLUICE_AT_POINTER(File_##verb##_ordered, Data, way, kAtSharedPointer, blocking, kAllRanks, MPI_Status*) \
  SLUICE_AT_POINTER(File_i##verb, Data, way, kAtOwnPointer, nonblocking, kOneRank, MPI_Request*) \
  SLUICE_AT_POINTER(File_i##verb##_all, Data, way, kAtOwnPointer, nonblocking, kAllRanks, MPI_Request*) \
  SLUICE_AT_POINTER(File_i##verb##_shared, Data, way, kAtSharedPointer, nonblocking, kOneRank, MPI_Request*) \
  SLUICE_AT_OFFSET(File_##verb##_at, Data, way, blocking, kOneRank, MPI_Status*) \
  SLUICE_AT_OFFSET(File_##verb##_at_all, Data, way, blocking, kAllRanks, MPI_Status*) \
  SLUICE_AT_OFFSET(File_i##verb##_at, Data, way, nonblocking, kOneRank, MPI_Request*) \
  SLUICE_AT_OFFSET(File_i##verb##_at_all, Data, way, nonblocking, kAllRanks, MPI_Request*) \
  SLUICE_SPLIT_AT_POINTER(File_##verb##_all, Data, way, kAtOwnPointer) \
  SLUICE_SPLIT_AT_POINTER(File_##verb##_ordered, Data, way, kAtSharedPointer) \
  SLUICE_SPLIT_AT_OFFSET(File_##verb##_at_all, Data, way)
// clang-format on

SLUICE_DATA_ACCESS(read, void*, Direction::kRead)
SLUICE_DATA_ACCESS(write, const void*, Direction::kWrite)

}  // namespace sluice::mpi
