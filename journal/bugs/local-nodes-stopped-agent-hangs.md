# The launcher of `--local-nodes` waited for ever on a stopped agent

**How it showed.** With `--local-nodes 1`, the ranks gave their stopped agent up and exited, but `sluice run` stayed.

**Cause.** The launcher relied on another machine to notice.

**Fix.** It watches for stopped children. 5 s after the silence limit, which leaves other machines the first word, it
fails the job and kills the agent. It now prints the cause with one machine too, and the ranks do not.

**Test.** `test_the_launcher_notices_where_no_other_machine_can` in `tests/launch/failures/test_stopped.py`.

**Cost.** None. An agent that a debugger holds is not reported to its parent, so with no other machine the launcher
waits until the debugger lets go.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. With `--silence-limit
off`, a job whose only agent was stopped for 17 s went on and succeeded.
