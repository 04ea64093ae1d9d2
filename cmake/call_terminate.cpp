// GCC 14 and later call this where an exception meets `noexcept`. With a copy of our own, our
// libraries also load into a program that has brought an older libstdc++.
#include <cxxabi.h>

#include <exception>

#if __GNUC__ >= 14
extern "C" [[noreturn]] void __cxa_call_terminate(void* exception) noexcept {
  if (exception) abi::__cxa_begin_catch(exception);
  std::terminate();
}
#endif
