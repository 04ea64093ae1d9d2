// Info objects. They work before MPI_Init and after MPI_Finalize too.
#include "mpi/entry.h"
#include "mpi/objects/info.h"
#include "mpi/text.h"

namespace sluice::mpi {
namespace {

std::string checked_key(const char* key) {
  std::string text = key ? key : "";
  if (text.empty() || text.size() > MPI_MAX_INFO_KEY) {
    fail(MPI_ERR_INFO_KEY, "a key has from 1 to {} characters", MPI_MAX_INFO_KEY);
  }
  return text;
}

int with_info(const char* function, MPI_Info handle, FunctionRef<void(Info&)> body) {
  return enter_any_time(function, MPI_COMM_WORLD, [&] { body(Info::from(handle)); });
}

// Sets the flag, and calls use() if the key is there.
int with_value(const char* function, MPI_Info handle, const char* key, int* flag,
               FunctionRef<void(const std::string&)> use) {
  return with_info(function, handle, [&](Info& info) {
    const std::optional<std::string> value = info.get(checked_key(key));
    required(flag, "flag") = value.has_value();
    if (value) use(*value);
  });
}

std::size_t checked_length(int length) {
  if (length < 0) fail(MPI_ERR_ARG, "length {} is negative", length);
  return length;
}

}  // namespace

SLUICE_MPI(Info_create)(MPI_Info* result) {
  return enter_any_time(__func__, MPI_COMM_WORLD,
                        [&] { required(result, "info") = Info::create()->give_to_program(); });
}

// It has the keys of MPI_INFO_ENV, which has none.
SLUICE_MPI(Info_create_env)(int /*argc*/, char** /*argv*/, MPI_Info* result) {
  return PMPI_Info_dup(MPI_INFO_ENV, result);
}

SLUICE_MPI(Info_dup)(MPI_Info handle, MPI_Info* result) {
  return with_info(__func__, handle, [&](Info& info) {
    required(result, "info") = Info::create(info.hints())->give_to_program();
  });
}

SLUICE_MPI(Info_free)(MPI_Info* handle) {
  return enter_any_time(__func__, MPI_COMM_WORLD, [&] {
    Info& info = Info::from(required(handle, "info"));
    if (info.is_predefined()) fail(MPI_ERR_INFO, "MPI_INFO_ENV cannot be freed");
    info.take_from_program(*handle, MPI_ERR_INFO);
  });
}

SLUICE_MPI(Info_set)(MPI_Info handle, const char* key, const char* value) {
  return with_info(__func__, handle, [&](Info& info) {
    if (!value || std::string_view(value).size() > MPI_MAX_INFO_VAL) {
      fail(MPI_ERR_INFO_VALUE, "a value is a string of up to {} characters", MPI_MAX_INFO_VAL);
    }
    info.set(checked_key(key), value);
  });
}

SLUICE_MPI(Info_delete)(MPI_Info handle, const char* key) {
  return with_info(__func__, handle, [&](Info& info) {
    if (!info.erase(checked_key(key))) fail(MPI_ERR_INFO_NOKEY, "there is no key \"{}\"", key);
  });
}

SLUICE_MPI(Info_get)(MPI_Info handle, const char* key, int length, char* out, int* flag) {
  return with_value(__func__, handle, key, flag, [&](const std::string& value) {
    copy_out(value, out, checked_length(length) + 1);
  });
}

SLUICE_MPI(Info_get_string)(MPI_Info handle, const char* key, int* capacity, char* out, int* flag) {
  return with_value(__func__, handle, key, flag, [&](const std::string& value) {
    if (checked_length(required(capacity, "length")) > 0) copy_out(value, out, *capacity);
    *capacity = static_cast<int>(value.size()) + 1;
  });
}

SLUICE_MPI(Info_get_valuelen)(MPI_Info handle, const char* key, int* length, int* flag) {
  return with_value(__func__, handle, key, flag, [&](const std::string& value) {
    required(length, "length") = static_cast<int>(value.size());
  });
}

SLUICE_MPI(Info_get_nkeys)(MPI_Info handle, int* count) {
  return with_info(__func__, handle, [&](Info& info) {
    required(count, "count") = static_cast<int>(info.hints().size());
  });
}

SLUICE_MPI(Info_get_nthkey)(MPI_Info handle, int index, char* key) {
  return with_info(__func__, handle, [&](Info& info) {
    const std::vector<Info::Hint> hints = info.hints();
    if (index < 0 || index >= std::ssize(hints))
      fail(MPI_ERR_ARG, "there is no key number {}", index);
    copy_out(hints[index].key, key, MPI_MAX_INFO_KEY + 1);
  });
}

}  // namespace sluice::mpi
