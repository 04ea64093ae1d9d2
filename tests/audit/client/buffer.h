// Memory for one message, and a datatype that describes it. The client finds the bytes by its own
// arithmetic, so a library that misreads the datatype cannot agree with it.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <vector>

namespace audit {

using Bytes = std::vector<unsigned char>;

uint64_t digest(const Bytes& bytes);
uint64_t scramble(uint64_t a, uint64_t b = 0, uint64_t c = 0);

// `number` in the first eight bytes, and then bytes that follow from `seed`.
Bytes make_payload(int length, uint64_t number, uint64_t seed);

class Buffer {
 public:
  // A `shape` of 0 gives plain bytes. Any other chooses a derived datatype with gaps.
  Buffer(int capacity, uint64_t shape);

  void* data() { return storage_.data(); }
  int count() const { return count_; }
  MPI_Datatype type() const { return type_; }
  void free_type();  // MPI allows this as soon as the call has returned

  void write(const Bytes& payload);
  // Gives the first `length` bytes, and counts any others that are not as they were made.
  Bytes read(int length, long& overwritten);
  void wipe();

 private:
  struct Block {
    int offset;
    int length;
  };
  MPI_Datatype describe_blocks(int way, int length, int stride);

  int capacity_;
  int count_;
  MPI_Datatype type_ = MPI_BYTE;
  std::vector<Block> blocks_;  // in the message's order
  Bytes storage_;
};

}  // namespace audit
