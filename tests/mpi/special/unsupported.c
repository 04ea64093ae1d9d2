/* Calls every function that is listed as unsupported. */
#include "../check.h"

static int last_code;

static void record(MPI_Comm* comm, int* code, ...) {
  (void)comm;
  last_code = *code;
}

/* They look at no argument but a communicator, and an invalid one stands for the world. */
static void expect_refusal(const char* name_and_colon, void (*function)(void)) {
  typedef int Caller(long, long, long, long, long, long, long, long, long, long, long, long, long,
                     long);
  last_code = MPI_SUCCESS;
  const int returned = ((Caller*)function)(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
  CHECK_CLASS(MPI_ERR_UNSUPPORTED_OPERATION, last_code);
  CHECK(text_has(last_code, name_and_colon));
  CHECK(returned == last_code);
}

int main(void) {
  MPI_Errhandler handler;
  MPI_Request request;
  MPI_Session session;
  /* A library may try this first, and fall back on MPI_Init. */
  CHECK_CLASS(MPI_ERR_UNSUPPORTED_OPERATION,
              MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_RETURN, &session));
  MPI_Init(NULL, NULL);
  MPI_Comm_create_errhandler(record, &handler);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, handler);
  MPI_Psend_init(NULL, 0, 0, MPI_INT, 0, 0, MPI_COMM_SELF, MPI_INFO_NULL, &request);
  CHECK_CLASS(MPI_ERR_UNSUPPORTED_OPERATION, last_code);

  MPI_Comm_set_errhandler(WORLD, handler);
#define SLUICE_REFUSED(name, parameters, comm, errhandler) \
  extern int name parameters;                              \
  expect_refusal(#name ":", (void (*)(void))name);
#include <sluice_mpi/refused.h>
  MPI_Errhandler_free(&handler);
  return MPI_Finalize();
}
