"""srun stops listening when its last task has exited, so one wrapper is watched from the start."""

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


class Keeper(hosted.Hosted, slurm.SlurmTest):
    wrapped = hosted.Ending.wrapped
    assert_fails = hosted.Ending.assert_fails

    def test_a_wrapper_cannot_hide_the_crash_of_the_only_rank(self):
        self.assert_fails(self.wrapped("a", "PROGRAM crash; true"))

    def test_nor_can_one_that_has_threads(self):
        wrapper = (f"exec {sys.executable} -c 'import os, threading as t; "
                   "t.Thread(target=t.Event().wait, daemon=True).start(); os.system(\"PROGRAM MODE\"); os._exit(0)'")
        self.assert_sums([self.wrapped("a", wrapper.replace("MODE", "sum"))], 1)
        run = self.wrapped("a", wrapper.replace("MODE", "until never"))
        rank = run.wait_ready(1)[0][0]
        agents = self.agents().values()
        processes.send_signal(agents, signal.SIGSTOP)
        os.kill(rank, signal.SIGKILL)
        time.sleep(1)
        processes.send_signal(agents, signal.SIGCONT)
        self.assert_fails(run)

    def test_not_even_if_the_agents_are_late_and_all_ranks_die(self):
        run = self.wrapped("ab", "PROGRAM until never; true")
        ranks = [pid for pid, _ in run.wait_ready(2).values()]
        agents = self.agents().values()
        processes.send_signal(agents, signal.SIGSTOP)
        processes.send_signal(ranks, signal.SIGKILL)
        time.sleep(1)
        processes.send_signal(agents, signal.SIGCONT)
        self.assert_fails(run)

    def test_nor_the_death_of_the_only_agent(self):
        for name, last in (("silent", "true"), ("honest", "exit 5")):
            with self.subTest(name):
                run = self.wrapped("a", f"PROGRAM until never; touch {name}; {last}", SLUICE_GRACE="8")
                run.wait_ready(1)
                os.kill(self.agents()[0], signal.SIGKILL)
                self.assert_one_line(run, "the agent of machine 0 has died")
                self.assertTrue((self.directory / name).exists())
        self.assertEqual(run.code, 5)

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

    def test_but_it_is_held_when_it_has_gone_back_to_waiting(self):
        run = self.launch("a", "bash", "-c", f"echo wrapper $$; {subject()} until never & sleep 2; touch woke; wait; true",
                          env={**hosted.LIBRARY, "SLUICE_GRACE": "2"})
        rank = run.wait_ready(1)[0][0]
        wrapper = int(run.lines("wrapper ")[0].split()[1])
        wait_until((self.directory / "woke").exists, "its other child")
        time.sleep(0.2)
        wait_until(lambda: processes.status(wrapper)["TracerPid"] != "0", "the trap")
        agents = self.agents().values()
        processes.send_signal(agents, signal.SIGSTOP)
        os.kill(rank, signal.SIGKILL)
        time.sleep(1)
        processes.send_signal(agents, signal.SIGCONT)
        self.assert_fails(run)

    def test_the_agent_holds_the_wrapper_if_the_keeper_has_been_killed(self):
        run = self.wrapped("a", "PROGRAM until never; sleep 2; true")
        rank = run.wait_ready(1)[0][0]
        keepers = [pid for pid, name in self.processes().items() if name == "sluice-keeper"]
        processes.send_signal(keepers, signal.SIGKILL)
        wait_until(lambda: "sluice-keeper" not in self.processes().values(), "its end")
        os.kill(rank, signal.SIGKILL)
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
