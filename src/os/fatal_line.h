#pragma once

#include <string>
#include <string_view>

namespace sluice::os {

// What the user is told when the job fails, less "sluice: ". It ends with the present date and
// time.
std::string fatal_line(std::string_view cause);

}  // namespace sluice::os
