// Random views for all ranks, and random buffers that fit a view.
#pragma once

#include <vector>

#include "files/model/contents.h"
#include "files/plan/features.h"
#include "files/plan/random.h"

namespace files {

struct Views {
  std::vector<View> of_rank;
  bool identical = true;  // only then may the shared pointer be used
};

// A large sequence moves megabytes, so the leaves of its types are blocks of kilobytes.
struct Scale {
  bool large = false;
  bool far = false;  // all happens around the file's byte 2^32; see Player::base
  Int largest_file() const { return large ? 8 << 20 : 16 << 10; }
};

Views random_views(Random& random, const Features& features, Scale scale, int ranks,
                   bool read_only);

// Its signature is a whole number of the view's etypes. It has no bytes yet.
Buffer random_buffer(Random& random, const Features& features, Scale scale, const View& view,
                     bool is_written_to);

}  // namespace files
