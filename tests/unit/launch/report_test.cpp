#include "launch/report/report.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace sluice::launch {

using namespace std::chrono_literals;

TEST(Report, ASlowRecoveryIsShownWholeWithItsStallBesideIt) {
  RecoveryLog log;
  log.add({.alert = 1ms, .drain = 2ms, .resume = 3ms + 1ns});
  log.add({.drain = 400ms, .stall = {Stall::Kind::kTimer, 1, 390ms}});
  const Measurements measured{.recoveries = log.account()};
  const Json json = Json::parse(report_json({.host_names = {"a", "b"}, .measurements = measured}));

  EXPECT_EQ(json["recoveries"], 2);
  EXPECT_EQ(json["recoveries_over_100ms"], 1);
  EXPECT_EQ(json["recovery_ms"]["max"], 400.0);
  EXPECT_EQ(json["latest_recoveries"][0]["total_ms"], 6.001);
  EXPECT_EQ(json["latest_recoveries"][0]["stall"], nullptr);
  EXPECT_EQ(json["slow_recoveries"][0]["stall"],
            (Json{{"machine", 1}, {"host", "b"}, {"kind", "timer"}, {"ms", 390.0}}));
}

TEST(Report, ACauseCutWithinACharacterStillGivesValidJson) {
  const Json json = Json::parse(report_json({.failure = JobFailure{.cause = "caf\xc3"}}));
  EXPECT_TRUE(json["fatal_error"].get<std::string>().starts_with("caf"));
}

}  // namespace sluice::launch
