// The files that a rank's command names, as they were when its program was loaded.
#pragma once

#include <optional>

#include "checkpoint/library/file_events.h"
#include "checkpoint/library/own_writes.h"
#include "checkpoint/library/team.h"
#include "checkpoint/rules/inputs.h"

namespace sluice::checkpoint {

inline constexpr const char* kWrapper = "the wrapper";  // the name of the launcher's first word
inline constexpr Duration kPatienceAtStart = std::chrono::seconds(2);
inline constexpr std::size_t kMostWatches = 64;

struct NamedFile {
  struct State {
    bool exists = false;
    std::uint64_t size = 0;
    std::int64_t date = 0;
    std::int64_t read_at = 0;
    std::uint64_t inode = 0;

    bool is_same(const State& other) const {
      return exists == other.exists && size == other.size && date == other.date;
    }
  };

  Input input;
  Path path;
  bool is_program = false;
  std::optional<State> state;          // none if its server has not answered
  std::string plain_path;              // as /proc would show it
  bool was_read = false;               // by a wrapper
  bool is_input = false;               // and so no output, whatever happens to it
  bool is_watched_by_another = false;  // rank of this machine
};

struct Command {
  std::uint64_t arguments = 0;
  std::vector<NamedFile> files;
};

struct Start {
  Start();

  Command own;
  Command launchers;
  // Only one rank of a machine has these, since each watch slows every write.
  FileEvents events;
  OwnWrites own_writes;
};

Start& at_start();

std::uint64_t key_of(const std::string& name_of_input);
NamedFile::State state_of(const Path& path);
// An argument may lead to a file server that hangs. Those that have not answered have no state.
std::vector<std::optional<NamedFile::State>> states_of(const std::vector<Path>& paths,
                                                       Duration patience, int most_hangs);
// Fills in the states that are not known.
void look_for_states(std::vector<NamedFile>& files, Duration patience);

// The ranks that have the same list of files.
struct Group {
  std::size_t members = 1;
  std::size_t place = 0;
};

// Fills in their inputs. It is collective.
Group take_fingerprints(const Team& team, std::vector<NamedFile>& files, std::uint64_t most_bytes);

}  // namespace sluice::checkpoint
