#pragma once

#include <CLI/CLI.hpp>

#include "common/job.h"

namespace bench {

// After --help or a bad option, rank 0 alone explains and every rank exits.
inline void parse_or_exit(CLI::App& app, int argc, char** argv) {
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    if (Group(MPI_COMM_WORLD).rank == 0) app.exit(error);
    MPI_Finalize();
    std::exit(error.get_exit_code() == 0 ? 0 : 2);
  }
}

}  // namespace bench
