#include <array>
#include <vector>

#include "common/payload.h"
#include "micro/benchmarks.h"

namespace bench {
namespace {

constexpr int kWindow = 32;

}  // namespace

double ping_pong_one_way_seconds(const Trial& trial, std::size_t bytes) {
  const Group& group = trial.group;
  const int last = group.size - 1;
  const int count = static_cast<int>(bytes);
  std::vector<std::byte> outgoing(bytes);
  std::vector<std::byte> incoming(bytes);
  const double round_trip = seconds_per_round(trial, [&](std::uint64_t key, Stopwatch& stopwatch) {
    if (group.rank == 0) {
      fill_payload(outgoing, key);
      stopwatch.time([&] {
        MPI_Send(outgoing.data(), count, MPI_BYTE, last, 0, group.comm);
        MPI_Recv(incoming.data(), count, MPI_BYTE, last, 0, group.comm, MPI_STATUS_IGNORE);
      });
      if (!check_payload(incoming, key)) wrong_answer("ping {} came back altered", key);
    } else if (group.rank == last) {
      MPI_Recv(incoming.data(), count, MPI_BYTE, 0, 0, group.comm, MPI_STATUS_IGNORE);
      MPI_Send(incoming.data(), count, MPI_BYTE, 0, 0, group.comm);
    }
  });
  return round_trip / 2;
}

// A window of messages at a time, timed from when the receiver is ready until it has them all.
double stream_bytes_per_second(const Trial& trial, std::size_t bytes) {
  const Group& group = trial.group;
  const int last = group.size - 1;
  const int count = static_cast<int>(bytes);
  const bool takes_part = group.rank == 0 || group.rank == last;
  std::vector buffers(kWindow, std::vector<std::byte>(takes_part ? bytes : 0));
  std::array<MPI_Request, kWindow> requests{};

  const auto send_window = [&](std::uint64_t key, Stopwatch& stopwatch) {
    for (int i = 0; i < kWindow; ++i) fill_payload(buffers[i], derive(key, i));
    MPI_Recv(nullptr, 0, MPI_BYTE, last, 0, group.comm, MPI_STATUS_IGNORE);
    stopwatch.time([&] {
      for (int i = 0; i < kWindow; ++i) {
        MPI_Isend(buffers[i].data(), count, MPI_BYTE, last, 0, group.comm, &requests[i]);
      }
      MPI_Waitall(kWindow, requests.data(), MPI_STATUSES_IGNORE);
      MPI_Recv(nullptr, 0, MPI_BYTE, last, 0, group.comm, MPI_STATUS_IGNORE);
    });
  };
  const auto receive_window = [&](std::uint64_t key) {
    for (int i = 0; i < kWindow; ++i) {
      MPI_Irecv(buffers[i].data(), count, MPI_BYTE, 0, 0, group.comm, &requests[i]);
    }
    MPI_Send(nullptr, 0, MPI_BYTE, 0, 0, group.comm);
    MPI_Waitall(kWindow, requests.data(), MPI_STATUSES_IGNORE);
    MPI_Send(nullptr, 0, MPI_BYTE, 0, 0, group.comm);
    for (int i = 0; i < kWindow; ++i) {
      if (!check_payload(buffers[i], derive(key, i))) wrong_answer("message {} is altered", i);
    }
  };
  const double seconds = seconds_per_round(trial, [&](std::uint64_t key, Stopwatch& stopwatch) {
    if (group.rank == 0) send_window(key, stopwatch);
    if (group.rank == last) receive_window(key);
  });
  return static_cast<double>(kWindow * bytes) / seconds;
}

// The barriers make the windows coincide, so that the streams really share the machines.
double all_streams_bytes_per_second(const Trial& trial, std::size_t bytes) {
  const Group& group = trial.group;
  const int streams = group.size / 2;
  const int count = static_cast<int>(bytes);
  const bool sends = group.rank < streams;
  const int peer = sends ? group.rank + streams : group.rank - streams;
  const int window = group.rank < 2 * streams ? kWindow : 0;
  std::vector buffers(window, std::vector<std::byte>(bytes));
  std::vector<MPI_Request> requests(window);

  const double seconds = seconds_per_round(trial, [&](std::uint64_t key, Stopwatch& stopwatch) {
    const auto key_of = [&](int i) { return derive(key, sends ? group.rank : peer, i); };
    for (int i = 0; i < window; ++i) {
      if (sends) fill_payload(buffers[i], key_of(i));
      if (!sends) MPI_Irecv(buffers[i].data(), count, MPI_BYTE, peer, 0, group.comm, &requests[i]);
    }
    MPI_Barrier(group.comm);
    stopwatch.time([&] {
      for (int i = 0; i < window && sends; ++i) {
        MPI_Isend(buffers[i].data(), count, MPI_BYTE, peer, 0, group.comm, &requests[i]);
      }
      MPI_Waitall(window, requests.data(), MPI_STATUSES_IGNORE);
      MPI_Barrier(group.comm);
    });
    for (int i = 0; i < window && !sends; ++i) {
      if (!check_payload(buffers[i], key_of(i))) wrong_answer("message {} is altered", i);
    }
  });
  return static_cast<double>(streams) * static_cast<double>(kWindow * bytes) / seconds;
}

}  // namespace bench
