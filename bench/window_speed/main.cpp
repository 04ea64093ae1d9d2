// Times one-sided operations from rank 0 to the last rank, and checks what each row has done.
// It prints a name and the microseconds for one operation. An argument selects rows by their names.
#include <mpi.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr int kWindowDoubles = 1 << 22;
constexpr double kSecondsPerRow = 0.06;

int rank = 0;
int target = 0;
std::string wanted;

void Expect(bool holds, const std::string& row) {
  if (holds) return;
  std::fprintf(stderr, "%s gave a wrong answer\n", row.c_str());
  MPI_Abort(MPI_COMM_WORLD, 1);
}

// Returns the seconds for one step, from the last of several runs that double in length.
double TimeSteps(const auto& step) {
  for (long steps = 2;; steps *= 2) {
    const double began = MPI_Wtime();
    for (long done = 0; done < steps; ++done) step();
    const double took = MPI_Wtime() - began;
    if (took > kSecondsPerRow && steps > 2) return took / static_cast<double>(steps);
  }
}

enum class Kind { kPut, kGet, kAccumulate, kFetchAndAdd };
struct Row {
  std::string name;
  Kind kind;
  int doubles;
  int depth;       // operations for each flush, to different places
  int stride = 1;  // at the target
  bool locks_each_time = false;
};

void TimeRow(MPI_Win window, const Row& row) {
  if (rank != 0 || row.name.find(wanted) == std::string::npos) return;
  MPI_Datatype spaced = MPI_DOUBLE;
  if (row.stride > 1) {
    MPI_Type_create_resized(MPI_DOUBLE, 0, MPI_Aint{8} * row.stride, &spaced);
    MPI_Type_commit(&spaced);
  }
  const int count = row.doubles;
  const int total = count * row.depth;
  std::vector<double> own(total, 1);
  std::vector<double> there(total, 7);
  const auto lock = [&] { MPI_Win_lock(MPI_LOCK_SHARED, target, 0, window); };
  lock();
  MPI_Put(there.data(), total, MPI_DOUBLE, target, 0, total, spaced, window);
  MPI_Win_unlock(target, window);

  double steps = 0;
  if (!row.locks_each_time) lock();
  const double seconds = TimeSteps([&] {
    if (row.locks_each_time) lock();
    for (int first = 0; first < total; first += count) {
      double* const data = &own[first];
      const MPI_Aint at = MPI_Aint{first} * row.stride;
      if (row.kind == Kind::kPut) {
        MPI_Put(data, count, MPI_DOUBLE, target, at, count, spaced, window);
      } else if (row.kind == Kind::kGet) {
        MPI_Get(data, count, MPI_DOUBLE, target, at, count, spaced, window);
      } else if (row.kind == Kind::kAccumulate) {
        MPI_Accumulate(data, count, MPI_DOUBLE, target, at, count, spaced, MPI_SUM, window);
      } else {
        MPI_Fetch_and_op(data, &there[first], MPI_DOUBLE, target, at, MPI_SUM, window);
      }
    }
    row.locks_each_time ? MPI_Win_unlock(target, window) : MPI_Win_flush(target, window);
    ++steps;
  });
  if (row.locks_each_time) lock();
  MPI_Get(there.data(), total, MPI_DOUBLE, target, 0, total, spaced, window);
  MPI_Win_unlock(target, window);

  const double expected = row.kind == Kind::kPut ? 1 : row.kind == Kind::kGet ? 7 : 7 + steps;
  Expect(std::ranges::count(row.kind == Kind::kGet ? own : there, expected) == total, row.name);
  std::printf("%-40s %10.4f\n", row.name.c_str(), 1e6 * seconds / row.depth);
  if (row.stride > 1) MPI_Type_free(&spaced);
}

void TimeOperations(const std::string& flavor, MPI_Win window) {
  for (const auto& [name, kind] : {std::pair{".put.", Kind::kPut},
                                   {".get.", Kind::kGet},
                                   {".accumulate.", Kind::kAccumulate}}) {
    const std::string stem = flavor + name;
    for (const int bytes : {8, 1 << 12, 1 << 16, 1 << 20}) {
      TimeRow(window, {stem + std::to_string(bytes) + ".x1", kind, bytes / 8, 1});
      TimeRow(window, {stem + std::to_string(bytes) + ".x32", kind, bytes / 8, 32});
    }
    TimeRow(window, {stem + "strided.8192", kind, 1024, 1, 4});
  }
  TimeRow(window, {flavor + ".fetch_and_add", Kind::kFetchAndAdd, 1, 1});
  TimeRow(window, {flavor + ".lock_put_unlock", Kind::kPut, 1, 1, 1, true});
  MPI_Barrier(MPI_COMM_WORLD);
}

// Every rank puts a halo to both its neighbours in a ring, between two fences.
void TimeHalos(const std::string& flavor, MPI_Win window, const double* part, int count) {
  const std::string name = flavor + ".fenced_halos." + std::to_string(8 * count);
  if (name.find(wanted) == std::string::npos) return;
  constexpr int kSteps = 1000;
  const int ranks = target + 1;
  std::vector<double> halo(count);
  MPI_Barrier(MPI_COMM_WORLD);
  const double began = MPI_Wtime();
  for (int step = 0; step < kSteps; ++step) {
    std::ranges::fill(halo, step);
    MPI_Win_fence(MPI_MODE_NOPRECEDE, window);
    MPI_Put(halo.data(), count, MPI_DOUBLE, (rank + 1) % ranks, 0, count, MPI_DOUBLE, window);
    MPI_Put(halo.data(), count, MPI_DOUBLE, (rank + target) % ranks, count, count, MPI_DOUBLE,
            window);
    MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
    Expect(part[count - 1] == step && part[2 * count - 1] == step, name);
  }
  if (rank == 0) std::printf("%-40s %10.4f\n", name.c_str(), 1e6 * (MPI_Wtime() - began) / kSteps);
}

// The target makes no call for a second, and the origin draws from its counter now and then.
void TimeAtComputingRank(const std::string& flavor, MPI_Win window) {
  const std::string name = flavor + ".fetch_and_add.computing";
  if (name.find(wanted) == std::string::npos) return;
  using namespace std::chrono_literals;
  const auto now = std::chrono::steady_clock::now;
  MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
  MPI_Barrier(MPI_COMM_WORLD);
  const auto began = now();
  while (rank == target && now() < began + 1s) continue;
  std::vector<double> times;
  for (long one = 1, first = 0, shot = 0; rank == 0 && now() < began + 900ms;) {
    std::this_thread::sleep_for(2ms);
    const double asked = MPI_Wtime();
    MPI_Fetch_and_op(&one, &shot, MPI_LONG, target, 0, MPI_SUM, window);
    MPI_Win_flush(target, window);
    if (times.empty()) first = shot;
    Expect(shot == first + std::ssize(times), name);
    times.push_back(1e6 * (MPI_Wtime() - asked));
  }
  MPI_Win_unlock_all(window);
  if (times.empty()) return;
  std::ranges::sort(times);
  std::printf("%-40s %10.4f\n", (name + ".p50").c_str(), times[times.size() / 2]);
  std::printf("%-40s %10.4f\n", (name + ".p99").c_str(), times[times.size() * 99 / 100]);
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &target);
  --target;
  if (argc > 1) wanted = argv[1];
  constexpr MPI_Aint kBytes = kWindowDoubles * sizeof(double);
  std::vector<double> memory(kWindowDoubles);
  for (const std::string flavor : {"allocate", "create"}) {
    MPI_Win window = MPI_WIN_NULL;
    void* base = memory.data();
    if (flavor == "create") {
      MPI_Win_create(base, kBytes, sizeof(double), MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    } else {
      MPI_Win_allocate(kBytes, sizeof(double), MPI_INFO_NULL, MPI_COMM_WORLD, &base, &window);
    }
    TimeOperations(flavor, window);
    for (const int count : {128, 16384})
      TimeHalos(flavor, window, static_cast<double*>(base), count);
    TimeAtComputingRank(flavor, window);
    MPI_Win_free(&window);
  }
  return MPI_Finalize();
}
