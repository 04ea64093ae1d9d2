// Brings the data of a collector's long messages into free room of the pool, ahead of its receives.
#pragma once

#include <forward_list>
#include <map>
#include <set>

#include "protocol/rank/channel/receiving/collector_role.h"
#include "protocol/rank/channel/receiving/delivery.h"
#include "protocol/rank/channel/receiving/habits.h"
#include "protocol/rank/channel/receiving/matcher.h"

namespace sluice {

// The data comes in one of two ways:
//   - *Fetched.* The envelope waits in the pool. The Prefetcher sends kFetch for many such messages
//     at once, and kFetched packets bring their data.
//   - *Unasked,* from a sender that has been invited. kLead packets bring the start of the data,
//     and the envelope follows with the rest. So no receive ever matches a message that is half
//     here, and the data does not queue behind its sender's later messages.
//
// A piece that the port can pin stays where it has arrived, and its slots stay untouched. The rank
// then copies it only once, into the receive's buffer.
//
// Either way it is only a cache. The sender keeps the message until its receive has all of it, and
// the slots count as free: make_room() drops data as soon as a message needs them. So nothing here
// can cause a rejection, or hold up a grant.
//
// The Receiver reports each rendezvous envelope that it stores, and each that leaves the pool.
class Prefetcher {
 public:
  Prefetcher(const EndpointConfig& config, Port& port, Matcher& matcher, Channels& channels,
             Delivery& delivery, CollectorRole& role, RankCounters& counters);
  ~Prefetcher();

  void on_receive_started(const Pattern& pattern) {
    if (!senders_.empty() && may_be_result(pattern.context)) habits_.on_receive(pattern);
  }
  std::size_t waiting_senders() const { return waiting_senders_.size(); }

  void on_lead(const PacketHeader& header, ConstBytes data);
  // The envelope that was to follow a lead is rejected or cancelled. An id of 0 stands for any.
  void drop_lead(RankId sender, std::uint32_t id = 0);
  // For an envelope with the end of its data. False, with no effect on the receive, if the start
  // has been dropped.
  bool deliver_unasked(ReceiveRequest& receive, const PacketHeader& header, ConstBytes end);

  // `end` is the data that came with the envelope, if any.
  void on_stored(UnexpectedMessage& message, ConstBytes end, bool may_fetch);
  // False if none of its data is here or on its way.
  bool deliver(ReceiveRequest& receive, UnexpectedMessage& message);
  void on_leaving(UnexpectedMessage& message);

  // After this, the pool can allocate so many slots.
  void make_room(std::uint64_t slots) {
    while (pool_.unallocated() < slots) drop(*cache_.back());
  }

  void plan() {
    if (!line_.empty() && role_.is_collector()) fetch_more();
  }
  bool has_nothing_to_plan() const { return line_.empty(); }
  // False if the path filled first.
  bool send_due(Channel& channel) { return requests_due_ == 0 || send_requests(channel); }
  void on_fetched(const PacketHeader& header, ConstBytes data);

 private:
  struct Data;
  // It lies behind its envelope, in the same slot.
  struct Entry {
    UnexpectedMessage& message;
    Data* data = nullptr;
    bool may_fetch = false;
    std::uint32_t fetches = 0;               // that have been sent for it
    std::uint32_t open_request = 0;          // as in a receive, which takes it over
    ListHook<Entry> in_line{}, of_sender{};  // while it waits to be fetched
  };
  struct Pinned {
    std::uint64_t offset;
    ConstBytes bytes;
  };
  // It lies at the head of its slots.
  struct Data {
    RankId sender = 0;
    std::uint32_t id = 0;
    std::uint64_t bytes = 0;
    SlotIndex slots = kNoSlot;
    bool is_requested = false;
    bool sender_has_copy = false;
    std::uint64_t arrived_bytes = 0;
    Entry* entry = nullptr;              // null for a lead
    std::forward_list<Pinned> pinned{};  // the latest first
    ListHook<Data> in_cache{}, of_sender{};
  };
  struct Sender {
    IntrusiveList<Entry, &Entry::of_sender> waiting;
    IntrusiveList<Data, &Data::of_sender> due, arriving;  // before and after the request has left
    IntrusiveList<ReceiveRequest, &ReceiveRequest::pulling> receives;  // that matched such data
    Data* lead = nullptr;
  };

  static Entry& entry_of(UnexpectedMessage& message);
  void join_line(Entry& entry, bool is_first);
  void leave_line(Entry& entry);
  void forget_if_idle(RankId sender);
  std::uint64_t slots_to_fetch(std::uint64_t bytes) const;
  bool has_room_for(std::uint64_t bytes) const;
  Data& allocate(RankId sender, std::uint32_t id, std::uint64_t bytes);
  void append(Data& data, ConstBytes piece);
  template <class Visit>
  void for_each_room(const Data& data, std::uint64_t begin, std::uint64_t end, Visit visit) const;
  void copy_out(const Data& data, ReceiveRequest& receive) const;
  void free(Data& data);
  void drop(Data& data);
  Data* take_lead(RankId sender, std::uint32_t id, std::uint64_t bytes, std::uint64_t lead_bytes);
  void fetch_more();
  bool fetch(Entry& entry);
  void fetch_by_rank();
  bool send_requests(Channel& channel);
  void on_wasted(std::uint64_t unasked_bytes);
  void count(RankId sender, std::uint64_t bytes);

  const CollectorLimits limits_;
  const std::size_t least_bulk_bytes_;
  Port& port_;
  SlotArena& pool_;
  WildcardOrder& order_;
  Channels& channels_;
  Delivery& delivery_;
  CollectorRole& role_;
  RankCounters& counters_;
  std::map<RankId, Sender> senders_;
  std::set<RankId> waiting_senders_;
  IntrusiveList<Entry, &Entry::in_line> line_;  // in the order of arrival
  IntrusiveList<Data, &Data::in_cache> cache_;  // the last is likely to be needed last
  std::size_t requests_due_ = 0;
  std::uint64_t bytes_being_fetched_ = 0;  // of the messages that are due or arriving
  ReceiveHabits habits_;
  RankId next_by_rank_ = 0;
  std::uint64_t fetched_of_next_ = 0;
};

}  // namespace sluice
