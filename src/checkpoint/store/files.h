// The few things that are done to files. All but the removals throw std::system_error, with the
// path. Whatever they make is for this user alone.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/types.h"
#include "os/file_descriptor.h"

namespace sluice::checkpoint {

using Path = std::filesystem::path;

// A disk must be synced, since all machines may lose power at once. In memory that costs nothing.
enum class Sync : std::uint8_t { kNo, kYes };

void check_call(long result, const char* doing, const Path& path);

os::FileDescriptor open_file(const Path& path, int flags, unsigned mode = 0600);
void write_fully(int file, ConstBytes bytes, const Path& path);
std::size_t read_fully(int file, Bytes bytes, const Path& path);  // less only at the file's end

std::string read_record(const Path& path);
// A record is written beside its place and then renamed, so that it is whole or absent.
void draft_record(const Path& path, std::string_view record, Sync sync);
void publish_record(const Path& path, Sync sync);

// By `ulimit -f`. A write beyond it would kill the process, so this throws first.
std::uint64_t longest_file();
void expect_size_allowed(std::uint64_t bytes, const Path& path);

void sync_file(const Path& path);
void make_folder(const Path& path);  // it may exist already
void sync_folder(const Path& path);
std::vector<std::string> names_in(const Path& folder);  // none if there is no such folder
// Sorted, and relative to that folder. It follows no link.
std::vector<std::string> paths_below(const Path& folder);
void remove_tree(const Path& path);

}  // namespace sluice::checkpoint
