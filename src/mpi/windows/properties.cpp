// A window's attributes, group, name, hints and error handler.
#include <bit>

#include "mpi/communicators/caching.h"
#include "mpi/text.h"
#include "mpi/windows/memory_window.h"

namespace sluice::mpi {
namespace {

constexpr Keyval::Owner kWindow = Keyval::Owner::kWindow;
constexpr ErrorHandler::Subject kWindows = ErrorHandler::Subject::kWindows;

// C gets the address of a number, and Fortran the number. Fortran's key is C's plus one.
std::optional<void*> predefined_attribute(MemoryWindow& window, int key, ValueKind wanted) {
  static int model = MPI_WIN_UNIFIED;
  const auto number = [&](auto& value) -> void* {
    return wanted == ValueKind::kPointer ? &value : std::bit_cast<void*>(MPI_Aint(value));
  };
  Part& own = window.own_part();
  switch (key > 0 && key % 2 == 0 ? key - 1 : key) {
    case MPI_WIN_BASE:
      return own.base;
    case MPI_WIN_SIZE:
      return number(own.bytes);
    case MPI_WIN_DISP_UNIT:
      static_assert(std::endian::native == std::endian::little, "an int is the first half");
      return number(own.unit);
    case MPI_WIN_CREATE_FLAVOR:
      return number(window.flavor);
    case MPI_WIN_MODEL:
      return number(model);
    default:
      return std::nullopt;
  }
}

template <class Body>
int with_window(const char* pmpi_name, MPI_Win win, const Body& body) {
  return enter_window(pmpi_name, win, [&](const char*, MemoryWindow& window) { body(window); });
}

}  // namespace

int set_window_attribute(MPI_Win win, int key, AttributeValue value) {
  return with_window("PMPI_Win_set_attr", win, [&](MemoryWindow& window) {
    window.attributes.set(win, Keyval::from(key, kWindow), value);
  });
}

int get_window_attribute(MPI_Win win, int key, void* value, int* flag, ValueKind wanted) {
  return with_window("PMPI_Win_get_attr", win, [&](MemoryWindow& window) {
    const std::optional<void*> found = predefined_attribute(window, key, wanted);
    hand_over(found ? found : window.attributes.get(Keyval::from(key, kWindow), wanted), value,
              flag);
  });
}

SLUICE_MPI(Win_create_keyval)
(MPI_Copy_function* on_copy, MPI_Delete_function* on_delete, int* key, void* state) {
  return create_key(__func__, kWindow, on_copy, on_delete, key, state);
}

SLUICE_MPI(Win_free_keyval)(int* key) { return free_key(__func__, kWindow, key); }

SLUICE_MPI(Win_set_attr)(MPI_Win win, int key, void* value) {
  return set_window_attribute(win, key, {value});
}

SLUICE_MPI(Win_get_attr)(MPI_Win win, int key, void* value, int* flag) {
  return get_window_attribute(win, key, value, flag, ValueKind::kPointer);
}

SLUICE_MPI(Win_delete_attr)(MPI_Win win, int key) {
  return with_window(__func__, win, [&](MemoryWindow& window) {
    window.attributes.erase(win, Keyval::from(key, kWindow));
  });
}

SLUICE_MPI(Win_get_group)(MPI_Win win, MPI_Group* group) {
  return with_window(__func__, win, [&](MemoryWindow& window) {
    required(group, "group") = window.ranks->group().give_to_program();
  });
}

SLUICE_MPI(Win_set_name)(MPI_Win win, const char* name) {
  return with_window(__func__, win,
                     [&](MemoryWindow& window) { window.ranks->name.set(object_name_from(name)); });
}

SLUICE_MPI(Win_get_name)(MPI_Win win, char* name, int* length) {
  return with_window(__func__, win, [&](MemoryWindow& window) {
    required(length, "length") = copy_out(window.ranks->name.get(), name, MPI_MAX_OBJECT_NAME);
  });
}

SLUICE_MPI(Win_set_info)(MPI_Win win, MPI_Info info) {
  return with_window(__func__, win, [&](MemoryWindow& window) { window.hints.update(info); });
}

SLUICE_MPI(Win_get_info)(MPI_Win win, MPI_Info* info) {
  return with_window(__func__, win, [&](MemoryWindow& window) {
    required(info, "info") = window.hints.copy()->give_to_program();
  });
}

SLUICE_MPI(Win_create_errhandler)(MPI_Win_errhandler_function* function, MPI_Errhandler* handler) {
  return enter(__func__, [&] {
    required(function, "function");
    required(handler, "handler") = ErrorHandler::create(function, kWindows)->give_to_program();
  });
}

SLUICE_MPI(Win_set_errhandler)(MPI_Win win, MPI_Errhandler handler) {
  return with_window(__func__, win, [&](MemoryWindow& window) {
    window.ranks->error_handler.set(ErrorHandler::made_for(kWindows, handler));
  });
}

SLUICE_MPI(Win_get_errhandler)(MPI_Win win, MPI_Errhandler* handler) {
  return with_window(__func__, win, [&](MemoryWindow& window) {
    required(handler, "handler") = window.ranks->error_handler.get()->give_to_program();
  });
}

SLUICE_MPI(Win_call_errhandler)(MPI_Win win, int code) {
  return with_window(__func__, win, [&](MemoryWindow& window) {
    window.ranks->error_handler.get()->invoke(win, code);
  });
}

}  // namespace sluice::mpi
