#include "cli/subcommand.h"

#include <fmt/format.h>

#include <cstdlib>
#include <cstring>
#include <fstream>

#include "base/text.h"
#include "launch/run_options.h"

namespace sluice::cli {

void trim_variables_of(const CLI::App& app) {
  for (const CLI::Option* option : app.get_options()) {
    const std::string name = option->get_envname();
    const char* const value = name.empty() ? nullptr : std::getenv(name.c_str());
    if (value) setenv(name.c_str(), std::string(trimmed(value)).c_str(), 1);
  }
}

std::string take_secret_from_environment() {
  constexpr const char* kName = "SLUICE_SECRET";
  char* const value = std::getenv(kName);
  if (value == nullptr) return "";
  std::string secret(trimmed(value));
  explicit_bzero(value, std::strlen(value));
  unsetenv(kName);
  return secret;
}

std::string read_secret_file(const std::string& path) {
  constexpr std::size_t kLongestSecret = 64 * kKiB;
  std::ifstream file(path, std::ios::binary);
  std::string secret(kLongestSecret, '\0');
  file.read(secret.data(), kLongestSecret);
  if (!file.is_open() || file.bad()) {
    launch::refuse_usage(fmt::format("cannot read --secret-file {}: {}", path, strerror(errno)));
  }
  secret.resize(file.gcount());
  secret = std::string(trimmed(secret));
  if (secret.empty()) {
    launch::refuse_usage(fmt::format("--secret-file {} is empty; put a secret in it", path));
  }
  return secret;
}

}  // namespace sluice::cli
