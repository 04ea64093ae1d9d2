# A static link took the system's MPICH, and Slurm's option for `srun` was given to ssh

**Found by.** An independent tester of the fixes for [programs that ran on MPICH](mpicc-program-runs-on-mpich.md) and for other MPIs' variables.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With `-static` or `-Wl,-Bstatic -lmpich`, our `mpicc` linked MPICH. Given MPICH's own libraries too, the program was built and ran | We had no `libmpich.a`, so the linker went on to the system's. The check's weak reference takes nothing out of an archive | Our `libmpich.a` is a linker script that fails with the cure | `mpi.Wrappers` |
| With `I_MPI_HYDRA_BOOTSTRAP=ssh` and Slurm's variables, ssh printed its usage, and a job that 0.2.0 ran did not start | Slurm puts `--external-launcher` into the variable for options. We dropped it only if the method was still Slurm | It is always dropped | `launch.ssh.Starting.slurms_option_for_srun_is_not_given_to_ssh` |

**The same mistakes elsewhere.** The script also serves `mpicxx`, `mpifort` and pkg-config. lld ignores its message, and fails for lack of `MPI_Init`. MPICH's variables go through the same line as Intel's.
