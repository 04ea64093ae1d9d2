#include "program/guarded_pages.h"

#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <set>

#include "base/check.h"

namespace sluice::sim {
namespace {

std::set<GuardedPages*> closed;
struct sigaction earlier_action;

}  // namespace

GuardedPages::GuardedPages(std::size_t bytes) {
  static const auto page = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  const std::size_t length = (bytes + page - 1) / page * page;
  pages_ = {static_cast<std::byte*>(std::aligned_alloc(page, length)), length};
  SLUICE_CHECK(pages_.data() != nullptr);
}

GuardedPages::~GuardedPages() {
  open();
  std::free(pages_.data());
}

void GuardedPages::close() {
  [[maybe_unused]] static const int installed = [] {
    struct sigaction action {};
    action.sa_sigaction = [](int, siginfo_t* info, void*) { on_fault(info->si_addr); };
    action.sa_flags = SA_SIGINFO;
    return sigaction(SIGSEGV, &action, &earlier_action);
  }();
  closed.insert(this);
  SLUICE_CHECK(mprotect(pages_.data(), pages_.size(), PROT_NONE) == 0);
}

void GuardedPages::open() {
  if (closed.erase(this) == 0) return;
  SLUICE_CHECK(mprotect(pages_.data(), pages_.size(), PROT_READ | PROT_WRITE) == 0);
}

// Any other fault is a real crash, and repeats itself under the earlier handler.
void GuardedPages::on_fault(const void* address) {
  for (GuardedPages* const each : closed) {
    const Bytes pages = each->pages_;
    if (address < pages.data() || address >= pages.data() + pages.size()) continue;
    each->was_touched_ = true;
    mprotect(pages.data(), pages.size(), PROT_READ | PROT_WRITE);
    return;
  }
  sigaction(SIGSEGV, &earlier_action, nullptr);
}

}  // namespace sluice::sim
