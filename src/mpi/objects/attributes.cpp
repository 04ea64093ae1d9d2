#include "mpi/objects/attributes.h"

namespace sluice::mpi {

Keyval& Keyval::from(int handle, Owner owner) {
  Keyval* key = find_created(handle);
  if (!key || key->owner != owner) {
    fail(MPI_ERR_KEYVAL, "{:#x} is not a key that the program made for this kind of object",
         static_cast<unsigned>(handle));
  }
  return *key;
}

std::optional<void*> Attributes::get(const Keyval& key) const {
  const std::lock_guard lock(mutex_);
  for (const Attribute& attribute : attributes_) {
    if (&*attribute.key == &key) return attribute.value;
  }
  return std::nullopt;
}

void Attributes::set(int owner, Keyval& key, void* value) {
  Ref<Keyval> kept = key;  // the old value may be all that keeps the key alive
  erase(owner, key);
  const std::lock_guard lock(mutex_);
  attributes_.push_back({std::move(kept), value});
}

void Attributes::erase(int owner, const Keyval& key) {
  const std::optional<void*> value = get(key);
  if (!value) return;
  const Ref<const Keyval> kept = key;
  if (key.on_delete) {
    const int code = key.on_delete(owner, key.handle(), *value, key.extra_state);
    if (code != MPI_SUCCESS) fail(code, "an attribute's delete function failed");
  }
  const std::lock_guard lock(mutex_);
  std::erase_if(attributes_, [&](const Attribute& attribute) { return &*attribute.key == &key; });
}

void Attributes::copy_to(int owner, Attributes& duplicate) const {
  for (const auto& [key, value] : snapshot()) {
    if (!key->on_copy) continue;
    void* copy = nullptr;
    int keep = 0;
    const int code = key->on_copy(owner, key->handle(), key->extra_state, value, &copy, &keep);
    if (code != MPI_SUCCESS) fail(code, "an attribute's copy function failed");
    const std::lock_guard lock(duplicate.mutex_);
    if (keep) duplicate.attributes_.push_back({key, copy});
  }
}

void Attributes::clear(int owner) {
  for (std::vector<Attribute> left = snapshot(); !left.empty(); left.pop_back()) {
    erase(owner, *left.back().key);
  }
}

std::vector<Attributes::Attribute> Attributes::snapshot() const {
  const std::lock_guard lock(mutex_);
  return attributes_;
}

}  // namespace sluice::mpi
