// unlucky_thread LIBRARY [leak]: exits while a thread has that library's thread-local block 16
// bytes into a page. cmake/sanitizer_defaults.c says why that matters.
#include <dlfcn.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <future>
#include <list>
#include <thread>

namespace {

using BlockFinder = void* (*)();

// Each node of the list has the block's size, and so moves it on.
bool start_unlucky_thread(BlockFinder thread_block, int fillers) {
  std::promise<bool> promise;
  std::future<bool> answer = promise.get_future();
  std::thread([=, promise = std::move(promise)]() mutable {
    const std::list<std::array<char, 16>> filling(fillers);
    const bool is_unlucky = reinterpret_cast<std::uintptr_t>(thread_block()) % 4096 == 16;
    promise.set_value(is_unlucky);
    if (is_unlucky) pause();
  }).detach();
  return answer.get();
}

char* volatile last_block = nullptr;

}  // namespace

int main(int argc, char** argv) {
  const auto thread_block =
      reinterpret_cast<BlockFinder>(dlsym(dlopen(argv[1], RTLD_NOW), "thread_block"));
  if (argc > 2) {
    for (int block = 0; block < 10; ++block) last_block = new char[100];
  }
  for (int attempt = 0; attempt < 20000; ++attempt) {
    if (start_unlucky_thread(thread_block, attempt % 251)) return 0;
  }
  return 2;
}
