#include "mpi/files/transfer.h"

#include <algorithm>
#include <climits>

#include "mpi/datatypes/external32.h"
#include "mpi/files/romio/library.h"
#include "mpi/objects/datatype/type_builder.h"

namespace sluice::mpi {
namespace {

// The native size of the whole values among the first `bytes` of an array in external32.
std::uint64_t native_bytes_in(const Datatype& type, std::uint64_t bytes) {
  const std::uint64_t item_bytes = external32::size_of(type);
  if (item_bytes == 0) return 0;
  std::uint64_t native = bytes / item_bytes * type.size();
  bytes %= item_bytes;
  for (const auto& part : type.shape().signature) {
    const std::uint64_t taken = std::min(bytes, part.count * external32::size_of(*part.type));
    native += native_bytes_in(*part.type, taken);
    bytes -= taken;
  }
  return native;
}

// ROMIO ends the process if a count does not fit an int, so then it gets one item of this type.
Ref<Datatype> type_of_bytes(MPI_Offset bytes) {
  TypeBuilder builder;
  builder.add(Datatype::from(MPI_BYTE), bytes, 0);
  Ref<Datatype> whole = Datatype::create(builder.finish());
  whole->commit();
  return whole;
}

}  // namespace

Transfer::Transfer(OpenFile& file, Direction direction, const void* address, MPI_Count count,
                   MPI_Datatype type)
    : handle_(file.handle),
      direction_(direction),
      view_(file.view.get()),
      type_(Datatype::committed(type)),
      memory_(type_->buffer(address, count)),
      bytes_(count * size_in(view_->representation, *type_)) {
  if (direction == Direction::kWrite && (file.mode & MPI_MODE_RDONLY)) {
    fail(MPI_ERR_READ_ONLY, "{}: it was opened for reading only", file.name);
  }
  if (direction == Direction::kRead && (file.mode & MPI_MODE_WRONLY)) {
    fail(MPI_ERR_ACCESS, "{}: it was opened for writing only", file.name);
  }
  if (bytes_ % view_->unit_bytes != 0) {
    fail(MPI_ERR_IO, "{} bytes are not a whole number of elementary types", bytes_);
  }
  if (view_->is_empty()) bytes_ = 0;
  if (bytes_ > 0 && (memory_.layout || view_->representation != Representation::kNative)) {
    packed_ = std::make_unique_for_overwrite<std::byte[]>(bytes_);
  }
}

void Transfer::place_at(MPI_Offset offset) {
  if (offset < 0) fail(MPI_ERR_ARG, "the offset {} is negative", offset);
  position_ = checked_product(offset, view_->unit_bytes);
}

int Transfer::start(Party party, MPI_Request* request) {
  if (direction_ == Direction::kRead && bytes_ > 0) {
    MPI_Offset file_bytes = 0;
    if (const int code = SLUICE_ROMIO(File_get_size)(handle_, &file_bytes)) return code;
    bytes_ = view_->bytes_within(position_, bytes_, file_bytes);
  } else if (packed_) {
    const Bytes packed(packed_.get(), bytes_);
    view_->representation == Representation::kNative ? memory_.read(0, packed)
                                                     : external32::pack(*type_, memory_, packed);
  }
  FileOperation::current().is_collective_write =
      party == Party::kAllRanks && direction_ == Direction::kWrite;
  std::byte* data = packed_ ? packed_.get() : memory_.base;
  if (view_->is_ascending()) return call_romio(party, position_, data, bytes_, request);
  const int code = call_for_each_run(data);
  const int joined = call_romio(party, 0, data, 0, request);
  return code == MPI_SUCCESS ? joined : code;
}

int Transfer::call_for_each_run(std::byte* data) {
  for (MPI_Offset done = 0; done < bytes_;) {
    const Run run = view_->run_at(position_ + done);
    const MPI_Offset bytes = std::min(run.bytes, bytes_ - done);
    if (const int code = call_romio(Party::kOneRank, run.place, data + done, bytes, nullptr)) {
      return code;
    }
    done += bytes;
  }
  return MPI_SUCCESS;
}

int Transfer::call_romio(Party party, MPI_Offset offset, std::byte* data, MPI_Offset bytes,
                         MPI_Request* request) {
  whole_ = bytes > INT_MAX ? type_of_bytes(bytes) : Datatype::from(MPI_BYTE);
  const int count = bytes > INT_MAX ? 1 : static_cast<int>(bytes);
  const auto call = [&](auto alone, auto together, auto* last) {
    return (party == Party::kOneRank ? alone : together)(handle_, offset, data, count,
                                                         whole_->handle(), last);
  };
  MPI_Status unused;
  if (direction_ == Direction::kRead) {
    return request ? call(SLUICE_ROMIO(File_iread_at), SLUICE_ROMIO(File_iread_at_all), request)
                   : call(SLUICE_ROMIO(File_read_at), SLUICE_ROMIO(File_read_at_all), &unused);
  }
  return request ? call(SLUICE_ROMIO(File_iwrite_at), SLUICE_ROMIO(File_iwrite_at_all), request)
                 : call(SLUICE_ROMIO(File_write_at), SLUICE_ROMIO(File_write_at_all), &unused);
}

std::uint64_t Transfer::finish() {
  const std::unique_ptr<std::byte[]> packed = std::move(packed_);
  const auto bytes = static_cast<std::uint64_t>(bytes_);
  if (!packed || bytes == 0) return bytes;
  if (direction_ == Direction::kWrite) return memory_.bytes;
  if (view_->representation == Representation::kNative) {
    memory_.write(0, {packed.get(), bytes});
    return bytes;
  }
  const std::uint64_t item_bytes = external32::size_of(*type_);
  const std::uint64_t items = bytes / item_bytes;
  const Buffer whole_items{memory_.base, items * type_->size(), memory_.layout};
  external32::unpack(*type_, {packed.get(), items * item_bytes}, whole_items);
  if (bytes % item_bytes == 0) return whole_items.bytes;

  // The file ends inside an item.
  const Bytes last(packed.get() + items * item_bytes, item_bytes);
  std::ranges::fill(last.subspan(bytes % item_bytes), std::byte{0});
  std::vector<std::byte> native(type_->size());
  external32::unpack(*type_, last, {native.data(), native.size(), nullptr});
  native.resize(native_bytes_in(*type_, bytes % item_bytes));
  memory_.write(whole_items.bytes, native);
  return whole_items.bytes + native.size();
}

}  // namespace sluice::mpi
