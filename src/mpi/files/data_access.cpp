// Reading and writing files, in all of MPI's forms.
#include <array>
#include <climits>

#include "base/scoped_value.h"
#include "mpi/entry.h"
#include "mpi/files/file_request.h"
#include "mpi/files/romio/library.h"

namespace sluice::mpi {
namespace {

// The program's count and type, as ROMIO can take them. Its own large-count functions end the
// process if a count does not fit an int, so then it gets one item of a type that spans them all.
struct Items {
  Items(MPI_Count given_count, MPI_Datatype given_type) : type(Datatype::committed(given_type)) {
    check_count(given_count);
    if (given_count <= INT_MAX) {
      count = static_cast<int>(given_count);
      return;
    }
    constexpr int kChunk = 1 << 30;
    if (given_count / kChunk > INT_MAX) fail(MPI_ERR_COUNT, "count {} is too large", given_count);
    const ScopedValue unwinding(errors_unwind, true);
    const int rest = static_cast<int>(given_count % kChunk);
    const std::array lengths = {static_cast<int>(given_count / kChunk), rest};
    const std::array<MPI_Aint, 2> places = {0, (given_count - rest) * type->extent()};
    std::array parts = {MPI_DATATYPE_NULL, given_type};
    MPI_Datatype whole = MPI_DATATYPE_NULL;
    PMPI_Type_contiguous(kChunk, given_type, parts.data());
    PMPI_Type_create_struct(2, lengths.data(), places.data(), parts.data(), &whole);
    PMPI_Type_commit(&whole);
    type = Datatype::from(whole);
    PMPI_Type_free(parts.data());
    type->take_from_program(whole, MPI_ERR_TYPE);
  }

  int count = 1;
  Ref<Datatype> type;
};

// `transfer` calls ROMIO with a count, a type, and the call's last argument.
using Blocking = FunctionRef<int(int, MPI_Datatype, MPI_Status*)>;
using Nonblocking = FunctionRef<int(int, MPI_Datatype, MPI_Request*)>;
// With no offset, it uses the file pointer.
using Collective = std::function<int(std::optional<MPI_Offset>, int, MPI_Datatype, MPI_Request*)>;

int access(const char* function, MPI_File file, Party party, MPI_Count count, MPI_Datatype type,
           MPI_Status* status, Blocking transfer) {
  return enter_file(function, file, [&] {
    const std::shared_ptr<OpenFile> open = OpenFile::from(file);
    const Items items(count, type);
    open->run(party, [&] {
      return transfer(items.count, items.type->handle(), status ? status : MPI_STATUS_IGNORE);
    });
  });
}

// For independent calls, which start at once.
int access(const char* function, MPI_File file, Party party, MPI_Count count, MPI_Datatype type,
           MPI_Request* request, Nonblocking transfer) {
  return enter_file(function, file, [&] {
    const std::shared_ptr<OpenFile> open = OpenFile::from(file);
    const Items items(count, type);
    required(request, "request") = MPI_REQUEST_NULL;
    *request = start_file_request(function + 1, open, party, items.type, [&](MPI_Request* inner) {
      return transfer(items.count, items.type->handle(), inner);
    });
  });
}

// Moves the file pointer past the items, and returns where it was.
MPI_Offset reserve_at_pointer(OpenFile& file, const Items& items) {
  MPI_Offset position = 0;
  file.run(Party::kOneRank, [&] {
    const int code = SLUICE_ROMIO(File_get_position)(file.handle, &position);
    if (code != MPI_SUCCESS) return code;
    const auto units = static_cast<MPI_Offset>(items.count * items.type->size() / file.unit_bytes);
    return SLUICE_ROMIO(File_seek)(file.handle, position + units, MPI_SEEK_SET);
  });
  return position;
}

// The call may have to wait its turn, but the file pointer must move now.
int start_collective(const char* function, MPI_File file, std::optional<MPI_Offset> offset,
                     MPI_Count count, MPI_Datatype type, MPI_Request* request,
                     const Collective& transfer) {
  return enter_file(function, file, [&] {
    const std::shared_ptr<OpenFile> open = OpenFile::from(file);
    const Items items(count, type);
    required(request, "request") = MPI_REQUEST_NULL;
    if (!offset && has_pending_collectives(*open)) offset = reserve_at_pointer(*open, items);
    *request = start_file_request(
        function + 1, open, Party::kAllRanks, items.type, [=](MPI_Request* inner) {
          return transfer(offset, items.count, items.type->handle(), inner);
        });
  });
}

}  // namespace

// `Last` is the type of the function's status or request.
#define SLUICE_AT_POINTER(name, Data, Last, party)                                                \
  SLUICE_MPI_AND_C(name, (MPI_File file, Data data, Count count, MPI_Datatype type, Last last), { \
    return access(__func__, file, Party::party, count, type, last,                                \
                  [&](int n, MPI_Datatype item, Last end) {                                       \
                    return SLUICE_ROMIO(name)(file, data, n, item, end);                          \
                  });                                                                             \
  })

#define SLUICE_AT_OFFSET(name, Data, Last, party)                                                 \
  SLUICE_MPI_AND_C(                                                                               \
      name,                                                                                       \
      (MPI_File file, MPI_Offset offset, Data data, Count count, MPI_Datatype type, Last last), { \
        return access(__func__, file, Party::party, count, type, last,                            \
                      [&](int n, MPI_Datatype item, Last end) {                                   \
                        return SLUICE_ROMIO(name)(file, offset, data, n, item, end);              \
                      });                                                                         \
      })

#define SLUICE_COLLECTIVE_TRANSFER(at_pointer, at_offset)                              \
  [=](std::optional<MPI_Offset> place, int n, MPI_Datatype item, MPI_Request* inner) { \
    return place ? SLUICE_ROMIO(at_offset)(file, *place, data, n, item, inner)         \
                 : SLUICE_ROMIO(at_pointer)(file, data, n, item, inner);               \
  }

#define SLUICE_START_COLLECTIVE(at_pointer, at_offset, Data)                                     \
  SLUICE_MPI_AND_C(                                                                              \
      at_pointer,                                                                                \
      (MPI_File file, Data data, Count count, MPI_Datatype type, MPI_Request * request), {       \
        return start_collective(__func__, file, std::nullopt, count, type, request,              \
                                SLUICE_COLLECTIVE_TRANSFER(at_pointer, at_offset));              \
      })                                                                                         \
  SLUICE_MPI_AND_C(at_offset,                                                                    \
                   (MPI_File file, MPI_Offset offset, Data data, Count count, MPI_Datatype type, \
                    MPI_Request * request),                                                      \
                   {                                                                             \
                     return start_collective(__func__, file, offset, count, type, request,       \
                                             SLUICE_COLLECTIVE_TRANSFER(at_pointer, at_offset)); \
                   })

// ROMIO does all the work of a split collective call in its first half.
#define SLUICE_BEGIN_AT_POINTER(name, Data)                                            \
  SLUICE_MPI_AND_C(name, (MPI_File file, Data data, Count count, MPI_Datatype type), { \
    return access(__func__, file, Party::kAllRanks, count, type, MPI_STATUS_IGNORE,    \
                  [&](int n, MPI_Datatype item, MPI_Status*) {                         \
                    return SLUICE_ROMIO(name)(file, data, n, item);                    \
                  });                                                                  \
  })

#define SLUICE_BEGIN_AT_OFFSET(name, Data)                                                   \
  SLUICE_MPI_AND_C(                                                                          \
      name, (MPI_File file, MPI_Offset offset, Data data, Count count, MPI_Datatype type), { \
        return access(__func__, file, Party::kAllRanks, count, type, MPI_STATUS_IGNORE,      \
                      [&](int n, MPI_Datatype item, MPI_Status*) {                           \
                        return SLUICE_ROMIO(name)(file, offset, data, n, item);              \
                      });                                                                    \
      })

#define SLUICE_END(name, Data)                                                    \
  SLUICE_MPI(name)(MPI_File file, Data data, MPI_Status * status) {               \
    return pass_to_romio(__func__, file, Party::kOneRank, [&] {                   \
      return SLUICE_ROMIO(name)(file, data, status ? status : MPI_STATUS_IGNORE); \
    });                                                                           \
  }

#define SLUICE_DATA_ACCESS(verb, Data)                                     \
  SLUICE_AT_POINTER(File_##verb, Data, MPI_Status*, kOneRank)              \
  SLUICE_AT_POINTER(File_##verb##_shared, Data, MPI_Status*, kOneRank)     \
  SLUICE_AT_POINTER(File_##verb##_all, Data, MPI_Status*, kAllRanks)       \
  SLUICE_AT_POINTER(File_##verb##_ordered, Data, MPI_Status*, kAllRanks)   \
  SLUICE_AT_POINTER(File_i##verb, Data, MPI_Request*, kOneRank)            \
  SLUICE_AT_POINTER(File_i##verb##_shared, Data, MPI_Request*, kOneRank)   \
  SLUICE_START_COLLECTIVE(File_i##verb##_all, File_i##verb##_at_all, Data) \
  SLUICE_AT_OFFSET(File_##verb##_at, Data, MPI_Status*, kOneRank)          \
  SLUICE_AT_OFFSET(File_##verb##_at_all, Data, MPI_Status*, kAllRanks)     \
  SLUICE_AT_OFFSET(File_i##verb##_at, Data, MPI_Request*, kOneRank)        \
  SLUICE_BEGIN_AT_POINTER(File_##verb##_all_begin, Data)                   \
  SLUICE_BEGIN_AT_POINTER(File_##verb##_ordered_begin, Data)               \
  SLUICE_BEGIN_AT_OFFSET(File_##verb##_at_all_begin, Data)                 \
  SLUICE_END(File_##verb##_all_end, Data)                                  \
  SLUICE_END(File_##verb##_ordered_end, Data)                              \
  SLUICE_END(File_##verb##_at_all_end, Data)

SLUICE_DATA_ACCESS(read, void*)
SLUICE_DATA_ACCESS(write, const void*)

}  // namespace sluice::mpi
