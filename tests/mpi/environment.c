/* Starting and ending, attributes, names and info objects. */
#include "check.h"

static char deleted[16];

/* It communicates, as libraries' delete functions do. */
static int note_deletion(MPI_Comm comm, int key, void* value, void* state) {
  (void)comm, (void)key, (void)state;
  strcat(deleted, value);
  return MPI_Barrier(WORLD);
}

static const char* attribute(MPI_Comm comm, int key) {
  char* value = NULL;
  int flag;
  MPI_Comm_get_attr(comm, key, &value, &flag);
  return flag ? value : "none";
}

static void attributes_are_copied_and_deleted(void) {
  int copied, not_copied;
  MPI_Comm first, second;
  MPI_Comm_create_keyval(MPI_COMM_DUP_FN, note_deletion, &copied, NULL);
  MPI_Keyval_create(MPI_NULL_COPY_FN, note_deletion, &not_copied, NULL);
  MPI_Comm_dup(WORLD, &first);
  MPI_Comm_set_attr(first, copied, "a");
  MPI_Comm_set_attr(first, copied, "b");
  MPI_Attr_put(first, not_copied, "c");
  MPI_Comm_dup(first, &second);
  CHECK(*attribute(second, copied) == 'b' && *attribute(second, not_copied) == 'n');
  MPI_Comm_delete_attr(first, copied);
  MPI_Comm_free_keyval(&copied), MPI_Keyval_free(&not_copied);
  MPI_Comm_free(&first), MPI_Comm_free(&second);
  CHECK(copied == MPI_KEYVAL_INVALID && strcmp(deleted, "abcb") == 0);
}

static void datatypes_have_attributes_too(void) {
  int key, flag = 0;
  char* value;
  MPI_Datatype type, copy;
  deleted[0] = '\0';
  MPI_Type_create_keyval(MPI_TYPE_DUP_FN, note_deletion, &key, NULL);
  MPI_Type_contiguous(2, MPI_INT, &type);
  MPI_Type_set_attr(type, key, "t");
  MPI_Type_dup(type, &copy);
  MPI_Type_get_attr(copy, key, &value, &flag);
  MPI_Type_free(&copy), MPI_Type_free(&type), MPI_Type_free_keyval(&key);
  CHECK(flag && *value == 't' && strcmp(deleted, "tt") == 0);
}

static void the_largest_tag_works(void) {
  int *largest, flag = 0, value = rank;
  MPI_Status status;
  MPI_Comm_get_attr(WORLD, MPI_TAG_UB, &largest, &flag);
  CHECK(flag && *largest >= 32767);
  MPI_Sendrecv_replace(&value, 1, MPI_INT, right, *largest, left, MPI_ANY_TAG, WORLD, &status);
  CHECK(value == left && status.MPI_TAG == *largest);
}

static void info_objects_keep_their_keys(void) {
  MPI_Info info, copy;
  char text[MPI_MAX_INFO_KEY + 1];
  int flag, number = 3;
  MPI_Info_create(&info);
  MPI_Info_set(info, "depth", "1"), MPI_Info_set(info, "rock", "granite");
  MPI_Info_set(info, "depth", "2");
  MPI_Info_dup(info, &copy);
  MPI_Info_delete(info, "rock");
  MPI_Info_get_valuelen(info, "rock", &number, &flag);
  CHECK(!flag);
  MPI_Info_get_string(copy, "rock", &number, text, &flag);
  CHECK(flag && number == 8 && strcmp(text, "gr") == 0);
  MPI_Info_get(copy, "depth", 5, text, &flag);
  MPI_Info_get_nkeys(copy, &number);
  CHECK(flag && strcmp(text, "2") == 0 && number == 2);
  MPI_Info_get_nthkey(info, 0, text);
  CHECK(strcmp(text, "depth") == 0);
  MPI_Info_free(&info), MPI_Info_free(&copy);
}

static void the_process_knows_its_surroundings(void) {
  char name[MPI_MAX_PROCESSOR_NAME];
  int number;
  void* memory = NULL;
  const double before = MPI_Wtime();
  MPI_Get_processor_name(name, &number);
  CHECK(number > 0 && number == (int)strlen(name));
  MPI_Comm_get_name(WORLD, name, &number);
  CHECK(strcmp(name, "MPI_COMM_WORLD") == 0);
  MPI_Is_thread_main(&number);
  MPI_Alloc_mem(1000, MPI_INFO_NULL, &memory);
  memset(memory, 0, 1000);
  MPI_Free_mem(memory);
  CHECK(number && MPI_Wtick() > 0 && MPI_Wtime() >= before);
}

/* A profiling tool's wrapper sees the program's calls, and not the library's own. */
static int gathers_seen;
int MPI_Allgather(const void* out, int out_count, MPI_Datatype out_type, void* in, int in_count,
                  MPI_Datatype in_type, MPI_Comm comm) {
  ++gathers_seen;
  return PMPI_Allgather(out, out_count, out_type, in, in_count, in_type, comm);
}

static void functions_can_be_profiled(void) {
  MPI_Comm alone;
  int gathered = -1;
  MPI_Comm_split(WORLD, rank, 0, &alone);
  MPI_Allgather(&rank, 1, MPI_INT, &gathered, 1, MPI_INT, alone);
  MPI_Comm_free(&alone);
  CHECK(gathered == rank && gathers_seen == 1);
}

static void info_from_the_environment_is_a_copy(void) {
  MPI_Info info;
  int keys = -1, expected;
  MPI_Info_create_env(0, NULL, &info);
  MPI_Info_get_nkeys(MPI_INFO_ENV, &expected);
  MPI_Info_set(info, "own", "key");
  MPI_Info_get_nkeys(info, &keys);
  CHECK(info != MPI_INFO_ENV && keys == expected + 1);
  MPI_Info_free(&info);
}

int main(void) {
  int initialized, finalized, keys[2];
  MPI_Initialized(&initialized);
  CHECK(!initialized);
  start_test(MPI_THREAD_SINGLE);
  RUN(info_from_the_environment_is_a_copy);
  RUN(attributes_are_copied_and_deleted);
  RUN(datatypes_have_attributes_too);
  RUN(the_largest_tag_works);
  RUN(info_objects_keep_their_keys);
  RUN(the_process_knows_its_surroundings);
  RUN(functions_can_be_profiled);

  deleted[0] = '\0';
  for (int i = 0; i < 2; ++i) {
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, note_deletion, &keys[i], NULL);
    MPI_Comm_set_attr(MPI_COMM_SELF, keys[i], i == 0 ? "1" : "2");
    MPI_Comm_free_keyval(&keys[i]);
  }
  MPI_Finalize();
  MPI_Initialized(&initialized), MPI_Finalized(&finalized);
  CHECK(initialized && finalized && strcmp(deleted, "21") == 0);
  return 0;
}
