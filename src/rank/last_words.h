// What a rank tells the user when it ends the job. However many ranks do that at once, and whenever
// their launcher kills them, the cause must be shown, and should not be shown by each of them.
#pragma once

#include "rank/attachment.h"

namespace sluice {

// Prints "sluice: rank R: ERROR". `sluice run` drops the repeats of such a line. Another launcher
// does not, so there it is left out if a rank of this machine has printed the same error.
void print_fatal_error(const Attachment& attachment, std::string_view error);

// Call it after Attachment::report_abort(), with the same `what`. Once it has returned, the process
// may exit without taking the job-fatal line with it.
void see_abort_announced(const Attachment& attachment, std::string_view what);

}  // namespace sluice
