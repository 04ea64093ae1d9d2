#include "os/small_thread.h"

#include <dlfcn.h>

#include <system_error>
#include <utility>

#include "base/types.h"

namespace sluice::os {
namespace {

// Looked up now, since a thread of ours must not wait for the lock of the dynamic loader. The
// program may hold that while it waits for messages, as in the constructor of a plugin.
using AskLeastStack = std::size_t (*)(const pthread_attr_t*);
const auto kAskLeastStack =
    reinterpret_cast<AskLeastStack>(dlsym(RTLD_DEFAULT, "__pthread_get_minstack"));

// The C library takes the program's thread-local variables out of each stack, however large they
// are. If it will not tell how much that is, the stack keeps its usual size.
void shorten_stack(pthread_attr_t& attributes) {
  constexpr std::size_t kOwnBytes = 256 * kKiB;
  if (!kAskLeastStack) return;
  pthread_attr_setstacksize(&attributes, kAskLeastStack(&attributes) + kOwnBytes);
}

void* run(void* body) noexcept {
  (*static_cast<std::function<void()>*>(body))();
  return nullptr;
}

}  // namespace

SmallThread::SmallThread(std::function<void()> body) : body_(std::move(body)) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  shorten_stack(attributes);
  const int error = pthread_create(&thread_, &attributes, run, &body_);
  pthread_attr_destroy(&attributes);
  if (error != 0) throw std::system_error(error, std::generic_category(), "starting a thread");
}

}  // namespace sluice::os
