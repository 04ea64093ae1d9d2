// Plays random sequences of file calls, and checks each result against a model. See README.md.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <numeric>

#include "files/plan/planner.h"

namespace files {
namespace {

constexpr unsigned kSecondsUntilHung = 100;

struct Options {
  Int first_seed = 1;
  Int seeds = 100;
  bool print = false;
  std::string folder = "/dev/shm";
  Features features;
};

// The step that this rank is in, ready for a signal handler to print.
char whereabouts[4096];
struct sigaction earlier_actions[NSIG];

void report_signal(int number) {
  const char* what = number == SIGALRM ? "    it hangs\n" : "    it crashed\n";
  for (const char* text : {static_cast<const char*>(whereabouts), what}) {
    if (write(STDERR_FILENO, text, std::strlen(text)) < 0) break;
  }
  sigaction(number, &earlier_actions[number], nullptr);
  raise(number);
}

void report_crashes_and_hangs() {
  struct sigaction action = {};
  action.sa_handler = report_signal;
  for (int number : {SIGSEGV, SIGBUS, SIGFPE, SIGABRT, SIGALRM})
    sigaction(number, &action, &earlier_actions[number]);
}

// Rank 0 makes it, so that tests that run at once do not share a file.
std::string make_folder(const std::string& parent, int rank) {
  std::string folder = parent + "/random_files.XXXXXX";
  if (rank == 0 && !mkdtemp(folder.data())) {
    std::perror(folder.c_str());
    MPI_Abort(MPI_COMM_WORLD, 2);
  }
  MPI_Bcast(folder.data(), folder.size(), MPI_CHAR, 0, MPI_COMM_WORLD);
  return folder;
}

void print(Int seed, const std::vector<Step>& steps) {
  for (size_t i = 0; i < steps.size(); ++i) {
    const std::string who =
        steps[i].rank == kAllRanks ? "all" : "rank " + std::to_string(steps[i].rank);
    std::printf("seed %ld, step %zu, %s: %s\n", seed, i, who.c_str(), steps[i].text.c_str());
  }
  std::fflush(stdout);
}

void play(Int seed, const std::vector<Step>& steps, int rank, const std::string& folder) {
  Player player(folder + "/data", rank);
  alarm(kSecondsUntilHung);
  try {
    for (size_t i = 0; i < steps.size(); ++i) {
      if (steps[i].rank != rank && steps[i].rank != kAllRanks) continue;
      std::snprintf(whereabouts, sizeof whereabouts, "seed %ld, step %zu, rank %d: %.4000s\n", seed,
                    i, rank, steps[i].text.c_str());
      steps[i].play(player);
    }
    // A library may keep files of its own there, but not after the close.
    if (rank == 0 && !std::filesystem::is_empty(folder))
      throw Disagreement("a file is left in the folder");
    expect_success(MPI_Barrier(MPI_COMM_WORLD));
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s    %s\n", whereabouts, error.what());
    std::error_code ignored;
    std::filesystem::remove_all(folder, ignored);
    MPI_Abort(MPI_COMM_WORLD, 1);
  }
}

// For every other seed, the file's ranks are not in the order of the world's.
int rank_in_file(Int seed, int rank, int ranks) {
  std::vector<int> order(ranks);
  std::iota(order.begin(), order.end(), 0);
  if (seed % 2) Random(seed).shuffle(order);
  return order[rank];
}

void run(const Options& options) {
  int rank = 0, ranks = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  report_crashes_and_hangs();
  const std::string folder = make_folder(options.folder, rank);
  for (Int seed = options.first_seed; seed < options.first_seed + options.seeds; ++seed) {
    std::snprintf(whereabouts, sizeof whereabouts, "seed %ld, while it was planned\n", seed);
    const std::vector<Step> steps = Planner(seed, ranks, options.features).plan();
    if (options.print && rank == 0) print(seed, steps);
    play(seed, steps, rank_in_file(seed, rank, ranks), folder);
  }
  if (rank != 0) return;
  std::filesystem::remove(folder);
  std::printf("%ld sequences on %d ranks agree with the model\n", options.seeds, ranks);
}

}  // namespace
}  // namespace files

int main(int argc, char** argv) {
  files::Options options;
  files::Features& features = options.features;
  CLI::App app("Checks random sequences of MPI's file calls against a model");
  app.add_option("--first-seed", options.first_seed);
  app.add_option("--seeds", options.seeds, "how many sequences to play");
  app.add_flag("--print", options.print, "print each sequence before it is played");
  app.add_option("--folder", options.folder, "where the file goes; /dev/shm by default");
  app.add_flag("!--no-representations", features.representations, "only \"native\"");
  app.add_flag("!--no-odd-types", features.odd_types, "see plan/features.h");
  app.add_flag("!--no-end-of-file", features.end_of_file, "the file keeps its size");
  app.add_flag("!--no-nonblocking-collectives", features.nonblocking_collectives);
  app.add_flag("!--no-hints", features.hints);
  app.add_flag("!--no-errors", features.errors, "no erroneous calls");
  CLI11_PARSE(app, argc, argv);

  MPI_Init(&argc, &argv);
  files::run(options);
  MPI_Finalize();
}
