// Chooses the one process of a host that says why the job cannot start.
#pragma once

#include <sys/types.h>

#include <string>

namespace sluice::pmi {

// Prints the line, unless another process below this launcher has had its say, even one that has
// exited since. Returns when the job may be aborted without the loss of that line. If the
// launcher's process is hidden from us, and so is given as 0, it always prints.
void speak_for_host(pid_t launcher, const std::string& line);

}  // namespace sluice::pmi
