#include "files/plan/planner.h"

namespace files {

Form Planner::random_form() {
  using enum Position;
  using enum Timing;
  for (;;) {
    const Form form{
        .writes = can_write() && (!can_read() || random_.below(5) < 3),
        .position = random_.pick({kExplicit, kIndividual, kShared}),
        .collective = random_.one_in(2),
        .timing = random_.pick({kBlocking, kBlocking, kNonblocking, kNonblocking, kSplit})};
    if (form.position == kShared && !views_.identical) continue;
    if (form.timing == kSplit && !form.collective) continue;
    const bool may_be_both = form.position != kShared && features_.nonblocking_collectives;
    if (form.timing == kNonblocking && form.collective && !may_be_both) continue;
    return form;
  }
}

// One collective call, or the same independent call by one rank or by all.
void Planner::transfer() {
  const Form form = random_form();
  const bool shared = form.position == Position::kShared;
  const bool by_all = form.collective || (!shared && random_.one_in(2));
  const int first = by_all ? 0 : any_rank(), last = by_all ? ranks_ - 1 : first;
  if (form.collective) end_split();

  // At equal offsets, the ranks' accesses lie in each other's holes.
  const Int common_offset = random_offset(view(first));
  const bool aligned = !views_.identical && !random_.one_in(3);
  std::vector<Transfer> transfers;
  std::vector<Access> accesses;
  Accesses companions;
  for (int rank = first; rank <= last; ++rank) {
    Int& pointer = shared ? shared_pointer_ : pointers_[rank];
    const bool is_explicit = form.position == Position::kExplicit;
    const Int offset = !is_explicit                     ? pointer
                       : aligned && !view(rank).empty() ? common_offset
                                                        : random_offset(view(rank));
    Transfer transfer = draw_transfer(rank, form, offset, companions);
    if (!form.collective || rank == 0) ++transfers_;
    transfer.number = transfers_;
    if (!is_explicit) pointer += etypes_in(transfer);
    accesses.push_back(access_of(transfer));
    companions.add(accesses.back());
    transfers.push_back(std::move(transfer));
  }
  admit(accesses);
  if (shared) use_shared_pointer(form.collective ? kAllRanks : first);

  for (Transfer& transfer : transfers) {
    if (form.timing == Timing::kSplit) split_ = transfer.number;
    if (form.timing == Timing::kNonblocking && (!form.collective || transfer.rank == 0)) {
      pending_.push_back({transfer.number, form.collective ? kAllRanks : transfer.rank});
    }
    apply(transfer);
    add_start(std::move(transfer));
  }
}

// It never conflicts with its companions in the same call, and tries not to with earlier accesses.
Transfer Planner::draw_transfer(int rank, Form form, Int offset, const Accesses& companions) {
  const bool may_pass_the_end = form.writes || random_.one_in(2);
  for (int attempt = 0; attempt < 6; ++attempt) {
    Transfer transfer{rank, form, offset,
                      random_buffer(random_, features_, scale_, view(rank), !form.writes)};
    if (attempt > 1 && form.position == Position::kExplicit)
      transfer.offset = random_offset(view(rank));
    const Access access = access_of(transfer);
    if (access.end() > scale_.largest_file() || access.spans.size() > 20000) continue;
    if (!may_pass_the_end && attempt < 4 && access.end() > contents_.size()) continue;
    if (companions.conflict_with(access) || (attempt < 3 && accesses_.conflict_with(access)))
      continue;
    return transfer;
  }
  return {rank, form, offset, Buffer(view(rank).etype, 0)};
}

Access Planner::access_of(const Transfer& transfer) const {
  const View& seen = view(transfer.rank);
  return {transfer.rank, transfer.form.writes,
          seen.spans(transfer.offset, transfer.buffer.size_in(seen.representation())),
          transfer.form.timing == Timing::kBlocking ? 0 : transfer.number};
}

Int Planner::etypes_in(const Transfer& transfer) const {
  const View& seen = view(transfer.rank);
  return transfer.buffer.size_in(seen.representation()) / seen.etype_size();
}

// Draws what does not bear on where the data goes.
void Planner::fill(Transfer& transfer) {
  Buffer& buffer = transfer.buffer;
  buffer.bytes = random_.bytes(buffer.room);
  if (transfer.form.writes && view(transfer.rank).representation() == Representation::kExternal32)
    buffer.narrow_values();
  transfer.large_count_form = random_.one_in(6);
  transfer.from_bottom = features_.odd_types && random_.one_in(10);
  transfer.frees_type_early = transfer.form.timing != Timing::kBlocking && random_.one_in(2);
  transfer.ignores_status = random_.one_in(10);
  if (transfer.form.writes)
    transfer.outcomes = {{buffer.bytes, buffer.elements(), buffer.elements()}};
}

// `data` is what the file has of what was asked for.
Outcome Planner::outcome_of_read(const Transfer& transfer, const Bytes& data) const {
  const View& seen = view(transfer.rank);
  const Representation representation = seen.representation();
  Buffer buffer = transfer.buffer;
  buffer.unpack(data, representation);
  const Int size = data.size();
  if (size == buffer.size_in(representation))
    return {buffer.bytes, buffer.elements(), buffer.elements()};

  // A view that shows an element twice shows both copies cut off, if the file ends inside it.
  Int unbroken = 0;
  for (const Span& span : access_of(transfer).spans) {
    unbroken += std::clamp<Int>(contents_.size() - span.offset, 0, span.size);
    if (span.end() > contents_.size()) break;
  }
  unbroken = std::min(unbroken, size);
  const Int fewest =
      buffer.elements_within(unbroken - unbroken % seen.etype_size(), representation);
  const Int most = size == 0 ? 0 : buffer.elements_within(size - 1, representation) + 1;
  return {buffer.bytes, fewest, most, buffer.places_of(fewest, most)};
}

void Planner::apply(Transfer& transfer) {
  fill(transfer);
  const Spans spans = access_of(transfer).spans;
  if (transfer.form.writes) {
    contents_.write(spans, transfer.buffer.pack(view(transfer.rank).representation()));
  } else {
    transfer.outcomes = {outcome_of_read(transfer, contents_.read(spans))};
  }
}

void Planner::add_start(Transfer transfer) {
  const int rank = transfer.rank;
  const Access access = access_of(transfer);
  std::string text = transfer.text();
  if (!access.spans.empty()) {
    text += " at bytes " + std::to_string(access.spans[0].offset) + " to " +
            std::to_string(access.end()) + " of " + std::to_string(contents_.size());
  }
  add(rank, std::move(text),
      [transfer = std::move(transfer)](Player& player) { player.start(transfer); });
}

}  // namespace files
