#include "launch/output/repeated_output.h"

#include <algorithm>
#include <bit>

#include "base/types.h"

namespace sluice::launch {
namespace {

// No greeting of a program that resumes is this long, so what follows it cannot excuse it.
constexpr std::uint64_t kLongestBanner = 64 * kMiB;

std::uint64_t fnv_1a(std::uint64_t hash, unsigned char byte) {
  return (hash ^ byte) * 0x100000001b3;
}

}  // namespace

void RepeatedOutput::note(Reader& reader, std::string_view text) {
  for (std::uint32_t last = last_attempt_; last < reader.attempt;)
    last_attempt_.compare_exchange_weak(last, reader.attempt);
  const auto add_to = [&](Sample Record::*sample) {
    (of_all_.*sample).add(reader.line_hash, reader.attempt);
    if (reader.has_input) (of_inputs_reader_.*sample).add(reader.line_hash, reader.attempt);
  };
  for (const unsigned char byte : text) {
    reader.line_hash = fnv_1a(reader.line_hash, byte);
    reader.whole_hash = fnv_1a(reader.whole_hash, byte);
    if (++reader.length == kLongestBanner) long_beginnings_.add(reader.whole_hash, reader.attempt);
    if (!reader.has_ended_a_line && std::has_single_bit(reader.length)) add_to(&Record::beginnings);
    if (byte != '\n') continue;
    add_to(&Record::lines);
    reader.line_hash = Reader::kHashOfNothing;
    reader.has_ended_a_line = true;
  }
}

bool RepeatedOutput::is_found() const {
  return has_input_ && (of_all_.is_repeated_by(last_attempt_) ||
                        of_inputs_reader_.is_repeated_by(last_attempt_) ||
                        long_beginnings_.is_repeated_by(last_attempt_));
}

bool RepeatedOutput::Record::is_repeated_by(std::uint32_t attempt) const {
  return (lines.has_any_before(attempt) ? lines : beginnings).is_repeated_by(attempt);
}

bool RepeatedOutput::Sample::is_repeated_by(std::uint32_t attempt) const {
  return has_any_before(attempt) && is_all_printed_by(attempt);
}

void RepeatedOutput::Sample::add(std::uint64_t hash, std::uint32_t attempt) {
  Place& place = places_[hash % places_.size()];
  if (std::uint64_t held = 0; !place.hash.compare_exchange_strong(held, hash) && held != hash)
    return;
  Tally old = place.tally;
  while (!place.tally.compare_exchange_weak(old, old.with_line_of(attempt))) {
  }
}

RepeatedOutput::Tally RepeatedOutput::Tally::with_line_of(std::uint32_t printer) const {
  if (printer > attempt) return {printer, 1, std::max(in_that, most_in_earlier)};
  // An old attempt's pipe may be read late.
  if (printer < attempt) return {attempt, in_that, std::max<std::uint16_t>(most_in_earlier, 1)};
  return {attempt, static_cast<std::uint16_t>(std::min(in_that + 1, UINT16_MAX)), most_in_earlier};
}

bool RepeatedOutput::Sample::has_any_before(std::uint32_t attempt) const {
  return std::ranges::any_of(places_, [attempt](const Place& place) {
    const Tally tally = place.tally;
    return (tally.attempt < attempt ? tally.in_that : tally.most_in_earlier) > 0;
  });
}

bool RepeatedOutput::Sample::is_all_printed_by(std::uint32_t attempt) const {
  return std::ranges::all_of(places_, [attempt](const Place& place) {
    const Tally tally = place.tally;
    return tally.in_that == 0 ||
           (tally.attempt == attempt && tally.in_that >= tally.most_in_earlier);
  });
}

}  // namespace sluice::launch
