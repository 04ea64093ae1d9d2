#pragma once

#include <string>

#include "image_stack.h"

namespace rtm {

// Writes the image as a SEG-Y file, with one trace for each column inside the border. All ranks
// call it, each with the strip that it keeps, which may be empty.
void write_segy(const std::string& path, const Image& strip);

}  // namespace rtm
