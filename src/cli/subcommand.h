// What the commands share in reading their arguments.
#pragma once

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "launch/run_options.h"

namespace sluice::cli {

// False if the user asked for help, and has had it. Throws LaunchError.
inline bool parse_arguments(CLI::App& app, const std::vector<std::string>& arguments) {
  try {
    app.parse(std::vector(arguments.rbegin(), arguments.rend()));
    return true;
  } catch (const CLI::CallForHelp&) {
    fmt::print("{}", app.help());
    return false;
  } catch (const CLI::ParseError& error) {
    launch::refuse_usage(fmt::format("{}; see {} --help", error.what(), app.get_name()));
  }
}

// Throws if anything printed so far was lost, as on a full disk.
inline void flush_output() {
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write the output");
  }
}

}  // namespace sluice::cli
