/* A profiling tool starts the tool interface before MPI, and looks at what there is. Its errors are
   returned, and never go to an error handler. */
#include "check.h"

static void start_tools(void) {
  int provided = -1;
  CHECK(MPI_T_init_thread(MPI_THREAD_SERIALIZED, &provided) == MPI_SUCCESS);
  CHECK(provided >= MPI_THREAD_SERIALIZED);
}

static void look_around(void) {
  int (*const counters[])(int*) = {MPI_T_cvar_get_num, MPI_T_pvar_get_num, MPI_T_category_get_num,
                                   MPI_T_event_get_num, MPI_T_source_get_num};
  int count, index, stamp;
  for (int i = 0; i < LENGTH(counters); ++i) {
    count = -1;
    CHECK(counters[i](&count) == MPI_SUCCESS && (is_sluice() ? count == 0 : count >= 0));
  }
  CHECK(MPI_T_category_changed(&stamp) == MPI_SUCCESS);
  CHECK(MPI_T_cvar_get_index("nothing", &index) == MPI_T_ERR_INVALID_NAME);
  CHECK(MPI_T_pvar_get_index("nothing", MPI_T_PVAR_CLASS_COUNTER, &index) ==
        MPI_T_ERR_INVALID_NAME);

  if (!is_sluice()) return; /* MPICH crashes on some of these mistakes */
  MPI_T_pvar_session session = MPI_T_PVAR_SESSION_NULL;
  MPI_T_pvar_handle handle;
  CHECK(MPI_T_pvar_session_create(&session) == MPI_SUCCESS && session != MPI_T_PVAR_SESSION_NULL);
  MPI_T_pvar_get_num(&count);
  CHECK(MPI_T_pvar_handle_alloc(session, count, NULL, &handle, &index) == MPI_T_ERR_INVALID_INDEX);
  CHECK(MPI_T_pvar_start(session, MPI_T_PVAR_ALL_HANDLES) == MPI_SUCCESS);
  CHECK(MPI_T_pvar_stop(session, MPI_T_PVAR_ALL_HANDLES) == MPI_SUCCESS);
  CHECK(MPI_T_pvar_start(session, MPI_T_PVAR_HANDLE_NULL) == MPI_T_ERR_INVALID_HANDLE);
  CHECK(MPI_T_pvar_session_free(&session) == MPI_SUCCESS && session == MPI_T_PVAR_SESSION_NULL);
  CHECK(MPI_T_pvar_start(session, MPI_T_PVAR_ALL_HANDLES) == MPI_T_ERR_INVALID_SESSION);
}

int main(void) {
  int count;
  CHECK(MPI_T_cvar_get_num(&count) == MPI_T_ERR_NOT_INITIALIZED);
  start_tools();
  look_around();
  start_test(MPI_THREAD_SINGLE);
  start_tools();
  CHECK(MPI_T_finalize() == MPI_SUCCESS);
  look_around();
  MPI_Finalize();
  look_around();
  CHECK(MPI_T_finalize() == MPI_SUCCESS);
  CHECK(MPI_T_finalize() == MPI_T_ERR_NOT_INITIALIZED);
  return 0;
}
