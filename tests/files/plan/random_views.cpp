#include "files/plan/random_views.h"

#include <numeric>

#include "files/plan/random_types.h"

namespace files {
namespace {

constexpr Representation kNative = Representation::kNative;

// A struct with the given signature, with or without holes.
TypePtr record_of(Random& random, const std::vector<Run>& fields, Representation representation,
                  bool ascending) {
  Type type{.constructor = Constructor::kStruct};
  for (const Run& field : fields) {
    type.parts.push_back(basic_type(field.basic));
    type.lengths.push_back(field.count);
  }
  Ints order(fields.size());
  std::iota(order.begin(), order.end(), 0);
  if (!ascending) random.shuffle(order);
  type.displacements.resize(fields.size());
  Int next = 0;
  for (Int i : order) {
    type.displacements[i] = next;
    next +=
        fields[i].count * size_of(fields[i].basic, representation) + random.pick({0, 0, 1, 4, 8});
  }
  TypePtr record = share(std::move(type));
  return random.one_in(2) ? record : resized(record, 0, next);
}

TypePtr random_etype(Random& random, Representation representation) {
  TypePtr basic = basic_type(random_basic(random));
  switch (random.below(10)) {
    case 0:
      return basic_type(Basic::kByte);
    case 1:
      return contiguous(random.between(1, 3), basic);
    case 2:
      return share({.constructor = Constructor::kVector,
                    .parts = {basic},
                    .count = 2,
                    .length = 1,
                    .stride = 2});
    case 3: {
      std::vector<Run> fields(random.between(1, 3));
      for (Run& field : fields) field = {0, random.between(1, 2), random_basic(random)};
      return record_of(random, fields, representation, true);
    }
    default:
      return basic;
  }
}

bool matches_any_type(const View& view) {
  return view.etype->constructor == Constructor::kBasic && view.etype->basic == Basic::kByte;
}

TypePtr enlarged(Random& random, Scale scale, const TypePtr& leaf) {
  if (!scale.large) return leaf;
  return contiguous(random.between(500, 20000) / leaf->in_memory().size + 1, leaf);
}

TypePtr random_file_type(TypeMaker& maker, bool may_be_empty) {
  for (;;) {
    TypePtr type = maker.make(maker.random.pick({0, 1, 1, 2, 2, 3}));
    if (type->layout(maker.representation).size == 0 && !may_be_empty) continue;
    if (is_legal_file_type(*type, maker.representation, maker.may_overlap)) return type;
  }
}

// The ranks' tiles lie side by side, and so each has the others' in its holes.
void interleave(Views& views, TypeMaker& maker) {
  const TypePtr tile = random_file_type(maker, false);
  const Int extent = tile->layout(maker.representation).extent();
  const Int ranks = views.of_rank.size();
  const bool by_displacement = maker.random.one_in(2);
  for (Int rank = 0; rank < ranks; ++rank) {
    View& view = views.of_rank[rank];
    TypePtr moved = share({.constructor = Constructor::kHindexedBlock,
                           .parts = {tile},
                           .length = 1,
                           .displacements = {rank * extent}});
    view.file_type = resized(by_displacement ? tile : moved, 0, ranks * extent);
    if (by_displacement) view.displacement += rank * extent;
  }
}

// Each cell of a row goes to a random rank, or to none.
void deal_cells(Views& views, TypeMaker& maker) {
  const Int ranks = views.of_rank.size();
  Ints owners(ranks);
  std::iota(owners.begin(), owners.end(), 0);
  for (Int more = maker.random.below(4 * ranks); more > 0; --more)
    owners.push_back(maker.random.below(ranks + 1));
  maker.random.shuffle(owners);
  const Int extent = std::ssize(owners) * maker.leaves[0]->layout(maker.representation).extent();
  for (Int rank = 0; rank < ranks; ++rank) {
    Type cells{.constructor = Constructor::kIndexedBlock, .parts = {maker.leaves[0]}, .length = 1};
    for (Int cell = 0; cell < std::ssize(owners); ++cell) {
      if (owners[cell] == rank) cells.displacements.push_back(cell);
    }
    views.of_rank[rank].file_type = resized(share(std::move(cells)), 0, extent);
  }
}

void distribute(Views& views, const TypeMaker& maker) {
  const Int seed = maker.random.below(1 << 30);
  for (Int rank = 0; rank < std::ssize(views.of_rank); ++rank) {
    Random same(seed);
    TypeMaker equal{.random = same,
                    .representation = maker.representation,
                    .leaves = maker.leaves,
                    .odd = maker.odd};
    views.of_rank[rank].file_type = equal.distributed_array(rank, views.of_rank.size());
  }
}

std::vector<TypePtr> memory_leaves(Random& random, Scale scale, const View& view, bool odd) {
  const std::vector<Run>& fields = view.etype->in_memory().runs;
  const bool uniform =
      std::ranges::all_of(fields, [&](Run run) { return run.basic == fields[0].basic; });
  std::vector<TypePtr> leaves;
  for (int i = 0; i < 2; ++i) {
    TypePtr leaf;
    if (matches_any_type(view) && odd && random.one_in(4)) {
      leaf = pair_with_int(random.pick({Basic::kShort, Basic::kDouble}));
    } else if (matches_any_type(view)) {
      leaf = basic_type(random_basic(random));
    } else if (uniform && !random.one_in(8)) {
      leaf = basic_type(fields[0].basic);
    } else {
      leaf = random.one_in(3) ? view.etype : record_of(random, fields, kNative, false);
    }
    leaves.push_back(enlarged(random, scale, leaf));
  }
  return leaves;
}

}  // namespace

Views random_views(Random& random, const Features& features, Scale scale, int ranks,
                   bool read_only) {
  View common;
  if (features.representations) {
    common.representation_name =
        random.pick({"native", "native", "native", "internal", "external32", "external32"});
  }
  const Representation representation = common.representation();
  do {
    common.etype = random_etype(random, representation);
  } while (scale.large && common.etype->layout(representation).runs.size() > 1);
  common.displacement = random.one_in(3) ? 0 : random.below(scale.large ? 100000 : 100);
  TypeMaker maker{.random = random,
                  .representation = representation,
                  .leaves = {enlarged(random, scale, common.etype)},
                  .grain = common.etype->layout(representation).extent(),
                  .ascending = true,
                  .may_overlap = read_only && features.odd_types && random.one_in(2),
                  .odd = features.odd_types};
  if (matches_any_type(common) && !maker.may_overlap && random.one_in(2)) {
    maker.leaves = {enlarged(random, scale, basic_type(random_basic(random)))};
  }
  common.file_type = random_file_type(maker, false);

  const Int arrangement = random.below(6);
  Views views{std::vector<View>(ranks, common), ranks == 1 || arrangement < 2};
  if (arrangement == 2) interleave(views, maker);
  if (arrangement == 3) deal_cells(views, maker);
  if (arrangement == 4) distribute(views, maker);
  if (arrangement == 5) {
    for (View& view : views.of_rank) {
      view.file_type = random_file_type(maker, true);
      view.displacement = random.below(scale.largest_file() / 32);
    }
  }
  return views;
}

Buffer random_buffer(Random& random, const Features& features, Scale scale, const View& view,
                     bool is_written_to) {
  const Representation representation = view.representation();
  // Longs that overlap could not all be given values that external32 can hold.
  const bool may_overlap = !is_written_to && representation == kNative && features.odd_types;
  for (;;) {
    TypeMaker maker{.random = random,
                    .representation = kNative,
                    .leaves = memory_leaves(random, scale, view, features.odd_types),
                    .grain = random.pick({1, 4, 8, 8}),
                    .may_overlap = may_overlap && random.one_in(8),
                    .odd = features.odd_types};
    const TypePtr type = maker.make(random.pick({0, 0, 1, 1, 2, 2, 3, 4}));
    const Int size = type->layout(representation).size;
    const Int wanted = random.below(scale.large ? random.pick({50000, 500000, 3000000})
                                                : random.pick({20, 100, 400}));
    Int count = random.one_in(3) ? 1 : 1 + wanted / std::max<Int>(size, 8);
    while (count * size % view.etype_size() != 0) ++count;
    if (random.one_in(16) || (view.empty() && size > 0)) count = 0;
    Buffer buffer(type, count);
    if (buffer.room > scale.largest_file() || count * std::ssize(type->in_memory().runs) > 20000)
      continue;
    if (may_overlap || !buffer.overlaps_itself()) return buffer;
  }
}

}  // namespace files
