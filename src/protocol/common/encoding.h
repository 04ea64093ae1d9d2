// Reading values out of bytes that a peer has sent.
#pragma once

#include <cstring>
#include <type_traits>

#include "base/check.h"
#include "base/types.h"

namespace sluice {

// Takes a fixed-size value off the front of the bytes.
template <class Value>
Value take_value(ConstBytes& bytes) {
  static_assert(std::is_trivially_copyable_v<Value>);
  require_of_peer(bytes.size() >= sizeof(Value), "record cut short");
  Value value;
  std::memcpy(&value, bytes.data(), sizeof value);
  bytes = bytes.subspan(sizeof value);
  return value;
}

}  // namespace sluice
