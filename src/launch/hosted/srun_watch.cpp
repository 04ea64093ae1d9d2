#include "launch/hosted/srun_watch.h"

#include "launch/net/sockets.h"
#include "pmi/client.h"

namespace sluice::launch {
namespace {

constexpr Duration kIntervalWhileOpen = std::chrono::seconds(5);

}  // namespace

SrunWatch::SrunWatch() {
  const char* const host = std::getenv("SLURM_SRUN_COMM_HOST");
  const auto port = pmi::number_in("SLURM_SRUN_COMM_PORT");
  if (!host || !port) return;
  if (const auto address = address_in_numbers(host))
    address_ = with_port(*address, static_cast<std::uint16_t>(*port));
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
