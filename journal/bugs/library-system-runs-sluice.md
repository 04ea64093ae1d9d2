# `--library system` ran on Sluice in a shell that was set up for another launcher

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** With Sluice's folder in `LD_LIBRARY_PATH`, or its library in `LD_AUDIT`, a program that was built with MPICH ran on Sluice without a word. So a comparison of the two compared Sluice with itself.

**Cause.** The option only kept `sluice run` from adding that folder.

**Fix.** It also takes the two out of the ranks' variables, under whatever name they are given (`launch/process/program.cpp`). A program that our `mpicc` has built has no MPICH of its own, and still runs on Sluice's library.

**Test.** `test_nor_is_it_if_the_shell_is_set_up_for_another_launcher` in `tests/launch/options/test_system_library.py`, and the test after it.

**Cost.** If Sluice shares its folder with other libraries that the program finds only by `LD_LIBRARY_PATH`, the program does not start under this option.

**What failed on the way.** Nothing.

**Review.** The reproduction passes, and the two tests do under ASan too. MPICH ran with both variables set, on two nodes, with two programs, and with the folder named twice, by a relative path or by a link. Sluice still runs if
`LD_PRELOAD` names it, if the folder is that of another installation, or if a semicolon comes before it in the list. No documented recipe does that.
