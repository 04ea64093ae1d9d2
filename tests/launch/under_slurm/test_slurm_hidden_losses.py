"""srun knows only its tasks' exit codes, and here no agent can tell it of the failure."""
# Each test runs by itself.

import signal

import hosted
import processes
import slurm
from harness import wait_until
from open_bug import open_bug


class Losses(hosted.Hosted, slurm.SlurmTest):
    wrapped = hosted.Ending.wrapped
    assert_fails = hosted.Ending.assert_fails

    def lose_all_agents(self, hosts, script, number):
        run = self.wrapped(hosts, script)
        run.wait_ready(len(hosts))
        agents = list(self.agents().values())
        processes.send_signal(agents, signal.SIGSTOP)
        processes.send_signal(agents, number)
        self.assert_fails(run)

    def test_a_filter_cannot_hide_the_death_of_all_agents(self):
        self.lose_all_agents("aabb", "PROGRAM until never | cat", signal.SIGKILL)

    def test_a_script_cannot_hide_that_the_only_agent_is_stopped_for_good(self):
        self.lose_all_agents("a", "PROGRAM until never; true", signal.SIGSTOP)

    def test_a_script_that_would_hide_its_agents_death_runs_its_last_commands(self):
        self.lose_all_agents("a", "PROGRAM until never; sleep 4; touch saved", signal.SIGKILL)
        self.assertTrue((self.directory / "saved").exists())

    def test_a_script_cannot_hide_the_only_ranks_death_from_a_slow_agent(self):
        run = self.wrapped("a", "PROGRAM until never; true")
        (rank, wrapper), agent = run.wait_ready(1)[0], self.agents()[0]
        processes.send_signal([agent], signal.SIGSTOP)
        processes.send_signal([rank], signal.SIGKILL)
        wait_until(lambda: not processes.status(wrapper), "the wrapper to end")
        wait_until(lambda: not self.processes(), "the job to end")
        self.assertNotEqual(run.code, 0, "a failed job succeeded")

    def test_a_script_cannot_hide_the_crash_of_a_rank_whose_child_lives_on(self):
        self.assert_fails(self.wrapped("a", "PROGRAM crash 500; true"))

    def test_scripts_cannot_hide_that_all_ranks_are_killed_and_still_run_their_last_commands(self):
        run = self.wrapped("aab", "PROGRAM until never; : > saved.$SLURM_PROCID")
        ranks = [rank for rank, _ in run.wait_ready(3).values()]
        processes.send_signal(list(self.agents().values()), signal.SIGSTOP)
        processes.send_signal(ranks, signal.SIGKILL)
        self.assert_fails(run)
        self.assertEqual(len(list(self.directory.glob("saved.*"))), 3)

    def test_the_wrapper_of_a_sound_job_is_never_stopped(self):
        self.assert_succeeds(self.wrapped("ab", "trap 'exit 9' CONT; PROGRAM sum; true"))

    @open_bug("all-ranks-vanish-with-0", "a failed job succeeded")
    def test_the_only_rank_cannot_hide_its_early_end_by_a_bare_system_call(self):
        run = self.job("a", "quit")
        run.process.wait(120)
        wait_until(lambda: not self.processes(), "the job to end")
        self.assertNotEqual(run.code, 0, "a failed job succeeded")

    @open_bug("hosted-early-crash-keeps-old-report", "the earlier report stays")
    def test_a_script_that_fails_before_its_program_leaves_no_earlier_report_of_success(self):
        self.assert_succeeds(self.job("a", "sum", SLUICE_REPORT="report.json"))
        self.assert_fails(self.wrapped("a", "false && PROGRAM sum", SLUICE_REPORT="report.json"))
        self.assertFalse((self.directory / "report.json").exists(), "the earlier report stays")
