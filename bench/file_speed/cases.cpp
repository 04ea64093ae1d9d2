#include "file_speed/cases.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace bench {
namespace {

constexpr int kRecordWords = 64;

// A rank's data, and how it is described to MPI.
struct Items {
  std::vector<Word> memory;
  int count = static_cast<int>(memory.size());
  MPI_Datatype type = MPI_FLOAT;
};

void write(const Trial& trial, const Items& items) {
  MPI_File file = trial.file.handle;
  const Word* data = items.memory.data();
  if (trial.access == Access::kNonblockingCollective) {
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_File_iwrite_at_all(file, 0, data, items.count, items.type, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    return;
  }
  const auto call = trial.access == Access::kCollective ? MPI_File_write_at_all : MPI_File_write_at;
  call(file, 0, data, items.count, items.type, MPI_STATUS_IGNORE);
}

// Words of the items that are not in the file must be zero.
void write_and_read(const Trial& trial, const Items& items, std::int64_t words_in_file) {
  trial.file.time(trial.name + "_write", words_in_file, [&] { write(trial, items); });
  trial.file.check(words_in_file);
  if (trial.access == Access::kNonblockingCollective) return;
  const auto read = trial.access == Access::kCollective ? MPI_File_read_at_all : MPI_File_read_at;
  std::vector<Word> found(items.memory.size());
  trial.file.time(trial.name + "_read", words_in_file, [&] {
    read(trial.file.handle, 0, found.data(), items.count, items.type, MPI_STATUS_IGNORE);
  });
  if (found != items.memory) wrong_answer("{} read other data than it wrote", trial.name);
}

// A rank's part of the file: `count` pieces of `length` words, which begin `stride` words apart.
struct Stripes {
  [[nodiscard]] Items contents(const TrialFile& file) const {
    std::vector<Word> memory;
    for (std::int64_t piece = 0; piece < count; ++piece) {
      for (int i = 0; i < length; ++i) memory.push_back(file.word_at(first + piece * stride + i));
    }
    return {std::move(memory)};
  }

  void set_view(const TrialFile& file) const {
    MPI_Datatype tile = MPI_DATATYPE_NULL;
    MPI_Type_vector(count, length, stride, MPI_FLOAT, &tile);
    file.view(first, tile);
  }

  std::int64_t first;
  int count;
  int length;
  int stride;
};

Stripes dealt_in_turn(const Trial& trial, int length) {
  const Group& group = trial.file.group;
  return {std::int64_t{group.rank} * length, std::max(trial.words / length, 1), length,
          group.size * length};
}

void write_and_read(const Trial& trial, const Stripes& stripes) {
  stripes.set_view(trial.file);
  write_and_read(trial, stripes.contents(trial.file), std::int64_t{stripes.count} * stripes.stride);
}

using Triple = std::array<int, 3>;

MPI_Datatype cube_within(const Triple& whole, int edge, const Triple& corner) {
  const Triple part = {edge, edge, edge};
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_create_subarray(3, whole.data(), part.data(), corner.data(), MPI_ORDER_C, MPI_FLOAT,
                           &type);
  return type;
}

}  // namespace

void blocks(const Trial& trial) { write_and_read(trial, dealt_in_turn(trial, trial.words)); }

void fine_pieces(const Trial& trial) { write_and_read(trial, dealt_in_turn(trial, 2)); }

void volume(const Trial& trial) {
  constexpr int kHalo = 4;
  const Group& group = trial.file.group;
  const auto edge = static_cast<int>(std::cbrt(trial.words));
  const int padded = edge + 2 * kHalo;
  Triple grid{};
  MPI_Dims_create(group.size, 3, grid.data());
  const Triple whole = {grid[0] * edge, grid[1] * edge, grid[2] * edge};
  const Triple corner = {group.rank / grid[2] / grid[1] * edge,
                         group.rank / grid[2] % grid[1] * edge, group.rank % grid[2] * edge};

  Items items{std::vector<Word>(std::int64_t{padded} * padded * padded), 1,
              cube_within({padded, padded, padded}, edge, {kHalo, kHalo, kHalo})};
  for (std::int64_t z = 0; z < edge; ++z) {
    for (std::int64_t y = 0; y < edge; ++y) {
      Word* row = &items.memory[((z + kHalo) * padded + y + kHalo) * padded + kHalo];
      const std::int64_t place =
          ((corner[0] + z) * whole[1] + corner[1] + y) * whole[2] + corner[2];
      for (int x = 0; x < edge; ++x) row[x] = trial.file.word_at(place + x);
    }
  }
  MPI_Type_commit(&items.type);
  trial.file.view(0, cube_within(whole, edge, corner));
  write_and_read(trial, items, std::int64_t{whole[0]} * whole[1] * whole[2]);
  MPI_Type_free(&items.type);
}

// Each of the two writes leaves holes, and the second must keep what the first put there.
void traces(const Trial& trial) {
  constexpr int kHeader = 240 / kWordBytes;
  constexpr int kSamples = 1001;
  const Stripes all = dealt_in_turn(trial, kHeader + kSamples);
  const Stripes headers{all.first, all.count, kHeader, all.stride};
  const Stripes samples{all.first + kHeader, all.count, kSamples, all.stride};
  const Items header_items = headers.contents(trial.file);
  const Items sample_items = samples.contents(trial.file);
  const std::int64_t words = std::int64_t{all.count} * all.stride;
  trial.file.time(trial.name + "_write", words, [&] {
    headers.set_view(trial.file);
    write(trial, header_items);
    samples.set_view(trial.file);
    write(trial, sample_items);
  });
  trial.file.check(words);
}

// The records land in any order, so each begins with its number.
void shared_records(const Trial& trial) {
  const TrialFile& file = trial.file;
  const Stripes mine = dealt_in_turn(trial, kRecordWords);
  Items items = mine.contents(file);
  for (int at = 0; at < items.count; at += kRecordWords) {
    items.memory[at] = at / kRecordWords * file.group.size + file.group.rank;
  }
  const std::int64_t words = std::int64_t{mine.count} * mine.stride;
  file.time(trial.name + "_write", words, [&] {
    for (int at = 0; at < items.count; at += kRecordWords) {
      MPI_File_write_shared(file.handle, &items.memory[at], kRecordWords, MPI_FLOAT,
                            MPI_STATUS_IGNORE);
    }
  });
  file.settle(words);
  if (file.group.rank != 0) return;
  const std::vector<Word> found = file.load(0, words);
  std::vector<bool> is_seen(words / kRecordWords);
  for (std::int64_t at = 0; at < words; at += kRecordWords) {
    const Word number = found[at];
    bool is_right = number < is_seen.size() && !is_seen[number];
    for (int i = 1; is_right && i < kRecordWords; ++i) {
      is_right = found[at + i] == file.word_at(std::int64_t{number} * kRecordWords + i);
    }
    if (!is_right) wrong_answer("the record at word {} is wrong", at);
    is_seen[number] = true;
  }
}

void small_calls(const Trial& trial) {
  const Stripes mine = dealt_in_turn(trial, kRecordWords);
  const Items items = mine.contents(trial.file);
  const std::int64_t words = std::int64_t{mine.count} * mine.stride;
  trial.file.time(trial.name + "_write", words, [&] {
    for (std::int64_t call = 0; call < mine.count; ++call) {
      MPI_File_write_at_all(trial.file.handle, (mine.first + call * mine.stride) * kWordBytes,
                            &items.memory[call * kRecordWords], kRecordWords, MPI_FLOAT,
                            MPI_STATUS_IGNORE);
    }
  });
  trial.file.check(words);
}

}  // namespace bench
