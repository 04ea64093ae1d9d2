// Starting and completing generalized requests, in the standard's form and in MPICH's.
#include <mutex>
#include <optional>
#include <vector>

#include "mpi/entry.h"
#include "mpi/objects/request/request.h"

namespace sluice::mpi {
namespace {

using Callbacks = GeneralizedRequest::Callbacks;

// A class is a set of callbacks that has been given a number. None is ever freed.
class RequestClasses {
 public:
  MPIX_Grequest_class add(const Callbacks& callbacks) {
    const std::lock_guard lock(mutex_);
    classes_.push_back(callbacks);
    return static_cast<int>(classes_.size());  // never 0, which callers take for "not yet made"
  }
  Callbacks find(MPIX_Grequest_class number) {
    const std::lock_guard lock(mutex_);
    if (number < 1 || number > std::ssize(classes_)) {
      fail(MPI_ERR_ARG, "{} is not a class of generalized requests", number);
    }
    return classes_[number - 1];
  }

 private:
  std::mutex mutex_;
  std::vector<Callbacks> classes_;
};

RequestClasses& classes() {
  static auto& instance = *new RequestClasses;
  return instance;
}

void start(const char* name, const Callbacks& callbacks, void* state, MPI_Request* handle) {
  required(handle, "request");
  Call call(name);
  *handle = start_generalized_request(call, Communicator::from(MPI_COMM_WORLD), {callbacks, state});
}

}  // namespace

SLUICE_MPI(Grequest_start)
(MPI_Grequest_query_function* query, MPI_Grequest_free_function* free,
 MPI_Grequest_cancel_function* cancel, void* state, MPI_Request* handle) {
  return enter(__func__, [&](const char* name) {
    start(name, {query, free, cancel}, state, handle);
  });
}

// Leaving the call wakes any thread that waits for the request.
SLUICE_MPI(Grequest_complete)(MPI_Request handle) {
  return enter(__func__, [&](const char* name) {
    std::optional<GeneralizedRequest> freed_earlier;
    {
      Call call(name);
      freed_earlier = Request::complete_generalized(call, handle);
    }
    if (freed_earlier) check_callback(freed_earlier->free());
  });
}

// The wait callbacks are never used. They only offer a second way to do what polling does, and
// could not be interrupted if the job failed.

SLUICE_MPIX(Grequest_start)
(MPI_Grequest_query_function* query, MPI_Grequest_free_function* free,
 MPI_Grequest_cancel_function* cancel, MPIX_Grequest_poll_function* poll,
 MPIX_Grequest_wait_function* /*wait*/, void* state, MPI_Request* handle) {
  return enter(__func__, [&](const char* name) {
    start(name, {query, free, cancel, poll}, state, handle);
  });
}

SLUICE_MPIX(Grequest_class_create)
(MPI_Grequest_query_function* query, MPI_Grequest_free_function* free,
 MPI_Grequest_cancel_function* cancel, MPIX_Grequest_poll_function* poll,
 MPIX_Grequest_wait_function* /*wait*/, MPIX_Grequest_class* number) {
  return enter(__func__, [&] {
    required(number, "class") = classes().add({query, free, cancel, poll});
  });
}

SLUICE_MPIX(Grequest_class_allocate)(MPIX_Grequest_class number, void* state, MPI_Request* handle) {
  return enter(__func__,
               [&](const char* name) { start(name, classes().find(number), state, handle); });
}

}  // namespace sluice::mpi
