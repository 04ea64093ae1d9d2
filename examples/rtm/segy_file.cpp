#include "segy_file.h"

#include <mpi.h>

#include <algorithm>
#include <array>
#include <bit>
#include <string_view>

#include "shared_failure.h"

namespace rtm {
namespace {

constexpr int kTextBytes = 3200;
constexpr int kFileHeaderBytes = kTextBytes + 400;
constexpr int kTraceHeaderBytes = 240;
constexpr int kTraceBytes = kTraceHeaderBytes + 4 * kImageRows;
constexpr int kDepthStepMillimetres = static_cast<int>(1000 * kCellMetres);

using Bytes = std::vector<std::uint8_t>;

// SEG-Y is big-endian, and its standard numbers a record's bytes from 1.
void put(std::span<std::uint8_t> record, int first_byte, int bytes, std::uint32_t value) {
  for (int i = 0; i < bytes; ++i) record[first_byte - 1 + i] = value >> 8 * (bytes - 1 - i);
}

// For capitals and digits. Anything else becomes a space.
std::uint8_t to_ebcdic(char letter) {
  if (letter >= '0' && letter <= '9') return 0xf0 + (letter - '0');
  if (letter >= 'A' && letter <= 'I') return 0xc1 + (letter - 'A');
  if (letter >= 'J' && letter <= 'R') return 0xd1 + (letter - 'J');
  if (letter >= 'S' && letter <= 'Z') return 0xe2 + (letter - 'S');
  return 0x40;
}

Bytes file_header() {
  constexpr int kLineBytes = 80;
  constexpr std::array<std::string_view, 2> kLines = {
      "C 1 REVERSE TIME MIGRATION OF A SYNTHETIC SURVEY",
      "C 2 SAMPLES ARE IN DEPTH AND THEIR INTERVAL IS IN MILLIMETRES"};
  Bytes header(kTextBytes, to_ebcdic(' '));
  auto line = header.begin();
  for (const std::string_view text : kLines) {
    std::ranges::transform(text, line, to_ebcdic);
    line += kLineBytes;
  }
  header.resize(kFileHeaderBytes);
  put(header, 3217, 2, kDepthStepMillimetres);
  put(header, 3221, 2, kImageRows);
  put(header, 3225, 2, 5);       // samples are IEEE floats
  put(header, 3255, 2, 1);       // distances are in metres
  put(header, 3501, 2, 0x0100);  // revision 1
  put(header, 3503, 2, 1);       // all traces have the same length
  return header;
}

void append_trace(Bytes& traces, const Image& image, int x) {
  traces.resize(traces.size() + kTraceBytes);
  const std::span trace = std::span(traces).last(kTraceBytes);
  const int number = x - kBorder + 1;
  put(trace, 1, 4, number);
  put(trace, 21, 4, number);  // the common depth point
  put(trace, 71, 2, 1);       // coordinates are not scaled
  put(trace, 115, 2, kImageRows);
  put(trace, 117, 2, kDepthStepMillimetres);
  put(trace, 181, 4, (number - 1) * static_cast<int>(kCellMetres));
  put(trace, 189, 4, 1);       // the inline
  put(trace, 193, 4, number);  // the crossline
  for (int z = 0; z < kImageRows; ++z) {
    const auto sample = std::bit_cast<std::uint32_t>(amplitude_of(image[x][z]));
    put(trace, kTraceHeaderBytes + 4 * z + 1, 4, sample);
  }
}

std::string text_of(int code) {
  std::array<char, MPI_MAX_ERROR_STRING> text{};
  int length = 0;
  MPI_Error_string(code, text.data(), &length);
  return text.data();
}

int write_together(MPI_File file, MPI_Offset offset, const Bytes& bytes) {
  return MPI_File_write_at_all(file, offset, bytes.data(), static_cast<int>(bytes.size()), MPI_BYTE,
                               MPI_STATUS_IGNORE);
}

}  // namespace

void write_segy(const std::string& path, const Image& strip) {
  const int first = std::max(strip.strip().begin, kBorder);
  const int end = std::min(strip.strip().end, kColumns - kBorder);
  Bytes traces;
  for (int x = first; x < end; ++x) append_trace(traces, strip, x);

  // Unlike other MPI calls, file calls return their errors by default.
  const auto check = [&](int code) {
    stop_on_any(code == MPI_SUCCESS ? "" : "cannot write " + path + ": " + text_of(code));
  };
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File file = MPI_FILE_NULL;
  check(MPI_File_open(MPI_COMM_WORLD, path.c_str(), MPI_MODE_CREATE | MPI_MODE_WRONLY,
                      MPI_INFO_NULL, &file));
  check(MPI_File_set_size(file, 0));  // an older file may be longer
  check(write_together(file, 0, rank == 0 ? file_header() : Bytes()));
  check(write_together(file, kFileHeaderBytes + MPI_Offset{first - kBorder} * kTraceBytes, traces));
  check(MPI_File_close(&file));
}

}  // namespace rtm
