// known_cases NAME: one of the cases in which a library has lost or garbled data without an error.
// Each rank works on a file of its own in the current folder.
#include <mpi.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <fstream>
#include <iterator>
#include <map>
#include <numeric>
#include <string>
#include <vector>

#define CHECK(condition) check(condition, #condition, __LINE__)
#define OK(call) CHECK((call) == MPI_SUCCESS)

namespace {

using namespace std::string_literals;

void check(bool holds, const char* condition, int line) {
  if (holds) return;
  std::fprintf(stderr, "known_cases.cpp:%d: %s does not hold\n", line, condition);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

class File {
 public:
  explicit File(const std::string& contents = "") {
    std::ofstream(path_, std::ios::binary) << contents;
    OK(MPI_File_open(MPI_COMM_SELF, path_.c_str(), MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE,
                     MPI_INFO_NULL, &handle_));
  }
  File(const File&) = delete;
  ~File() { OK(MPI_File_close(&handle_)); }

  operator MPI_File() const { return handle_; }

  MPI_Offset position() const {
    MPI_Offset offset = -1;
    OK(MPI_File_get_position(handle_, &offset));
    return offset;
  }

  std::string contents() const {
    OK(MPI_File_sync(handle_));
    std::ifstream stream(path_, std::ios::binary);
    return {std::istreambuf_iterator<char>(stream), {}};
  }

 private:
  const std::string path_ = "known_cases." + std::to_string(getpid());
  MPI_File handle_;
};

int count_in(const MPI_Status& status, MPI_Datatype type) {
  int count = -1;
  OK(MPI_Get_count(&status, type, &count));
  return count;
}

// Each call must move the pointer when it starts, and not when its turn comes.
void pending_collective_writes() {
  File file;
  MPI_Request requests[2];
  MPI_Status statuses[2];
  OK(MPI_File_iwrite_all(file, "AAAA", 4, MPI_CHAR, &requests[0]));
  OK(MPI_File_iwrite_all(file, "BBBB", 4, MPI_CHAR, &requests[1]));
  OK(MPI_Waitall(2, requests, statuses));
  OK(MPI_File_write_all(file, "CCCC", 4, MPI_CHAR, MPI_STATUS_IGNORE));
  CHECK(file.contents() == "AAAABBBBCCCC");
  CHECK(file.position() == 12);
}

void pending_collective_reads() {
  File file("AAAABBBBCCCC");
  std::string got(12, '.');
  MPI_Request requests[2];
  MPI_Status statuses[2];
  OK(MPI_File_iread_all(file, &got[0], 4, MPI_CHAR, &requests[0]));
  OK(MPI_File_iread_all(file, &got[4], 4, MPI_CHAR, &requests[1]));
  OK(MPI_Waitall(2, requests, statuses));
  OK(MPI_File_read_all(file, &got[8], 4, MPI_CHAR, MPI_STATUS_IGNORE));
  CHECK(got == "AAAABBBBCCCC");
  CHECK(file.position() == 12);
}

// Reads 8 ints through an hindexed of a subarray that selects one of `cells` ints.
void read_into_single_cells(int cells, int start, const std::vector<int>& lengths,
                            const std::vector<MPI_Aint>& displacements) {
  std::array<int, 16> numbers;
  std::iota(numbers.begin(), numbers.end(), 100);
  File file({reinterpret_cast<const char*>(numbers.data()), sizeof numbers});
  OK(MPI_File_set_view(file, 0, MPI_INT, MPI_INT, "native", MPI_INFO_NULL));

  const int one = 1;
  MPI_Datatype cell, type;
  OK(MPI_Type_create_subarray(1, &cells, &one, &start, MPI_ORDER_C, MPI_INT, &cell));
  OK(MPI_Type_create_hindexed(lengths.size(), lengths.data(), displacements.data(), cell, &type));
  OK(MPI_Type_commit(&type));
  std::vector<int> got(64, -1), expected = got;
  for (size_t block = 0, next = 0; block < lengths.size(); ++block) {
    for (int i = 0; i < lengths[block]; ++i) {
      expected[displacements[block] / sizeof(int) + i * cells + start] = numbers[next++];
    }
  }

  MPI_Request request;
  MPI_Status status;
  OK(MPI_File_iread(file, got.data(), 1, type, &request));
  OK(MPI_Wait(&request, &status));
  CHECK(file.position() == 8);
  CHECK(got == expected);
  CHECK(count_in(status, type) == 1);
  OK(MPI_Type_free(&type));
  OK(MPI_Type_free(&cell));
}

void hindexed_of_one_element_subarray() {
  for (int cells : {1, 2, 3}) {
    for (int start = 0; start < cells; ++start) {
      read_into_single_cells(cells, start, {8}, {8});
      read_into_single_cells(cells, start, {3, 5}, {0, 64});
      read_into_single_cells(cells, start, {4, 4}, {128, 16});
    }
  }
}

// The last column of a wide matrix, whose data starts far from the buffer's address.
void external32_with_a_derived_memory_type() {
  constexpr int kRows = 3, kColumns = 1 << 20;
  File file;
  OK(MPI_File_set_view(file, 0, MPI_INT, MPI_INT, "external32", MPI_INFO_NULL));
  MPI_Datatype column;
  const int sizes[] = {kRows, kColumns}, subsizes[] = {kRows, 1}, starts[] = {0, kColumns - 1};
  OK(MPI_Type_create_subarray(2, sizes, subsizes, starts, MPI_ORDER_C, MPI_INT, &column));
  OK(MPI_Type_commit(&column));
  std::vector<int> written(kRows * kColumns, -1), got = written;
  std::string expected;
  for (int i = 0; i < kRows; ++i) {
    written[(i + 1) * kColumns - 1] = 0x01020300 + i;
    expected += "\1\2\3"s + static_cast<char>(i);
  }
  OK(MPI_File_write_at(file, 0, written.data(), 1, column, MPI_STATUS_IGNORE));
  CHECK(file.contents() == expected);
  MPI_Status status;
  OK(MPI_File_read_at(file, 0, got.data(), 1, column, &status));
  CHECK(got == written);
  CHECK(count_in(status, column) == 1);
  OK(MPI_Type_free(&column));
}

// A long has 4 bytes in the file, and a vector's stride shrinks with it.
void external32_with_a_derived_file_type() {
  File file(std::string(24, '.'));
  MPI_Datatype pair;
  OK(MPI_Type_vector(2, 1, 2, MPI_LONG, &pair));
  OK(MPI_Type_commit(&pair));
  OK(MPI_File_set_view(file, 0, MPI_LONG, pair, "external32", MPI_INFO_NULL));
  const std::array<long, 4> written{1, -2, 3, 4};
  OK(MPI_File_write(file, written.data(), 4, MPI_LONG, MPI_STATUS_IGNORE));
  CHECK(file.contents() == "\0\0\0\1....\xff\xff\xff\xfe\0\0\0\3....\0\0\0\4"s);
  CHECK(file.position() == 4);
  std::array<long, 4> got{};
  OK(MPI_File_read_at(file, 0, got.data(), 4, MPI_LONG, MPI_STATUS_IGNORE));
  CHECK(got == written);
  MPI_Aint extent = 0;
  OK(MPI_File_get_type_extent(file, pair, &extent));
  CHECK(extent == 12);
  OK(MPI_Type_free(&pair));
}

}  // namespace

int main(int argc, char** argv) {
#define CASE(name) \
  { #name, name }
  const std::map<std::string, void (*)()> cases{
      CASE(pending_collective_writes), CASE(pending_collective_reads),
      CASE(hindexed_of_one_element_subarray), CASE(external32_with_a_derived_memory_type),
      CASE(external32_with_a_derived_file_type)};
  MPI_Init(&argc, &argv);
  CHECK(argc == 2 && cases.contains(argv[1]));
  cases.at(argv[1])();
  MPI_Finalize();
}
