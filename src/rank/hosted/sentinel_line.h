// A program's socket to its sentinel (launch/hosted/hosted.h), which is started as the library is
// loaded. If none could be started, these do nothing.
#pragma once

namespace sluice {

void tell_sentinel_of_call_to_launcher();
// It stays in the program's process group, and blocks all signals. So it holds the launcher's
// SIGTERM, which the program's own handler would hide from us.
bool has_sentinel_had_sigterm();
// The agent watches from here on, or this rank is about to say itself why the job cannot start.
void dismiss_sentinel();

}  // namespace sluice
