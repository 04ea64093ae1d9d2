// A status or a report, in a few lines. These throw Json::exception if a field is wrong.
#pragma once

#include "launch/report/report.h"

namespace sluice::cli {

struct SummaryLine {
  std::string label;
  std::string text;
};

std::vector<SummaryLine> summarize_report(const launch::Json& report);
std::string describe_report(const launch::Json& report);
std::string describe_status(const launch::Json& status);

}  // namespace sluice::cli
