"""srun stops listening when its last task has exited, so one wrapper is held, but only after a failure."""

import os
import shutil
import signal
import sys
import time
import unittest

import hosted
import processes
import slurm
from harness import subject, sums, wait_until


class Wrappers(hosted.Hosted, slurm.SlurmTest):
    wrapped = hosted.Ending.wrapped
    assert_fails = hosted.Ending.assert_fails

    def with_threads(self, mode):
        return self.wrapped("a", f"exec {sys.executable} -c 'import os, threading as t; "
                            "t.Thread(target=t.Event().wait, daemon=True).start(); "
                            f"os.system(\"PROGRAM {mode}\"); os._exit(0)'")

    def kill_the_only_agent(self, last_command):
        run = self.wrapped("a", f"PROGRAM until never; touch saved; {last_command}", SLUICE_GRACE="8")
        run.wait_ready(1)
        os.kill(self.agents()[0], signal.SIGKILL)
        self.assert_fails(run)
        self.assert_one_line(run, "the agent of machine 0 has died")
        self.assertTrue((self.directory / "saved").exists())
        return run

    def test_an_honest_wrapper_keeps_its_code_when_the_only_agent_dies(self):
        self.assertEqual(self.kill_the_only_agent("exit 5").code, 5)

    def test_a_wrapper_with_threads_can_succeed(self):
        self.assert_sums([self.with_threads("sum")], 1)

    @unittest.skipUnless(shutil.which("strace"), "it needs strace")
    def test_a_wrapper_that_traces_the_agent_is_not_traced_in_turn(self):
        self.assert_sums([self.wrapped("a", "exec strace -f -o /dev/null PROGRAM sum")], 1)
        self.assert_fails(self.wrapped("a", "exec strace -f -o /dev/null PROGRAM abort 7"))

    @unittest.skipUnless(shutil.which("strace"), "it needs strace")
    def test_nor_is_one_that_reads_what_our_tracer_prints(self):
        script = "while read line; do case $line in *sluice*) sleep 0; esac; done < <(strace -f PROGRAM sum 2>&1 > out)"
        self.assert_succeeds(self.launch("a", "bash", "-c", script.replace("PROGRAM", subject()), env=hosted.LIBRARY))
        self.assertEqual((self.directory / "out").read_text().splitlines(), sums(1))

    def test_the_wrapper_of_a_sound_job_is_not_traced_while_it_works(self):
        """The shell reads its own state, after a wait in which it may have been traced."""
        run = self.wrapped("a", "PROGRAM until stop & sh -c 'until [ -e go ]; do sleep 0.05; done'; "
                           "while read line; do echo $line; done < /proc/self/status; touch stop; wait")
        run.wait_ready(1)
        (self.directory / "go").touch()
        self.assert_sums([run], 1)
        self.assertEqual(run.lines("TracerPid"), ["TracerPid: 0"])

    def test_nor_while_it_waits_for_its_program(self):
        run = self.wrapped("a", 'PROGRAM system "grep TracerPid /proc/$$/status"; exit $?')
        self.assert_succeeds(run)
        self.assertEqual(run.out.split(), ["TracerPid:", "0"])

    def test_a_wrapper_may_pause_all_that_its_program_has_started(self):
        pause = "until [ -s paused ]; do sleep 0.05; done; sleep 1.5; kill -STOP $(cat paused); sleep 0.3"
        run = self.wrapped("a", f"PROGRAM until stop & sh -c '{pause}'; kill -CONT $(cat paused); touch stop; wait")
        run.wait_ready(1)
        (self.directory / "paused").write_text(" ".join(
            str(pid) for pid, name in self.processes().items() if name.startswith(("subject", "sluice-"))))
        self.assert_sums([run], 1)

    def test_a_wrapper_that_is_still_there_cannot_hide_the_crash_of_the_only_rank(self):
        run = self.wrapped("a", "PROGRAM until never; sleep 2; true")
        os.kill(run.wait_ready(1)[0][0], signal.SIGKILL)
        self.assert_fails(run)

    def test_the_wrapper_of_a_sound_job_gets_its_signals(self):
        run = self.wrapped("a", "trap 'touch stop' USR1; echo wrapper $$; PROGRAM until stop & "
                           "wait; wait")
        run.wait_ready(1)
        wrapper = int(run.lines("wrapper ")[0].split()[1])
        for number in signal.SIGSTOP, signal.SIGCONT, signal.SIGUSR1:
            os.kill(wrapper, number)
            time.sleep(0.1)
        self.assert_sums([run], 1)

    def test_a_process_that_has_got_the_id_of_an_ended_wrapper_is_left_alone(self):
        """Not of a machine's first task, whose id stays reserved for the process group of them all."""
        run = self.wrapped("abb", "PROGRAM until stop & [ $PMI_RANK = 2 ] || { wait; exit 0; }; "
                                  "echo wrapper $$; until [ -e go ]; do sleep 0.05; done")
        ranks = run.wait_ready(3)
        wrapper = int(processes.wait_until(lambda: run.lines("wrapper "), 30, "its id")[0].split()[1])
        (self.directory / "go").touch()
        processes.wait_until(lambda: not processes.status(wrapper), 30, "the wrapper to end")

        def has_job_ended():
            sleeper = processes.status(wrapper)
            self.assertEqual(sleeper["TracerPid"], "0")
            self.assertNotIn(sleeper["State"][0], "TZ")
            return run.process.poll() is not None and not self.processes()

        try:
            with processes.sleeper_with_id(wrapper):
                processes.send_signal([ranks[1][0]], signal.SIGKILL)
                processes.wait_until(has_job_ended, 90, "the job to end", every=0.01)
        finally:
            (self.directory / "stop").touch()
            processes.wait_until(lambda: not self.processes(), 90, "the job to end")
