#include "floor/node.h"

#include <sched.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

namespace bench::floor {
namespace {

template <class T>
std::span<T> shared_zeros(std::size_t count) {
  void* const memory = mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE,
                            MAP_SHARED | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  must(memory == MAP_FAILED ? -1 : 0, "mmap");
  return {static_cast<T*>(memory), count};
}

// Returns the child's number in each child. The parent ends with the last child or the first
// failure, and the kernel then ends the others.
int fork_children(int count) {
  for (int child = 0; child < count; ++child) {
    if (must(fork(), "fork") != 0) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    return child;
  }
  for (int status = 0; count > 0; --count) {
    if (wait(&status) < 0 || status != 0) std::_Exit(1);
  }
  std::_Exit(0);
}

// Each node dials those before it, and says which of their lanes the connection is.
void open_lanes(Node& node, const std::vector<Listener>& listeners) {
  node.poller = static_cast<int>(must(epoll_create1(0), "epoll_create1"));
  const auto adopt = [&](int lane, int socket) {
    node.lanes[lane].socket = socket;
    epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = &node.lanes[lane]}};
    must(epoll_ctl(node.poller, EPOLL_CTL_ADD, socket, &event), "epoll_ctl");
  };
  for (int lane = 0; lane < node.index * kLanesPerPair; ++lane) {
    const int lane_there = node.index * kLanesPerPair + lane % kLanesPerPair;
    adopt(lane, listeners[lane / kLanesPerPair].dial(lane_there));
  }
  for (int calls = (node.nodes - 1 - node.index) * kLanesPerPair; calls > 0; --calls) {
    const auto [socket, lane] = listeners[node.index].answer();
    adopt(lane, socket);
  }
}

void take_own_core(int rank) {
  cpu_set_t mask;
  sched_getaffinity(0, sizeof mask, &mask);
  for (int core = 0, seen = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &mask) && seen++ != rank) CPU_CLR(core, &mask);
  }
  must(sched_setaffinity(0, sizeof mask, &mask), "the floor needs a core for each rank");
}

}  // namespace

Node start_job(int ranks, int nodes) {
  const std::vector<Listener> listeners(nodes);
  const std::size_t per_node = ranks / nodes;
  Node node{.nodes = nodes,
            .listeners = std::vector<Listener>(ranks),
            .index = fork_children(nodes),
            .ranks = shared_zeros<RankMemory>(per_node),
            .faces = shared_zeros<LocalFace>(per_node * per_node),
            .lanes = shared_zeros<Lane>(listeners.size() * kLanesPerPair)};
  open_lanes(node, listeners);
  node.rank = node.index * node.per_node() + fork_children(node.per_node());
  node.memory_of(node.rank).pid = getpid();
  prctl(PR_SET_PTRACER, getppid());  // or Yama may keep the node's ranks from reading each other
  take_own_core(node.rank);
  return node;
}

}  // namespace bench::floor
