#include "stopwatch/options.h"

#include "common/command_line.h"

namespace bench {

Options parse_options(int argc, char** argv) {
  const CLI::AsSizeValue size(/*kb_is_1000=*/false);
  const CLI::Range milliseconds(0.0, 1e7);
  Options options;
  CLI::App app("Overflows one rank's pool in each round, and times the stop on every machine.");
  app.option_defaults()->always_capture_default();
  app.add_option("--rounds", options.rounds, "Bursts")->check(CLI::Range(1, 100'000));
  app.add_option("--seconds", options.time_limit_seconds,
                 "Stop early once the rounds have taken this long; 0: never")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--prefill", options.prefill_bytes,
                 "Bytes sent to the collector at the start, which it receives only at the end")
      ->transform(size);
  app.add_option("--burst", options.burst_bytes, "Bytes sent to it in each round")->transform(size);
  app.add_option("--lead-ms", options.lead_ms, "From the start of a round to its burst")
      ->check(milliseconds);
  app.add_option("--late-ms", options.late_ms, "From the burst to the collector's first receive")
      ->check(milliseconds);
  app.add_option("--turn-ms", options.turn_ms,
                 "Between two polls for the ball. Raise it when hundreds of machines share a host")
      ->check(CLI::Range(0.1, 1000.0));
  app.add_flag("--ranks-wait", options.ranks_wait, "The other ranks sleep instead of computing");
  app.add_option("--cue", options.cued_machines,
                 "In round K the Kth of these machines prints a process id ahead of the burst, "
                 "so that a script can pause that machine across the overflow. "
                 "The round lasts until that process has had SIGCONT, or for 30 s more")
      ->delimiter(',');
  app.add_flag("--progress", options.progress, "Print the number of each round");
  parse_or_exit(app, argc, argv);
  return options;
}

}  // namespace bench
