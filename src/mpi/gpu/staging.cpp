#include "mpi/gpu/staging.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <map>
#include <mutex>

#include "mpi/gpu/driver.h"
#include "mpi/objects/process.h"

namespace sluice::mpi::gpu {
namespace {

constexpr std::size_t kPinnedBytes = kMiB;
constexpr std::size_t kLargestPage = 64 * kKiB;

enum class Direction : std::uint8_t { kToHost, kToDevice };

// Part of the message may have left, and the caller may be the progress thread, so there is nobody
// to return an error to.
[[noreturn]] void end_job(const char* cause) {
  runtime().abort(EXIT_FAILURE, fmt::format("could not copy a GPU buffer, in or after {}: {}",
                                            latest_call.load(), cause));
}

class Stage {
 public:
  // It is never destroyed, because the progress thread may be copying at exit.
  static Stage& instance() {
    static auto* const stage = new Stage;
    return *stage;
  }

  // Between a part of the stream and the start of `pinned`. It has finished when this returns.
  void copy(Direction direction, const TypeMap* map, std::uint64_t base, std::uint64_t offset,
            std::uint64_t bytes) {
    allows_host_parts_ = base == 0;
    std::byte* packed = pinned.data();
    const auto start_next = [&](const Runs& runs) {
      start(direction, runs, packed);
      packed += runs.bytes * runs.count;
      return true;
    };
    if (map) {
      map->visit_runs(base, offset, bytes, start_next);
    } else {
      start_next({base + offset, bytes, 1, 0});
    }
    finish();
  }

  alignas(kLargestPage) std::array<std::byte, kPinnedBytes> pinned;
  std::mutex mutex;

 private:
  void check(int code) const {
    if (code == 0) return;
    const char* name = nullptr;
    driver_.error_name(code, &name);
    end_job(name ? name : "an unknown error");
  }

  void start(Direction direction, const Runs& runs, std::byte* packed) {
    const std::optional<Allocation> allocation = allocation_at(runs.start);
    if (!allocation && !allows_host_parts_) end_job("part of it is outside the GPU's memory");
    if (runs.count > 1 && !(allocation && start_rows(direction, *allocation, runs, packed))) {
      for (std::uint64_t row = 0; row < runs.count; ++row) {
        start(direction, {runs.start + row * runs.stride, runs.bytes, 1, 0},
              packed + row * runs.bytes);
      }
    }
    if (runs.count > 1) return;
    std::uint64_t from = runs.start;
    auto to = reinterpret_cast<std::uint64_t>(packed);
    if (direction == Direction::kToDevice) std::swap(from, to);
    if (allocation) return check(driver_.start_copy(to, from, runs.bytes, enter(*allocation)));
    std::memcpy(reinterpret_cast<void*>(to), reinterpret_cast<const void*>(from), runs.bytes);
  }

  // False if the driver cannot take them as one copy: they go backwards, say, or lie in several
  // allocations.
  bool start_rows(Direction direction, const Allocation& allocation, const Runs& runs,
                  std::byte* packed) {
    constexpr int kInvalidValue = 1;
    if (std::cmp_less(runs.stride, runs.bytes) || !std::in_range<int>(runs.stride)) return false;
    RowsCopy rows{{.address = runs.start, .pitch = static_cast<std::size_t>(runs.stride)},
                  {.address = reinterpret_cast<std::uint64_t>(packed), .pitch = runs.bytes},
                  runs.bytes,
                  runs.count};
    if (direction == Direction::kToDevice) std::swap(rows.from, rows.to);
    const int code = driver_.start_rows_copy(&rows, enter(allocation));
    if (code != kInvalidValue) check(code);
    return code == 0;
  }

  // Makes the memory's context this thread's until finish().
  Stream enter(const Allocation& allocation) {
    Context context = allocation.context ? allocation.context : primary_context(allocation.device);
    if (context == entered_) return stream_;
    finish();
    check(driver_.push_context(context));
    entered_ = context;
    return stream_ = stream_of(context);
  }

  void finish() {
    if (!entered_) return;
    check(driver_.wait_for(stream_));
    check(driver_.pop_context(&entered_));
    entered_ = nullptr;
  }

  Context primary_context(int device) {
    Context& context = primary_contexts_[device];
    if (!context) check(driver_.retain_primary_context(&context, device));
    return context;
  }

  // After cudaDeviceReset() a context has its old address and a new id. Its stream is gone, and
  // what it had pinned is no longer so.
  Stream stream_of(Context context) {
    constexpr unsigned kDoesNotWaitForKernels = 1;
    constexpr unsigned kForAllContexts = 1;
    constexpr int kAlreadyPinned = 712;
    std::uint64_t id = 0;
    if (driver_.context_id) check(driver_.context_id(context, &id));
    Stream& stream = streams_[{context, id}];
    if (stream) return stream;
    check(driver_.create_stream(&stream, kDoesNotWaitForKernels));
    const int code = driver_.pin(pinned.data(), pinned.size(), kForAllContexts);
    if (code != kAlreadyPinned) check(code);
    return stream;
  }

  const Driver& driver_ = *loaded_driver();
  std::map<int, Context> primary_contexts_;
  std::map<std::pair<Context, std::uint64_t>, Stream> streams_;
  bool allows_host_parts_ = false;  // as a datatype of absolute addresses may have
  Context entered_ = nullptr;
  Stream stream_ = nullptr;
};

// Calls copy(stage, bytes_done, piece) for pieces that fit the pinned memory.
template <class Span, class Copy>
void in_pieces(Span whole, const Copy& copy) {
  try {
    Stage& stage = Stage::instance();
    for (std::size_t done = 0; done < whole.size(); done += kPinnedBytes) {
      const std::lock_guard lock(stage.mutex);
      copy(stage, done, whole.subspan(done, std::min(kPinnedBytes, whole.size() - done)));
    }
  } catch (const std::bad_alloc&) {
    end_job("out of memory");
  }
}

}  // namespace

const StagedLayout& StagedLayout::contiguous() {
  static const auto* const layout = new StagedLayout(nullptr);  // may be in use at exit
  return *layout;
}

void StagedLayout::gather(const std::byte* base, std::uint64_t offset, Bytes out) const {
  in_pieces(out, [&](Stage& stage, std::size_t done, Bytes piece) {
    stage.copy(Direction::kToHost, map_, reinterpret_cast<std::uint64_t>(base), offset + done,
               piece.size());
    std::memcpy(piece.data(), stage.pinned.data(), piece.size());
  });
}

void StagedLayout::scatter(std::byte* base, std::uint64_t offset, ConstBytes in) const {
  in_pieces(in, [&](Stage& stage, std::size_t done, ConstBytes piece) {
    std::memcpy(stage.pinned.data(), piece.data(), piece.size());
    stage.copy(Direction::kToDevice, map_, reinterpret_cast<std::uint64_t>(base), offset + done,
               piece.size());
  });
}

}  // namespace sluice::mpi::gpu
