// Speeds of sound, in metres per second.
#pragma once

#include "grid.h"

namespace rtm {

// The truth: dipping layers, pushed up by a dome and cut by a fault.
Field<float> layered_earth();

// What a surveyor knows beforehand: the same earth, blurred until no layer is left in it.
Field<float> blurred(const Field<float>& speeds);

}  // namespace rtm
