#include "mpi/objects/attributes.h"

#include <algorithm>
#include <bit>
#include <utility>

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

std::optional<void*> Attributes::get(const Keyval& key, ValueKind wanted) const {
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find(attributes_, &key, &Attribute::address_of_key);
  if (found == attributes_.end()) return std::nullopt;
  const AttributeValue& value = found->value;
  return wanted == ValueKind::kPointer ? as_c_sees(value.kind, value.bits) : value.bits;
}

void Attributes::set(int owner, Keyval& key, AttributeValue value) {
  std::list<Attribute> fresh{{key, value}};  // the old value may be all that keeps the key alive
  std::unique_lock lock(mutex_);
  delete_value(owner, key, lock);
  attributes_.splice(attributes_.end(), fresh);
}

void Attributes::erase(int owner, const Keyval& key) {
  const Ref<const Keyval> kept = key;
  std::unique_lock lock(mutex_);
  delete_value(owner, key, lock);
}

// Other threads may change the attribute while its callback runs. Whichever marks a value calls for
// it, so each is deleted once. The attribute goes only under the lock, which set() then still
// holds.
void Attributes::delete_value(int owner, const Keyval& key, std::unique_lock<std::mutex>& lock) {
  const auto find = [&] {
    return std::ranges::find(attributes_, &key, &Attribute::address_of_key);
  };
  for (auto found = find(); found != attributes_.end(); found = find()) {
    if (!key.on_delete || std::exchange(found->is_being_deleted, true)) {
      attributes_.erase(found);
      return;
    }
    const AttributeValue value = found->value;
    lock.unlock();
    const int code = key.call_delete(key.on_delete, owner, key.handle(), value.kind, value.bits,
                                     key.extra_state);
    lock.lock();
    if (code == MPI_SUCCESS) continue;
    found = find();
    if (found != attributes_.end() && found->value.bits == value.bits) {
      found->is_being_deleted = false;
    }
    fail(code, "an attribute's delete function failed");
  }
}

void Attributes::forget(const Keyval& key) {
  const std::lock_guard lock(mutex_);
  std::erase_if(attributes_, [&](const Attribute& attribute) { return &*attribute.key == &key; });
}

void Attributes::copy_to(int owner, Attributes& duplicate) const {
  for (const auto& [key, value, is_being_deleted] : snapshot()) {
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
