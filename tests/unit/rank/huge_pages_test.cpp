#include "rank/huge_pages.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <fstream>

#include "os/newer_linux.h"

namespace sluice {
namespace {

constexpr std::size_t kPage = HugePages::kPageBytes;

std::size_t bytes_on_huge_pages() {
  std::ifstream file("/proc/self/smaps_rollup");
  std::size_t kibibytes = 0;
  for (std::string word; file >> word;) {
    if (word == "AnonHugePages:") file >> kibibytes;
  }
  return kibibytes * kKiB;
}

class HugePagesTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string setting;
    std::getline(std::ifstream("/sys/kernel/mm/transparent_hugepage/enabled"), setting);
    std::ranges::fill(page(0), std::byte{1});
    if (setting.find("[madvise]") == std::string::npos ||
        madvise(page(0).data(), kPage, os::kMadvCollapse) != 0) {
      GTEST_SKIP() << "this system does not give huge pages just on request";
    }
    before_ = bytes_on_huge_pages();
  }
  void TearDown() override { munmap(memory_, 4 * kPage); }

  Bytes page(int number) {
    auto* const base = static_cast<std::byte*>(memory_);
    return {base + (kPage - reinterpret_cast<std::uintptr_t>(base) % kPage) + number * kPage,
            kPage};
  }
  void pin(ConstBytes buffer, std::size_t bytes_in_all) {
    for (std::size_t bytes = 0; bytes < bytes_in_all; bytes += buffer.size())
      huge_pages_.on_pinned(buffer);
  }
  std::size_t moved_bytes() const { return bytes_on_huge_pages() - before_; }

 private:
  void* memory_ =
      mmap(nullptr, 4 * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  HugePages huge_pages_;
  std::size_t before_ = 0;
};

TEST_F(HugePagesTest, ABufferMovesOnlyOnceThatPaysAndKeepsItsContents) {
  std::ranges::fill(page(1), std::byte{7});
  const Bytes buffer = page(1).subspan(100, kMiB);
  pin(buffer, HugePages::kBytesWorthAMove - kMiB);
  EXPECT_EQ(moved_bytes(), 0U);
  pin(buffer, kMiB);
  EXPECT_EQ(moved_bytes(), kPage);
  EXPECT_EQ(std::ranges::count(page(1), std::byte{7}), std::ssize(page(1)));
}

TEST_F(HugePagesTest, ABufferBesideUntouchedMemoryStays) {
  const Bytes buffer = page(1).first(kMiB);
  std::ranges::fill(buffer, std::byte{7});
  pin(buffer, 2 * HugePages::kBytesWorthAMove);
  EXPECT_EQ(moved_bytes(), 0U);
}

}  // namespace
}  // namespace sluice
