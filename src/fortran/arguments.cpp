#include "fortran/arguments.h"

#include <algorithm>

namespace sluice::fortran {
namespace {

constexpr char kNotWritten = '\xff';

}  // namespace

std::string trimmed_at_end(const char* characters, std::size_t length) {
  while (length > 0 && characters[length - 1] == ' ') --length;
  return {characters, length};
}

std::string trimmed(const char* characters, std::size_t length) {
  std::string text = trimmed_at_end(characters, length);
  return text.erase(0, text.find_first_not_of(' '));
}

OutputString::OutputString(char* variable, std::size_t length)
    : variable_(variable), length_(length), in_c_(MPI_MAX_LIBRARY_VERSION_STRING, kNotWritten) {}

OutputString::~OutputString() {
  const std::size_t end = in_c_.find('\0');
  if (end == std::string::npos) return;
  std::fill_n(variable_, length_, ' ');
  in_c_.copy(variable_, std::min(end, length_));
}

}  // namespace sluice::fortran
