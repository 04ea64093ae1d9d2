// A rank's record: a line for each event, handed to the kernel at once so that it survives SIGKILL.
#pragma once

#include <string>

namespace audit {

void open_record(const std::string& folder);
[[gnu::format(printf, 1, 2)]] void record(const char* format, ...);
void record_step(int step);
int current_step();
void record_memory(const char* when);
void record_descriptors();  // how many this rank and its parent have open

// Something that the client measured, and the range in which `promise` holds.
void record_fact(const char* promise, const char* name, double value, double least, double most);

std::string path_in_folder(const std::string& name);  // that of this machine's records

// Ranks of one host signal each other through files where MPI itself is in question.
bool raise_flag(const std::string& name);  // true for the first to raise it
bool flag_is_up(const std::string& name);
bool await_flag(const std::string& name, double seconds);

double now();  // the wall clock, in which faults are timed too
void sleep_for(double seconds);
long status_kib(int pid, const std::string& field);

}  // namespace audit
