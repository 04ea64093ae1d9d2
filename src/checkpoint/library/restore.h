// Finds the newest whole checkpoint, brings each rank its files, and makes the second copies again.
#pragma once

#include "checkpoint/library/sharing.h"

namespace sluice::checkpoint {

// Afterwards the job's ledger names that checkpoint, in a new epoch. If it throws a Refusal, no
// committed piece that was whole has been deleted. `sharing` is null without a shared folder.
void restore(Job& job, Sharing* sharing);

}  // namespace sluice::checkpoint
