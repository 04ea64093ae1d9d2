#include "mpi/objects/attributes.h"

#include <bit>

namespace sluice::mpi {
namespace {

void* as_c_sees(ValueKind kind, void* const& bits) {
  static_assert(std::endian::native == std::endian::little, "an INTEGER is the first half");
  return kind == ValueKind::kPointer ? bits : const_cast<void**>(&bits);
}

}  // namespace

int call_c_copy_function(MPI_Copy_function* function, int owner, int key, void* state,
                         ValueKind kind, void* value, void** copy, int* keep) {
  void* seen = as_c_sees(kind, value);
  const int code = function(owner, key, state, seen, static_cast<void*>(copy), keep);
  if (*copy == seen) *copy = value;  // MPI_DUP_FN must copy an integer, not its passing address
  return code;
}

int call_c_delete_function(MPI_Delete_function* function, int owner, int key, ValueKind kind,
                           void* value, void* state) {
  return function(owner, key, as_c_sees(kind, value), state);
}

Keyval& Keyval::from(int handle, Owner owner) {
  Keyval* key = find_created(handle);
  if (!key || key->owner != owner) {
    fail(MPI_ERR_KEYVAL, "{:#x} is not a key that the program made for this kind of object",
         static_cast<unsigned>(handle));
  }
  return *key;
}

const AttributeValue* Attributes::find(const Keyval& key) const {
  const std::lock_guard lock(mutex_);
  for (const Attribute& attribute : attributes_) {
    if (&*attribute.key == &key) return &attribute.value;
  }
  return nullptr;
}

std::optional<void*> Attributes::get(const Keyval& key, ValueKind wanted) const {
  const AttributeValue* value = find(key);
  if (!value) return std::nullopt;
  return wanted == ValueKind::kPointer ? as_c_sees(value->kind, value->bits) : value->bits;
}

void Attributes::set(int owner, Keyval& key, AttributeValue value) {
  Ref<Keyval> kept = key;  // the old value may be all that keeps the key alive
  erase(owner, key);
  const std::lock_guard lock(mutex_);
  attributes_.push_back({std::move(kept), value});
}

void Attributes::erase(int owner, const Keyval& key) {
  const AttributeValue* value = find(key);
  if (!value) return;
  const Ref<const Keyval> kept = key;
  if (key.on_delete) {
    const int code = key.call_delete(key.on_delete, owner, key.handle(), value->kind, value->bits,
                                     key.extra_state);
    if (code != MPI_SUCCESS) fail(code, "an attribute's delete function failed");
  }
  forget(key);
}

void Attributes::forget(const Keyval& key) {
  const std::lock_guard lock(mutex_);
  std::erase_if(attributes_, [&](const Attribute& attribute) { return &*attribute.key == &key; });
}

void Attributes::copy_to(int owner, Attributes& duplicate) const {
  for (const auto& [key, value] : snapshot()) {
    if (!key->on_copy) continue;
    void* copy = nullptr;
    int keep = 0;
    const int code = key->call_copy(key->on_copy, owner, key->handle(), key->extra_state,
                                    value.kind, value.bits, &copy, &keep);
    if (code != MPI_SUCCESS) fail(code, "an attribute's copy function failed");
    const std::lock_guard lock(duplicate.mutex_);
    if (keep) duplicate.attributes_.push_back({key, {copy, value.kind}});
  }
}

void Attributes::clear(int owner) {
  for (std::vector<Attribute> left = snapshot(); !left.empty(); left.pop_back()) {
    erase(owner, *left.back().key);
  }
}

void Attributes::clear_ignoring_errors(int owner) {
  for (std::vector<Attribute> left = snapshot(); !left.empty(); left.pop_back()) {
    try {
      erase(owner, *left.back().key);
    } catch (const std::exception&) {
      forget(*left.back().key);
    }
  }
}

bool Attributes::empty() const {
  const std::lock_guard lock(mutex_);
  return attributes_.empty();
}

std::vector<Attributes::Attribute> Attributes::snapshot() const {
  const std::lock_guard lock(mutex_);
  return {attributes_.begin(), attributes_.end()};
}

}  // namespace sluice::mpi
