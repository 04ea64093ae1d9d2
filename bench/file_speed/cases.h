// The patterns of access. Each fills a new file, and most read it back.
#pragma once

#include "file_speed/trial_file.h"

namespace bench {

enum class Access : std::uint8_t { kIndependent, kCollective, kNonblockingCollective };

// In each of these, `words` is roughly one rank's share of the file.
struct Trial {
  const TrialFile& file;
  std::string name;
  Access access;
  int words;
};

void blocks(const Trial& trial);
void volume(const Trial& trial);
void traces(const Trial& trial);
void fine_pieces(const Trial& trial);
void shared_records(const Trial& trial);
void small_calls(const Trial& trial);

}  // namespace bench
