#pragma once
#include <cstdlib>
#define TUNE(name, d) ([] { static const long v = std::getenv("T_" name) ? std::atol(std::getenv("T_" name)) : (d); return v; }())
