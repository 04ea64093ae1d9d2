// Pairs of ranks that bounce, swap and stream messages, and all ranks sending to one.
#include "survey.h"

namespace survey {
namespace {

using Send = decltype(&MPI_Send);
using Receive = void (*)(int count);

void receive(int count) {
  MPI_Recv(incoming.data(), count, MPI_FLOAT, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

void receive_by_tests(int count) {
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Irecv(incoming.data(), count, MPI_FLOAT, peer, 0, MPI_COMM_WORLD, &request);
  for (int done = 0; !done;) MPI_Test(&request, &done, MPI_STATUS_IGNORE);
}

void receive_after_probes(int count) {
  for (int found = 0; !found;)
    MPI_Iprobe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
  receive(count);
}

void receive_matched(int count) {
  MPI_Message message = MPI_MESSAGE_NULL;
  MPI_Mprobe(peer, 0, MPI_COMM_WORLD, &message, MPI_STATUS_IGNORE);
  MPI_Mrecv(incoming.data(), count, MPI_FLOAT, &message, MPI_STATUS_IGNORE);
}

void bounce(const char* name, int bytes, Send send, Receive get) {
  const int count = bytes / 4;
  const auto there_and_back = [&] {
    if (self > peer) get(count);
    send(fresh_block(0, count, self).data(), count, MPI_FLOAT, peer, 0, MPI_COMM_WORLD);
    if (self < peer) get(count);
    expect(room(0, count), peer);
  };
  measure(sized(name, bytes), there_and_back, 2);
}

void stream(int bytes) {
  const int count = bytes / 4;
  const int window = std::min(64, static_cast<int>(outgoing.size()) / count);
  std::vector<MPI_Request> requests(window);
  std::vector<MPI_Status> statuses(window);
  const auto one_window = [&] {
    for (int index = 0; index < window; ++index) {
      self < peer ? MPI_Isend(fresh_block(index, count, index).data(), count, MPI_FLOAT, peer, 0,
                              MPI_COMM_WORLD, &requests[index])
                  : MPI_Irecv(room(index, count).data(), count, MPI_FLOAT, peer, 0, MPI_COMM_WORLD,
                              &requests[index]);
    }
    MPI_Waitall(window, requests.data(), statuses.data());
    if (self < peer) return receive(0);
    MPI_Send(nullptr, 0, MPI_FLOAT, peer, 0, MPI_COMM_WORLD);
    for (int index = 0; index < window; ++index) expect(room(index, count), index);
  };
  measure(sized("stream", bytes), one_window, window);
}

// The messages come in the opposite order to their receives.
void queues(int depth) {
  std::vector<MPI_Request> requests(depth);
  std::vector<MPI_Status> statuses(depth);
  std::vector<int> indices(depth);
  const auto row = [&](const char* name, const std::function<int()>& complete_some) {
    const auto body = [&] {
      for (int tag = 0; tag < depth; ++tag) {
        MPI_Irecv(&incoming[tag], 1, MPI_FLOAT, peer, tag, MPI_COMM_WORLD, &requests[tag]);
      }
      for (int tag = depth - 1; tag >= 0; --tag) {
        MPI_Send(fresh_block(0, 1, tag).data(), 1, MPI_FLOAT, peer, tag, MPI_COMM_WORLD);
      }
      for (int done = 0; done < depth;) done += complete_some();
      for (int tag = 0; tag < depth; ++tag) expect(room(tag, 1), tag);
    };
    measure(sized(name, depth), body, depth);
  };
  row("queue.waitall", [&] {
    MPI_Waitall(depth, requests.data(), statuses.data());
    return depth;
  });
  row("queue.waitany", [&] {
    MPI_Waitany(depth, requests.data(), indices.data(), statuses.data());
    return 1;
  });
  row("queue.testsome", [&] {
    int done = 0;
    MPI_Testsome(depth, requests.data(), &done, indices.data(), statuses.data());
    return done;
  });
}

void fan_in(int bytes) {
  constexpr int kEach = 16;
  const int count = bytes / 4;
  const auto body = [&] {
    for (int message = 0; message < kEach; ++message) {
      if (self != 0)
        MPI_Send(fresh_block(0, count, self).data(), count, MPI_FLOAT, 0, 0, MPI_COMM_WORLD);
      for (int source = 1; self == 0 && source < ranks; ++source) {
        MPI_Recv(incoming.data(), count, MPI_FLOAT, source, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        expect(room(0, count), source);
      }
    }
    MPI_Barrier(MPI_COMM_WORLD);
  };
  measure(sized("fan_in", bytes), body, kEach * (ranks - 1));
}

}  // namespace

void point_to_point() {
  for (const int bytes : kBytes) {
    const int count = bytes / 4;
    bounce("pingpong", bytes, MPI_Send, receive);
    measure(sized("swap", bytes), [&] {
      MPI_Sendrecv(fresh_block(0, count, self).data(), count, MPI_FLOAT, peer, 0, incoming.data(),
                   count, MPI_FLOAT, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      expect(room(0, count), peer);
    });
    stream(bytes);
  }
  bounce("pingpong.test", 8, MPI_Send, receive_by_tests);
  bounce("pingpong.iprobe", 8, MPI_Send, receive_after_probes);
  bounce("pingpong.mprobe", 8, MPI_Send, receive_matched);
  bounce("pingpong.ssend", 8, MPI_Ssend, receive);
  for (const int depth : {30, 2000}) queues(depth);
  for (const int bytes : {64, 8000, 262144}) fan_in(bytes);
}

}  // namespace survey
