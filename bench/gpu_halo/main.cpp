// Times a ring of MPI_Sendrecv between buffers on a GPU: passed as they are, and copied by hand
// through pinned and through ordinary memory. Each step passes on what the last one received, and
// the result is checked. It needs CUDA's driver, but not its toolkit.
#include <dlfcn.h>
#include <fmt/format.h>
#include <mpi.h>

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <vector>

namespace {

constexpr std::size_t kLargest = 64 << 20;
using Words = std::vector<std::uint32_t>;

void require(bool holds, const char* what) {
  if (holds) return;
  fmt::print(stderr, "gpu_halo: {} failed\n", what);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

template <class... Arguments>
auto driver_function(const char* name) {
  void* const driver = dlopen("libcuda.so.1", RTLD_NOW);
  require(driver != nullptr, "loading CUDA's driver");
  auto* const function = reinterpret_cast<int (*)(Arguments...)>(dlsym(driver, name));
  return [=](Arguments... arguments) { require(function && function(arguments...) == 0, name); };
}

class Ring {
 public:
  Ring() {
    MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
    MPI_Comm_size(MPI_COMM_WORLD, &size_);
    for (void** buffer : {&out_, &in_}) {
      driver_function<void**, std::size_t>("cuMemAlloc_v2")(buffer, kLargest);
    }
  }

  // `host` has room for two messages, or is null if they are not to be copied by hand.
  double microseconds_a_step(std::size_t bytes, char* host) {
    const int steps =
        static_cast<int>(std::clamp<std::size_t>(2 * kLargest / bytes, 4, 500)) * size_ + 1;
    Words words = words_of(rank_, bytes);
    upload_(out_, words.data(), bytes);
    wait_(nullptr);
    for (int lap = 0; lap < 2 * size_; ++lap) step(bytes, host);
    MPI_Barrier(MPI_COMM_WORLD);
    const double start = MPI_Wtime();
    for (int done = 0; done < steps; ++done) step(bytes, host);
    MPI_Barrier(MPI_COMM_WORLD);
    const double seconds = MPI_Wtime() - start;
    download_(words.data(), out_, bytes);
    require(words == words_of(left(), bytes), "the check of the data");
    ++round_;
    return 1e6 * seconds / steps;
  }

  bool is_first() const { return rank_ == 0; }

 private:
  int left() const { return (rank_ + size_ - 1) % size_; }

  Words words_of(int rank, std::size_t bytes) const {
    Words words(bytes / sizeof(std::uint32_t));
    std::iota(words.begin(), words.end(), (round_ * size_ + rank) * 2654435761U);
    return words;
  }

  void step(std::size_t bytes, char* host) {
    const int count = static_cast<int>(bytes);
    if (host) download_(host, out_, bytes);
    MPI_Sendrecv(host ? host : out_, count, MPI_BYTE, (rank_ + 1) % size_, 0,
                 host ? host + bytes : in_, count, MPI_BYTE, left(), 0, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
    if (host) {
      upload_(in_, host + bytes, bytes);
      wait_(nullptr);
    }
    std::swap(in_, out_);
  }

  using Copy = decltype(driver_function<void*, const void*, std::size_t>(""));
  Copy upload_ = driver_function<void*, const void*, std::size_t>("cuMemcpyHtoD_v2");
  Copy download_ = driver_function<void*, const void*, std::size_t>("cuMemcpyDtoH_v2");
  decltype(driver_function<void*>("")) wait_ = driver_function<void*>("cuStreamSynchronize");
  int rank_ = 0;
  int size_ = 0;
  int round_ = 0;
  void* out_ = nullptr;
  void* in_ = nullptr;
};

}  // namespace

int main(int argc, char** argv) {
  void* context = nullptr;
  void* pinned = nullptr;
  driver_function<unsigned>("cuInit")(0);
  driver_function<void**, int>("cuDevicePrimaryCtxRetain")(&context, 0);
  driver_function<void*>("cuCtxPushCurrent_v2")(context);
  driver_function<void**, std::size_t>("cuMemAllocHost_v2")(&pinned, 2 * kLargest);
  std::vector<char> ordinary(2 * kLargest);
  MPI_Init(&argc, &argv);
  Ring ring;
  if (ring.is_first()) fmt::print("    bytes  direct us  pinned us  ordinary us\n");
  for (const std::size_t bytes : {8, 16 << 10, 256 << 10, 1 << 20, 4 << 20, 16 << 20, 64 << 20}) {
    const double direct = ring.microseconds_a_step(bytes, nullptr);
    const double by_pinned = ring.microseconds_a_step(bytes, static_cast<char*>(pinned));
    const double by_ordinary = ring.microseconds_a_step(bytes, ordinary.data());
    if (ring.is_first()) {
      fmt::print("{:9} {:10.1f} {:10.1f} {:12.1f}\n", bytes, direct, by_pinned, by_ordinary);
    }
  }
  return MPI_Finalize();
}
