// Setting and asking for a file's view, and the positions that are counted in it.
#include "base/scoped_value.h"
#include "mpi/entry.h"
#include "mpi/files/file_request.h"
#include "mpi/files/later_hints.h"
#include "mpi/files/romio/library.h"

namespace sluice::mpi {
namespace {

// Collective. It also keeps a rank from moving the shared pointer while another still uses it.
bool is_true_on_all(const OpenFile& file, bool here) {
  finish_pending_collectives(file);
  const ScopedValue unwinding(errors_unwind, true);
  PMPI_Allreduce(MPI_IN_PLACE, &here, 1, MPI_CXX_BOOL, MPI_LAND, file.ranks->handle());
  return here;
}

MPI_Offset place_of_shared_pointer(OpenFile& file) {
  is_true_on_all(file, true);
  MPI_Offset offset = 0;
  file.run(Party::kOneRank, [&] { return advance_shared_pointer(file.handle, 0, &offset); });
  const std::shared_ptr<const View> view = file.view.get();
  return view->run_at(offset * view->unit_bytes).place;
}

MPI_Offset end_of(OpenFile& file) {
  MPI_Offset bytes = 0;
  file.run(Party::kOneRank, [&] { return SLUICE_ROMIO(File_get_size)(file.handle, &bytes); });
  return file.view.get()->end_of(bytes);
}

// The program will free it, unless it is predefined.
MPI_Datatype copy_for_program(const Ref<Datatype>& type) {
  if (type->is_predefined()) return type->handle();
  const Ref<Datatype> copy = Datatype::create(type->shape(), type->recipe());
  copy->commit();
  return copy->give_to_program();
}

}  // namespace

SLUICE_MPI(File_set_view)
(MPI_File file, MPI_Offset start, MPI_Datatype unit, MPI_Datatype tile, const char* representation,
 MPI_Info info) {
  return enter_file(__func__, file, [&] {
    const std::shared_ptr<OpenFile> open = OpenFile::from(file);
    if (static_cast<bool>(open->mode & MPI_MODE_SEQUENTIAL) !=
        (start == MPI_DISPLACEMENT_CURRENT)) {
      fail(MPI_ERR_ARG, "MPI_DISPLACEMENT_CURRENT is for sequential files, and they need it");
    }
    if (start == MPI_DISPLACEMENT_CURRENT) start = place_of_shared_pointer(*open);
    std::shared_ptr<const View> view;
    Ref<Datatype> flat;
    try {
      view = std::make_shared<View>(start, unit, tile, representation,
                                    !(open->mode & MPI_MODE_RDONLY));
      flat = view->romios_tile();
    } catch (const std::exception&) {
      is_true_on_all(*open, false);
      throw;
    }
    if (!is_true_on_all(*open, true)) fail(MPI_ERR_NOT_SAME, "another rank's view was refused");
    open->run(Party::kOneRank, [&] {
      return SLUICE_ROMIO(File_set_view)(file, view->romios_start(), MPI_BYTE, flat->handle(),
                                         "native", LaterHints(info).handle());
    });
    open->view.set(std::move(view));
    open->pointer = 0;
  });
}

SLUICE_MPI(File_get_view)
(MPI_File file, MPI_Offset* start, MPI_Datatype* unit, MPI_Datatype* tile, char* representation) {
  return enter_file(__func__, file, [&] {
    const std::shared_ptr<const View> view = OpenFile::from(file)->view.get();
    const std::string& name = view->representation_name;
    std::copy_n(name.c_str(), name.size() + 1, &required(representation, "data representation"));
    required(start, "displacement") = view->start;
    required(unit, "elementary type") = copy_for_program(view->unit);
    required(tile, "file type") = copy_for_program(view->tile);
  });
}

SLUICE_MPI_AND_C(File_get_type_extent, (MPI_File file, MPI_Datatype type, MPI_Aint* extent), {
  return enter_file(__func__, file, [&] {
    const Representation representation = OpenFile::from(file)->view.get()->representation;
    required(extent, "extent") =
        representation == Representation::kNative
            ? Datatype::from(type).extent()
            : flatten(Datatype::from(type), representation).in_file->extent();
  });
})

SLUICE_MPI(File_seek)(MPI_File file, MPI_Offset offset, int whence) {
  return enter_file(__func__, file, [&] {
    const std::shared_ptr<OpenFile> open = OpenFile::from(file);
    open->check_not_sequential();
    if (whence == MPI_SEEK_CUR) {
      offset += open->pointer;
    } else if (whence == MPI_SEEK_END) {
      offset += end_of(*open);
    } else if (whence != MPI_SEEK_SET) {
      fail(MPI_ERR_ARG, "{} is not a way to seek", whence);
    }
    if (offset < 0) fail(MPI_ERR_ARG, "the position {} is negative", offset);
    open->pointer = offset;
  });
}

// ROMIO keeps the shared pointer as a bare number, so it can be in our units.
SLUICE_MPI(File_seek_shared)(MPI_File file, MPI_Offset offset, int whence) {
  return enter_file(__func__, file, [&] {
    const std::shared_ptr<OpenFile> open = OpenFile::from(file);
    open->check_not_sequential();
    is_true_on_all(*open, true);
    MPI_Offset origin = whence == MPI_SEEK_END ? end_of(*open) : 0;
    open->run(Party::kAllRanks, [&] {
      if (whence == MPI_SEEK_CUR) advance_shared_pointer(file, 0, &origin);
      PMPI_Bcast(&origin, 1, MPI_OFFSET, 0, open->ranks->handle());
      const bool is_relative = whence == MPI_SEEK_CUR || whence == MPI_SEEK_END;
      return SLUICE_ROMIO(File_seek_shared)(file, origin + offset,
                                            is_relative ? MPI_SEEK_SET : whence);
    });
  });
}

SLUICE_MPI(File_get_position)(MPI_File file, MPI_Offset* offset) {
  return enter_file(__func__, file, [&] {
    const std::shared_ptr<OpenFile> open = OpenFile::from(file);
    open->check_not_sequential();
    required(offset, "offset") = open->pointer;
  });
}

SLUICE_MPI(File_get_byte_offset)(MPI_File file, MPI_Offset offset, MPI_Offset* bytes) {
  return enter_file(__func__, file, [&] {
    const std::shared_ptr<const View> view = OpenFile::from(file)->view.get();
    if (offset < 0) fail(MPI_ERR_ARG, "the offset {} is negative", offset);
    required(bytes, "displacement") = view->run_at(offset * view->unit_bytes).place;
  });
}

}  // namespace sluice::mpi
