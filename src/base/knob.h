#pragma once
#include <cstdlib>
inline int knob(char name) {
  static const char* const knobs = getenv("X");
  const char digit = knobs ? knobs[name - 'a'] : '0';
  return digit <= '9' ? digit - '0' : digit - 'A' + 10;
}
inline std::size_t kb(char name, std::size_t usual) { return knob(name) ? 1024UL << knob(name) : usual; }
