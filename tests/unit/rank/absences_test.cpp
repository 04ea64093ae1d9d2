#include "rank/absences.h"

#include <gtest/gtest.h>

namespace sluice {
namespace {

void spell_with_absence(Absences& absences, Duration length) {
  absences.on_leave(Time{});
  absences.on_return(Time{} + length);
  absences.on_spell_over();
}

TEST(Absences, AreExpectedToBeShortWhileTheProgramWaitsAtOnce) {
  Absences absences;
  for (int spell = 0; spell < 20; ++spell) {
    spell_with_absence(absences, Absences::kLong / 2);
    EXPECT_FALSE(absences.next_may_be_long());
  }
}

TEST(Absences, OneLongOneIsRememberedThroughAFewShortOnes) {
  Absences absences;
  spell_with_absence(absences, Absences::kLong);
  for (int spell = 1; spell < Absences::kSpellsRemembered; ++spell) {
    EXPECT_TRUE(absences.next_may_be_long());
    spell_with_absence(absences, Duration{});
  }
  EXPECT_FALSE(absences.next_may_be_long());
}

}  // namespace
}  // namespace sluice
