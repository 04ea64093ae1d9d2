#include "os/small_thread.h"

#include <dlfcn.h>

#include <system_error>
#include <utility>

#include "base/types.h"

namespace sluice::os {
namespace {

// The C library takes the program's thread-local variables out of each stack, however large they
// are. If it will not tell how much that is, the stack keeps its usual size.
void shorten_stack(pthread_attr_t& attributes) {
  constexpr std::size_t kOwnBytes = 256 * kKiB;
  using Ask = std::size_t (*)(const pthread_attr_t*);
  const auto least_bytes = reinterpret_cast<Ask>(dlsym(RTLD_DEFAULT, "__pthread_get_minstack"));
  if (least_bytes) pthread_attr_setstacksize(&attributes, least_bytes(&attributes) + kOwnBytes);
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
