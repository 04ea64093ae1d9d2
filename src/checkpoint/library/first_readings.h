// The digests of small files as the program first reads them, which may be long before its restore.
//
// Reading them all at the start would set their times of access, by which other hosts learn what a
// wrapper has read. So a thread waits for the program to read each one.
#pragma once

#include <map>

#include "checkpoint/library/named_files.h"

namespace sluice::checkpoint {

void start_noting_first_readings(std::vector<NamedFile> files);
// By key. It ends the noting.
std::map<std::uint64_t, std::uint64_t> take_first_readings();

}  // namespace sluice::checkpoint
