// Chooses the one process of a host that says why the job cannot start.
#pragma once

#include <sys/types.h>

namespace sluice::pmi {

// False if another process below this launcher has become the speaker, even one that has exited
// since. Always true if the launcher's process is hidden from us, and so is given as 0.
bool become_speaker(pid_t launcher);

}  // namespace sluice::pmi
