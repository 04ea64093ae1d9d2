// The commands that look at a job, and what they share with `sluice run` in reading their
// arguments.
#pragma once

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "launch/run_options.h"

namespace sluice::cli {

// `sluice status`, `drain`, `stop`, `finished` and `report`, given the arguments that follow those
// words. All throw LaunchError.
void show_status(const std::vector<std::string>& arguments);
void drain_host(const std::vector<std::string>& arguments);
void stop_job(const std::vector<std::string>& arguments);
void declare_finished(const std::vector<std::string>& arguments);
void show_report(const std::vector<std::string>& arguments);

// A variable from a file of settings may end in that file's line end.
void trim_variables_of(const CLI::App& app);

// False if the user asked for help, and has had it. Throws LaunchError.
inline bool parse_arguments(CLI::App& app, const std::vector<std::string>& arguments) {
  trim_variables_of(app);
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

// The job's secret is never an option's value, which `ps` would show. This returns SLUICE_SECRET
// and removes it, so that neither the ranks nor /proc have it. The result is empty if it was not
// set.
std::string take_secret_from_environment();

// Returns the file's contents without the line's end. Throws LaunchError.
std::string read_secret_file(const std::string& path);

}  // namespace sluice::cli
