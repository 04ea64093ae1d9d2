// When all ranks make the same mistake, the library in each of them prints the same error.
// Thousands of copies would bury any line that differs, so only the first is passed on.
//
// This looks at the text, because a rank has no other way to reach `sluice run` before MPI_Init or
// after MPI_Finalize, and because `--local-nodes` has a separate shared memory for each machine.
#pragma once

#include <string>

#include "base/seen_texts.h"
#include "launch/process/shared_array.h"

namespace sluice::launch {

// Processes that are forked later share what it has seen.
class RepeatedErrors {
 public:
  // Takes a piece of a rank's standard error. Drops each line of the form "sluice: TEXT" or
  // "sluice: rank R: TEXT" whose TEXT has been passed on before.
  std::string remove_from(std::string_view text);

 private:
  SharedArray<SeenTexts<256>> seen_{1};
};

}  // namespace sluice::launch
