// Error codes, and the class and the text of each.
#pragma once

#include <mpi.h>

#include <optional>
#include <string>
#include <string_view>

namespace sluice::mpi {

// What every call returns once the job has failed. Its class is MPI_ERR_OTHER.
inline constexpr int kJobFailedCode = 0x100 | MPI_ERR_OTHER;

// A code that remembers its text, for as long as it is among the most recent.
int make_error_code(int error_class, std::string_view text);

// Nothing if the number is not a code.
std::optional<int> class_of(int code);
std::string text_of(int code);
std::string_view name_of_class(int error_class);

// The program's own classes and codes.
int add_error_class();
int add_error_code(int error_class);
void set_error_text(int code, std::string text);
void remove_error_class(int error_class);
void remove_error_code(int code);
int last_used_error_code();

}  // namespace sluice::mpi
