// What one rank holds while it plays a sequence, and the steps that need more than one call.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "files/play/running_transfer.h"

namespace files {

enum class Completion { kWait, kTest, kWaitall, kTestall, kWaitany, kWaitsome };

class Player {
 public:
  Player(std::string file_path, int rank) : path(std::move(file_path)), rank_(rank) {}

  void open(int mode, const Hints& hints);
  int set_view(const View& view, const Hints& hints);
  void check_view(const View& view);

  void start(const Transfer& transfer);
  void complete(const std::vector<int>& numbers, Completion how);
  // An `error_class` of MPI_SUCCESS accepts any error.
  void expect_refusal(const Transfer& transfer, int error_class);

  // These bypass MPI.
  void create_file(const Bytes& bytes) const;
  Contents read_file() const;
  void check_file(const Bytes& expected) const;

  const std::string path;
  MPI_File file = MPI_FILE_NULL;
  Int base = 0;  // the model's byte 0 is this byte of the file, which is a hole up to there

 private:
  void complete_together(const std::vector<int>& numbers, Completion how);

  const int rank_;  // in the file's group
  std::map<int, RunningTransfer> running_;
};

void expect_error(int code, int error_class = MPI_SUCCESS);

constexpr int kAllRanks = -1;

struct Step {
  int rank;
  std::string text;
  std::function<void(Player&)> play;
};

}  // namespace files
