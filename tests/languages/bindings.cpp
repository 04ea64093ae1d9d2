// MPI-2's C++ bindings, whose callbacks MPICH's layer has to call for us. It passes with MPICH too.
#include <mpi.h>

#include <cstdio>
#include <vector>

namespace {

int errors_seen = 0;
int deletions = 0;

void Expect(bool holds, const char* what) {
  if (holds) return;
  std::fprintf(stderr, "wrong %s\n", what);
  MPI::COMM_WORLD.Abort(1);
}

void KeepLeft(const void* in, void* in_out, int count, const MPI::Datatype& type) {
  Expect(type == MPI::INT, "type in an operation");
  for (int i = 0; i < count; ++i) static_cast<int*>(in_out)[i] = static_cast<const int*>(in)[i];
}

void CountError(MPI::Comm& /*comm*/, int* /*code*/, ...) { ++errors_seen; }

int CountDeletion(MPI::Comm& /*comm*/, int /*key*/, void* value, void* /*state*/) {
  ++*static_cast<int*>(value);
  return MPI::SUCCESS;
}

// The last is wanted first, so a small pool must overflow.
void ExchangeInReverseOrder(const MPI::Intracomm& comm) {
  constexpr int kMessages = 20, kCount = 1000;
  const int rank = comm.Get_rank(), size = comm.Get_size(), left = (rank + size - 1) % size;
  std::vector<int> out(kCount, rank), in(kCount);
  std::vector<MPI::Request> sends(kMessages);
  for (int tag = 0; tag < kMessages; ++tag) {
    sends[tag] = comm.Isend(out.data(), kCount, MPI::INT, (rank + 1) % size, tag);
  }
  for (int tag = kMessages - 1; tag >= 0; --tag) {
    comm.Recv(in.data(), kCount, MPI::INT, left, tag);
    Expect(in == std::vector<int>(kCount, left), "message");
  }
  MPI::Request::Waitall(kMessages, sends.data());
}

void SendToNobody(const MPI::Comm& comm) { comm.Send(nullptr, 0, MPI::INT, comm.Get_size(), 0); }

}  // namespace

int main() {
  MPI::Init();
  MPI::Intracomm comm = MPI::COMM_WORLD.Dup();
  ExchangeInReverseOrder(comm);

  MPI::Op op;
  op.Init(KeepLeft, false);
  int value = comm.Get_rank() + 7;
  comm.Allreduce(MPI::IN_PLACE, &value, 1, MPI::INT, op);
  Expect(value == 7, "reduction");

  comm.Set_errhandler(MPI::Comm::Create_errhandler(CountError));
  SendToNobody(comm);
  Expect(errors_seen == 1, "number of errors");
  comm.Set_errhandler(MPI::ERRORS_THROW_EXCEPTIONS);
  try {
    SendToNobody(comm);
    Expect(false, "lack of an exception");
  } catch (MPI::Exception& exception) {
    Expect(exception.Get_error_class() == MPI::ERR_RANK, "class of exception");
  }

  comm.Set_attr(MPI::Comm::Create_keyval(MPI::Comm::DUP_FN, CountDeletion, nullptr), &deletions);
  comm.Dup().Free();
  comm.Free();
  Expect(deletions == 2, "number of deletions");

  MPI::Finalize();
  std::puts("all is well");
}
