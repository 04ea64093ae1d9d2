// Reading and writing files, in all of MPI's forms. Each first settles its offset, moving a file
// pointer if it uses one, so the order in which pending calls are carried out does not matter.
#include <variant>

#include "mpi/entry.h"
#include "mpi/files/file_request.h"
#include "mpi/files/romio/library.h"
#include "mpi/objects/request/status.h"

namespace sluice::mpi {
namespace {

enum class Pointer : std::uint8_t { kOwn, kShared };

struct Access {
  MPI_File file;
  Direction direction;
  Party party;
  std::variant<MPI_Offset, Pointer> place;
  const void* data;
  MPI_Count count;
  MPI_Datatype type;
};

MPI_Offset reserve_shared(OpenFile& file, MPI_Offset units) {
  MPI_Offset offset = 0;
  file.run(Party::kOneRank, [&] { return advance_shared_pointer(file.handle, units, &offset); });
  return offset;
}

// The last rank moves the pointer for all, once they have all arrived.
MPI_Offset reserve_in_rank_order(OpenFile& file, MPI_Offset units) {
  MPI_Offset up_to_here = 0;
  MPI_Offset first = 0;
  file.run(Party::kAllRanks, [&] {
    const int last = file.ranks->size() - 1;
    int code = MPI_SUCCESS;
    PMPI_Scan(&units, &up_to_here, 1, MPI_OFFSET, MPI_SUM, file.ranks->handle());
    if (file.ranks->rank() == last) code = advance_shared_pointer(file.handle, up_to_here, &first);
    PMPI_Bcast(&first, 1, MPI_OFFSET, last, file.ranks->handle());
    PMPI_Bcast(&code, 1, MPI_INT, last, file.ranks->handle());
    return code;
  });
  return first + up_to_here - units;
}

Transfer prepare(OpenFile& file, const Access& access) {
  Transfer transfer(file, access.direction, access.data, access.count, access.type);
  const Pointer* pointer = std::get_if<Pointer>(&access.place);
  if (pointer && *pointer == Pointer::kShared) {
    const auto reserve = access.party == Party::kOneRank ? reserve_shared : reserve_in_rank_order;
    transfer.place_at(reserve(file, transfer.units()));
    return transfer;
  }
  file.check_not_sequential();
  transfer.place_at(pointer ? file.pointer.fetch_add(transfer.units())
                            : std::get<MPI_Offset>(access.place));
  return transfer;
}

std::uint64_t carry_out(OpenFile& file, const Access& access) {
  Transfer transfer = prepare(file, access);
  file.run(access.party, [&] { return transfer.start(access.party, nullptr); });
  return transfer.finish();
}

int enter_access(const char* function, const Access& access, MPI_Status* status) {
  return enter_file(function, access.file, [&] {
    const std::uint64_t bytes = carry_out(*OpenFile::from(access.file), access);
    if (is_wanted(status)) set_outcome(*status, bytes, false);
  });
}

int enter_access(const char* function, const Access& access, MPI_Request* request) {
  return enter_file(function, access.file, [&] {
    const std::shared_ptr<OpenFile> file = OpenFile::from(access.file);
    required(request, "request") = MPI_REQUEST_NULL;
    *request = start_file_request(function + 1, file, access.party, prepare(*file, access));
  });
}

// A split collective call does all its work in its first half.
int begin_split(const char* function, const Access& access) {
  return enter_file(function, access.file, [&] {
    const std::shared_ptr<OpenFile> file = OpenFile::from(access.file);
    if (file->bytes_of_split_call) fail(MPI_ERR_IO, "a split collective call has not been ended");
    file->bytes_of_split_call = carry_out(*file, access);
  });
}

int end_split(const char* function, MPI_File file, MPI_Status* status) {
  return enter_file(function, file, [&] {
    const auto bytes = std::exchange(OpenFile::from(file)->bytes_of_split_call, std::nullopt);
    if (!bytes) fail(MPI_ERR_IO, "no split collective call has begun");
    if (is_wanted(status)) set_outcome(*status, *bytes, false);
  });
}

}  // namespace

#define SLUICE_ACCESS(direction, party, place) \
  Access { file, Direction::direction, Party::party, place, data, count, type }

// `Last` is the type of the function's status or request.
#define SLUICE_AT_POINTER(name, Data, direction, Last, party, pointer)                            \
  SLUICE_MPI_AND_C(name, (MPI_File file, Data data, Count count, MPI_Datatype type, Last last), { \
    return enter_access(__func__, SLUICE_ACCESS(direction, party, Pointer::pointer), last);       \
  })

#define SLUICE_AT_OFFSET(name, Data, direction, Last, party)                                    \
  SLUICE_MPI_AND_C(                                                                             \
      name,                                                                                     \
      (MPI_File file, MPI_Offset offset, Data data, Count count, MPI_Datatype type, Last last), \
      { return enter_access(__func__, SLUICE_ACCESS(direction, party, offset), last); })

#define SLUICE_END(name, Data)                                 \
  SLUICE_MPI(name)(MPI_File file, Data, MPI_Status * status) { \
    return end_split(__func__, file, status);                  \
  }

#define SLUICE_SPLIT_AT_POINTER(name, Data, direction, pointer)                                \
  SLUICE_MPI_AND_C(name##_begin, (MPI_File file, Data data, Count count, MPI_Datatype type), { \
    return begin_split(__func__, SLUICE_ACCESS(direction, kAllRanks, Pointer::pointer));       \
  })                                                                                           \
  SLUICE_END(name##_end, Data)

#define SLUICE_SPLIT_AT_OFFSET(name, Data, direction)                                              \
  SLUICE_MPI_AND_C(name##_begin,                                                                   \
                   (MPI_File file, MPI_Offset offset, Data data, Count count, MPI_Datatype type),  \
                   { return begin_split(__func__, SLUICE_ACCESS(direction, kAllRanks, offset)); }) \
  SLUICE_END(name##_end, Data)

#define SLUICE_DATA_ACCESS(verb, Data, direction)                                            \
  SLUICE_AT_POINTER(File_##verb, Data, direction, MPI_Status*, kOneRank, kOwn)               \
  SLUICE_AT_POINTER(File_##verb##_shared, Data, direction, MPI_Status*, kOneRank, kShared)   \
  SLUICE_AT_POINTER(File_##verb##_all, Data, direction, MPI_Status*, kAllRanks, kOwn)        \
  SLUICE_AT_POINTER(File_##verb##_ordered, Data, direction, MPI_Status*, kAllRanks, kShared) \
  SLUICE_AT_POINTER(File_i##verb, Data, direction, MPI_Request*, kOneRank, kOwn)             \
  SLUICE_AT_POINTER(File_i##verb##_shared, Data, direction, MPI_Request*, kOneRank, kShared) \
  SLUICE_AT_POINTER(File_i##verb##_all, Data, direction, MPI_Request*, kAllRanks, kOwn)      \
  SLUICE_AT_OFFSET(File_##verb##_at, Data, direction, MPI_Status*, kOneRank)                 \
  SLUICE_AT_OFFSET(File_##verb##_at_all, Data, direction, MPI_Status*, kAllRanks)            \
  SLUICE_AT_OFFSET(File_i##verb##_at, Data, direction, MPI_Request*, kOneRank)               \
  SLUICE_AT_OFFSET(File_i##verb##_at_all, Data, direction, MPI_Request*, kAllRanks)          \
  SLUICE_SPLIT_AT_POINTER(File_##verb##_all, Data, direction, kOwn)                          \
  SLUICE_SPLIT_AT_POINTER(File_##verb##_ordered, Data, direction, kShared)                   \
  SLUICE_SPLIT_AT_OFFSET(File_##verb##_at_all, Data, direction)

SLUICE_DATA_ACCESS(read, void*, kRead)
SLUICE_DATA_ACCESS(write, const void*, kWrite)

}  // namespace sluice::mpi
