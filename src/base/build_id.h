// Tells builds apart, which the version's number does not. Parts of one job that come from
// different sources may disagree about packets and shared memory without noticing, so they refuse
// each other.
#pragma once

#include <string_view>

namespace sluice {

// Twelve hexadecimal digits of a hash of src/. cmake/build_id.cmake writes the definition.
std::string_view build_id();

}  // namespace sluice
