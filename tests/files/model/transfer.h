// One rank's read or write, and what must come of it.
#pragma once

#include <string>

#include "files/model/contents.h"

namespace files {

enum class Position { kExplicit, kIndividual, kShared };
enum class Timing { kBlocking, kNonblocking, kSplit };

// Which of the data access functions is called.
struct Form {
  bool writes = false;
  Position position = Position::kExplicit;
  bool collective = false;
  Timing timing = Timing::kBlocking;

  std::string name() const {
    std::string text = timing == Timing::kNonblocking ? "i" : "";
    text += writes ? "write" : "read";
    if (position == Position::kExplicit) text += "_at";
    if (position == Position::kShared) text += collective ? "_ordered" : "_shared";
    if (position != Position::kShared && collective) text += "_all";
    return timing == Timing::kSplit ? text + "_begin" : text;
  }
};

struct Outcome {
  Bytes bytes;  // of the whole buffer
  // These differ only if the file ends inside an etype or an element. The standard does not say
  // what becomes of that one, so its places in the buffer may hold anything.
  Int fewest_elements = 0, most_elements = 0;
  Spans undefined;
};

struct Transfer {
  int rank;
  Form form;
  Int offset;  // in etypes; it is passed only if the position is explicit
  Buffer buffer;
  int number = 0;
  bool large_count_form = false;
  bool from_bottom = false;
  bool frees_type_early = false;
  bool ignores_status = false;
  std::vector<Outcome> outcomes;  // more than one only where ranks race

  std::string text() const {
    using std::to_string;
    return "#" + to_string(number) + " " + form.name() + (large_count_form ? "_c" : "") +
           "(offset " + to_string(offset) + ", " + to_string(buffer.count) + " of " +
           buffer.type->text() + (from_bottom ? ", from MPI_BOTTOM" : "") +
           (frees_type_early ? ", type freed at once" : "") + ")";
  }
};

}  // namespace files
