#include "fortran/packed_copies.h"

#include <atomic>
#include <bit>
#include <iterator>
#include <map>
#include <mutex>
#include <utility>

namespace sluice::fortran {
namespace {

struct PackedCopy {
  bool holds(std::uintptr_t start, std::size_t length) const {
    const std::uintptr_t offset = start - address;
    return offset < bytes && length <= bytes - offset;
  }

  std::uintptr_t address;
  std::size_t bytes;
  // Handles are used again, so a time loop within one procedure does not make this grow.
  std::map<std::pair<int, const void*>, BufferUser> users = {};
};

// One thread's copies, by address. One that was freed unseen stays until a later one overlaps it,
// so the heap bounds their number. Other threads change only their users, so the owner may
// search without the lock. A table is never freed: a later thread takes it over.
struct Table {
  std::mutex mutex;
  std::map<std::uintptr_t, PackedCopy> copies;
  std::atomic<bool> is_empty = true;
  std::atomic<bool> is_owned = true;
  Table* next = nullptr;
};

std::atomic<Table*> tables = nullptr;
thread_local Table* own_table = nullptr;

Table& take_table() {
  struct Lease {
    ~Lease() { std::exchange(own_table, nullptr)->is_owned = false; }
  };
  thread_local const Lease lease;
  for (Table* table = tables; table; table = table->next) {
    if (!table->is_owned.exchange(true)) return *(own_table = table);
  }
  own_table = new Table;
  while (!tables.compare_exchange_weak(own_table->next, own_table)) {
  }
  return *own_table;
}

bool visit_copies_around(std::uintptr_t start, std::size_t bytes, const auto& visit) {
  bool was_found = false;
  for (Table* table = tables; table; table = table->next) {
    if (table->is_empty.load(std::memory_order_relaxed)) continue;
    const std::scoped_lock lock(table->mutex);
    const auto next = table->copies.upper_bound(start);
    if (next == table->copies.begin()) continue;
    PackedCopy& copy = std::prev(next)->second;
    if (!copy.holds(start, bytes)) continue;
    visit(copy);
    was_found = true;
  }
  return was_found;
}

}  // namespace

void note_packed(const void* copy, std::size_t bytes) {
  Table& table = own_table ? *own_table : take_table();
  const PackedCopy fresh{std::bit_cast<std::uintptr_t>(copy), bytes};
  const std::scoped_lock lock(table.mutex);
  auto first = table.copies.lower_bound(fresh.address);
  if (first != table.copies.begin() && std::prev(first)->second.holds(fresh.address, 1)) --first;
  table.copies.erase(first, table.copies.lower_bound(fresh.address + bytes));
  table.copies.insert_or_assign(fresh.address, fresh);
  table.is_empty.store(false, std::memory_order_relaxed);
}

bool are_packed(std::uintptr_t start, std::size_t bytes) {
  return visit_copies_around(start, bytes, [](const PackedCopy&) {});
}

void watch_if_packed(const BufferUser& user) {
  const std::pair<int, const void*> key{user.request ? user.request->handle : user.holder,
                                        user.request ? nullptr : user.buffer};
  visit_copies_around(std::bit_cast<std::uintptr_t>(user.buffer), 1,
                      [&](PackedCopy& copy) { copy.users[key] = user; });
}

void discard_if_packed(const void* memory, BlockBytes* block_bytes) {
  Table* const table = own_table;
  if (!table) return;
  const auto found = table->copies.find(std::bit_cast<std::uintptr_t>(memory));
  if (found == table->copies.end()) return;
  std::unique_lock lock(table->mutex);
  const auto users = std::move(found->second.users);
  table->copies.erase(found);
  table->is_empty.store(table->copies.empty(), std::memory_order_relaxed);
  lock.unlock();
  for (const auto& [key, user] : users) {
    if (user.lies_in(memory, block_bytes(memory))) user.lose_buffer(mpi::CopiedBack::kNotYet);
  }
}

}  // namespace sluice::fortran
