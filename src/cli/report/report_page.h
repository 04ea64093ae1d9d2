// A report as one web page, which needs no other file, no network and no script.
#pragma once

#include "launch/report/report.h"

namespace sluice::cli {

// Throws Json::exception if a field is wrong.
std::string report_page(const launch::Json& report, const std::string& title);

}  // namespace sluice::cli
