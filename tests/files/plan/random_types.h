// Random trees of datatype constructors.
#pragma once

#include <vector>

#include "files/model/type.h"
#include "files/plan/random.h"

namespace files {

Basic random_basic(Random& random);

// Its types are seldom illegal for their purpose, but the caller must check.
struct TypeMaker {
  Random& random;
  Representation representation;
  std::vector<TypePtr> leaves;
  Int grain = 1;           // every displacement in bytes is a multiple of this
  bool ascending = false;  // as a file type must be
  bool may_overlap = false;
  bool odd = true;  // see Features::odd_types

  TypePtr make(Int depth);
  // The share of one process in an array of the first leaf. Equal makers give disjoint shares.
  TypePtr distributed_array(Int process, Int processes);
  TypePtr with_agreed_bounds(const TypePtr& type);

 private:
  Type draw(Constructor constructor, const TypePtr& part, Int depth);
  void draw_stride(Type& type);
  void draw_blocks(Type& type);
  void draw_subarray(Type& type);
  void draw_darray(Type& type, Int processes);
  void draw_bounds(Type& type);
  Int draw_length();
  Int draw_gap();
};

}  // namespace files
