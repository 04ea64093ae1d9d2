#include "floor/faces.h"

#include <sys/socket.h>
#include <sys/uio.h>

#include <cstring>

#include "base/check.h"
#include "os/spin.h"

namespace bench::floor {
namespace {

constexpr std::size_t kFrameBytes = 256 * kKiB;

auto frame_of(auto rest) { return rest.first(std::min(rest.size(), kFrameBytes)); }

// Makes one call of sendmsg or recvmsg. True if the frame and its tag have now moved.
bool move_frame(auto& stream, auto call) {
  const ConstBytes frame = frame_of(stream.rest);
  std::array parts{iovec{const_cast<std::byte*>(frame.data()), frame.size()},
                   iovec{stream.tag.data(), stream.tag.size()}};
  msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  skip_bytes(message, stream.moved_bytes);
  const long bytes = call(stream.socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (bytes < 0 && errno == EAGAIN) return false;
  stream.moved_bytes += must(bytes, "moving a face");
  if (stream.moved_bytes < frame.size() + stream.tag.size()) return false;
  stream.moved_bytes = 0;
  stream.rest = stream.rest.subspan(frame.size());
  return true;
}

}  // namespace

void Faces::send(ConstBytes face, int destination) {
  if (is_local(destination)) {
    LocalFace& shared = node_.face(node_.rank, destination);
    SLUICE_CHECK(!shared.data.load());  // a step ends with a sum, so the last one has been taken
    const bool is_copied = face.size() <= shared.copy.size();
    if (is_copied) {
      copier_.copy(destination % node_.per_node(), face, shared.copy);
    } else {
      destinations_.push_back(destination);
    }
    return shared.data.store(is_copied ? shared.copy.data() : face.data());
  }
  auto& out = peers_[destination].out;
  if (out.socket < 0) out.socket = node_.listeners[destination].dial(node_.rank);
  out.rest = face;
  destinations_.push_back(destination);
  write_frame(destination);
}

void Faces::receive(sluice::Bytes face, int source) {
  peers_[source].in.rest = face;
  sources_.push_back(source);
}

void Faces::await_all() {
  while (!sources_.empty() || !destinations_.empty()) {
    std::erase_if(sources_, [&](int source) {
      is_local(source) ? take_local(source) : read_frame(source);
      return peers_[source].in.rest.empty();
    });
    std::erase_if(destinations_, [&](int destination) {
      if (is_local(destination)) return !node_.face(node_.rank, destination).data.load();
      write_frame(destination);
      return peers_[destination].out.rest.empty();
    });
    sluice::os::pause_in_spin();
  }
}

void Faces::take_local(int source) {
  LocalFace& shared = node_.face(source, node_.rank);
  const std::byte* const data = shared.data.load();
  if (!data) return;
  const sluice::Bytes face = std::exchange(peers_[source].in.rest, {});
  if (data == shared.copy.data()) {
    std::memcpy(face.data(), data, face.size());
  } else {
    const iovec here{face.data(), face.size()};
    const iovec there{const_cast<std::byte*>(data), face.size()};
    must(process_vm_readv(node_.memory_of(source).pid, &here, 1, &there, 1, 0), "process_vm_readv");
  }
  shared.data.store(nullptr);
}

void Faces::write_frame(int destination) {
  auto& out = peers_[destination].out;
  if (out.rest.empty()) return;
  if (out.moved_bytes == 0) out.tag = sluice::link::gmac({}, frame_of(out.rest));
  move_frame(out, sendmsg);
}

void Faces::read_frame(int source) {
  auto& in = peers_[source].in;
  while (in.socket < 0) {
    const auto [socket, caller] = node_.listeners[node_.rank].answer();
    peers_[caller].in.socket = socket;
  }
  const ConstBytes frame = frame_of(in.rest);
  if (move_frame(in, recvmsg)) SLUICE_CHECK(in.tag == sluice::link::gmac({}, frame));
}

}  // namespace bench::floor
