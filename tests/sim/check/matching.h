// P1: holds the ledger against MPI's rules for matching.
#pragma once

#include "check/ledger.h"

namespace sluice::sim {

// If the job did not finish, messages may be missing, but what was delivered must still be right.
void check_matching(const Plan& plan, const Ledger& ledger, bool job_finished);

}  // namespace sluice::sim
