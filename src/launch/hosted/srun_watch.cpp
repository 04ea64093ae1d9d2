#include "launch/hosted/srun_watch.h"

#include <thread>

#include "launch/net/sockets.h"
#include "os/clock.h"
#include "pmi/client.h"

namespace sluice::launch {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWaitForFirstAnswer = 200ms;

}  // namespace

SrunWatch::SrunWatch() {
  const char* const host = std::getenv("SLURM_SRUN_COMM_HOST");
  const auto port = pmi::number_in("SLURM_SRUN_COMM_PORT");
  if (!host || !port) return;
  if (const auto address = address_in_numbers(host))
    address_ = with_port(*address, static_cast<std::uint16_t>(*port));
  if (!address_) return;
  knock_.emplace(*address_);
  const Time limit = os::now() + kWaitForFirstAnswer;
  while (listen() != kNever && os::now() < limit) std::this_thread::sleep_for(1ms);
}

Time SrunWatch::listen() {
  if (!knock_) return kNever;
  if (const Knock::Answer answer = knock_->answer(); answer != Knock::Answer::kNone)
    is_refused_ = was_open_ && answer == Knock::Answer::kRefused;
  return knock_->next_look();
}

bool SrunWatch::has_srun_died(SilenceLimit limit, Time now) {
  if (knock_) note(knock_->answer(), now);
  knock_.reset();
  if (address_ && now >= next_knock_) knock_.emplace(*address_);
  return refusals_.prove_a_death(limit);
}

void SrunWatch::note(Knock::Answer answer, Time now) {
  if (answer == Knock::Answer::kRefused && was_open_) return refusals_.on_closed_port(now);
  next_knock_ = now + kIntervalWhileOpen;
  if (answer != Knock::Answer::kOpen) return;
  was_open_ = true;
  refusals_ = {};
}

}  // namespace sluice::launch
