// Datatypes against a model that lists the address of every byte.
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "mpi/objects/datatype/type_builder.h"

namespace sluice::mpi {
namespace {

struct Modelled {
  Ref<Datatype> type;
  std::vector<MPI_Aint> addresses;
};

class DatatypeTest : public testing::Test {
 protected:
  DatatypeTest() { Datatype::create_predefined_types(); }

  int between(int low, int high) { return std::uniform_int_distribution(low, high)(random_); }

  Modelled random_type(int depth) {
    if (depth == 0) {
      constexpr std::array kBasic = {MPI_CHAR, MPI_FLOAT, MPI_DOUBLE, MPI_DOUBLE_INT};
      Modelled basic{Datatype::from(kBasic[between(0, 3)])};
      basic.addresses.resize(basic.type->size());
      std::iota(basic.addresses.begin(), basic.addresses.end(), 0);
      return basic;
    }
    TypeBuilder builder;
    std::vector<MPI_Aint> addresses;
    for (int parts = between(1, 3); parts > 0; --parts) {
      const Modelled item = random_type(between(0, depth - 1));
      const MPI_Aint extent = item.type->extent();
      const int length = between(0, 3);
      const int blocks = between(1, 3);
      // Half of the time, place things so that they can be joined.
      const MPI_Aint stride = between(0, 1) ? length * extent : between(-40, 40);
      const MPI_Aint start =
          between(0, 1) && !addresses.empty() ? addresses.back() + 1 : between(-50, 50);
      builder.add(*item.type, length, start, blocks, stride);
      for (int index = 0; index < blocks * length; ++index) {
        for (const MPI_Aint address : item.addresses) {
          addresses.push_back(start + index / length * stride + index % length * extent + address);
        }
      }
    }
    if (between(0, 3) == 0) builder.set_bounds(between(-8, 8), between(-30, 60));
    return {Datatype::create(builder.finish()), addresses};
  }

  static Ref<Datatype> vector_of(const Datatype& item, MPI_Aint blocks, MPI_Aint length,
                                 MPI_Aint stride) {
    TypeBuilder builder;
    builder.add(item, length, 0, blocks, stride);
    return Datatype::create(builder.finish());
  }

  std::mt19937 random_{1};
};

TEST_F(DatatypeTest, AnyPieceOfTheStreamIsCopiedToAndFromTheRightBytes) {
  constexpr int kCount = 3;
  constexpr MPI_Aint kMiddle = 1 << 16;
  std::vector<std::byte> memory(2 * kMiddle);
  for (std::byte& byte : memory) byte = std::byte(random_());

  for (int round = 0; round < 3000; ++round) {
    const auto [type, addresses] = random_type(between(1, 3));
    ASSERT_EQ(type->size(), addresses.size());
    if (addresses.empty()) continue;
    const auto [lowest, highest] = std::ranges::minmax(addresses);
    ASSERT_EQ(type->true_lower_bound(), lowest);
    ASSERT_EQ(type->true_extent(), highest + 1 - lowest);

    const Buffer buffer = type->buffer(&memory[kMiddle], kCount);
    const int begin = between(0, static_cast<int>(buffer.bytes));
    std::vector<std::byte> piece(between(0, static_cast<int>(buffer.bytes) - begin));
    buffer.read(begin, piece);
    std::vector<std::byte> expected = memory;
    for (long index = 0; index < std::ssize(piece); ++index) {
      const auto [item, within] = std::ldiv(begin + index, std::ssize(addresses));
      const MPI_Aint address = kMiddle + item * type->extent() + addresses[within];
      ASSERT_EQ(piece[index], memory.at(address)) << "round " << round;
      expected[address] = piece[index] = std::byte(random_());
    }
    buffer.write(begin, piece);
    ASSERT_TRUE(memory == expected) << "round " << round;
  }
}

TEST_F(DatatypeTest, WholeWordsOfAnIndexedTypeAreCopiedAcrossItsItems) {
  constexpr int kCount = 3;
  for (const MPI_Datatype basic : {MPI_FLOAT, MPI_DOUBLE}) {
    const int word = static_cast<int>(Datatype::from(basic).size());
    TypeBuilder builder;
    std::vector<int> places;
    for (int block = 0; block < 40; ++block) {
      const int start = 5 * (block * 7 % 40) + between(0, 1);
      const int length = between(1, 4);
      builder.add(Datatype::from(basic), length, MPI_Aint{start} * word);
      for (int index = 0; index < length * word; ++index) places.push_back(start * word + index);
    }
    const Ref<Datatype> type = Datatype::create(builder.finish());
    std::vector<std::byte> memory((kCount + 1) * type->extent());
    for (std::byte& byte : memory) byte = std::byte(random_());
    const Buffer buffer = type->buffer(memory.data(), kCount);
    const int words = static_cast<int>(buffer.bytes) / word;
    for (int round = 0; round < 200; ++round) {
      const int first = between(0, words);
      const std::size_t offset = static_cast<std::size_t>(first) * word;
      std::vector<std::byte> piece(static_cast<std::size_t>(between(0, words - first)) * word);
      buffer.read(offset, piece);
      std::vector<std::byte> expected = memory;
      for (std::size_t at = offset; at < offset + piece.size(); ++at) {
        const std::size_t address =
            at / places.size() * type->extent() + places[at % places.size()];
        ASSERT_EQ(piece[at - offset], memory.at(address));
        expected[address] = piece[at - offset] = std::byte(random_());
      }
      buffer.write(offset, piece);
      ASSERT_TRUE(memory == expected);
    }
  }
}

TEST_F(DatatypeTest, BlocksThatTouchAreContiguous) {
  const Datatype& real = Datatype::from(MPI_FLOAT);
  EXPECT_TRUE(vector_of(*vector_of(real, 5, 3, 12), 2, 2, 120)->is_contiguous());
  EXPECT_FALSE(vector_of(real, 5, 3, 16)->is_contiguous());
  EXPECT_FALSE(vector_of(real, 5, 1, -4)->is_contiguous());
  EXPECT_FALSE(Datatype::from(MPI_DOUBLE_INT).is_contiguous());
  EXPECT_TRUE(Datatype::from(MPI_FLOAT_INT).is_contiguous());
}

TEST_F(DatatypeTest, AHugeTypeCostsNothingUntilItOverflows) {
  const Ref<Datatype> plane =
      vector_of(*vector_of(Datatype::from(MPI_INT), 1 << 28, 1, 8), 1 << 28, 1, 4);
  EXPECT_EQ(plane->size(), std::uint64_t{1} << 58);
  EXPECT_EQ(plane->element(), MPI_INT);
  EXPECT_THROW(vector_of(*plane, 1 << 20, 1, 0), Error);
  int value = 0;
  EXPECT_THROW(plane->buffer(&value, 1 << 20), Error);
}

TEST_F(DatatypeTest, BoundsSetByHandOutrankDataAndPadding) {
  TypeBuilder builder;
  builder.add(Datatype::from(MPI_LB), 1, -3);
  builder.add(Datatype::from(MPI_DOUBLE), 1, -8);
  builder.add(Datatype::from(MPI_UB), 1, 6);
  builder.add(Datatype::from(MPI_CHAR), 1, 20);
  builder.pad_like_a_struct();
  const Ref<Datatype> type = Datatype::create(builder.finish());
  EXPECT_EQ(type->lower_bound(), -3);
  EXPECT_EQ(type->extent(), 9);
  EXPECT_EQ(type->true_extent(), 29);
  EXPECT_EQ(type->element(), MPI_DATATYPE_NULL);
}

TEST_F(DatatypeTest, BasicValuesAreCountedInAPartOfAnItem) {
  const Ref<Datatype> pairs = vector_of(Datatype::from(MPI_DOUBLE_INT), 2, 1, 32);
  for (const auto& [bytes, values] :
       {std::pair{0U, 0U}, {8U, 1U}, {12U, 2U}, {24U, 4U}, {44U, 7U}}) {
    EXPECT_EQ(pairs->basic_values_in(bytes), values);
    EXPECT_EQ(pairs->bytes_of_basic_values(values), bytes);
  }
  EXPECT_EQ(pairs->basic_values_in(16), std::nullopt);
}

TEST_F(DatatypeTest, AHandleDiesWithItsLastReference) {
  Ref<Datatype> inner = vector_of(Datatype::from(MPI_INT), 2, 1, 8);
  const MPI_Datatype handle = inner->handle();
  Ref<Datatype> outer = vector_of(*inner, 2, 1, 100);
  inner = {};
  EXPECT_EQ(Datatype::from(handle).size(), 8U);
  outer = {};
  EXPECT_THROW(Datatype::from(handle), Error);
}

}  // namespace
}  // namespace sluice::mpi
