// A file's view, and the file pointers that count its etypes.
#include "mpi/entry.h"
#include "mpi/files/open_file.h"
#include "mpi/text.h"

namespace sluice::mpi {
namespace {

// Where a seek counts from. Nothing, if that is wherever the pointer is when it is moved.
std::optional<MPI_Offset> origin_of_seek(const char* name, OpenFile& file, int whence) {
  file.check_not_sequential();
  if (whence == MPI_SEEK_SET) return 0;
  if (whence == MPI_SEEK_CUR) return std::nullopt;
  if (whence == MPI_SEEK_END)
    return file.place().view->position_of_end(file.atomic_mode.file_size(name));
  fail(MPI_ERR_ARG, "{} is not MPI_SEEK_SET, MPI_SEEK_CUR or MPI_SEEK_END", whence);
}

MPI_Offset moved_by(MPI_Offset position, MPI_Offset offset) {
  if (__builtin_add_overflow(position, offset, &position) || position < 0) {
    fail(MPI_ERR_ARG, "an offset of {} would move the file pointer out of the view", offset);
  }
  return position;
}

MPI_Offset byte_offset(const FileView& view, MPI_Offset position) {
  if (view.length() == 0 && position >= 0) return view.displacement();
  return static_cast<MPI_Offset>(view.offset_in_file(view.checked_start(position, 1)));
}

// The program frees it, unless it is predefined.
MPI_Datatype give_copy_of(Datatype& type) {
  if (type.is_predefined()) return type.handle();
  const Ref<Datatype> copy =
      Datatype::create(type.shape(), TypeRecipe{MPI_COMBINER_DUP, {}, {}, {type}});
  copy->commit();
  return copy->give_to_program();
}

}  // namespace

SLUICE_MPI(File_set_view)
(MPI_File handle, MPI_Offset displacement, MPI_Datatype etype, MPI_Datatype filetype,
 const char* representation, MPI_Info info) {
  return enter_file(__func__, handle, [&](const char* name, OpenFile& file) {
    CollectiveFileCall call = file.begin_change(name);
    const bool is_sequential = file.has_mode(MPI_MODE_SEQUENTIAL);
    if (is_sequential) call.attempt([&] { file.take_back_what_is_owed(name); });
    const MPI_Offset shared_position = is_sequential ? file.shared_pointer->position(call) : 0;
    std::shared_ptr<const FileView> view;
    call.attempt([&] {
      Info::check(info);
      if (is_sequential != (displacement == MPI_DISPLACEMENT_CURRENT)) {
        fail(MPI_ERR_ARG,
             "the displacement is MPI_DISPLACEMENT_CURRENT exactly if the mode is sequential");
      }
      if (is_sequential) displacement = byte_offset(*file.place().view, shared_position);
      view = std::make_shared<FileView>(
          displacement, Datatype::committed(etype), Datatype::committed(filetype),
          &required(representation, "data representation"), !file.has_mode(MPI_MODE_RDONLY));
    });
    call.agree();
    file.two_phase.update_hints(call, info);
    // Last, so that a call which fails has left the view as it was.
    file.shared_pointer->move(call, [](MPI_Offset) { return MPI_Offset{0}; });
    file.change_place([&](OpenFile::Place& place) { place = {view, 0, place.version}; });
  });
}

SLUICE_MPI(File_get_view)
(MPI_File handle, MPI_Offset* displacement, MPI_Datatype* etype, MPI_Datatype* filetype,
 char* representation) {
  return enter_file(__func__, handle, [&](const char*, OpenFile& file) {
    const std::shared_ptr<const FileView> view = file.place().view;
    required(displacement, "displacement") = view->displacement();
    copy_out(view->representation(), representation, MPI_MAX_DATAREP_STRING);
    required(filetype, "file type");
    required(etype, "etype");
    *etype = give_copy_of(view->etype());
    *filetype = give_copy_of(view->filetype());
  });
}

SLUICE_MPI_AND_C(File_get_type_extent, (MPI_File handle, MPI_Datatype type, MPI_Aint* extent), {
  return enter_file(__func__, handle, [&](const char*, OpenFile& file) {
    required(extent, "extent") = file.place().view->layout_of(Datatype::from(type))->extent();
  });
})

SLUICE_MPI(File_get_byte_offset)(MPI_File handle, MPI_Offset position, MPI_Offset* bytes) {
  return enter_file(__func__, handle, [&](const char*, OpenFile& file) {
    file.check_not_sequential();
    required(bytes, "displacement") = byte_offset(*file.place().view, position);
  });
}

SLUICE_MPI(File_seek)(MPI_File handle, MPI_Offset offset, int whence) {
  return enter_file(__func__, handle, [&](const char* name, OpenFile& file) {
    const std::optional<MPI_Offset> origin = origin_of_seek(name, file, whence);
    file.change_place([&](OpenFile::Place& place) {
      place.position = moved_by(origin.value_or(place.position), offset);
    });
  });
}

SLUICE_MPI(File_get_position)(MPI_File handle, MPI_Offset* position) {
  return enter_file(__func__, handle, [&](const char*, OpenFile& file) {
    file.check_not_sequential();
    required(position, "offset") = file.place().position;
  });
}

SLUICE_MPI(File_seek_shared)(MPI_File handle, MPI_Offset offset, int whence) {
  return enter_file(__func__, handle, [&](const char* name, OpenFile& file) {
    file.collective_worker.wait_until_idle(name);
    CollectiveFileCall call(name, file.ranks());
    if (whence == MPI_SEEK_CUR) call.attempt([&] { file.take_back_what_is_owed(name); });
    file.shared_pointer->move(call, [&](MPI_Offset position) {
      return moved_by(origin_of_seek(name, file, whence).value_or(position), offset);
    });
  });
}

SLUICE_MPI(File_get_position_shared)(MPI_File handle, MPI_Offset* position) {
  return enter_file(__func__, handle, [&](const char* name, OpenFile& file) {
    file.take_back_what_is_owed(name);
    file.forget_overtaken_failures();
    required(position, "offset") = file.shared_pointer->advance(name, 0).from;
  });
}

}  // namespace sluice::mpi
