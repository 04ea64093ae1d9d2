# As a container's first process, `sluice run` missed SIGTERM and Ctrl-C during the join

**Found by.** A tester of the operator's tools, on the running system.

**How it showed.** `sluice run --join` had process id 1, and was waiting for another machine. The signal did nothing. When that machine came, the cancelled job ran to its end and exited with 0. It is the same at `1c29f27`.

**Cause.** Until the join is over, these signals have their default action, which the kernel does not take for the first process of a PID namespace.

**Fix.** That process has a handler, which exits with 128 plus the signal (`launch/process/signals.h`). After the join the signals are blocked and read as before.

**Test.** `test_the_first_process_of_a_container_can_be_interrupted_in_the_join` in `tests/launch/signals/test_signals.py`.

**Cost.** None.

**What failed on the way.** Nothing.

**Review.** As process 1, machine 0 and a guest each ended in the join at SIGTERM, SIGINT and SIGHUP, with the right code. SIGUSR1 did not end them, nor did SIGHUP under `nohup` end machine 0.
After the join, SIGTERM still gave a checkpoint on one machine, on local nodes and on two that had joined. A rank inherited no blocked or ignored signal.
