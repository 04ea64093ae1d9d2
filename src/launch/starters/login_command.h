// The command that logs in to another host: ssh, unless the user's variables name another or give
// it options. Those for other MPIs count too, since ssh on another port may lead to another place,
// such as a container.
#pragma once

#include <string>
#include <vector>

namespace sluice::launch {

// The host and its command follow these words. Refuses variables that it cannot honour.
std::vector<std::string> login_command();

}  // namespace sluice::launch
