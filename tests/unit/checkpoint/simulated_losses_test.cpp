// The shipped rules, in jobs that lose machines and disks at any step. The order of the steps
// follows library/restore.cpp and library/checkpoints.cpp by hand. CHECKPOINT_SEEDS asks for more
// jobs.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <random>
#include <set>

#include "checkpoint/rules/choice.h"
#include "checkpoint/rules/fetching.h"

namespace sluice::checkpoint {
namespace {

struct Disk {
  std::optional<Ledger> ledger;
  std::map<std::tuple<Stamp, RankId, Form>, bool> pieces;  // with whether it is sound

  template <class Condition>
  void remove_if(Condition may_go) {
    std::erase_if(pieces, [&](const auto& piece) { return may_go(std::get<Stamp>(piece.first)); });
  }
};

struct Host {
  Disk disk;
  Memory memory;
  int last_attempt = -1;
};

struct Crash {};

class SimulatedJob {
 public:
  SimulatedJob(int seed, std::map<std::string, int>& seen) : random_(seed), seen_(seen) {
    seats_.resize(2 + draw(7));
    std::iota(seats_.begin(), seats_.end(), 0);
    hosts_.resize(2 * seats_.size());
    ranks_ = seats_.size() + draw(8);
    has_shared_folder_ = draw(2) == 0;
  }

  void run() {
    for (attempt_ = 0; attempt_ < 12; ++attempt_) {
      seat();
      steps_left_ = draw(draw(2) == 0 ? 5 * ranks_ : 40 * ranks_);
      try {
        if (!restore()) return;
        while (true) commit();
      } catch (const Crash&) {
        suffer();
      }
    }
  }

 private:
  int draw(std::size_t below) { return random_() % below; }
  Disk& disk_of(RankId rank) { return hosts_[seats_[layout_->machine_of(rank)]].disk; }

  void step() {
    if (steps_left_-- <= 0) throw Crash{};
  }

  template <class Work>
  void in_any_order(std::size_t count, Work work) {
    std::vector<int> order(count);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random_);
    for (const int each : order) step(), work(each);
  }

  template <class Work>
  void on_all_machines(Work work) {
    in_any_order(seats_.size(), [&](int seat) { work(hosts_[seats_[seat]]); });
  }

  void seat() {
    std::vector<Machine> machines;
    for (const int number : seats_) {
      Host& host = hosts_[number];
      if (std::exchange(host.last_attempt, attempt_) != attempt_ - 1)
        host.memory.seated_since = attempt_;
      machines.push_back({.position = number});
    }
    for (RankId rank = 0; rank < ranks_; ++rank)
      machines[rank * seats_.size() / ranks_].ranks.push_back(rank);
    layout_.emplace(std::move(machines));
  }

  void replace(int seat) {
    Host& lost = hosts_[seats_[seat]];
    if (draw(2) == 0) lost.disk = {};
    if (draw(2) == 0) lost.memory = {}, lost.last_attempt = -2;
    int spare = 0;
    do spare = draw(hosts_.size());
    while (std::ranges::count(seats_, spare) != 0);
    seats_[seat] = spare;
    ++faults_;
  }

  void suffer() {
    Disk& disk = hosts_[seats_[draw(seats_.size())]].disk;
    switch (draw(8)) {
      case 0:
        return;  // only a rank has died
      case 1:
        disk = {};
        ++faults_;
        return;
      case 2:
        for (auto& [name, is_sound] : disk.pieces) is_sound &= draw(2) == 0;
        ++faults_;
        return;
      case 3:
        for (std::size_t seat = 0; seat < seats_.size(); ++seat) {
          if (draw(4) != 0) replace(seat);
        }
        return;
      default:
        replace(draw(seats_.size()));
    }
  }

  Evidence gather() const {
    Evidence evidence{.ranks = ranks_, .attempt = attempt_, .run = 1};
    for (const int number : seats_) {
      evidence.memories.push_back(hosts_[number].memory);
      if (const auto& ledger = hosts_[number].disk.ledger) evidence.local.push_back(*ledger);
    }
    if (shared_.ledger) evidence.shared.push_back(*shared_.ledger);
    for (const auto& [name, is_sound] : shared_.pieces)
      evidence.shared.push_back({std::get<Stamp>(name).epoch, std::get<Stamp>(name)});
    return evidence;
  }

  bool fetch(const Stamp& stamp) {
    std::vector<Holding> holdings;
    const auto disk_at = [&](NodeId at) -> Disk& {
      return at == kSharedFolder ? shared_ : hosts_[seats_[at]].disk;
    };
    std::set<RankId> sound;
    for (NodeId machine = kSharedFolder; machine < std::ssize(seats_); ++machine) {
      for (const auto& [name, is_sound] : disk_at(machine).pieces) {
        const auto& [its_stamp, rank, form] = name;
        if (its_stamp == stamp) holdings.push_back({rank, machine, 0, form});
        if (its_stamp == stamp && is_sound) sound.insert(rank);
      }
    }
    Fetching fetching(*layout_, holdings);
    while (!fetching.lost_rank() && !fetching.round().empty()) {
      const std::vector<Fetch> round = fetching.round();
      std::vector<RankId> failed;
      in_any_order(round.size(), [&](int at) {
        const Holding& from = round[at].from;
        EXPECT_TRUE(from.machine == kSharedFolder ||
                    layout_->machine_of(round[at].reader) == from.machine);
        if (!disk_at(from.machine).pieces.at({stamp, from.rank, from.form}))
          return failed.push_back(from.rank);
        disk_of(from.rank).pieces[{stamp, from.rank, Form::kFiles}] = true;
      });
      fetching.on_failed(failed);
    }
    EXPECT_EQ(!fetching.lost_rank(), std::ssize(sound) == ranks_);
    return !fetching.lost_rank();
  }

  bool restore() {
    const Choice choice = choose(gather());
    on_all_machines([&](Host& host) {
      if (!host.disk.ledger) return;
      const std::vector own{*host.disk.ledger};
      host.disk.remove_if([&](const Stamp& each) { return may_delete_at_once(each, own, choice); });
    });
    const auto found = std::ranges::find_if(choice.candidates, [&](auto at) { return fetch(at); });
    const bool is_fresh = choice.candidates.empty();
    if (!choice.refusal.empty() || (!is_fresh && found == choice.candidates.end())) {
      EXPECT_GT(faults_, 1) << choice.refusal;
      ++seen_[is_fresh ? "cannot tell" : "lost"];
      return false;
    }
    const Stamp newest = is_fresh ? Stamp{.lineage = random_()} : *found;
    const bool says_so = !is_fresh && (choice.may_miss_newer || found != choice.candidates.begin());
    if (promised_.is_checkpoint() && newest < promised_) {
      EXPECT_TRUE(says_so);
      EXPECT_GT(faults_, 1);
      ++seen_["gone back"];
      promised_ = newest;
    }
    ++seen_[is_fresh ? "fresh" : "resumed"];
    const Ledger old = std::exchange(
        ledger_, {std::max(++date_, choice.highest_epoch + 1), newest, ranks_, attempt_, {}, 1});
    publish();
    if (has_shared_folder_) step(), shared_.ledger = ledger_;
    sweep();
    whole_in_shared_ = {};
    if (!is_fresh) copy(newest);
    faults_ = 0;
    commit();
    // A rank of the attempt before wakes up.
    for (Host& host : hosts_) {
      host.disk.remove_if([&](const Stamp& each) { return may_delete_locally(each, old); });
    }
    return true;
  }

  void publish() {
    on_all_machines([&](Host& host) { host.disk.ledger = host.memory.ledger = ledger_; });
  }

  void sweep() {
    on_all_machines([&](Host& host) {
      host.disk.remove_if([&](const Stamp& each) { return may_delete_locally(each, ledger_); });
    });
  }

  void copy(const Stamp& stamp) {
    const std::vector<RankId> holders = layout_->holders();
    in_any_order(2 * ranks_, [&](int at) {
      const RankId rank = at / 2;
      const Form form = at % 2 == 0 ? Form::kFiles : Form::kCopy;
      disk_of(form == Form::kFiles ? rank : holders[rank]).pieces[{stamp, rank, form}] = true;
    });
  }

  void commit() {
    const Stamp stamp{ledger_.epoch, ledger_.newest.number + 1, ledger_.newest.lineage};
    copy(stamp);
    ledger_.newest = stamp;
    publish();
    if (has_shared_folder_ && !shared_.ledger->newest.is_checkpoint() && draw(4) != 0)
      step(), shared_.ledger = ledger_;
    promised_ = stamp;
    sweep();
    if (!has_shared_folder_ || draw(3) != 0) return;
    in_any_order(ranks_, [&](RankId rank) { shared_.pieces[{stamp, rank, Form::kCopy}] = true; });
    const Stamp before = std::exchange(whole_in_shared_, stamp);
    shared_.remove_if([&](const Stamp& each) { return may_delete_shared(each, stamp, before); });
  }

  std::mt19937_64 random_;
  std::map<std::string, int>& seen_;
  std::vector<Host> hosts_;
  std::vector<int> seats_;
  RankId ranks_ = 0;
  bool has_shared_folder_ = false;
  Disk shared_;
  Stamp whole_in_shared_;
  std::optional<Layout> layout_;
  std::int32_t attempt_ = 0;
  std::uint64_t date_ = 0;
  int steps_left_ = 0;
  Ledger ledger_;
  Stamp promised_;  // the newest commit that has succeeded
  int faults_ = 0;  // since every piece last had two sound copies
};

TEST(SimulatedLosses, OneFaultLosesNothingAndNoLossIsSilent) {
  const char* const asked = std::getenv("CHECKPOINT_SEEDS");
  std::map<std::string, int> seen;
  for (int seed = 0; seed < (asked ? std::stoi(asked) : 3000) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    SimulatedJob(seed, seen).run();
  }
  for (const char* ending : {"fresh", "resumed", "gone back", "lost", "cannot tell"})
    EXPECT_GT(seen[ending], 0) << ending;
}

}  // namespace
}  // namespace sluice::checkpoint
