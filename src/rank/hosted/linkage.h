// How this library came into the process.
#pragma once

namespace sluice {

// Whether the executable itself names an MPI library, which was then loaded before it began.
bool is_linked_to_program();

}  // namespace sluice
