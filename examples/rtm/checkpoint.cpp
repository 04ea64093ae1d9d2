#include "checkpoint.h"

#include <mpi.h>

#include <cstdlib>
#include <filesystem>

#include "shared_failure.h"

namespace rtm {
namespace {

// The file has this, and then the image column by column.
struct Header {
  int shots = 0;
  int shots_done = 0;
};

MPI_Offset offset_of_column(int x) {
  return static_cast<MPI_Offset>(sizeof(Header) + sizeof(std::int64_t) * kImageRows * x);
}

MPI_File open_together(const std::string& path, int mode) {
  MPI_File file = MPI_FILE_NULL;
  const int error = MPI_File_open(MPI_COMM_WORLD, path.c_str(), mode, MPI_INFO_NULL, &file);
  stop_on_any(error == MPI_SUCCESS ? "" : "cannot open " + path);
  MPI_File_set_errhandler(file, MPI_ERRORS_ARE_FATAL);
  return file;
}

}  // namespace

int Checkpoint::load(Image& own_strip) const {
  if (path_.empty()) return 0;
  int exists = rank_ == 0 && std::filesystem::exists(path_) ? 1 : 0;
  MPI_Bcast(&exists, 1, MPI_INT, 0, MPI_COMM_WORLD);
  if (exists == 0) return 0;

  MPI_File file = open_together(path_, MPI_MODE_RDONLY);
  MPI_Offset size = 0;
  MPI_File_get_size(file, &size);
  Header header;
  MPI_File_read_at_all(file, 0, &header, sizeof header, MPI_BYTE, MPI_STATUS_IGNORE);
  const bool is_ours = size == offset_of_column(kColumns) && header.shots == shots_;
  stop_on_any(is_ours ? "" : path_ + " is no checkpoint of this survey");
  MPI_File_read_at_all(file, offset_of_column(own_strip.strip().begin), own_strip.cells().data(),
                       static_cast<int>(own_strip.cells().size()), MPI_INT64_T, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  return header.shots_done;
}

// A frozen rank of an earlier attempt may wake and write for a moment. So each attempt has a draft
// of its own, which takes the file's name only after a collective call that such a rank cannot
// pass.
void Checkpoint::save(int shots_done, const Image& own_strip) const {
  if (path_.empty()) return;
  const char* const attempt = std::getenv("SLUICE_ATTEMPT");
  const std::string draft = path_ + ".draft" + (attempt != nullptr ? attempt : "");
  MPI_File file = open_together(draft, MPI_MODE_WRONLY | MPI_MODE_CREATE);
  const Header header{shots_, shots_done};
  if (rank_ == 0) MPI_File_write_at(file, 0, &header, sizeof header, MPI_BYTE, MPI_STATUS_IGNORE);
  MPI_File_write_at_all(file, offset_of_column(own_strip.strip().begin), own_strip.cells().data(),
                        static_cast<int>(own_strip.cells().size()), MPI_INT64_T, MPI_STATUS_IGNORE);
  MPI_File_sync(file);
  MPI_File_close(&file);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank_ == 0) std::filesystem::rename(draft, path_);
}

}  // namespace rtm
