// A list of processes, as text that a later job can check if it runs on the same host.
#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <span>
#include <string>

namespace sluice::launch {

// With a birthmark, it also stands for all who bear that.
std::string write_roll_call(std::span<const pid_t> processes, rlim_t birthmark = 0);
// The text must come from this boot of this host. False if it is cut short, or if its ids are those
// of another container.
bool have_all_ended(const std::string& roll_call);

}  // namespace sluice::launch
