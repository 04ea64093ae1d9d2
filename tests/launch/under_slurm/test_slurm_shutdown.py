"""SIGTERM under srun: a node's shutdown is no success, and the user's stop is."""

import signal

import hosted
import network
import processes
import slurm
from harness import wait_until
from job_test import BUILD


class Shutdown(hosted.Hosted, slurm.SlurmTest):
    def start_job(self, hosts, script='exec "$0" saves'):
        run = self.launch(hosts, "sh", "-c", script, BUILD / "tests/stoppable",
                          env={"SLUICE_REPORT": "report.json", "SLUICE_GRACE": "5"})
        wait_until(lambda: len(run.lines("ready")) == len(hosts), "the ranks")
        return run

    def shut_down(self, machine):
        """Of a job with one rank on each. The agent comes first, lest the job be over by then."""
        agent = self.agents()[machine]
        ranks = [pid for pid, name in self.processes().items() if name == "stoppable"
                 and processes.environment(pid)["SLURM_PROCID"] == str(machine)]
        processes.send_signal([agent, *ranks], signal.SIGTERM)
        wait_until(lambda: not self.processes(), "the job to end")

    def test_a_nodes_shutdown_gives_75_after_the_checkpoint(self):
        for hosts, machine in ("abc", 0), ("abc", 1), ("a", 0):
            with self.subTest(hosts=hosts, machine=machine):
                run = self.start_job(hosts)
                self.shut_down(machine)
                self.assertEqual(run.code, 75, run.err)
                self.assertEqual(len(run.lines("saved")), len(hosts))
                self.assert_one_line(run, f"machine {machine}", "is shutting down")
                self.assertEqual([lost["machine"] for lost in self.report()["lost_machines"]],
                                 [machine])

    def test_a_wrapper_cannot_hide_a_nodes_shutdown(self):
        run = self.start_job("ab", '"$0" saves | cat')
        self.shut_down(1)
        self.assertNotEqual(run.code, 0, run.err)
        self.assertEqual(len(run.lines("saved")), 2)

    def test_a_task_that_saves_after_finalize_is_not_killed_for_anothers_shutdown(self):
        script = '[ $SLURM_PROCID = 0 ] || exec "$0" saves; "$0" saves; sleep 2; touch late; exit 1'
        run = self.start_job("ab", script)
        self.shut_down(1)
        self.assertTrue((self.directory / "late").exists(), run.err)

    def test_a_sigterm_from_slurm_gives_143_and_blames_no_machine(self):
        for hosts in "abc", "a":
            with self.subTest(hosts):
                run = self.start_job(hosts)
                network.run("scancel", "--partition=all", "--signal=TERM")
                self.assertEqual(run.code, 143, run.err)
                self.assertEqual((run.err.count("sluice:"), run.err.count("asked to stop")), (1, 1))
                self.assertEqual(self.report()["lost_machines"], [])
                self.assertEqual(len(run.lines("saved")), len(hosts))


class ShutdownUnderPmix(Shutdown):
    PROTOCOL = "pmix"
