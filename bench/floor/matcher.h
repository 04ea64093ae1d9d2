// Reads a rank's inbox, puts each sender's messages back in order, and matches them with receives.
#pragma once

#include <deque>
#include <optional>

#include "floor/node.h"

namespace bench::floor {

class Matcher {
 public:
  explicit Matcher(const Node& node)
      : memory_(node.memory_of(node.rank)), sources_(node.job_size()) {}

  // Returns the receive's number. Its buffer must be large enough.
  int post(void* buffer, int source, int tag);
  bool awaits_messages() const { return open_receives_ > 0; }
  const Header& matched(int receive) const { return *receives_[receive].matched; }
  void forget_receives_from(int first) { receives_.resize(first); }
  bool has_unexpected(int source, int tag) const;

  // Matches at most one message, so that the next can go straight into its receive's buffer.
  // False if there was none.
  bool read_inbox();

 private:
  struct Receive {
    void* buffer;
    int source;
    int tag;
    std::optional<Header> matched;
  };
  struct Unexpected {
    Header header;
    std::vector<std::byte> payload;
  };
  struct Source {
    std::uint32_t next_number = 0;
    std::vector<Message> early;
  };

  void match(const Message& message);
  void complete(Receive& receive, const Header& header, ConstBytes payload);

  RankMemory& memory_;
  std::vector<Source> sources_;
  Source* last_source_ = sources_.data();  // only its early messages can have become due
  std::vector<Receive> receives_;
  int open_receives_ = 0;
  std::deque<Unexpected> unexpected_;
};

}  // namespace bench::floor
