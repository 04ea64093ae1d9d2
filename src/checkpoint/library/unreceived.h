// A checkpoint has the program's files, and none of its messages. One that has been sent and not
// received would be gone after a restart, and neither side would know.
#pragma once

#include <optional>

#include "checkpoint/library/team.h"

namespace sluice::checkpoint {

// So that each rank's windows have all that was put there, by the time that it saves them.
void complete_one_sided_operations();

// With each rank's part of an unfinished collective as one. Collective. Nothing if the MPI library
// is not Sluice, and so does not count.
std::optional<std::int64_t> count_unreceived_messages(const Team& team);

}  // namespace sluice::checkpoint
