#pragma once

#include <string>

namespace audit {

// Time steps like the main job's, until `seconds` have passed or the flag "stop" is up. One rank
// shows the `quirk`, if it is one of those in load.cpp, in its twentieth step.
void run_load(double seconds, const std::string& quirk);

// In corners.cpp. These use flags, so their ranks must share a host.
void run_starvation();
void run_clogged_starvation();
void run_deep_backlog();
void run_buffering();
void run_flood();
void run_churn();
void run_bad_arguments();

}  // namespace audit
