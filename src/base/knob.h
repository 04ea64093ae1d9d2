#pragma once
#include <cstdlib>
#define KNOB(name, usual) ([] { static const long v = std::getenv(name) ? std::atol(std::getenv(name)) : (usual); return v; }())
