# The auditor took a program out of Valgrind

**Found by.** A tester who tried to break the fix of [recipe-breaks-large-static-tls](recipe-breaks-large-static-tls.md).

**How it showed.** Under the recipe for other launchers, `valgrind ./prog` ran a program whose library had 1,100 bytes of static thread-local storage. Valgrind printed its banner, and the program then ran
unchecked and exited with 0.

**Cause.** The auditor started the program again, and Valgrind does not follow an `exec`.

**Fix.** It does so only if that program is the file that the kernel runs. Under such a tool the program loads if it fits into the loader's reserve, and otherwise fails with the loader's error.

**Test.** `test_the_recipe_takes_no_program_out_of_valgrind` in `tests/launch/options/test_other_mpi.py`.

**Cost.** Under Valgrind, a program that needs more room needs `GLIBC_TUNABLES` set by hand.

**Review.** The test was run, and the code read. No other tool was tried.
