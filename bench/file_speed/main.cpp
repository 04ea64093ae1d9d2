// The speed of MPI-IO in plain MPI, with every byte checked. See bench/README.md.
#include <algorithm>
#include <array>

#include "common/command_line.h"
#include "file_speed/cases.h"

namespace bench {
namespace {

struct Case {
  const char* name;
  void (*run)(const Trial&);
  Access access;
  int kib_per_rank;
};

constexpr std::array kCases = {
    Case{"blocks_independent", blocks, Access::kIndependent, 16384},
    Case{"blocks_collective", blocks, Access::kCollective, 16384},
    Case{"volume_independent", volume, Access::kIndependent, 16384},
    Case{"volume_collective", volume, Access::kCollective, 16384},
    Case{"volume_nonblocking", volume, Access::kNonblockingCollective, 16384},
    Case{"traces_collective", traces, Access::kCollective, 16384},
    Case{"fine_independent", fine_pieces, Access::kIndependent, 512},
    Case{"fine_collective", fine_pieces, Access::kCollective, 2048},
    Case{"shared_records", shared_records, Access::kIndependent, 512},
    Case{"small_collective", small_calls, Access::kCollective, 512},
};

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  using namespace bench;
  MPI_Init(&argc, &argv);
  std::string path;
  std::vector<std::string> chosen;
  std::vector<std::string> names(kCases.size());
  std::ranges::transform(kCases, names.begin(), &Case::name);
  double scale = 1;
  CLI::App app("The speed of an MPI library's file calls.");
  app.add_option("file", path, "A file to create, and to delete afterwards")->required();
  app.add_option("cases", chosen, "All, if none is named")->check(CLI::IsMember(names));
  app.add_option("--scale", scale, "Multiplies the amount of data")->check(CLI::Range(0.001, 64.0));
  std::vector<std::pair<std::string, std::string>> given_hints;
  app.add_option("--hint", given_hints, "A key and a value for MPI_File_open");
  parse_or_exit(app, argc, argv);

  MPI_Info hints = MPI_INFO_NULL;
  MPI_Info_create(&hints);
  for (const auto& [key, value] : given_hints) MPI_Info_set(hints, key.c_str(), value.c_str());
  for (const Case& each : kCases) {
    if (!chosen.empty() && std::ranges::count(chosen, each.name) == 0) continue;
    const TrialFile file(Group(MPI_COMM_WORLD), path, hints);
    const auto words = static_cast<int>(scale * each.kib_per_rank * 1024 / kWordBytes);
    each.run({file, each.name, each.access, words});
  }
  MPI_Info_free(&hints);
  MPI_Finalize();
}
