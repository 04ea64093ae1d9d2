#include "mpi/datatypes/external32.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/function_ref.h"
#include "mpi/reductions/arithmetic.h"
#include "mpi/reductions/float_environment.h"

namespace sluice::mpi::external32 {
namespace {

using arithmetic::Packed;
using arithmetic::Quadruple;

static_assert(std::endian::native == std::endian::little);
static_assert(sizeof(long double) == sizeof(Quadruple));

// How one number is converted. A complex value is two numbers.
struct Format {
  std::size_t native_bytes;
  std::size_t external_bytes;  // if fewer, an integer loses its high bytes
  bool extends_sign = false;
  bool is_long_double = false;  // which must become IEEE quadruple precision
};

Format format_of(const Datatype& basic) {
  // A basic type is aligned to the size of each of its numbers.
  const auto bytes = static_cast<std::size_t>(basic.shape().alignment);
  switch (basic.handle()) {
    case MPI_LONG:
      return {bytes, 4, true};
    case MPI_UNSIGNED_LONG:
      return {bytes, 4};
    case MPI_WCHAR:
      return {bytes, 2};
    case MPI_LONG_DOUBLE:
    case MPI_C_LONG_DOUBLE_COMPLEX:
    case MPI_CXX_LONG_DOUBLE_COMPLEX:
      return {.native_bytes = bytes, .external_bytes = bytes, .is_long_double = true};
    default:
      return {bytes, bytes};
  }
}

// The basic type of all of a datatype's values, or null if they have several.
const Datatype* only_basic_type_in(const Datatype& type) {
  if (type.element() == MPI_DATATYPE_NULL) return nullptr;
  const Datatype& element = Datatype::from(type.element());
  return element.shape().signature.empty() ? &element : nullptr;
}

// The data is converted this much at a time, so that no copy of all of it is needed.
using Batch = std::array<std::byte, 4 * kKiB>;

// Goes through `count` items in order. Each visit is for numbers of one format that fit in a Batch.
void for_each_batch(const Datatype& type, std::uint64_t count,
                    FunctionRef<void(const Format&, std::size_t native_bytes)> visit) {
  if (const Datatype* basic = only_basic_type_in(type)) {
    const Format format = format_of(*basic);
    const std::uint64_t bytes = count * type.size();
    for (std::uint64_t done = 0; done < bytes; done += sizeof(Batch)) {
      visit(format, std::min(sizeof(Batch), bytes - done));
    }
    return;
  }
  for (std::uint64_t item = 0; item < count; ++item) {
    for (const auto& part : type.shape().signature) for_each_batch(*part.type, part.count, visit);
  }
}

template <class From, class To>
[[gnu::noinline]] void convert(Bytes numbers) {
  for (std::size_t at = 0; at < numbers.size(); at += sizeof(From)) {
    Packed<To>::store(&numbers[at], static_cast<To>(Packed<From>::load(&numbers[at])));
  }
}

// The result must not depend on the program's rounding mode, nor set off its traps.
template <class From, class To>
void convert_in_default_modes(Bytes numbers) {
  const FloatEnvironment defaults;
  convert<From, To>(numbers);
}

}  // namespace

std::uint64_t size_of(const Datatype& type) {
  if (type.size() == 0) return 0;
  if (const Datatype* basic = only_basic_type_in(type)) {
    const Format format = format_of(*basic);
    return type.size() / format.native_bytes * format.external_bytes;
  }
  std::uint64_t bytes = 0;
  for (const auto& part : type.shape().signature) bytes += part.count * size_of(*part.type);
  return bytes;
}

void pack(const Datatype& type, const Buffer& data, Bytes packed) {
  if (data.bytes == 0) return;
  Batch batch;
  std::uint64_t offset = 0;
  std::byte* out = packed.data();
  for_each_batch(type, data.bytes / type.size(), [&](const Format& format, std::size_t bytes) {
    const Bytes numbers(batch.data(), bytes);
    data.read(offset, numbers);
    offset += bytes;
    if (format.is_long_double) convert_in_default_modes<long double, Quadruple>(numbers);
    for (std::size_t at = 0; at < bytes; at += format.native_bytes) {
      out = std::ranges::reverse_copy(numbers.subspan(at, format.external_bytes), out).out;
    }
  });
}

void unpack(const Datatype& type, ConstBytes packed, const Buffer& data) {
  if (data.bytes == 0) return;
  Batch batch;
  std::uint64_t offset = 0;
  for_each_batch(type, data.bytes / type.size(), [&](const Format& format, std::size_t bytes) {
    const Bytes numbers(batch.data(), bytes);
    for (std::size_t at = 0; at < bytes; at += format.native_bytes) {
      const bool is_negative = format.extends_sign && packed.front() >= std::byte{0x80};
      std::fill_n(&numbers[at], format.native_bytes, is_negative ? std::byte{0xff} : std::byte{0});
      std::ranges::reverse_copy(packed.first(format.external_bytes), &numbers[at]);
      packed = packed.subspan(format.external_bytes);
    }
    if (format.is_long_double) convert_in_default_modes<Quadruple, long double>(numbers);
    data.write(offset, numbers);
    offset += bytes;
  });
}

}  // namespace sluice::mpi::external32
