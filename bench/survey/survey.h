// What the survey's groups of rows share: timing a row, and data that shows a wrong answer.
#pragma once

#include <mpi.h>

#include <functional>
#include <span>
#include <string>
#include <vector>

namespace survey {

inline int self = 0;
inline int ranks = 0;
inline int peer = 0;  // half the job away, and so on another node if there are several
inline int turn = 0;  // counts the runs of a row's body

using Words = std::span<float>;
inline std::vector<float> outgoing;
inline std::vector<float> incoming;
// Both ends of the usual limits are among these, and most are no power of two.
inline constexpr int kBytes[] = {8, 1000, 16384, 50000, 100000, 262144, 3000000};

// A block holds small whole numbers that depend on its `id`, so their sums are exact. One word in
// each cache line also depends on the turn, so no turn can be served from the reader's cache.
// Untimed turns write and check every word. Timed ones check one in each page.
Words fresh_block(int index, int count, int id);
Words room(int index, int count);
void expect(Words block, int id);
// The sum of the blocks whose ids are below `ids`, from their word number `first` on.
void expect_sum(Words block, int ids, std::size_t first = 0);
void check(bool is_right);

// Prints "ROW name microseconds", for one of the `per` operations in the body. All ranks call it.
void measure(const std::string& name, const std::function<void()>& body, double per = 1);
std::string sized(const std::string& name, int size);
// Keeps the processor busy. Unlike a wait for the clock, it takes longer if it is preempted.
void compute(int microseconds);

void calls();
void point_to_point();
void halos();
void datatypes();
void collectives();

}  // namespace survey
