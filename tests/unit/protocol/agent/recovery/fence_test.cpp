#include "protocol/agent/recovery/fence.h"

#include <gtest/gtest.h>

namespace sluice {
namespace {

constexpr std::int32_t kNodes = 100;
constexpr NodeId kCollector = 99;

Evidence all_confirmed_but(const std::vector<NodeId>& silent) {
  Evidence evidence(kNodes);
  for (NodeId node = 0; node < kNodes; ++node) {
    if (std::ranges::count(silent, node) == 0) evidence.confirmed.add(node);
  }
  evidence.overflowed.add(kCollector);
  return evidence;
}

Evidence with_undrained(Evidence evidence, const std::vector<LinkName>& links) {
  for (const LinkName& link : links) evidence.undrained_links.push_back({link.from, link});
  return evidence;
}

std::optional<Fence> fence_of(const Evidence& evidence, std::size_t most) {
  return find_fence(evidence, MachineSet(kNodes), kNodes, 0, most);
}

TEST(Fence, CompleteEvidenceNeedsNone) { EXPECT_EQ(fence_of(all_confirmed_but({}), 0), Fence{}); }

TEST(Fence, WithoutLeaveToFenceAnyDoubtMeansWaiting) {
  EXPECT_FALSE(fence_of(all_confirmed_but({5}), 0));
  EXPECT_FALSE(fence_of(with_undrained(all_confirmed_but({}), {{1, 2}}), 0));
}

TEST(Fence, MachinesAndLinksShareTheLimit) {
  const Evidence evidence = with_undrained(all_confirmed_but({5}), {{1, 2}});
  EXPECT_EQ(fence_of(evidence, 2), (Fence{{5}, {{1, 2}}}));
  EXPECT_FALSE(fence_of(evidence, 1));
}

TEST(Fence, LinksOfASilentMachineCostNothingMore) {
  EXPECT_EQ(fence_of(with_undrained(all_confirmed_but({5}), {{1, 5}, {2, 5}, {3, 5}}), 1),
            Fence{{5}});
}

TEST(Fence, AMachineThatFrozeAfterItsReportIsNamedForItsLinks) {
  EXPECT_EQ(fence_of(with_undrained(all_confirmed_but({}), {{1, 5}, {2, 5}}), 1), Fence{{5}});
}

TEST(Fence, NobodyIsNamedForItsLinksWithMachinesThatHaveJustWoken) {
  const std::vector<LinkName> links{{4, 5}, {4, 6}};
  constexpr Duration kLate = std::chrono::milliseconds(25);
  Latecomers latecomers(kNodes);
  latecomers.update(all_confirmed_but({5, 6}).confirmed, Time{}, Time{});
  const auto fence_at = [&](Time now) {
    const Evidence evidence = with_undrained(all_confirmed_but({}), links);
    return find_fence(evidence, latecomers.update(evidence.confirmed, now + kLate, now), kNodes, 0,
                      1);
  };
  const Time woken = Time{} + std::chrono::seconds(3);
  EXPECT_FALSE(fence_at(woken));
  EXPECT_FALSE(fence_at(woken + kLate / 2));
  EXPECT_EQ(fence_at(woken + kLate), Fence{{4}}) << "by now it is silent itself";
}

TEST(Fence, AnOverflowedMachineIsNeverFenced) {
  EXPECT_FALSE(fence_of(all_confirmed_but({kCollector}), 2));
  const std::vector<LinkName> entrances{{1, kCollector}, {2, kCollector}, {3, kCollector}};
  EXPECT_FALSE(fence_of(with_undrained(all_confirmed_but({}), entrances), 2));
}

TEST(Fence, NobodyIsFencedUntilAnOverflowedMachineIsKnown) {
  Evidence evidence = all_confirmed_but({5});
  evidence.overflowed = MachineSet(kNodes);
  EXPECT_FALSE(fence_of(evidence, 2));
}

TEST(Evidence, EitherTreeConfirmsAMachineAndItsBetterReportCounts) {
  Evidence first = with_undrained(all_confirmed_but({5, 6}), {{1, 2}, {3, 4}, {3, 7}});
  first.merge(with_undrained(all_confirmed_but({1, 6}), {{3, 7}, {5, 8}, {9, 10}}));
  EXPECT_EQ(fence_of(first, 10), (Fence{{6}, {{1, 2}, {3, 7}, {5, 8}}}));
}

// The machines from `first` to `last` are cut off together, and the first root hears its own side.
bool is_first_root_outnumbered(std::int32_t nodes, NodeId first, NodeId last) {
  const JobSettings job{.shape = {.ranks = nodes, .nodes = nodes}};
  const auto is_in_rack = [&](NodeId node) { return node >= first && node <= last; };
  MachineSet heard(nodes);
  for (NodeId node = 0; node < nodes; ++node) {
    const std::optional<NodeId> parent = Tree::parent_of(job, node, Tree::Which::kFirst);
    if (!parent || (heard.contains(*parent) && is_in_rack(node) == is_in_rack(0))) heard.add(node);
  }
  return is_root_outnumbered(heard, job, Tree::Which::kFirst);
}

TEST(SideOfACut, ARootInASmallRackIsOutnumberedHoweverManyChildrenShareIt) {
  for (NodeId last = 0; last < 16; ++last) EXPECT_TRUE(is_first_root_outnumbered(33, 0, last));
  for (NodeId last = 0; last < 255; ++last) EXPECT_TRUE(is_first_root_outnumbered(512, 0, last));
}

TEST(SideOfACut, MachinesThatSilentChildrenHideDoNotCountAgainstTheRoot) {
  EXPECT_FALSE(is_first_root_outnumbered(33, 1, 1));
  for (NodeId last = 1; last < 16; ++last) EXPECT_FALSE(is_first_root_outnumbered(512, 1, last));
}

}  // namespace
}  // namespace sluice
