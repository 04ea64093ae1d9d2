// Whether a job's standard output has its first results twice, because of a restart.
//
// A restart gets the whole input again, so a filter prints its first results again. But a program
// that resumes may print the very same lines as new results. So nothing is dropped, and a job whose
// last attempt has printed again every line of the earlier ones is no success. The output of the
// input's reader is also judged by itself, so that other ranks' lines cannot excuse it.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

namespace sluice::launch {

inline constexpr const char* kOutputWasRepeated =
    "the ranks have finished, but after the restart they read their input again and printed all of "
    "their earlier output again, so it may hold results twice; if that does no harm, have "
    "rank 0 print SLUICE_ATTEMPT, and else have it open its output file itself";

// Lives in shared memory, for all forwarders. It keeps a sample of the lines, in any order.
class RepeatedOutput {
 public:
  // How far one pipe has been read.
  struct Reader {
    static constexpr std::uint64_t kHashOfNothing = 0xcbf29ce484222325;

    std::uint32_t attempt = 0;
    bool has_input = false;
    bool has_ended_a_line = false;
    std::uint64_t line_hash = kHashOfNothing;
    std::uint64_t whole_hash = kHashOfNothing;
    std::uint64_t length = 0;
  };

  void note(Reader& reader, std::string_view text);

  // From now on, a repeat may be a result of the input that a restart is given again.
  void on_input_read() { has_input_ = true; }
  bool is_found() const;

 private:
  // How often a line has come. The counts stop at their highest value.
  struct alignas(std::uint64_t) Tally {
    Tally with_line_of(std::uint32_t printer) const;

    std::uint32_t attempt;  // the latest that has printed it
    std::uint16_t in_that;
    std::uint16_t most_in_earlier;
  };
  static_assert(std::atomic<Tally>::is_always_lock_free);

  // The first line to take a place keeps it.
  class Sample {
   public:
    void add(std::uint64_t hash, std::uint32_t attempt);
    bool has_any_before(std::uint32_t attempt) const;
    bool is_repeated_by(std::uint32_t attempt) const;

   private:
    bool is_all_printed_by(std::uint32_t attempt) const;

    struct Place {
      std::atomic<std::uint64_t> hash;
      std::atomic<Tally> tally;
    };
    std::array<Place, 8191> places_;
  };

  struct Record {
    bool is_repeated_by(std::uint32_t attempt) const;

    Sample lines;
    Sample beginnings;  // of each pipe's first line, for output that was cut short within that
  };

  Record of_all_;
  Record of_inputs_reader_;
  Sample long_beginnings_;  // of the pipes that have had more than any banner
  std::atomic<std::uint32_t> last_attempt_ = 0;
  std::atomic<bool> has_input_ = false;
};

}  // namespace sluice::launch
