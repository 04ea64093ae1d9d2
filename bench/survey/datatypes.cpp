// Sending and packing data with gaps.
#include <array>

#include "survey.h"

namespace survey {
namespace {

// `places` are the words that the type names. The first and the last change in every turn.
void rows_for(const std::string& name, MPI_Datatype type, const std::vector<int>& places) {
  MPI_Type_commit(&type);
  std::vector<float> packed(places.size());
  const int bytes = static_cast<int>(packed.size() * sizeof(float));
  const auto row = [&](const char* way, const std::function<void()>& move) {
    for (const int place : places) {
      outgoing[place] = static_cast<float>(place);
      incoming[place] = -1;
    }
    const int first_turn = turn;
    measure(way + name, [&] {
      const auto mark = static_cast<float>(turn % 1024);
      outgoing[places.front()] = outgoing[places.back()] = mark;
      move();
      check(incoming[places.front()] == mark && incoming[places.back()] == mark);
    });
    for (const int place : places) check(turn == first_turn || incoming[place] == outgoing[place]);
  };
  row("type.", [&] {
    MPI_Sendrecv(outgoing.data(), 1, type, peer, 0, incoming.data(), 1, type, peer, 0,
                 MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  });
  row("pack.", [&] {
    int written = 0;
    int read = 0;
    MPI_Pack(outgoing.data(), 1, type, packed.data(), bytes, &written, MPI_COMM_WORLD);
    MPI_Unpack(packed.data(), bytes, &read, incoming.data(), 1, type, MPI_COMM_WORLD);
  });
  MPI_Type_free(&type);
}

// Four layers of a cube.
void face(int side, int axis) {
  const std::array whole{side, side, side};
  const std::array<int, 3> origin{};
  std::array part = whole;
  part[axis] = 4;
  std::vector<int> places;
  for (int x = 0; x < part[0]; ++x) {
    for (int y = 0; y < part[1]; ++y) {
      for (int z = 0; z < part[2]; ++z) places.push_back((x * side + y) * side + z);
    }
  }
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_create_subarray(3, whole.data(), part.data(), origin.data(), MPI_ORDER_C, MPI_FLOAT,
                           &type);
  rows_for(sized(axis == 1 ? "face_y" : "face_z", side), type, places);
}

void indexed(int count) {
  std::vector<int> places(count);
  for (int index = 0; index < count; ++index) places[index] = 5 * index + index * index % 3;
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_create_indexed_block(count, 1, places.data(), MPI_FLOAT, &type);
  rows_for(sized("indexed", count), type, places);
}

// Three of the members of each.
void structs(int count) {
  constexpr int kWords = 12;
  const std::array lengths{1, 6, 1};
  const std::array<MPI_Aint, 3> starts{0, 8, 40};
  const std::array<MPI_Datatype, 3> kinds{MPI_FLOAT, MPI_FLOAT, MPI_FLOAT};
  MPI_Datatype members = MPI_DATATYPE_NULL;
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_create_struct(3, lengths.data(), starts.data(), kinds.data(), &members);
  MPI_Type_create_hvector(count, 1, kWords * sizeof(float), members, &type);
  MPI_Type_free(&members);
  std::vector<int> places;
  for (int index = 0; index < count; ++index) {
    for (const int word : {0, 2, 3, 4, 5, 6, 7, 10}) places.push_back(kWords * index + word);
  }
  rows_for(sized("structs", count), type, places);
}

}  // namespace

void datatypes() {
  for (const int side : {24, 56, 180}) {
    for (const int axis : {1, 2}) face(side, axis);
  }
  for (const int count : {1000, 30000}) {
    indexed(count);
    structs(count);
  }
}

}  // namespace survey
