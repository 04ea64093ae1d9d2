// The tool information interface, MPI_T. The standard lets a library offer any number of variables,
// categories and events, and Sluice offers none. So a tool can start, look, and go on without them.
// These functions work at any time, and return their errors instead of calling an error handler.
#include <algorithm>
#include <list>
#include <mutex>

#include "mpi/entry.h"

struct sluice_tool_object {};  // NOLINT(readability-identifier-naming): named by mpi.h

namespace sluice::mpi {
namespace {

struct Tools {
  std::mutex mutex;
  int starts = 0;
  std::list<sluice_tool_object> sessions;
};

Tools& tools() {
  static auto& instance = *new Tools;  // a tool may finish in an exit handler
  return instance;
}

constinit sluice_tool_object all_handles;

template <class Body>
int under_lock(const Body& body) {
  try {
    const std::lock_guard lock(tools().mutex);
    return body();
  } catch (const std::bad_alloc&) {
    return MPI_T_ERR_MEMORY;
  }
}

template <class Body>
int if_started(const Body& body) {
  return under_lock([&] { return tools().starts > 0 ? body() : MPI_T_ERR_NOT_INITIALIZED; });
}

int answer(int code) {
  return if_started([&] { return code; });
}

int give_zero(int* number) {
  return if_started([&] {
    if (!number) return MPI_T_ERR_INVALID;
    *number = 0;
    return MPI_SUCCESS;
  });
}

int answer_in(MPI_T_pvar_session session, int code) {
  return if_started([&] {
    for (const sluice_tool_object& open : tools().sessions) {
      if (&open == session) return code;
    }
    return MPI_T_ERR_INVALID_SESSION;
  });
}

// Acting on all of a session's handles is legal when it has none.
int act_on(MPI_T_pvar_session session, MPI_T_pvar_handle handle) {
  return answer_in(session, handle == &all_handles ? MPI_SUCCESS : MPI_T_ERR_INVALID_HANDLE);
}

}  // namespace

extern "C" [[gnu::visibility("default")]] sluice_tool_object* const MPI_T_PVAR_ALL_HANDLES =
    &all_handles;

SLUICE_MPI(T_init_thread)(int required, int* provided) {
  return under_lock([&] {
    ++tools().starts;
    if (provided) *provided = std::clamp(required, MPI_THREAD_SINGLE, MPI_THREAD_MULTIPLE);
    return MPI_SUCCESS;
  });
}

SLUICE_MPI(T_finalize)() {
  return if_started([] {
    if (--tools().starts == 0) tools().sessions.clear();
    return MPI_SUCCESS;
  });
}

SLUICE_MPI(T_pvar_session_create)(MPI_T_pvar_session* session) {
  return if_started([&] {
    if (!session) return MPI_T_ERR_INVALID;
    *session = &tools().sessions.emplace_back();
    return MPI_SUCCESS;
  });
}

SLUICE_MPI(T_pvar_session_free)(MPI_T_pvar_session* session) {
  return if_started([&] {
    if (!session) return MPI_T_ERR_INVALID;
    const auto is_it = [&](const sluice_tool_object& open) { return &open == *session; };
    if (tools().sessions.remove_if(is_it) == 0) return MPI_T_ERR_INVALID_SESSION;
    *session = MPI_T_PVAR_SESSION_NULL;
    return MPI_SUCCESS;
  });
}

// There are none of anything, and that never changes.
SLUICE_MPI(T_category_changed)(int* number) { return give_zero(number); }
SLUICE_MPI(T_category_get_num)(int* number) { return give_zero(number); }
SLUICE_MPI(T_cvar_get_num)(int* number) { return give_zero(number); }
SLUICE_MPI(T_event_get_num)(int* number) { return give_zero(number); }
SLUICE_MPI(T_pvar_get_num)(int* number) { return give_zero(number); }
SLUICE_MPI(T_source_get_num)(int* number) { return give_zero(number); }

// No name is known.
SLUICE_MPI(T_category_get_index)(const char*, int*) { return answer(MPI_T_ERR_INVALID_NAME); }
SLUICE_MPI(T_cvar_get_index)(const char*, int*) { return answer(MPI_T_ERR_INVALID_NAME); }
SLUICE_MPI(T_event_get_index)(const char*, int*) { return answer(MPI_T_ERR_INVALID_NAME); }
SLUICE_MPI(T_pvar_get_index)(const char*, int, int*) { return answer(MPI_T_ERR_INVALID_NAME); }

// No index is in range.
SLUICE_MPI(T_category_get_categories)(int, int, int*) { return answer(MPI_T_ERR_INVALID_INDEX); }
SLUICE_MPI(T_category_get_cvars)(int, int, int*) { return answer(MPI_T_ERR_INVALID_INDEX); }
SLUICE_MPI(T_category_get_events)(int, int, int*) { return answer(MPI_T_ERR_INVALID_INDEX); }
SLUICE_MPI(T_category_get_info)(int, char*, int*, char*, int*, int*, int*, int*) {
  return answer(MPI_T_ERR_INVALID_INDEX);
}
SLUICE_MPI(T_category_get_num_events)(int, int*) { return answer(MPI_T_ERR_INVALID_INDEX); }
SLUICE_MPI(T_category_get_pvars)(int, int, int*) { return answer(MPI_T_ERR_INVALID_INDEX); }
SLUICE_MPI(T_cvar_get_info)
(int, char*, int*, int*, MPI_Datatype*, MPI_T_enum*, char*, int*, int*, int*) {
  return answer(MPI_T_ERR_INVALID_INDEX);
}
SLUICE_MPI(T_cvar_handle_alloc)(int, void*, MPI_T_cvar_handle*, int*) {
  return answer(MPI_T_ERR_INVALID_INDEX);
}
SLUICE_MPI(T_event_get_info)
(int, char*, int*, int*, MPI_Datatype*, MPI_Aint*, int*, MPI_T_enum*, MPI_Info*, char*, int*,
 int*) {
  return answer(MPI_T_ERR_INVALID_INDEX);
}
SLUICE_MPI(T_event_handle_alloc)(int, void*, MPI_Info, MPI_T_event_registration*) {
  return answer(MPI_T_ERR_INVALID_INDEX);
}
SLUICE_MPI(T_pvar_get_info)
(int, char*, int*, int*, int*, MPI_Datatype*, MPI_T_enum*, char*, int*, int*, int*, int*, int*) {
  return answer(MPI_T_ERR_INVALID_INDEX);
}
SLUICE_MPI(T_source_get_info)
(int, char*, int*, char*, int*, MPI_T_source_order*, MPI_Count*, MPI_Count*, MPI_Info*) {
  return answer(MPI_T_ERR_INVALID_INDEX);
}
SLUICE_MPI(T_source_get_timestamp)(int, MPI_Count*) { return answer(MPI_T_ERR_INVALID_INDEX); }

// No handle can have been made.
SLUICE_MPI(T_cvar_handle_free)(MPI_T_cvar_handle*) { return answer(MPI_T_ERR_INVALID_HANDLE); }
SLUICE_MPI(T_cvar_read)(MPI_T_cvar_handle, void*) { return answer(MPI_T_ERR_INVALID_HANDLE); }
SLUICE_MPI(T_cvar_write)(MPI_T_cvar_handle, const void*) {
  return answer(MPI_T_ERR_INVALID_HANDLE);
}
SLUICE_MPI(T_enum_get_info)(MPI_T_enum, int*, char*, int*) {
  return answer(MPI_T_ERR_INVALID_HANDLE);
}
SLUICE_MPI(T_enum_get_item)(MPI_T_enum, int, int*, char*, int*) {
  return answer(MPI_T_ERR_INVALID_HANDLE);
}
SLUICE_MPI(T_event_callback_get_info)(MPI_T_event_registration, MPI_T_cb_safety, MPI_Info*) {
  return answer(MPI_T_ERR_INVALID_HANDLE);
}
SLUICE_MPI(T_event_callback_set_info)(MPI_T_event_registration, MPI_T_cb_safety, MPI_Info) {
  return answer(MPI_T_ERR_INVALID_HANDLE);
}
SLUICE_MPI(T_event_copy)(MPI_T_event_instance, void*) { return answer(MPI_T_ERR_INVALID_HANDLE); }
SLUICE_MPI(T_event_get_source)(MPI_T_event_instance, int*) {
  return answer(MPI_T_ERR_INVALID_HANDLE);
}
SLUICE_MPI(T_event_get_timestamp)(MPI_T_event_instance, MPI_Count*) {
  return answer(MPI_T_ERR_INVALID_HANDLE);
}
SLUICE_MPI(T_event_handle_free)(MPI_T_event_registration, void*, MPI_T_event_free_cb_function) {
  return answer(MPI_T_ERR_INVALID_HANDLE);
}
SLUICE_MPI(T_event_handle_get_info)(MPI_T_event_registration, MPI_Info*) {
  return answer(MPI_T_ERR_INVALID_HANDLE);
}
SLUICE_MPI(T_event_handle_set_info)(MPI_T_event_registration, MPI_Info) {
  return answer(MPI_T_ERR_INVALID_HANDLE);
}
SLUICE_MPI(T_event_read)(MPI_T_event_instance, int, void*) {
  return answer(MPI_T_ERR_INVALID_HANDLE);
}
SLUICE_MPI(T_event_register_callback)
(MPI_T_event_registration, MPI_T_cb_safety, MPI_Info, void*, MPI_T_event_cb_function) {
  return answer(MPI_T_ERR_INVALID_HANDLE);
}
SLUICE_MPI(T_event_set_dropped_handler)(MPI_T_event_registration, MPI_T_event_dropped_cb_function) {
  return answer(MPI_T_ERR_INVALID_HANDLE);
}

// A session is always empty.
SLUICE_MPI(T_pvar_handle_alloc)(MPI_T_pvar_session session, int, void*, MPI_T_pvar_handle*, int*) {
  return answer_in(session, MPI_T_ERR_INVALID_INDEX);
}
SLUICE_MPI(T_pvar_handle_free)(MPI_T_pvar_session session, MPI_T_pvar_handle*) {
  return answer_in(session, MPI_T_ERR_INVALID_HANDLE);
}
SLUICE_MPI(T_pvar_read)(MPI_T_pvar_session session, MPI_T_pvar_handle, void*) {
  return answer_in(session, MPI_T_ERR_INVALID_HANDLE);
}
SLUICE_MPI(T_pvar_readreset)(MPI_T_pvar_session session, MPI_T_pvar_handle, void*) {
  return answer_in(session, MPI_T_ERR_INVALID_HANDLE);
}
SLUICE_MPI(T_pvar_reset)(MPI_T_pvar_session session, MPI_T_pvar_handle handle) {
  return act_on(session, handle);
}
SLUICE_MPI(T_pvar_start)(MPI_T_pvar_session session, MPI_T_pvar_handle handle) {
  return act_on(session, handle);
}
SLUICE_MPI(T_pvar_stop)(MPI_T_pvar_session session, MPI_T_pvar_handle handle) {
  return act_on(session, handle);
}
SLUICE_MPI(T_pvar_write)(MPI_T_pvar_session session, MPI_T_pvar_handle, const void*) {
  return answer_in(session, MPI_T_ERR_INVALID_HANDLE);
}

}  // namespace sluice::mpi
