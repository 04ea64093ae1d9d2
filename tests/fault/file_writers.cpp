// file_writers shared|atomic: the job of test_file_locks.py. Every rank writes to files/data, in a
// way that needs a lock, until a call fails or a file named "finish" appears. Meanwhile it keeps
// its pid and its number of writes in rank-N.progress. It puts an error into rank-N.error.
#include <fcntl.h>
#include <mpi.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdio>
#include <fstream>
#include <string>

namespace {

constexpr int kWords = 8;
using Record = std::array<std::int64_t, kWords>;

void require(bool condition, const char* what) {
  if (condition) return;
  std::fprintf(stderr, "file_writers: %s\n", what);
  MPI_Abort(MPI_COMM_WORLD, 3);
}

// All ranks write the same words, which lie apart so that one write is several system calls.
void prepare_atomic_mode(MPI_File file) {
  MPI_Datatype spaced;
  MPI_Type_create_resized(MPI_INT64_T, 0, 2 * sizeof(std::int64_t), &spaced);
  MPI_Type_commit(&spaced);
  require(MPI_File_set_view(file, 0, MPI_INT64_T, spaced, "native", MPI_INFO_NULL) == MPI_SUCCESS &&
              MPI_File_set_atomicity(file, true) == MPI_SUCCESS,
          "cannot set up atomic mode");
  MPI_Type_free(&spaced);
}

int write_and_read_back(MPI_File file, Record record) {
  int code = MPI_File_write_at(file, 0, record.data(), kWords, MPI_INT64_T, MPI_STATUS_IGNORE);
  if (code != MPI_SUCCESS) return code;
  code = MPI_File_read_at(file, 0, record.data(), kWords, MPI_INT64_T, MPI_STATUS_IGNORE);
  require(code != MPI_SUCCESS || std::ranges::count(record, record[0]) == kWords,
          "a read saw parts of two writes");
  return code;
}

void publish_error(int code, const std::string& name) {
  char text[MPI_MAX_ERROR_STRING];
  int length = 0, error_class = 0;
  MPI_Error_string(code, text, &length);
  MPI_Error_class(code, &error_class);
  std::ofstream(name + ".partial")
      << (error_class == MPI_ERR_OTHER ? "MPI_ERR_OTHER: " : "") << text;
  std::rename((name + ".partial").c_str(), (name + ".error").c_str());
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const bool atomic = argc > 1 && argv[1] == std::string("atomic");
  const std::string name = "rank-" + std::to_string(rank);
  const int progress = open((name + ".progress").c_str(), O_WRONLY | O_CREAT, 0600);

  MPI_File file;
  int code = MPI_File_open(MPI_COMM_WORLD, "files/data", MPI_MODE_CREATE | MPI_MODE_RDWR,
                           MPI_INFO_NULL, &file);
  require(code == MPI_SUCCESS, "cannot open the file");
  if (atomic) prepare_atomic_mode(file);

  for (std::int64_t writes = 1; access("finish", F_OK) != 0; ++writes) {
    Record record;
    record.fill(writes << 8 | rank);
    code = atomic
               ? write_and_read_back(file, record)
               : MPI_File_write_shared(file, record.data(), kWords, MPI_INT64_T, MPI_STATUS_IGNORE);
    if (code != MPI_SUCCESS) break;
    const std::int64_t state[] = {getpid(), writes};
    require(pwrite(progress, state, sizeof state, 0) == sizeof state, "cannot note the progress");
    usleep(100);  // the locks need not be fair, and every rank must get its turns
  }
  if (code != MPI_SUCCESS) publish_error(code, name);
  const bool closed = MPI_File_close(&file) == MPI_SUCCESS;
  return MPI_Finalize() == MPI_SUCCESS && closed && code == MPI_SUCCESS ? 0 : 1;
}
