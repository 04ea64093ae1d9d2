// Times an incast on the shipped protocol code, in virtual time. See docs/scale.md.
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <numeric>

#include "cluster.h"

namespace sluice::model {
namespace {

constexpr Tag kPrefillTag = 1;
constexpr Tag kResultTag = 2;
constexpr Duration kStartSkew = 5ms;  // among machines, in a burst
constexpr Duration kRest = 100ms;     // between steps

class Incast {
 public:
  explicit Incast(const Settings& settings)
      : settings_(settings),
        cluster_(settings),
        collector_host_(cluster_.host_of(settings.collector())),
        collector_(*collector_host_.find(settings.collector())) {}

  void run() {
    cluster_.run_until([&] { return cluster_.has_started(); });
    fmt::print("{} machines, {} ranks: links up after {:.0f} ms\n", settings_.job.shape.nodes,
               settings_.job.shape.ranks, in_ms(cluster_.timeline.now()));
    prefill();
    for (Host& host : cluster_.hosts) {
      if (settings_.stalls > 0) host.begin_to_stall();
    }
    for (int step = 0; step < settings_.steps; ++step) run_step();
    print_totals();
  }

 private:
  void fire(const std::function<int(RankId)>& messages, Tag tag) {
    for (Host& host : cluster_.hosts) {
      Duration start = random_.up_to(kStartSkew);
      for (Process& process : host.processes()) {
        cluster_.timeline.after(start, [=, this, &host, &process] {
          const int count = &process == &collector_ ? 0 : messages(process.rank());
          for (int index = 0; index < count; ++index) {
            const std::size_t usual = settings_.message_bytes;
            process.send(tag == kResultTag ? tag_of_result(index) : tag,
                         settings_.has_mixed_sizes ? usual / 2 + random_.below(usual) : usual);
          }
          host.wake();
        });
        start += settings_.rank_skew;
      }
    }
  }

  void prefill() {
    const auto total = static_cast<int>(settings_.prefill_bytes / settings_.message_bytes);
    const int ranks = settings_.job.shape.ranks;
    fire([=](RankId rank) { return (total + rank) / ranks; }, kPrefillTag);
    cluster_.run_for(total > 0 ? 2s : kRest);
  }

  std::vector<int> choose_bursts() {
    std::vector<int> bursts(settings_.job.shape.ranks, settings_.burst);
    for (int& burst : bursts) {
      if (!settings_.is_uneven) break;
      burst = random_.between(0, 2 * burst) * (random_.below(32) == 0 ? 8 : 1);
    }
    for (int& burst : bursts) {
      if (settings_.sending_percent < 100 && !random_.percent(settings_.sending_percent)) burst = 0;
    }
    bursts[settings_.collector()] = 0;
    return bursts;
  }

  Tag tag_of_result(int index) const {
    return settings_.order == Order::kByTag ? kResultTag + index : kResultTag;
  }

  std::list<Pattern> receives_for(const std::vector<int>& bursts) const {
    const Order order = settings_.order;
    const bool names_senders = order == Order::kBySender || order == Order::kRound;
    std::vector<std::list<Pattern>> rounds(std::ranges::max(bursts));
    for (RankId sender = 0; sender < std::ssize(bursts); ++sender) {
      for (int index = 0; index < bursts[sender]; ++index) {
        rounds[order == Order::kBySender ? 0 : index].push_back(
            {.source = names_senders ? sender : kAnySource, .tag = tag_of_result(index)});
      }
    }
    std::list<Pattern> receives;
    for (std::list<Pattern>& round : rounds) receives.splice(receives.end(), round);
    return receives;
  }

  void run_step() {
    const Instant start = cluster_.timeline.now();
    const Host::Packets before = collector_host_.packets();
    const std::vector<int> bursts = choose_bursts();
    const auto messages = std::accumulate(bursts.begin(), bursts.end(), std::int64_t{0});
    for (Host& host : cluster_.hosts) {
      if (settings_.has_halos) host.send_halos();
    }
    fire([bursts = bursts.data()](RankId rank) { return bursts[rank]; }, kResultTag);
    cluster_.run_for(settings_.late);
    collector_.collect(receives_for(bursts));
    collector_host_.wake();
    cluster_.run_until([&] { return !collector_.is_collecting(); });

    const double megabytes = 1e-6 * messages * settings_.message_bytes;
    const double receiving_ms = in_ms(cluster_.timeline.now() - start - settings_.late);
    fmt::print("  step: {:.0f} MB received in {:.0f} ms, {:.0f} MB/s; {} packets in, {} out\n",
               megabytes, receiving_ms, 1e3 * megabytes / receiving_ms,
               collector_host_.packets().in - before.in,
               collector_host_.packets().out - before.out);
    cluster_.run_for(kRest);
    cluster_.run_until([&] { return log().figures().unconfirmed == 0; });
    print_recovery();
  }

  const RecoveryLog& log() { return cluster_.hosts[0].machine().recoveries(); }

  void print_recovery() {
    const Time rejected_at = std::exchange(cluster_.rejected_at, kNever);
    const std::uint64_t count = log().count() - std::exchange(recoveries_seen_, log().count());
    if (count != 1) return fmt::print("  {} recoveries\n", count);
    const RecoveryRecord& recovery = log().latest().back();
    fmt::print("  recovery: {:.1f} ms, until machine {} resumed;",
               in_ms(cluster_.all_resumed_at - rejected_at), cluster_.last_to_resume);
    fmt::print(" reported as {:.1f} (alert {:.1f}, drain {:.1f}, resume {:.1f}); fenced {} + {}\n",
               in_ms(recovery.total()), in_ms(recovery.alert), in_ms(recovery.drain),
               in_ms(recovery.resume), recovery.fence().machines.size(),
               recovery.fence().links.size());
  }

  void print_totals() {
    std::uint64_t links = 0;
    std::uint64_t buffer_bytes = 0;
    for (Host& host : cluster_.hosts) {
      links = std::max(links, host.machine().links().counters().links);
      buffer_bytes = std::max(buffer_bytes, host.link_buffer_peak());
    }
    const RankCounters counters = collector_.counters();
    fmt::print("  resent {:.1f}% of bytes; at most {} links and {:.1f} MB of link buffers\n",
               100.0 * counters.bytes_resent / counters.bytes_delivered, links,
               1e-6 * buffer_bytes);
  }

  const Settings settings_;
  sim::Random random_{1};
  Cluster cluster_;
  Host& collector_host_;
  Process& collector_;
  std::uint64_t recoveries_seen_ = 0;
};

void declare_options(CLI::App& app, Settings& settings) {
  const CLI::AsSizeValue size(/*kb_is_1000=*/false);
  const auto add_time = [&](const char* name, Duration& value, Duration unit, const char* help) {
    app.add_option_function<int>(
        name, [&value, unit](int count) { value = count * unit; }, help);
  };
  JobSettings& job = settings.job;
  app.add_option("--machines", job.shape.nodes)->check(CLI::Range(2, 1 << 20));
  app.add_option("--ranks", job.shape.ranks);
  app.add_option("--tree-radix", job.tree_radix)->check(CLI::Range(2, 1024));
  app.add_flag_callback(
      "--direct", [&] { job.routing = Routing::kDirect; }, "No relays");
  app.add_flag_callback(
      "--local", [&] { job.recovery = RecoveryScope::kLocal; }, "No quiesce");
  app.add_option("--lent", settings.credit.lent_total,
                 "Credit on loan; half in a nearly full pool (4M)")
      ->transform(size);
  app.add_option("--standing", settings.credit.standing_total, "Credit left with all senders (2M)")
      ->transform(size);
  app.add_option("--steps", settings.steps);
  app.add_option("--burst", settings.burst, "Messages from each rank in a step");
  app.add_option("--sending", settings.sending_percent, "Percent of the ranks, in any one step");
  app.add_flag("--uneven", settings.is_uneven, "Random bursts, and one in 32 is 8 times as long");
  const std::map<std::string, Order> orders{{"arrival", Order::kArrival},
                                            {"by-sender", Order::kBySender},
                                            {"round", Order::kRound},
                                            {"by-tag", Order::kByTag}};
  app.add_option_function<std::string>(
         "--order", [&, orders](const std::string& name) { settings.order = orders.at(name); },
         "Of the collector's receives")
      ->check(CLI::IsMember(orders));
  app.add_option("--message", settings.message_bytes)
      ->transform(size)
      ->check(CLI::Range(1UL, kLongestMessage));
  app.add_flag("--mixed", settings.has_mixed_sizes,
               "From a half to one and a half times that size");
  app.add_option("--prefill", settings.prefill_bytes, "Left in the pool (56M)")->transform(size);
  app.add_flag("--distant", settings.is_distant, "Offer shortcuts without proving fast");
  app.add_flag("--halos", settings.has_halos, "A packet to each of six machines before a burst");
  app.add_flag("--at-root", settings.collector_at_root, "The first rank collects, not the last");
  add_time("--late-ms", settings.late, 1ms, "How late the collector is (200)");
  add_time("--rank-skew-us", settings.rank_skew, 1us, "Between ranks that share a core (0)");
  add_time("--packet-us", settings.costs.per_packet, 1us, "To send or receive a packet (75)");
  add_time("--wake-us", settings.costs.wake_up, 1us, "Before an idle agent gets the core (0)");
  app.add_option("--byte-ns", settings.costs.ns_per_byte, "To send or receive a byte (3.5)");
  app.add_option("--stalls", settings.stalls, "Random delays, and so many times the real stalls");
  app.add_option("--seed", settings.seed, "For those");
  app.callback([&] {
    if (job.shape.ranks < job.shape.nodes) throw CLI::ValidationError("--ranks", "too few");
  });
}

}  // namespace
}  // namespace sluice::model

int main(int argc, char** argv) try {
  CLI::App app("An incast on the shipped protocol code, with one core for each machine.");
  sluice::model::Settings settings;
  sluice::model::declare_options(app, settings);
  CLI11_PARSE(app, argc, argv);
  prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);  // each rank touches only a few pages of its own
  sluice::model::Incast(settings).run();
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
