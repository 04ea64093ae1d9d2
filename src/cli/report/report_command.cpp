// `sluice report`: sums up a report's file in a few lines, or draws it as a web page.

#include <cstring>
#include <filesystem>
#include <fstream>

#include "cli/report/report_page.h"
#include "cli/subcommand.h"
#include "cli/summary.h"

namespace sluice::cli {
namespace {

using namespace launch;
namespace fs = std::filesystem;

LaunchError not_a_report(const std::string& path, std::string_view why) {
  return LaunchError(
      fmt::format("{} is not a report: {}; give a file that sluice run --report wrote", path, why));
}

Json read_report(const std::string& path) {
  std::ifstream file(path);
  if (!file) throw LaunchError(fmt::format("cannot read {}: {}", path, std::strerror(errno)));
  if (fs::is_directory(path)) throw not_a_report(path, "it is a folder");
  // Copying a value recurses, so a deep one could overflow the stack.
  const auto refuse_depth = [&](int depth, Json::parse_event_t, Json&) {
    return depth < 16 ? true : throw not_a_report(path, "it is nested too deeply");
  };
  try {
    return Json::parse(file, refuse_depth);
  } catch (const Json::parse_error& error) {
    throw not_a_report(path, fmt::format("its JSON breaks off at byte {}", error.byte));
  }
}

void write_page(const fs::path& path, const std::string& page) {
  std::ofstream file(path);
  if (!(file << page << std::flush)) {
    throw LaunchError(fmt::format("cannot write {}: {}; give --html another path", path.string(),
                                  std::strerror(errno)));
  }
}

}  // namespace

void show_report(const std::vector<std::string>& arguments) {
  std::string path;
  std::string page_path;
  CLI::App app("Sums up the file that sluice run --report wrote", "sluice report");
  app.add_option("FILE.json", path, "The report")->required();
  // A page is easier to pass on than the summary; there is no gain to measure. It is off since we
  // write no file unasked. Turn it on to share a run's figures. It has no journal entry.
  const CLI::Option* html =
      app.add_option("--html", page_path, "Also write one self-contained page (FILE.html)")
          ->type_name("[PAGE.html]")
          ->expected(0, 1);
  // In `--html run.json` the file is the report, not the page.
  std::vector<std::string> words = arguments;
  if (words.size() == 2 && words.front() == "--html") std::swap(words[0], words[1]);
  if (!parse_arguments(app, words)) return;

  try {
    const Json report = read_report(path);
    const std::string summary = describe_report(report);
    if (!*html) return fmt::print("{}", summary);
    if (page_path.empty()) page_path = fs::path(path).replace_extension(".html");
    if (std::error_code ignored; fs::equivalent(path, page_path, ignored)) {
      throw LaunchError("the page would replace the report; give --html another path");
    }
    write_page(page_path, report_page(report, fs::path(path).filename()));
    fmt::print("{}{:<12}{}\n", summary, "Page", page_path);
  } catch (const Json::exception&) {
    throw not_a_report(path, "a field is missing or of the wrong kind");
  }
}

}  // namespace sluice::cli
