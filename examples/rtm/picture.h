#pragma once

#include <string>

#include "image_stack.h"

namespace rtm {

// Draws the reflectors, tinted by the speeds that they were migrated with. Throws on failure.
void write_picture(const std::string& path, const Image& image, const Field<float>& speeds);

}  // namespace rtm
