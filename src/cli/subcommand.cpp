#include "cli/subcommand.h"

#include <fmt/format.h>

#include <cstdlib>
#include <cstring>
#include <fstream>

#include "launch/run_options.h"

namespace sluice::cli {

std::string take_secret_from_environment() {
  constexpr const char* kName = "SLUICE_SECRET";
  char* const value = std::getenv(kName);
  if (value == nullptr) return "";
  std::string secret = value;
  explicit_bzero(value, secret.size());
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
  while (secret.ends_with('\n') || secret.ends_with('\r')) secret.pop_back();
  if (secret.empty()) {
    launch::refuse_usage(fmt::format("--secret-file {} is empty; put a secret in it", path));
  }
  return secret;
}

}  // namespace sluice::cli
