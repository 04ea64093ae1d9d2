#include "launch/status/stacks/unwinder.h"

#include <cxxabi.h>
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <memory>

#include "launch/status/stacks/libdw.h"
#include "launch/status/stacks/stack_sample.h"

namespace sluice::launch {
namespace {

using libdw::call;
using Address = std::uint64_t;

constexpr std::size_t kMostFramesShown = 24;
constexpr std::size_t kLongestName = 120;

std::string function_at(void* module, Address place, const std::string& file) {
  const auto* const symbol = call<const char*>("dwfl_module_addrname", module, place);
  if (!symbol) return "in " + file;
  const std::unique_ptr<char, void (*)(void*)> plain(
      std::string_view(symbol).starts_with("_Z")
          ? abi::__cxa_demangle(symbol, nullptr, nullptr, nullptr)
          : nullptr,
      std::free);
  std::string name = plain ? plain.get() : symbol;
  constexpr std::string_view kNoise = "(anonymous namespace)::";
  for (std::size_t at = 0; (at = name.find(kNoise)) != std::string::npos;)
    name.erase(at, kNoise.size());
  return name.substr(0, std::min(name.find_first_of("(@"), kLongestName));
}

std::string line_at(void* module, Address place) {
  void* const entry = call<void*>("dwfl_module_getsrc", module, place);
  int line = 0;
  const char* const source =
      entry ? call<const char*>("dwfl_lineinfo", entry, nullptr, &line, nullptr, nullptr, nullptr)
            : nullptr;
  if (!source) return "";
  return fmt::format(" at {}:{}", std::filesystem::path(source).filename().string(), line);
}

}  // namespace

std::vector<std::string> Unwinder::stack_of(pid_t process) {
  const auto [session, places, is_whole] = sample_stack(process);
  std::vector<std::string> calls;
  bool has_main = false;
  for (const Address place : places) {
    void* const module = call<void*>("dwfl_addrmodule", session.get(), place);
    Address base = 0;
    const char* const path = module ? call<const char*>("dwfl_module_info", module, nullptr, &base,
                                                        nullptr, nullptr, nullptr, nullptr, nullptr)
                                    : nullptr;
    if (!path) {
      calls.emplace_back("?");
      continue;
    }
    const std::string file = std::filesystem::path(path).filename();
    const bool is_mpi = file.starts_with("libmpi");
    auto& [function, line] = places_[{path, place - base}];
    if (function.empty()) {
      function = function_at(module, place, file);
      if (!is_mpi) line = line_at(module, place);
    }
    // Ranks that are in the same call, or at work in the same function, belong together.
    if (is_mpi) calls.clear();
    calls.push_back(calls.empty() ? function.substr(function.starts_with("PMPI_") ? 1 : 0)
                                  : function + line);
    has_main = function == "main";
    if (has_main) break;
  }
  // Of a thread that sleeps, the kernel hides the frame pointer, which some code needs.
  if (!has_main && !is_whole) calls.emplace_back("...");
  if (calls.size() > kMostFramesShown) {
    calls.resize(kMostFramesShown);
    calls.back() = "...";
  }
  return calls;
}

}  // namespace sluice::launch
