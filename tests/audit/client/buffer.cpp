#include "buffer.h"

#include <algorithm>
#include <cstring>
#include <random>

namespace audit {
namespace {

constexpr unsigned char kUntouched = 0xa5;
constexpr int kGuardBytes = 64;
constexpr int kBlockLengths[] = {1, 3, 8, 100, 4096, 70001};
constexpr int kMostBlocks = 3000;

enum Way { kVector, kResized, kSubarray, kBackwards, kShuffled, kWays };

uint64_t digest(const unsigned char* bytes, size_t length) {
  uint64_t sum = length;
  for (size_t at = 0; at < length; at += 8) {
    uint64_t word = 0;
    std::memcpy(&word, bytes + at, std::min<size_t>(8, length - at));
    sum = (sum ^ word) * 0x9e3779b97f4a7c15;
    sum ^= sum >> 29;
  }
  return sum;
}

}  // namespace

uint64_t digest(const Bytes& bytes) { return digest(bytes.data(), bytes.size()); }

uint64_t scramble(uint64_t a, uint64_t b, uint64_t c) {
  const uint64_t words[] = {a, b, c, 1};
  return digest(reinterpret_cast<const unsigned char*>(words), sizeof words) >> 8;
}

Bytes make_payload(int length, uint64_t number, uint64_t seed) {
  Bytes bytes(length);
  uint64_t word = number;
  for (size_t at = 0; at < bytes.size(); at += 8) {
    std::memcpy(&bytes[at], &word, std::min<size_t>(8, bytes.size() - at));
    word = seed = seed * 6364136223846793005 + 1442695040888963407;
  }
  return bytes;
}

Buffer::Buffer(int capacity, uint64_t shape) : capacity_(capacity), count_(capacity) {
  const int length =
      std::max(kBlockLengths[shape % std::size(kBlockLengths)], capacity / kMostBlocks);
  const int whole_blocks = shape ? capacity / length : 0;
  const int stride = length + 1 + shape / 8 % 9;
  const Block tail = {whole_blocks * stride, capacity - whole_blocks * length};
  storage_.assign(tail.offset + tail.length + kGuardBytes, kUntouched);
  for (int i = 0; i < whole_blocks; ++i) blocks_.push_back({i * stride, length});
  if (whole_blocks > 0) {
    const int way = shape / 128 % kWays;
    const MPI_Datatype parts[] = {describe_blocks(way, length, stride), MPI_BYTE};
    const int counts[] = {way == kResized ? whole_blocks : 1, tail.length};
    const MPI_Aint offsets[] = {way == kBackwards ? blocks_[0].offset : 0, tail.offset};
    type_ = parts[0];
    count_ = counts[0];
    if (tail.length > 0 || way == kBackwards) {
      MPI_Datatype body = type_;
      MPI_Type_create_struct(2, counts, offsets, parts, &type_);
      MPI_Type_free(&body);
      count_ = 1;
    }
    MPI_Type_commit(&type_);
  }
  blocks_.push_back(tail);
}

MPI_Datatype Buffer::describe_blocks(int way, int length, int stride) {
  const int count = blocks_.size();
  MPI_Datatype type = MPI_DATATYPE_NULL;
  if (way == kVector) {
    MPI_Type_vector(count, length, stride, MPI_BYTE, &type);
  } else if (way == kResized) {
    MPI_Datatype block;
    MPI_Type_contiguous(length, MPI_BYTE, &block);
    MPI_Type_create_resized(block, 0, stride, &type);
    MPI_Type_free(&block);
  } else if (way == kSubarray) {
    const int whole[] = {count, stride};
    const int part[] = {count, length};
    const int corner[] = {0, 1};
    for (Block& block : blocks_) ++block.offset;
    MPI_Type_create_subarray(2, whole, part, corner, MPI_ORDER_C, MPI_BYTE, &type);
  } else if (way == kBackwards) {
    std::ranges::reverse(blocks_);
    MPI_Type_create_hvector(count, length, -stride, MPI_BYTE, &type);
  } else {
    std::ranges::shuffle(blocks_, std::minstd_rand(count));
    std::vector<int> offsets;
    for (const Block& block : blocks_) offsets.push_back(block.offset);
    MPI_Type_create_indexed_block(count, length, offsets.data(), MPI_BYTE, &type);
  }
  return type;
}

void Buffer::free_type() {
  if (type_ != MPI_BYTE) MPI_Type_free(&type_);
}

void Buffer::write(const Bytes& payload) {
  auto next = payload.begin();
  for (const auto [offset, length] : blocks_) {
    std::copy_n(next, length, storage_.begin() + offset);
    next += length;
  }
}

Bytes Buffer::read(int length, long& overwritten) {
  Bytes payload(std::clamp(length, 0, capacity_));
  auto next = payload.begin();
  for (const Block& block : blocks_) {
    const int taken = std::min<long>(block.length, payload.end() - next);
    next = std::copy_n(storage_.begin() + block.offset, taken, next);
    std::fill_n(storage_.begin() + block.offset, taken, kUntouched);
  }
  overwritten = storage_.size() - std::ranges::count(storage_, kUntouched);
  return payload;
}

void Buffer::wipe() { explicit_bzero(storage_.data(), storage_.size()); }

}  // namespace audit
