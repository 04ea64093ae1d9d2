// audit_client FOLDER PROGRAM [SECONDS [QUIRK]]: see ../README.md.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <map>

#include "lane.h"
#include "programs.h"
#include "record.h"

namespace audit {
namespace {

// One rank of each folder dawdles, so that faults can be aimed at the start and the end of a job.
void dawdle_if(bool wanted) {
  if (wanted && raise_flag("dawdling")) sleep_for(13);
}

// Machines that were started at about the same time all learn when the last of them got here.
void agree_on_time() {
  record_step(1);
  double latest = now();
  CHECKED(MPI_Allreduce, MPI_IN_PLACE, &latest, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  record("agreed %.4f", latest);
}

void start(const std::string& program) {
  int level = MPI_THREAD_SINGLE;
  if (program.ends_with("threads")) {
    CHECKED(MPI_Init_thread, nullptr, nullptr, MPI_THREAD_MULTIPLE, &level);
    record_fact("input", "thread_level", level, MPI_THREAD_MULTIPLE, MPI_THREAD_MULTIPLE);
  } else {
    CHECKED(MPI_Init, nullptr, nullptr);
  }
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &world.rank);
  MPI_Comm_size(MPI_COMM_WORLD, &world.size);
  record("rank %d", world.rank);
  const char* secret = std::getenv("SLUICE_SECRET");
  record_fact("P7", "rank_sees_the_secret", secret != nullptr && *secret != '\0', 0, 0);
  record_memory("first");
  // The tableau's status would show this receive, and the other two are about ranks that only
  // probe.
  if (program == "tableau" || program == "probing" || program == "matching") return;
  CHECKED(MPI_Irecv, nullptr, 0, MPI_BYTE, MPI_ANY_SOURCE, 77, MPI_COMM_WORLD,
          &world.never_matched);
}

void finish(const std::string& quirk) {
  record_step(current_step() + 1);
  record_memory("last");
  if (world.never_matched != MPI_REQUEST_NULL) {
    CHECKED(MPI_Cancel, &world.never_matched);
    CHECKED(MPI_Wait, &world.never_matched, MPI_STATUS_IGNORE);
  }
  dawdle_if(quirk == "late-finalize");
  record("finalizing %.4f", now());
  CHECKED(MPI_Finalize);
  record("finalized %.4f", now());
  dawdle_if(quirk == "late-exit");
}

}  // namespace
}  // namespace audit

int main(int argc, char** argv) {
  using namespace audit;
  const std::map<std::string, void (*)()> corners = {
      {"starvation", run_starvation},
      {"clogged", run_clogged_starvation},
      {"deep-backlog", run_deep_backlog},
      {"buffering", run_buffering},
      {"flood", run_flood},
      {"churn", run_churn},
      {"bad-arguments", run_bad_arguments},
      {"probing", run_probing_starvation},
      {"matching", run_matching_starvation},
      {"many-patterns", run_many_patterns},
      {"many-patterns-patiently", run_many_patterns_patiently},
      {"stopped-receiver", run_stopped_receiver},
      {"bystanders", run_bystanders},
      {"clogging-bystanders", run_clogging_bystanders},
      {"last-short-words", run_last_short_words},
      {"last-long-words", run_last_long_words},
      {"feeding", run_feeding},
      {"handover", run_handover},
      {"agree-on-time", agree_on_time},
      {"tableau", run_tableau},
      {"deadlock", run_deadlock}};
  const std::map<std::string, Sideline (*)()> loads = {{"load", [] { return Sideline(); }},
                                                       {"jumble", make_jumble},
                                                       {"threads", make_threads},
                                                       {"assembly", make_assembly},
                                                       {"assembly-apart", make_assembly_apart},
                                                       {"chatter", make_chatter},
                                                       {"roaming-chatter", make_roaming_chatter},
                                                       {"absent-chatter", make_absent_chatter},
                                                       {"chatter-threads", make_chatter_threads}};
  const std::string program = argc > 2 ? argv[2] : "";
  const std::string quirk = argc > 4 ? argv[4] : "";
  if (!(loads.contains(program) && argc > 3) && !corners.contains(program)) {
    std::fputs("usage: audit_client FOLDER PROGRAM [SECONDS [QUIRK]]\n", stderr);
    return 2;
  }
  open_record(argv[1]);
  // An error in MPI_Init cannot be returned, so this is all that shows of it.
  std::atexit([] { record("exit %.4f", now()); });
  dawdle_if(quirk == "late-init");
  start(program);
  if (loads.contains(program)) {
    run_load(std::atof(argv[3]), quirk, loads.at(program)());
  } else {
    corners.at(program)();
  }
  finish(quirk);
}
