// The processors on which a thread may run. Linux counts each hardware thread of a core as one.
#pragma once

#include <sched.h>

#include <string>

namespace sluice::os {

// It holds no pointers, so it can be used between fork and exec.
class CpuSet {
 public:
  // Of the calling thread, or of another process. Empty if the kernel does not say.
  static CpuSet allowed_to(pid_t process = 0) {
    CpuSet set;
    return sched_getaffinity(process, sizeof set.bits_, &set.bits_) == 0 ? set : CpuSet();
  }
  static constexpr int kCapacity = CPU_SETSIZE;

  void add(int cpu) { CPU_SET(cpu, &bits_); }
  void add(const CpuSet& other) { CPU_OR(&bits_, &bits_, &other.bits_); }
  bool contains(int cpu) const { return CPU_ISSET(cpu, &bits_); }
  int size() const { return CPU_COUNT(&bits_); }
  bool operator==(const CpuSet& other) const { return CPU_EQUAL(&bits_, &other.bits_); }
  // As in "4,36".
  std::string list() const {
    std::string text;
    for (int cpu = 0; cpu < kCapacity; ++cpu) {
      if (contains(cpu)) text += (text.empty() ? "" : ",") + std::to_string(cpu);
    }
    return text;
  }

  // An empty set changes nothing. Nor is a refusal an error, since only speed depends on this.
  void confine_calling_thread() const {
    if (size() > 0) sched_setaffinity(0, sizeof bits_, &bits_);
  }
  // Moves it to a processor of this set that is not `avoided`, and then allows it the whole set. So
  // the kernel may still bring it back, if that core falls idle.
  void move_calling_thread_off(const CpuSet& avoided) const {
    CpuSet rest = *this;
    rest.add(avoided);
    CPU_XOR(&rest.bits_, &rest.bits_, &avoided.bits_);
    rest.confine_calling_thread();
    confine_calling_thread();
  }

 private:
  cpu_set_t bits_{};
};

}  // namespace sluice::os
