/* A file system that misbehaves on demand, for the process that sets these variables.

   It stands in for the C library's functions in a program that is linked with it. So it needs
   neither root nor LD_PRELOAD, and works under the sanitizers. It alters only what is done to files
   under the working directory. */
#pragma once

#include <stdatomic.h>

typedef void (*FileHook)(int descriptor);
typedef void (*OpenHook)(const char* name);

typedef struct {
  _Atomic OpenHook before_open;
  /* It gives the errno of the sync, or 0. */
  int (*_Atomic sync_of_folder)(const char* name);

  atomic_int are_folders_unreadable;
  atomic_int syncs_of_everything; /* it counts them, and each reports another file's EDQUOT */

  /* These concern the program's files, and not the hidden ones. */
  _Atomic FileHook before_read, before_write;
  atomic_int is_full;       /* writes fail with ENOSPC */
  atomic_int failing_syncs; /* so many fail with EIO. Linux reports a lost write-back once */
  atomic_int has_no_fallocate;
  atomic_int has_no_extended_attributes;
  atomic_int is_forbidden; /* as after chmod 000, its attributes can be neither read nor set */
  /* As an NFS client does, it keeps writes until a lock, an unlock or a sync. Until then
     it also trusts the size that it saw at the last of those. For one file and one thread. */
  atomic_int caches;

  atomic_int failing_unlocks; /* so many fail with ENOLCK */
  atomic_int has_no_locks;    /* ENOSYS, as Lustre says if it is mounted without them */
  atomic_int refuses_locks;   /* EOPNOTSUPP */
  /* No other process sees them. Reads of hidden files are slow, so that ranks meet there. */
  atomic_int has_local_locks;
  /* Whatever the locks, it reads a hidden file from a copy until it is told to forget that, and
     writes the copy back at a sync. For one short file and one thread. */
  atomic_int caches_hidden_files;
  atomic_int has_no_room_for_hidden_files; /* they cannot grow */
  /* Unless it is 0, this write to them fails and all later ones, as on a full disk that copies. */
  atomic_int first_failing_hidden_write;
  /* Each of the program's files seems to be on an ext4 of its own, and all have one inode number.
   */
  atomic_int has_many_disks;
  atomic_int are_disks_clones; /* then the files agree in all that the kernel tells */
  atomic_int is_on_clone;      /* it opens all files in the folder "clone" instead */
  atomic_int inode_shift;      /* added to the inode numbers of all files */
  atomic_int counts_inodes;    /* as FUSE may, it numbers hidden files as it comes to know them */
  atomic_int kind;             /* what statfs says, unless it is 0 */
} Faults;
extern Faults faults;

/* As an NFS client does, it takes `name` for the file `stands_for` until `folder` is opened, or for
   ever if that is null. All are relative to the working directory. */
void remember_name(const char* name, const char* stands_for, const char* folder);

/* Call it first. It makes a folder that all ranks share, and enters it. */
void enter_faulty_folder(void);
