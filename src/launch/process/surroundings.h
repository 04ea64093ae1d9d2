// What ranks on other hosts get from the user's shell: its folder, its umask and its variables.
#pragma once

#include "launch/run_options.h"

namespace sluice::launch {

// A scheduler or a login may have made the folder on the front's host alone, so such a variable is
// inherited only on hosts that have it.
bool names_temporary_folder(std::string_view name);
bool is_missing_temporary_folder(const std::string& name, const char* value);

// On the front.
void note_folder_and_umask(RunOptions& options);

// For a keeper that is started later. The folder's name may since have gone to another.
RunOptions with_folder_as_it_is_now(RunOptions options);

// In a keeper, so that every attempt has the same folder, whatever becomes of its name. If that
// fails, or takes over a second, each attempt goes by the name.
void hold_fronts_folder(const RunOptions& options);

// On a machine. Not in its keeper, which must not wait for a file server.
void take_on_fronts_surroundings(const RunOptions& options, NodeId machine);

// The path by which other hosts are to run `sluice`: in the folder that the user has named, whose
// links may lead elsewhere there.
std::string own_program_as_called();

}  // namespace sluice::launch
