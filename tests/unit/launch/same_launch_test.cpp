#include "launch/join/same_launch.h"

#include <gtest/gtest.h>

namespace sluice::launch {
namespace {

using Command = std::vector<std::string>;

bool are_one_launch(const Command& on_zero, const Command& on_twelve) {
  return run_the_same_commands({.commands = {on_zero}, .node = 0, .host_name = "head.site"},
                               {.commands = {on_twelve}, .node = 12, .host_name = "n7.site"});
}

TEST(SameLaunch, WhatSeemsAWrapperMayBeAStepOfASeries) {
  EXPECT_TRUE(are_one_launch({"./migrate", "", "12"}, {"./migrate", "", "12"}));
  EXPECT_FALSE(are_one_launch({"./migrate"}, {"./stack", "./migrate"}));
  EXPECT_FALSE(are_one_launch({"env", "SHOT=8", "./migrate", "5"}, {"./migrate", "5"}));
}

TEST(SameLaunch, WhatSeemsAMachinesOwnMayBeAStepOfASeries) {
  EXPECT_FALSE(are_one_launch({"migrate", "shot0"}, {"migrate", "shot12"}));
  EXPECT_FALSE(are_one_launch({"collect", "head.log"}, {"collect", "n7.log"}));
  EXPECT_FALSE(are_one_launch({"north/run"}, {"south/run"}));
}

TEST(SameLaunch, AnyOtherDifferenceMakesAnotherLaunch) {
  EXPECT_FALSE(are_one_launch({"migrate"}, {"stack"}));
  EXPECT_FALSE(are_one_launch({"migrate", "north/in"}, {"migrate", "south/in"}));
  EXPECT_FALSE(are_one_launch({"migrate", "shot10"}, {"migrate", "shot112"}));
  EXPECT_FALSE(are_one_launch({"migrate", "shot1"}, {"migrate", "shot12"}));
  EXPECT_FALSE(are_one_launch({"migrate", "5"}, {"migrate", "5", "5"}));
  EXPECT_FALSE(are_one_launch({"migrate", "5"}, {"migrate", ""}));
}

TEST(SameLaunch, AnArgumentThatEndsInTheOthersProgramMakesNoWrapper) {
  EXPECT_FALSE(are_one_launch({"./stack", "results/migrate"}, {"./migrate"}));
  EXPECT_FALSE(are_one_launch({"./migrate"}, {"./stack", "results/migrate"}));
}

TEST(SameLaunch, NumberedFoldersAreToldApartBelowEachMachinesOwn) {
  EXPECT_FALSE(are_one_launch({"/scratch/head/shot4/run"}, {"/scratch/n7/shot5/run"}));
  EXPECT_FALSE(are_one_launch({"shot9/head.site/run"}, {"shot10/n7.site/run"}));
  EXPECT_FALSE(are_one_launch({"/ahead/head/shot4/run"}, {"/ahead/n7/shot5/run"}));
}

}  // namespace
}  // namespace sluice::launch
