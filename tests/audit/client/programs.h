#pragma once

#include <functional>
#include <string>

namespace audit {

// More work for each step of the load. Helpers that it starts run beside the rest of that step.
using Sideline = std::function<void(int step)>;
Sideline make_jumble();
Sideline make_threads();
Sideline make_chatter();
Sideline make_roaming_chatter();  // has new partners in every step
Sideline make_absent_chatter();   // uses flags, so its ranks must share a host
Sideline make_chatter_threads();
Sideline make_assembly();        // uses a file, so its ranks must share a host
Sideline make_assembly_apart();  // only rank 0 touches the file, so they need not

// Time steps like the main job's, until `seconds` have passed or the flag "stop" is up. One rank
// shows the `quirk`, if it is one of those in load.cpp, in its twentieth step. Only the
// flag "time-is-up" ends the load before that step.
void run_load(double seconds, const std::string& quirk, const Sideline& sideline);

// In corners.cpp. These use flags, so their ranks must share a host.
void run_starvation();
void run_clogged_starvation();
void run_deep_backlog();
void run_buffering();
void run_flood();
void run_churn();
void run_bad_arguments();

// In backlogs.cpp, likewise.
void run_probing_starvation();
void run_matching_starvation();
void run_many_patterns();
void run_many_patterns_patiently();
void run_stopped_receiver();

// In chatter.cpp. These use a path for the last time just after it has failed.
void run_last_short_words();
void run_last_long_words();

// In streams.cpp. These run until the flag "stop" is up.
void run_feeding();
void run_handover();

// In bystanders.cpp. In the second, the bystanders also fill the workers' pools.
void run_bystanders();
void run_clogging_bystanders();

// In poses.cpp. These stand still in a known state, which the job must then describe.
void run_tableau();
void run_deadlock();

}  // namespace audit
