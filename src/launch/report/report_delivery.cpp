#include "launch/report/report_delivery.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include "launch/report/report_file.h"

namespace sluice::launch {

ReportDelivery::ReportDelivery(std::string path) : path_(std::move(path)) {
  if (path_.empty() || !is_stream(path_)) return;
  memory_ = os::FileDescriptor(os::checked(memfd_create("report", MFD_CLOEXEC), "memfd_create"));
}

std::string ReportDelivery::path_for_job() const {
  return memory_ ? fmt::format("/dev/fd/{}", memory_.get()) : path_;
}

void ReportDelivery::finish(Ending& ending, Console& console) const {
  if (path_.empty() || (!memory_ && (ending.exit_code == 0 || ending.is_report_anothers))) return;
  const auto trouble = std::make_shared<std::string>();
  const bool is_done = do_last_errand(ending, [this, ending, &console, trouble] {
    try {
      memory_ ? pass_to_stream(ending, console)
              : correct_report(path_, ending.exit_code, ending.cause);
    } catch (const std::exception& error) {
      *trouble = error.what();
    }
  });
  if (is_done && trouble->empty()) return;
  if (ending.exit_code == 0) ending.exit_code = kExitFailure;
  const std::string line =
      is_done ? *trouble : "the report could not be written before sluice run was interrupted";
  do_last_errand(ending,
                 [&console, line] { console.print(STDERR_FILENO, "sluice: " + line + "\n"); });
}

void ReportDelivery::pass_to_stream(const Ending& ending, Console& console) const {
  std::string json(os::checked(lseek(memory_.get(), 0, SEEK_END), "lseek"), '\0');
  os::checked(pread(memory_.get(), json.data(), json.size(), 0), "reading the report");
  if (!Json::accept(json)) return;  // the job has written none, and has said why
  json = corrected_report(json, ending.exit_code, ending.cause);
  const int descriptor = descriptor_named(path_).value_or(-1);
  if (descriptor != STDOUT_FILENO && descriptor != STDERR_FILENO) return write_report(path_, json);
  if (const int error = console.print(descriptor, json)) {
    throw std::system_error(error, std::generic_category(), "cannot write the report " + path_);
  }
}

}  // namespace sluice::launch
