#include "mpi/objects/communicator/conversation.h"

#include <algorithm>
#include <limits>
#include <list>

namespace sluice::mpi {
namespace {

// The negative tags, from the lowest: one for each tag of MPI_Comm_create_group, one for all of the
// parent, and one for each length of a label. So a receiver knows how much room it needs.
constexpr Tag kFirstGroupTag = std::numeric_limits<Tag>::min();
constexpr Tag kTagOfAll = kFirstGroupTag + kLargestTag + 1;
constexpr std::size_t kLongestLabel = kAnyTag - 1 - kTagOfAll;

// A labelled message, which is on its way or waits for its thread.
struct Letter {
  std::string text;
  ReceiveRequest receive;
};

// The runtime's lock guards them. At most one is on its way for each pattern, which keeps them in
// order. A peer has only a few for each of its calls, so the list is short.
std::list<Letter>& letters() {
  static auto& instance = *new std::list<Letter>;
  return instance;
}

Buffer buffer_of(ConstBytes bytes) { return {const_cast<std::byte*>(bytes.data()), bytes.size()}; }

void await_letter(Call& call, const Pattern& pattern, std::size_t most_bytes) {
  Letter& letter = letters().emplace_back(Letter{std::string(most_bytes, '\0')});
  letter.receive = {pattern, buffer_of(std::as_bytes(std::span(letter.text)))};
  call.endpoint().start(letter.receive);
}

}  // namespace

Conversation Conversation::of_all(const Communicator& parent) { return {parent, kTagOfAll}; }

Conversation Conversation::of_group(const Communicator& parent, Tag tag) {
  return {parent, kFirstGroupTag + tag};
}

Conversation Conversation::of_leaders(const Communicator& peer, Tag tag) {
  return labelled(peer, "#" + std::to_string(tag));
}

Conversation Conversation::named(const Communicator& world, std::string_view text) {
  return labelled(world, std::string("'").append(text));
}

Conversation Conversation::labelled(const Communicator& parent, std::string label) {
  if (label.size() > kLongestLabel) fail(MPI_ERR_ARG, "the tag is too long");
  const Tag tag = kTagOfAll + static_cast<Tag>(label.size());
  return {parent, tag, std::move(label)};
}

void Conversation::send(Call& call, RankId destination, ConstBytes data) const {
  std::string text = label_;
  text.append(reinterpret_cast<const char*>(data.data()), data.size());
  SendRequest send{destination, context_, tag_, buffer_of(std::as_bytes(std::span(text))),
                   SendMode::kBlocking};
  call.endpoint().start(send);
  call.wait([&] { return send.done; });
}

std::size_t Conversation::receive(Call& call, RankId source, Bytes room) const {
  const Pattern pattern{source, context_, tag_};
  if (!label_.empty()) return receive_labelled(call, pattern, room);
  ReceiveRequest receive{pattern, buffer_of(room)};
  call.endpoint().start(receive);
  call.wait([&] { return receive.done; });
  return std::min<std::size_t>(receive.matched.bytes, room.size());
}

std::size_t Conversation::receive_labelled(Call& call, const Pattern& pattern, Bytes room) const {
  const auto find_own = [&] {
    return std::ranges::find_if(letters(), [&](const Letter& letter) {
      return letter.receive.pattern == pattern && letter.receive.done &&
             letter.text.starts_with(label_);
    });
  };
  const auto has_own = [&] { return find_own() != letters().end(); };
  const auto is_any_awaited = [&] {
    return std::ranges::any_of(letters(), [&](const Letter& letter) {
      return letter.receive.pattern == pattern && !letter.receive.done;
    });
  };
  const std::size_t most_bytes =
      std::max(sizeof(std::uint64_t), runtime().shape().ranks * sizeof(RankId));
  while (!has_own()) {
    if (!is_any_awaited()) await_letter(call, pattern, label_.size() + most_bytes);
    call.wait([&] { return has_own() || !is_any_awaited(); });
  }
  const auto letter = find_own();
  const std::size_t bytes =
      std::min<std::size_t>(letter->receive.matched.bytes - label_.size(), room.size());
  std::memcpy(room.data(), letter->text.data() + label_.size(), bytes);
  letters().erase(letter);
  return bytes;
}

}  // namespace sluice::mpi
