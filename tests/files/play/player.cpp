#include "files/play/player.h"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <thread>

namespace files {

void expect_error(int code, int error_class) {
  if (code == MPI_SUCCESS) throw Disagreement("an erroneous call succeeded");
  int got = 0;
  expect_success(MPI_Error_class(code, &got));
  if (error_class != MPI_SUCCESS) expect_equal("the error's class", got, error_class);
}

void Player::open(int mode, const Hints& hints) {
  MPI_Comm group = MPI_COMM_NULL;
  expect_success(MPI_Comm_split(MPI_COMM_WORLD, 0, rank_, &group));
  expect_success(MPI_File_open(group, path.c_str(), mode, Info(hints), &file));
  expect_success(MPI_Comm_free(&group));
}

int Player::set_view(const View& view, const Hints& hints) {
  return MPI_File_set_view(file, base + view.displacement, Datatype(*view.etype),
                           Datatype(*view.file_type), view.representation_name.c_str(),
                           Info(hints));
}

void Player::check_view(const View& view) {
  MPI_Offset displacement = -1;
  MPI_Datatype etype = MPI_DATATYPE_NULL, file_type = MPI_DATATYPE_NULL;
  char name[MPI_MAX_DATAREP_STRING + 1] = "";
  expect_success(MPI_File_get_view(file, &displacement, &etype, &file_type, name));
  expect_equal("the displacement", displacement, base + view.displacement);
  if (name != view.representation_name)
    throw Disagreement(std::string("the representation is ") + name);
  for (auto [handle, type] : {std::pair(etype, view.etype), std::pair(file_type, view.file_type)}) {
    int size = -1;
    expect_success(MPI_Type_size(handle, &size));
    expect_equal("the size of a type of the view", size, type->in_memory().size);
    MPI_Aint extent = -1;
    expect_success(MPI_File_get_type_extent(file, handle, &extent));
    if (size > 0)
      expect_equal("the extent in the file of a type of the view", extent,
                   type->layout(view.representation()).extent());
    Datatype::release(handle);
  }
}

void Player::start(const Transfer& transfer) {
  expect_success(running_.try_emplace(transfer.number, file, transfer).first->second.start());
  if (transfer.form.timing == Timing::kBlocking) complete({transfer.number}, Completion::kWait);
}

void Player::complete(const std::vector<int>& numbers, Completion how) {
  if (how != Completion::kWait && how != Completion::kTest) complete_together(numbers, how);
  for (int number : numbers) {
    RunningTransfer& transfer = running_.at(number);
    if (how == Completion::kWait) expect_success(transfer.finish());
    for (int done = how != Completion::kTest; !done; std::this_thread::yield()) {
      expect_success(MPI_Test(&transfer.request(), &done, transfer.status()));
    }
    transfer.check();
    running_.erase(number);
  }
}

void Player::complete_together(const std::vector<int>& numbers, Completion how) {
  const int count = numbers.size();
  std::vector<MPI_Request> requests(count);
  std::vector<MPI_Status> statuses(count);
  std::vector<int> indices(count);
  for (int i = 0; i < count; ++i) {
    requests[i] = running_.at(numbers[i]).request();
    indices[i] = i;
  }
  for (int left = count, done = 0; left > 0; left -= done) {
    if (how == Completion::kWaitall) {
      expect_success(MPI_Waitall(count, requests.data(), statuses.data()));
      done = count;
    } else if (how == Completion::kTestall) {
      expect_success(MPI_Testall(count, requests.data(), &done, statuses.data()));
      done = done ? count : 0;
      std::this_thread::yield();
    } else if (how == Completion::kWaitany) {
      expect_success(MPI_Waitany(count, requests.data(), indices.data(), statuses.data()));
      done = indices[0] == MPI_UNDEFINED ? MPI_UNDEFINED : 1;
    } else {
      expect_success(MPI_Waitsome(count, requests.data(), &done, indices.data(), statuses.data()));
    }
    if (done == MPI_UNDEFINED) throw Disagreement("a pending request is not active");
    for (int i = 0; i < done; ++i) {
      MPI_Status* status = running_.at(numbers[indices[i]]).status();
      if (status != MPI_STATUS_IGNORE) *status = statuses[i];
    }
  }
}

void Player::expect_refusal(const Transfer& transfer, int error_class) {
  RunningTransfer running(file, transfer);
  const int code = running.start();
  expect_error(code == MPI_SUCCESS ? running.finish() : code, error_class);
  running.check_buffer_is_untouched();
}

void Player::create_file(const Bytes& bytes) const {
  std::ofstream stream(path, std::ios::binary);
  stream.seekp(base).write(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  if (!stream.flush()) throw std::runtime_error("cannot write " + path);
  std::filesystem::resize_file(path, base + bytes.size());
}

Contents Player::read_file() const {
  const Int size = std::filesystem::file_size(path) - base;
  if (size < 0 || size > 1 << 30)
    throw Disagreement("the file's size is " + std::to_string(base + size));
  Bytes bytes(size);
  std::ifstream stream(path, std::ios::binary);
  if (!stream.seekg(base).read(reinterpret_cast<char*>(bytes.data()), bytes.size()))
    throw std::runtime_error("cannot read " + path);
  return Contents(std::move(bytes));
}

void Player::check_file(const Bytes& expected) const {
  const Contents contents = read_file();
  const Bytes& got = contents.bytes();
  if (got == expected) return;
  expect_equal("the size of the file", got.size(), expected.size());
  const Int at = std::ranges::mismatch(got, expected).in1 - got.begin();
  expect_equal(("the file's byte " + std::to_string(at)).c_str(), got[at], expected[at]);
}

}  // namespace files
