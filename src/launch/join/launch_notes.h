// What a launch that ends badly tells the next one on its host. A guest that was cut off cannot
// know whether its job began without it, but those who were there can.
//
// A note is a key in the user's kernel keyring, because that outlives SIGKILL and yet expires by
// itself. There may be no keyring, another one or a full one, so a missing note proves nothing.
#pragma once

#include <optional>
#include <string>

#include "base/types.h"

namespace sluice::launch {

// It replaces a note of the same name.
void leave_note(const std::string& name, const std::string& text, Duration lifetime);
std::optional<std::string> read_note(const std::string& name);
void remove_note(const std::string& name);

}  // namespace sluice::launch
