// What an MPI_File stands for.
//
// Any thread may read or write at any time. The view, the hints and the atomic mode change only in
// collective calls that first wait for everything pending.
#pragma once

#include <map>
#include <thread>

#include "mpi/files/shared_pointer.h"
#include "mpi/files/transfer/two_phase.h"
#include "mpi/files/worker.h"

namespace sluice::mpi {

class OpenFile {
 public:
  // Collective.
  static void open(const char* call, Communicator& parent, const char* name, int mode,
                   MPI_Info info, MPI_File* handle);
  void close(const char* call, MPI_File& handle);
  void sync(const char* call);

  // Null if it is not open.
  static std::shared_ptr<OpenFile> find(MPI_File handle);
  // For MPI_Finalize, in case the program has left files open.
  static void stop_all_workers(const char* call);
  static void remove_what_all_opens_made();

  OpenFile(Ref<Communicator> ranks, std::string_view name, int mode);

  MPI_File handle() const { return handle_; }
  int mode() const { return mode_; }
  bool has_mode(int flag) const { return (mode_ & flag) != 0; }
  void check_allows(Direction direction) const;
  void check_not_sequential() const;

  // A private communicator. The file's requests belong to it, so that their errors reach the file's
  // handler and no handler of the program's communicators.
  Communicator& ranks() const { return *ranks_; }
  void finish_pending_calls(const char* call);
  // Begins a collective call that changes the file or its settings.
  CollectiveFileCall begin_change(const char* call);

  // The individual file pointer counts etypes of the view, so one mutex guards both.
  struct Place {
    std::shared_ptr<const FileView> view;
    MPI_Offset position = 0;
    std::uint64_t version = 0;  // counts the seeks and views
  };
  Place place() const;
  void change_place(FunctionRef<void(Place&)> change);

  // A read or write moves its pointer before it starts. If it fails, a retry must find the pointer
  // where it was. That is not possible once another call has moved it, unless that one fails too.
  // At the shared pointer the program cannot know which place is left empty, so its retry gets it.
  struct Advance {
    bool is_shared = false;
    Direction direction = Direction::kRead;  // only at the shared pointer
    PointerMove move;
  };
  PointerMove advance_own_pointer(Access& access);
  Advance advance_shared_pointer(const char* call, const Access& access);
  // If the shared pointer cannot be put back, as on a full disk, that is owed. This returns why.
  std::optional<Error> take_back(const char* call, Advance advance);
  // For each access that could be the program's own repair of such a failure, and for a program
  // that asks where its next one will go.
  void forget_overtaken_failures();
  // For each call of this thread that starts from the shared pointer. It fails if that is still
  // owed.
  void take_back_what_is_owed(const char* call);

  DiskFile disk;
  AtomicMode atomic_mode;
  TwoPhase two_phase{disk, atomic_mode};
  // These two are there from the end of open().
  std::optional<HiddenFiles> hidden_files;
  std::optional<SharedPointer> shared_pointer;
  Guarded<Ref<ErrorHandler>> error_handler;
  // The bytes done by a split collective call that has begun and not yet ended.
  std::optional<std::uint64_t> split_call;
  // A collective call waits for other ranks, and an independent one must not wait behind it.
  Worker collective_worker;
  Worker independent_worker;

 private:
  static void take_part_in_open(const char* call, Communicator& parent, const char* name, int mode,
                                MPI_Info info, MPI_File* handle);
  bool move_back(const char* call, const Advance& advance);
  void remove_hidden_files();

  MPI_File handle_ = MPI_FILE_NULL;
  Ref<Communicator> ranks_;
  int mode_;
  mutable std::mutex place_mutex_;
  Place place_;
  // Failed moves that a later one kept from being taken back, by `is_shared` and their end.
  struct Failure {
    Advance advance;
    std::thread::id told;
    bool is_owed = false;  // the shared pointer could not be put back, as on a full disk
  };
  std::map<std::pair<bool, MPI_Offset>, Failure> overtaken_failures_;
};

// That of MPI_FILE_NULL, which a file inherits when it is opened.
Guarded<Ref<ErrorHandler>>& default_file_error_handler();

// Like enter(), but errors go to the file's handler. The body gets the function's MPI_ name.
int enter_file(const char* pmpi_name, MPI_File handle,
               FunctionRef<void(const char*, OpenFile&)> body);
// For calls that have no open file, whose errors go to the default handler.
int enter_without_file(const char* pmpi_name, FunctionRef<void(const char*)> body);

}  // namespace sluice::mpi
