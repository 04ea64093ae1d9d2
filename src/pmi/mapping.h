// Finds out which host each rank is on.
#pragma once

#include <string>

#include "pmi/client.h"

namespace sluice::pmi {

// In the form that Placement reads. Every rank must call it: if the launcher cannot say, the ranks
// tell each other.
std::string find_mapping(Client& launcher);

bool is_srun(const Client& launcher);

}  // namespace sluice::pmi
