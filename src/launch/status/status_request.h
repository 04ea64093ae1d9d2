// What `sluice status` sends, to an agent on its host or to the join's port. The answer is the
// status, or has kRefusalKey.
#pragma once

#include <cstdint>

namespace sluice::launch {

inline constexpr const char* kStatusKey = "status";  // its value is a StatusDetail
// Holds the answer as JSON text, whose fields keep their order.
inline constexpr const char* kStatusTextKey = "json";

enum class StatusDetail : std::uint8_t {
  kIdentity,  // which job this is, with no survey
  kBrief,     // without the report's long lists
  kFull,
};

}  // namespace sluice::launch
