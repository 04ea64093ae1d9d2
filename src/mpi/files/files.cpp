// Opening and closing files, their settings, and their error handlers.
#include "mpi/entry.h"
#include "mpi/files/later_hints.h"
#include "mpi/files/open_file.h"
#include "mpi/files/romio/library.h"

namespace sluice::mpi {
namespace {

// For work that has no open file yet.
void run_by_name(const char* name, FunctionRef<int()> work) {
  FileOperation operation(&required(name, "name"));
  operation.run(work);
  operation.check();
}

// MPI_FILE_NULL stands for the files that have yet to be opened.
std::shared_ptr<OpenFile> owner_of_handler(MPI_File file) {
  return file == MPI_FILE_NULL ? OpenFile::find(file) : OpenFile::from(file);
}

}  // namespace

SLUICE_MPI(File_open)(MPI_Comm comm, const char* name, int mode, MPI_Info info, MPI_File* file) {
  return enter_file(__func__, MPI_FILE_NULL, [&] {
    required(file, "file") = MPI_FILE_NULL;
    // ROMIO would refuse our explicit offsets in a sequential file. It refuses this mode itself.
    const int romios_mode = mode & MPI_MODE_RDWR ? mode : mode & ~MPI_MODE_SEQUENTIAL;
    run_by_name(name, [&] { return SLUICE_ROMIO(File_open)(comm, name, romios_mode, info, file); });
    OpenFile::add(*file, name, mode, comm);
  });
}

SLUICE_MPI(File_close)(MPI_File* file) {
  MPI_File handle = file ? *file : MPI_FILE_NULL;
  return pass_to_romio(__func__, handle, Party::kAllRanks, [&] {
    const int code = SLUICE_ROMIO(File_close)(file);
    // Still under ROMIO's lock, since the next file that it opens may have the same address.
    if (*file == MPI_FILE_NULL) OpenFile::remove(handle);
    return code;
  });
}

SLUICE_MPI(File_delete)(const char* name, MPI_Info info) {
  return enter_file(__func__, MPI_FILE_NULL, [&] {
    run_by_name(name, [&] { return SLUICE_ROMIO(File_delete)(name, info); });
  });
}

SLUICE_MPI(File_get_amode)(MPI_File file, int* mode) {
  return enter_file(__func__, file, [&] { required(mode, "mode") = OpenFile::from(file)->mode; });
}

#define SLUICE_REGISTER_DATAREP(function, Conversion)                                              \
  SLUICE_MPI(function)                                                                             \
  (const char* name, Conversion* read, Conversion* write, MPI_Datarep_extent_function* extent,     \
   void* state) {                                                                                  \
    return enter_file(__func__, MPI_FILE_NULL, [&] {                                               \
      run_by_name(name, [&] { return SLUICE_ROMIO(function)(name, read, write, extent, state); }); \
    });                                                                                            \
  }
// NOLINTBEGIN(bugprone-macro-parentheses)
SLUICE_REGISTER_DATAREP(Register_datarep, MPI_Datarep_conversion_function)
SLUICE_REGISTER_DATAREP(Register_datarep_c, MPI_Datarep_conversion_function_c)
// NOLINTEND(bugprone-macro-parentheses)

// Most collective calls here count as one rank's, because they move no data: either they cannot
// fail in the file system, or ROMIO tells every rank itself. MPI_File_sync does not wait for the
// other ranks in MPICH, and there are programs that rely on that.
#define SLUICE_PASS_ON(name, party, parameters, arguments)              \
  SLUICE_MPI(name) parameters {                                         \
    return pass_to_romio(__func__, file, Party::party,                  \
                         [&] { return SLUICE_ROMIO(name) arguments; }); \
  }
// clang-format off
SLUICE_PASS_ON(File_set_size, kOneRank, (MPI_File file, MPI_Offset size), (file, size))
SLUICE_PASS_ON(File_preallocate, kAllRanks, (MPI_File file, MPI_Offset size), (file, size))
SLUICE_PASS_ON(File_get_size, kOneRank, (MPI_File file, MPI_Offset* size), (file, size))
SLUICE_PASS_ON(File_get_group, kOneRank, (MPI_File file, MPI_Group* group), (file, group))
SLUICE_PASS_ON(File_set_info, kOneRank,
    (MPI_File file, MPI_Info info), (file, LaterHints(info).handle()))
SLUICE_PASS_ON(File_get_info, kOneRank, (MPI_File file, MPI_Info* info), (file, info))
SLUICE_PASS_ON(File_set_atomicity, kOneRank, (MPI_File file, int flag), (file, flag))
SLUICE_PASS_ON(File_get_atomicity, kOneRank, (MPI_File file, int* flag), (file, flag))
SLUICE_PASS_ON(File_sync, kOneRank, (MPI_File file), (file))
SLUICE_PASS_ON(File_get_position_shared, kOneRank,
    (MPI_File file, MPI_Offset* offset), (file, offset))
// clang-format on

SLUICE_MPI_RETURNING(MPI_Fint, File_c2f)(MPI_File file) {
  MPI_Fint number = 0;
  if (file == MPI_FILE_NULL || !OpenFile::find(file)) return number;
  pass_to_romio(__func__, file, Party::kOneRank, [&] {
    number = SLUICE_ROMIO(File_c2f)(file);
    return MPI_SUCCESS;
  });
  return number;
}

SLUICE_MPI_RETURNING(MPI_File, File_f2c)(MPI_Fint number) {
  MPI_File file = MPI_FILE_NULL;
  if (number == 0) return file;
  enter_file(__func__, MPI_FILE_NULL, [&] {
    run_by_name("", [&] {
      file = SLUICE_ROMIO(File_f2c)(number);
      return MPI_SUCCESS;
    });
  });
  return file;
}

SLUICE_MPI(File_create_errhandler)
(MPI_File_errhandler_function* function, MPI_Errhandler* handler) {
  return enter(__func__, [&] {
    required(function, "function");
    required(handler, "handler") = ErrorHandler::create_for_files(function)->give_to_program();
  });
}

SLUICE_MPI(File_set_errhandler)(MPI_File file, MPI_Errhandler handler) {
  return enter_file(__func__, file, [&] {
    owner_of_handler(file)->error_handler.set(ErrorHandler::for_file(handler));
  });
}

SLUICE_MPI(File_get_errhandler)(MPI_File file, MPI_Errhandler* handler) {
  return enter_file(__func__, file, [&] {
    required(handler, "handler") = owner_of_handler(file)->error_handler.get()->give_to_program();
  });
}

SLUICE_MPI(File_call_errhandler)(MPI_File file, int code) {
  return enter_file(__func__, file, [&] {
    owner_of_handler(file)->error_handler.get()->invoke_for_file(file, code);
  });
}

}  // namespace sluice::mpi
