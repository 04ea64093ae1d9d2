#include "mpi/objects/communicator/group.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "mpi/communicators/balanced_factors.h"

namespace sluice::mpi {
namespace {

TEST(Group, TranslatesBothWaysWhateverItsForm) {
  const std::vector<std::vector<RankId>> cases = {
      {}, {7}, {4, 5, 6}, {1, 9, 17, 25}, {30, 20, 10}, {2, 1, 0}, {5, 6, 8}, {31, 3, 12, 4}};
  for (const std::vector<RankId>& members : cases) {
    const Ref<Group> group = Group::of(members);
    EXPECT_EQ(group->members(), members);
    for (RankId process = 0; process < 50; ++process) {
      const auto found = std::ranges::find(members, process);
      EXPECT_EQ(group->rank_of(process),
                found == members.end() ? MPI_UNDEFINED : found - members.begin());
    }
  }
}

TEST(BalancedFactors, AreAsCloseAsTheyCanBe) {
  EXPECT_EQ(balanced_factors(1, 2), (std::vector{1, 1}));
  EXPECT_EQ(balanced_factors(72, 2), (std::vector{9, 8}));
  EXPECT_EQ(balanced_factors(4096, 3), (std::vector{16, 16, 16}));
  EXPECT_EQ(balanced_factors(14, 4), (std::vector{7, 2, 1, 1}));
  EXPECT_EQ(balanced_factors(2147483647, 2), (std::vector{2147483647, 1}));
  EXPECT_EQ(balanced_factors(2095133040, 12).front(), 19);  // the int with the most divisors
}

}  // namespace
}  // namespace sluice::mpi
