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

}  // namespace sluice::cli
