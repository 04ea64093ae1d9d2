#include "files/play/running_transfer.h"

#include <algorithm>
#include <cstring>

namespace files {

RunningTransfer::RunningTransfer(MPI_File file, const Transfer& transfer)
    : file_(file), transfer_(transfer), bytes_(transfer.buffer.bytes) {
  std::memset(&status_, 0x55, sizeof status_);
  make_type(type_);
  const Layout& layout = transfer.buffer.type->in_memory();
  if (transfer.from_bottom || layout.size == 0) return;
  MPI_Aint lower = 0, extent = 0;
  expect_success(MPI_Type_get_extent(*type_, &lower, &extent));
  expect_equal("the type's lower bound", lower, layout.lower);
  expect_equal("the type's extent", extent, layout.extent());
}

void RunningTransfer::make_type(std::optional<Datatype>& type) const {
  const Buffer& buffer = transfer_.buffer;
  if (transfer_.from_bottom) {
    type.emplace(*buffer.type, buffer.count, &bytes_[buffer.origin]);
  } else {
    type.emplace(*buffer.type);
  }
}

#if MPI_VERSION >= 4
#define CALL(name, ...)                                                 \
  (transfer_.large_count_form ? MPI_File_##name##_c(file_, __VA_ARGS__) \
                              : MPI_File_##name(file_, __VA_ARGS__))
#else
#define CALL(name, ...) MPI_File_##name(file_, __VA_ARGS__)
#endif

int RunningTransfer::start() {
  const std::string name = transfer_.form.name();
  const MPI_Offset offset = transfer_.offset;
  void* const data = address();
  const int count = transfer_.from_bottom ? 1 : transfer_.buffer.count;
  const MPI_Datatype type = *type_;
  int code = MPI_ERR_INTERN;

#define FORM(function, ...) \
  if (name == #function) code = CALL(function, __VA_ARGS__)
#define FORMS(verb)                                             \
  FORM(verb, data, count, type, status());                      \
  FORM(verb##_all, data, count, type, status());                \
  FORM(verb##_shared, data, count, type, status());             \
  FORM(verb##_ordered, data, count, type, status());            \
  FORM(verb##_at, offset, data, count, type, status());         \
  FORM(verb##_at_all, offset, data, count, type, status());     \
  FORM(i##verb, data, count, type, &request_);                  \
  FORM(i##verb##_all, data, count, type, &request_);            \
  FORM(i##verb##_shared, data, count, type, &request_);         \
  FORM(i##verb##_at, offset, data, count, type, &request_);     \
  FORM(i##verb##_at_all, offset, data, count, type, &request_); \
  FORM(verb##_all_begin, data, count, type);                    \
  FORM(verb##_ordered_begin, data, count, type);                \
  FORM(verb##_at_all_begin, offset, data, count, type)
  FORMS(read);
  FORMS(write);

  if (transfer_.frees_type_early) type_.reset();
  return code;
}

int RunningTransfer::finish() {
  const Form& form = transfer_.form;
  if (form.timing == Timing::kBlocking) return MPI_SUCCESS;
  if (form.timing == Timing::kNonblocking) return MPI_Wait(&request_, status());
#define END(suffix)                                                  \
  (form.writes ? MPI_File_write_##suffix(file_, address(), status()) \
               : MPI_File_read_##suffix(file_, address(), status()))
  if (form.position == Position::kExplicit) return END(at_all_end);
  return form.position == Position::kIndividual ? END(all_end) : END(ordered_end);
}

void RunningTransfer::check() const {
  for (const Outcome& outcome : transfer_.outcomes) {
    try {
      check_buffer(outcome);
      if (!transfer_.ignores_status) check_status(outcome);
      return;
    } catch (const Disagreement& disagreement) {
      if (&outcome != &transfer_.outcomes.back()) continue;
      throw Disagreement(disagreement.what() + (", after " + transfer_.text()));
    }
  }
}

void RunningTransfer::check_buffer_is_untouched() const { check_buffer({transfer_.buffer.bytes}); }

void RunningTransfer::check_buffer(const Outcome& outcome) const {
  Bytes got = bytes_;
  for (const Span& span : outcome.undefined) {
    std::copy_n(&outcome.bytes[span.offset], span.size, &got[span.offset]);
  }
  if (got == outcome.bytes) return;
  const Int at = std::ranges::mismatch(got, outcome.bytes).in1 - got.begin();
  const bool must_stay = outcome.bytes[at] == transfer_.buffer.bytes[at];
  const std::string what = (must_stay ? "the buffer's guard byte " : "the buffer's byte ") +
                           std::to_string(at - transfer_.buffer.origin);
  expect_equal(what.c_str(), got[at], outcome.bytes[at]);
}

void RunningTransfer::check_status(const Outcome& outcome) const {
  std::optional<Datatype> type;
  make_type(type);
  const Int per_item = transfer_.from_bottom ? transfer_.buffer.elements()
                                             : transfer_.buffer.type->in_memory().elements;
  int count = 0, elements = 0;
  expect_success(MPI_Get_count(&status_, *type, &count));
  if (per_item == 0) return expect_equal("the status's count", count, 0);
  expect_success(MPI_Get_elements(&status_, *type, &elements));
  const Int fewest = outcome.fewest_elements, most = outcome.most_elements;
  if (fewest < most && (elements == MPI_UNDEFINED || (elements >= fewest && elements <= most)))
    return;
  expect_equal("the status's number of elements", elements, fewest);
  expect_equal("the status's count", count, fewest % per_item ? MPI_UNDEFINED : fewest / per_item);
}

}  // namespace files
