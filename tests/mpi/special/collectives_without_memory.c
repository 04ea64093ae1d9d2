/* Collectives while rank 1 finds no memory. The argument names the case. */
#include <dlfcn.h>
#include <errno.h>
#include <sys/resource.h>

#include "../collective_helpers.h"

enum { kLong = 700000, kHugeElement = 16 << 20, kShortRank = 1 };

static _Atomic int has_no_scratch;
static _Thread_local int callocs_before_failure = -1;
static _Thread_local int mallocs_before_failure = -1;
static _Thread_local int mallocs_before_none_is_left = -1;

/* A sanitizer needs its own allocator, and does not run this. */
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
void* __libc_realloc(void* block, size_t bytes);
void* __libc_calloc(size_t count, size_t bytes);

__attribute__((visibility("default"))) void* malloc(size_t bytes) {
  if (mallocs_before_failure >= 0 && mallocs_before_failure-- == 0) return NULL;
  if (mallocs_before_none_is_left == 0) return NULL;
  if (mallocs_before_none_is_left > 0) --mallocs_before_none_is_left;
  return __libc_realloc(NULL, bytes);
}

/* The library's operator new calls it by this name. Frames and scratch space are a power of two,
   and the room to align that. */
__attribute__((visibility("default"))) void* __libc_malloc(size_t bytes) {
  enum { kRoomToAlign = 64 + sizeof(void*) };
  const int is_scratch =
      bytes >= 64 + kRoomToAlign && __builtin_popcountl(bytes - kRoomToAlign) == 1;
  return is_scratch && has_no_scratch ? NULL : malloc(bytes);
}

/* The C library's own records come from here. */
__attribute__((visibility("default"))) void* calloc(size_t count, size_t bytes) {
  if (callocs_before_failure >= 0 && callocs_before_failure-- == 0) {
    errno = ENOMEM;
    return NULL;
  }
  return __libc_calloc(count, bytes);
}
#endif

static void long_ones(void) {
  static int own[kLong], got[kLong];
  for (int i = 0; i < kLong; ++i) own[i] = i;
  has_no_scratch = rank == kShortRank;
  for (int nonblocking = 0; nonblocking < 2; ++nonblocking) {
    EITHER(nonblocking, Reduce, Ireduce, own, got, kLong, MPI_INT, MPI_SUM, kShortRank, WORLD);
    for (int i = 0; rank == kShortRank && i < kLong; ++i) CHECK(got[i] == size * i);
    EITHER(nonblocking, Scan, Iscan, own, got, kLong, MPI_INT, MPI_SUM, WORLD);
    for (int i = 0; i < kLong; ++i) CHECK(got[i] == (rank + 1) * i);
    EITHER(nonblocking, Allreduce, Iallreduce, own, got, kLong, MPI_INT, MPI_SUM, WORLD);
    for (int i = 0; i < kLong; ++i) CHECK(got[i] == size * i);
    for (int i = 0; i < kLong; ++i) got[i] = rank;
    EITHER(nonblocking, Alltoall, Ialltoall, MPI_IN_PLACE, 0, MPI_INT, got, kLong / size, MPI_INT,
           WORLD);
    for (int i = 0; i < kLong; ++i) CHECK(got[i] == i / (kLong / size));
  }
}

/* The short rank fails each of a call's allocations in turn, and repeats the call until it needs no
   more. It counts the refusals, and the others stay in step by having a bad count as often. */
static void start_broadcast(int persistent, int* value, MPI_Request* request, int* refusals) {
  for (int allowed = 0;; ++allowed) {
    if (rank == kShortRank) mallocs_before_none_is_left = allowed;
    const int count = rank != kShortRank && allowed < *refusals ? -1 : 1;
    const int code = persistent
                         ? MPI_Bcast_init(value, count, MPI_INT, 0, WORLD, MPI_INFO_NULL, request)
                         : MPI_Ibcast(value, count, MPI_INT, 0, WORLD, request);
    mallocs_before_none_is_left = -1;
    CHECK(allowed > 0 || code != MPI_SUCCESS);
    if (rank == kShortRank) *refusals = allowed;
    if (code == MPI_SUCCESS) return;
    CHECK_CLASS(count < 0 ? MPI_ERR_COUNT : MPI_ERR_NO_MEM, code);
  }
}

static void tell_the_others(const int* refusals, int calls) {
  for (int peer = 0; rank == kShortRank && peer < size; ++peer) {
    if (peer != rank) MPI_Send(refusals, calls, MPI_INT, peer, 0, WORLD);
  }
}

static void hear_from_the_short_rank(int* refusals, int calls) {
  if (rank == kShortRank) return;
  MPI_Recv(refusals, calls, MPI_INT, kShortRank, 0, WORLD, MPI_STATUS_IGNORE);
}

/* The table of requests has to grow now and then, which is the last thing that a call needs. */
static void repeated(int persistent) {
  enum { kCalls = 40 };
  int values[kCalls], refusals[kCalls];
  MPI_Request requests[kCalls];
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  /* Channels are made on first use, and are not what is tested here. */
  MPI_Bcast(values, 0, MPI_INT, 0, WORLD);
  /* Nothing arrives meanwhile, which might need memory too. */
  hear_from_the_short_rank(refusals, kCalls);
  for (int call = 0; call < kCalls; ++call) {
    values[call] = rank == 0 ? call : -1;
    start_broadcast(persistent, &values[call], &requests[call], &refusals[call]);
  }
  tell_the_others(refusals, kCalls);
  if (persistent) MPI_Startall(kCalls, requests);
  for (int call = 0; call < kCalls; ++call) {
    CHECK(MPI_Wait(&requests[call], MPI_STATUS_IGNORE) == MPI_SUCCESS && values[call] == call);
  }
}

/* Rank 1 has never sent to rank 3, so the first message of its call needs memory for a channel. */
static void blocking_repeated(void) {
  const int counts[4] = {1, 1, 1, 1}, places[4] = {0, 1, 2, 3};
  int all[4], code, refusals = 0;
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  hear_from_the_short_rank(&refusals, 1);
  for (int left = refusals; left > 0; --left) {
    CHECK_CLASS(MPI_ERR_ROOT, MPI_Gatherv(all, 1, MPI_INT, all, counts, places, MPI_INT, 4, WORLD));
  }
  for (int round = 0; round < 2; ++round) {
    for (;; ++refusals) {
      if (rank == kShortRank && round == 0) mallocs_before_none_is_left = refusals;
      code = MPI_Gatherv(&round, 1, MPI_INT, all, counts, places, MPI_INT, 3, WORLD);
      mallocs_before_none_is_left = -1;
      if (class_of(code) != MPI_ERR_NO_MEM) break;
    }
    CHECK(code == MPI_SUCCESS && (rank != 3 || all[kShortRank] == round));
    if (round == 0) tell_the_others(&refusals, 1);
  }
}

/* Rank 1 goes on to its next broadcast, which looks just like a second attempt. */
static void skipped(void) {
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  for (int round = 0; round < 2; ++round) {
    int value = rank == 0 ? round : -1;
    MPI_Request request;
    if (rank == kShortRank && round == 0) mallocs_before_none_is_left = 0;
    int code = MPI_Ibcast(&value, 1, MPI_INT, 0, WORLD, &request);
    mallocs_before_none_is_left = -1;
    if (code == MPI_SUCCESS) code = MPI_Wait(&request, MPI_STATUS_IGNORE);
    CHECK(code != MPI_SUCCESS || value == round);
    if (rank == kShortRank) CHECK_CLASS(round == 0 ? MPI_ERR_NO_MEM : MPI_ERR_OTHER, code);
  }
}

static void skipped_constructor(void) {
  MPI_Comm made;
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  if (rank == kShortRank) {
    mallocs_before_failure = 0;
    CHECK_CLASS(MPI_ERR_NO_MEM, MPI_Comm_split(WORLD, 0, 0, &made));
  }
  CHECK_CLASS(MPI_ERR_OTHER, MPI_Comm_split(WORLD, 0, 0, &made));
}

/* The heap cannot grow, and has no block left. Returns a list of the last ones. */
static void* fill_the_heap(struct rlimit* usual) {
  void* blocks = NULL;
  getrlimit(RLIMIT_DATA, usual);
  setrlimit(RLIMIT_DATA, &(struct rlimit){4096, usual->rlim_max});
  for (size_t bytes = 4096; bytes >= sizeof blocks; bytes -= 8) {
    for (void** block; (block = malloc(bytes)); blocks = block) *block = blocks;
  }
  return blocks;
}

static void empty_the_heap(const struct rlimit* usual, void* blocks) {
  setrlimit(RLIMIT_DATA, usual);
  while (blocks) {
    void* const next = *(void**)blocks;
    free(blocks);
    blocks = next;
  }
}

/* One rank's refusal could not be made good, so a full heap is no reason for one. */
static void full_heap(void) {
  /* Channels are made on first use, and are not what is tested here. */
  for (int step = 1; step < size; ++step) {
    MPI_Sendrecv(NULL, 0, MPI_INT, (rank + step) % size, 0, NULL, 0, MPI_INT,
                 (rank + size - step) % size, 0, WORLD, MPI_STATUS_IGNORE);
  }
  MPI_Group all;
  MPI_Group halves[2];
  MPI_Comm_group(WORLD, &all);
  MPI_Group_incl(all, 2, (int[]){0, 1}, &halves[0]);
  MPI_Group_incl(all, 2, (int[]){2, 3}, &halves[1]);
  for (int round = 0; round < 5; ++round) {
    struct rlimit usual;
    void* const blocks = rank == kShortRank ? fill_the_heap(&usual) : NULL;
    tell_the_others(NULL, 0);
    hear_from_the_short_rank(NULL, 0);
    int value = rank == 0 ? round : -1;
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Comm made;
    if (round == 0) MPI_Bcast(&value, 1, MPI_INT, 0, WORLD);
    if (round == 1) MPI_Ibcast(&value, 1, MPI_INT, 0, WORLD, &request);
    if (round == 2) MPI_Comm_dup(WORLD, &made);
    if (round == 3) MPI_Comm_create_group(WORLD, all, 0, &made);
    if (round == 4) {
      MPI_Intercomm_create_from_groups(halves[rank / 2], 0, halves[1 - rank / 2], 0, "halves",
                                       MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &made);
    }
    if (rank == kShortRank) empty_the_heap(&usual, blocks);
    if (round == 4) MPI_Intercomm_merge(made, rank / 2, &made);
    if (round >= 2) MPI_Bcast(&value, 1, MPI_INT, 0, made);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    CHECK(value == round);
    MPI_Barrier(WORLD);
  }
}

/* Whichever allocation fails, the call starts again, and adds each rank's value once. */
static void started_again(void) {
  for (int form = 0; form < 3; ++form) {
    for (int allowed = 0, has_failed = 1; has_failed; ++allowed) {
      MPI_Comm fresh;
      MPI_Comm_dup(WORLD, &fresh);
      int sum = rank;
      MPI_Request request = MPI_REQUEST_NULL;
      if (rank == kShortRank) mallocs_before_failure = allowed;
      if (form == 0) MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, fresh);
      if (form == 1) MPI_Iallreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, fresh, &request);
      if (form == 2) {
        MPI_Allreduce_init(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, fresh, MPI_INFO_NULL, &request);
      }
      has_failed = mallocs_before_failure < 0;
      mallocs_before_failure = -1;
      if (form == 2) MPI_Start(&request);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
      if (form == 2) MPI_Request_free(&request);
      MPI_Bcast(&has_failed, 1, MPI_INT, kShortRank, fresh);
      CHECK(sum == size * (size - 1) / 2 && (allowed > 0 || has_failed));
      MPI_Comm_free(&fresh);
    }
  }
}

static void fatal_refusal(void) {
  if (rank == kShortRank) mallocs_before_none_is_left = 0;
  MPI_Barrier(WORLD);
}

static void keep_right(void* in, void* in_out, int* count, MPI_Datatype* type) {
  (void)in, (void)in_out, (void)count, (void)type;
}

static void beyond_the_reserve(int nonblocking) {
  static char element[kHugeElement];
  MPI_Datatype huge;
  MPI_Op op;
  MPI_Request request;
  int code;
  MPI_Type_contiguous(kHugeElement, MPI_CHAR, &huge);
  MPI_Type_commit(&huge);
  MPI_Op_create(keep_right, 0, &op);
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  has_no_scratch = rank == kShortRank;
  if (nonblocking) {
    code = MPI_Iscan(MPI_IN_PLACE, element, 1, huge, op, WORLD, &request);
    if (code == MPI_SUCCESS) code = MPI_Wait(&request, MPI_STATUS_IGNORE);
  } else {
    code = MPI_Scan(MPI_IN_PLACE, element, 1, huge, op, WORLD);
  }
  if (text_has(code, "out of memory")) puts("was told");
}

/* Fails each allocation of a collective write in turn, either alone or with all that follow. Ranks
   that are out of step then fail in the second write or the close, or wait for ever. */
static void writes(int nonblocking, const char* two_phase, int* mallocs_allowed) {
  int values[4] = {0};
  MPI_Info hints;
  MPI_Info_create(&hints);
  MPI_Info_set(hints, "romio_cb_write", two_phase);
  for (int allowed = 0, has_spare = 0; !has_spare; ++allowed) {
    MPI_File file;
    MPI_Request request;
    const MPI_Offset place = rank * sizeof values;
    CHECK(MPI_File_open(WORLD, "out", MPI_MODE_CREATE | MPI_MODE_RDWR, hints, &file) ==
          MPI_SUCCESS);
    /* Channels are made on first use, and are not what is tested here. */
    MPI_Alltoall(MPI_IN_PLACE, 1, MPI_INT, values, 1, MPI_INT, WORLD);
    for (int root = 0; root < size; ++root) MPI_Bcast(values, 1, MPI_INT, root, WORLD);
    if (rank == kShortRank) *mallocs_allowed = allowed;
    int code = nonblocking
                   ? MPI_File_iwrite_at_all(file, place, values, 4, MPI_INT, &request)
                   : MPI_File_write_at_all(file, place, values, 4, MPI_INT, MPI_STATUS_IGNORE);
    has_spare = *mallocs_allowed > 0;
    *mallocs_allowed = -1;
    if (nonblocking && code == MPI_SUCCESS) code = MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (text_has(code, "ran out of memory")) {
      puts("was told");
      return;
    }
    CHECK(code == MPI_SUCCESS || class_of(code) == MPI_ERR_NO_MEM);
    CHECK(MPI_File_write_at_all(file, place, values, 4, MPI_INT, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    int code_of_short_rank = class_of(code);
    MPI_Bcast(&code_of_short_rank, 1, MPI_INT, kShortRank, WORLD);
    CHECK_CLASS(code_of_short_rank, code);
    MPI_Bcast(&has_spare, 1, MPI_INT, kShortRank, WORLD);
    CHECK(MPI_File_close(&file) == MPI_SUCCESS);
  }
  MPI_Info_free(&hints);
}

static MPI_File open_out(const char* name) {
  MPI_File file;
  CHECK(MPI_File_open(WORLD, name, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file) ==
        MPI_SUCCESS);
  return file;
}

/* One allocation of the call fails, or none if it needs fewer. The job then fails, or the call has
   the same result on all ranks and leaves them in step. */
static void changes_file(const char* call, int short_rank, int allowed) {
  MPI_File file = open_out("out"), other = MPI_FILE_NULL;
  MPI_Win window = MPI_WIN_NULL;
  void* base;
  MPI_Info hints;
  MPI_Info_create(&hints);
  MPI_Info_set(hints, "cb_nodes", "2");
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  int code = MPI_ERR_ARG;
  const int lasts = strcmp(call, "set_atomicity-lasting") == 0;
  int* const counter = lasts ? &mallocs_before_none_is_left : &mallocs_before_failure;
  if (rank == short_rank) *counter = allowed;
  if (strcmp(call, "open") == 0) code = MPI_File_open(WORLD, "out", MPI_MODE_RDWR, hints, &other);
  if (strcmp(call, "set_info") == 0) code = MPI_File_set_info(file, hints);
  if (strcmp(call, "set_atomicity") == 0 || lasts) code = MPI_File_set_atomicity(file, 1);
  if (strcmp(call, "window") == 0) code = MPI_Win_allocate(8, 1, hints, WORLD, &base, &window);
  const int needs_no_more = *counter >= lasts;
  *counter = -1;
  if (needs_no_more) puts("needs no more");
  MPI_Info_free(&hints);
  int code_of_short_rank = class_of(code);
  if (text_has(MPI_Bcast(&code_of_short_rank, 1, MPI_INT, short_rank, WORLD),
               "ran out of memory") ||
      text_has(MPI_Barrier(WORLD), "ran out of memory")) {
    puts("was told");
    return;
  }
  CHECK(code == MPI_SUCCESS || class_of(code) == MPI_ERR_NO_MEM);
  CHECK_CLASS(code_of_short_rank, code);
  CHECK(MPI_File_set_atomicity(file, 1) == MPI_SUCCESS);
  CHECK(window == MPI_WIN_NULL || MPI_Win_free(&window) == MPI_SUCCESS);
  CHECK(other == MPI_FILE_NULL || MPI_File_close(&other) == MPI_SUCCESS);
  CHECK(MPI_File_close(&file) == MPI_SUCCESS);
}

static void first_file_call(int is_delete) {
  MPI_File file = MPI_FILE_NULL;
  mallocs_before_none_is_left = 0;
  const int code = is_delete ? MPI_File_delete("out", MPI_INFO_NULL) : MPI_File_sync(file);
  mallocs_before_none_is_left = -1;
  CHECK(code != MPI_SUCCESS);
}

static void accumulates_once(void) {
  const long one = 1;
  long* sum;
  MPI_Win window;
  MPI_Request request;
  MPI_Win_allocate(sizeof *sum, 1, MPI_INFO_NULL, MPI_COMM_SELF, &sum, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  *sum = 0;
  MPI_Win_lock_all(0, window);
  int code = MPI_ERR_NO_MEM;
  for (int allowed = 0; class_of(code) == MPI_ERR_NO_MEM; ++allowed) {
    mallocs_before_none_is_left = allowed;
    code = MPI_Raccumulate(&one, 1, MPI_LONG, 0, 0, 1, MPI_LONG, MPI_SUM, window, &request);
    mallocs_before_none_is_left = -1;
    CHECK(allowed > 0 || code != MPI_SUCCESS);
  }
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Win_unlock_all(window);
  CHECK(*sum == 1);
  MPI_Win_free(&window);
}

/* Rank 0 fails, and the short rank has no memory for the text that says so. */
static void hears_of_failure(void) {
  MPI_File file = open_out("out");
  const int value = 0;
  CHECK(MPI_File_read_ordered(file, NULL, 0, MPI_INT, MPI_STATUS_IGNORE) == MPI_SUCCESS);
  MPI_Alltoall(MPI_IN_PLACE, 1, MPI_INT, (int[4]){0}, 1, MPI_INT, WORLD); /* makes the channels */
  if (rank <= kShortRank) mallocs_before_none_is_left = 0;
  const int code =
      MPI_File_write_ordered(file, &value, rank != kShortRank, MPI_INT, MPI_STATUS_IGNORE);
  mallocs_before_none_is_left = -1;
  CHECK_CLASS(MPI_ERR_NO_MEM, code);
  CHECK(MPI_File_write_ordered(file, &value, 1, MPI_INT, MPI_STATUS_IGNORE) == MPI_SUCCESS);
  MPI_Offset position;
  CHECK(MPI_File_get_position_shared(file, &position) == MPI_SUCCESS);
  CHECK(position == size * (MPI_Offset)sizeof value);
  CHECK(MPI_File_close(&file) == MPI_SUCCESS);
}

/* A rank that has sent a few messages to another machine gets a lane. */
static int first_lanes(int loads_openssl, int* before_failure, int allowed) {
  if (loads_openssl) dlopen("libcrypto.so.3", RTLD_NOW);
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(WORLD, &rank);
  if (rank == kShortRank) *before_failure = allowed;
  for (int round = 0; round < 100; ++round) {
    MPI_Alltoall(MPI_IN_PLACE, 1, MPI_INT, (int[4]){0}, 1, MPI_INT, WORLD);
  }
  *before_failure = -1;
  return MPI_Finalize() != MPI_SUCCESS;
}

int main(int argc, char** argv) {
  if (argc == 3 && strncmp(argv[1], "lanes", 5) == 0) {
    int* const counter =
        strstr(argv[1], "calloc") ? &callocs_before_failure : &mallocs_before_failure;
    return first_lanes(strstr(argv[1], "with-openssl") != NULL, counter, atoi(argv[2]));
  }
  start_test(MPI_THREAD_SINGLE);
  CHECK(argc >= 2 && size == 4);
  if (argc == 4) changes_file(argv[1], atoi(argv[2]), atoi(argv[3]));
  if (strncmp(argv[1], "first-", 6) == 0) first_file_call(strcmp(argv[1], "first-delete") == 0);
  if (strcmp(argv[1], "accumulate") == 0) accumulates_once();
  if (strcmp(argv[1], "hears") == 0) hears_of_failure();
  if (strcmp(argv[1], "long") == 0) long_ones();
  if (strncmp(argv[1], "repeated", 8) == 0) repeated(argv[1][8] != '\0');
  if (strcmp(argv[1], "blocking") == 0) blocking_repeated();
  if (strcmp(argv[1], "full-heap") == 0) full_heap();
  if (strcmp(argv[1], "started-again") == 0) started_again();
  if (strcmp(argv[1], "fatal") == 0) fatal_refusal();
  if (strcmp(argv[1], "skipped") == 0) skipped();
  if (strcmp(argv[1], "skipped-constructor") == 0) skipped_constructor();
  if (strncmp(argv[1], "beyond", 6) == 0) beyond_the_reserve(argv[1][6] != '\0');
  if (strcmp(argv[1], "write") == 0) writes(0, "disable", &mallocs_before_none_is_left);
  if (strcmp(argv[1], "iwrite") == 0) writes(1, "disable", &mallocs_before_failure);
  if (strcmp(argv[1], "iwrite-lasting") == 0) writes(1, "disable", &mallocs_before_none_is_left);
  if (strcmp(argv[1], "two-phase") == 0) writes(0, "enable", &mallocs_before_failure);
  return MPI_Finalize() != MPI_SUCCESS;
}
