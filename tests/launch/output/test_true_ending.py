"""Neither a report nor a watch tells of an ending that the job did not have."""

# Each test runs by itself.

import os
import signal
import subprocess
import time

import hosted
import hydra
import network
import processes
import ssh_hosts
from harness import subject, wait_until
from job_test import SLUICE
from open_bug import open_bug

LIGHT_WORK = ("-n", 2, "--report", "report", "--grace", 1)


class OverSsh(ssh_hosts.SshTest):
    def watched_codes(self, *options, **streams):
        hosts = ",".join(map(network.address, range(2)))
        run = self.start("--hosts", hosts, "-n", 2, *options, subject(), "until", "stop", **streams)
        status = (*self.network.on(0), SLUICE, "status")
        wait_until(lambda: self.start_command(*status).code == 0, "the job")
        watch = self.start_command(*status, "--watch")
        wait_until(lambda: watch.out, "the watch to begin")
        (self.directory / "stop").touch()
        return run.code, watch.code

    def test_a_watch_on_a_host_hears_of_a_success(self):
        self.assertEqual(self.watched_codes(), (0, 0))

    def test_a_watch_on_a_host_hears_of_lost_output(self):
        with open("/dev/full", "w") as full:
            self.assertEqual(self.watched_codes(stdout=full), (1, 1))

    def test_a_watch_on_a_host_hears_of_a_report_that_could_not_be_written(self):
        self.assertEqual(self.watched_codes("--report", "/dev/full"), (1, 1))

    def test_the_keeper_of_a_killed_front_leaves_the_reruns_report(self):
        old = self.spread(*LIGHT_WORK, subject(), "until", "never")
        old.wait_ready(2)
        [keeper] = [pid for pid, name in self.processes_on(0).items() if name == "sluice-keeper"]
        os.kill(keeper, signal.SIGSTOP)
        os.kill(old.pid, signal.SIGKILL)
        self.assertEqual(self.spread(*LIGHT_WORK, subject(), "sum").code, 0)
        processes.send_signal([keeper], signal.SIGCONT)
        wait_until(lambda: not self.processes(), "the old job to end")
        self.assertEqual(self.report()["exit_code"], 0)

    def test_what_ranks_print_after_the_fronts_death_is_kept(self):
        script = f"trap '' TERM; exec {subject()} until stop"
        run = self.spread("-n", 2, "--grace", 600, "sh", "-c", script)
        run.wait_ready(2)
        os.kill(run.pid, signal.SIGTERM)
        wait_until(lambda: "SIGTERM" in run.err, "the signal")
        os.kill(run.pid, signal.SIGKILL)
        (self.directory / "stop").touch()
        wait_until(lambda: not self.processes(), "the job to end")
        saved = "".join(file.read_text() for file in self.directory.glob("sluice-*.out"))
        self.assertEqual(saved.count("rank "), 2, "the last lines are lost")

    def test_output_that_only_waits_for_a_slow_reader_is_saved_in_no_file(self):
        script = "seq 35000; touch done.$PMI_RANK"
        run = self.spread("-n", 2, "sh", "-c", script, stdout=subprocess.PIPE)
        wait_until(lambda: len(list(self.directory.glob("done.*"))) == 2, "the ranks")
        wait_until(lambda: "sluice-keeper" not in self.processes().values(), "the keepers to end")
        self.assertEqual(run.process.communicate()[0].count(b"\n"), 70000)
        self.assertEqual((run.code, list(self.directory.glob("sluice-*"))), (0, []), run.err)


class UnderJoin(ssh_hosts.HostsTest):
    def start_hosts(self, count, *arguments, port=7000):
        return [self.start_node(host, 2, port, *LIGHT_WORK, *arguments, host=network.address(0),
                                under=self.network.on(host)) for host in range(count)]

    def assert_success_stays(self, frozen, *numbers):
        self.assertEqual(self.report()["exit_code"], 0)
        for number in (*numbers, signal.SIGCONT):
            processes.send_signal(frozen, number)
        wait_until(lambda: not self.processes(), "the old machine to end")
        self.assertEqual(self.report()["exit_code"], 0)

    def test_a_frozen_machine_zero_that_is_terminated_leaves_the_spares_report(self):
        runs = self.start_hosts(3, "--restarts", 1, "--spares", 1, subject(), "until", "stop")
        for run in runs[:2]:
            run.wait_ready(1)
        time.sleep(1)
        frozen = self.freeze(0)
        (self.directory / "stop").touch()
        self.assertEqual([run.process.wait(150) for run in runs[1:]], [0, 0])
        self.assert_success_stays(frozen, signal.SIGTERM)

    def test_a_frozen_machine_zero_leaves_the_reruns_report(self):
        old = self.start_hosts(2, subject(), "until", "never")
        for run in old:
            run.wait_ready(1)
        frozen = self.freeze(0)
        self.assertEqual(old[1].code, 75)
        self.assert_late_sums(self.start_hosts(2, subject(), "sum", port=7100), 2)
        self.assert_success_stays(frozen)


class UnderAnotherLauncher(hydra.HydraTest):
    def fail_after_finalize(self):
        run = self.launch("aa", "sh", "-c", f"{subject()} until stop; exit 3",
                          env={**hosted.LIBRARY, "SLUICE_REPORT": "report"})
        run.wait_ready(2)
        return run

    def test_the_report_claims_no_exit_code(self):
        run = self.fail_after_finalize()
        (self.directory / "stop").touch()
        self.assertNotEqual(run.code, 0)
        summary = subprocess.check_output([SLUICE, "report", self.directory / "report"], text=True)
        self.assertNotIn("exit code", summary)
        self.assertIn("all ranks reached MPI_Finalize", summary)

    def test_a_watch_claims_no_success(self):
        run = self.fail_after_finalize()
        watch = self.start_command(SLUICE, "status", "--watch")
        wait_until(lambda: watch.out, "the watch to begin")
        (self.directory / "stop").touch()
        self.assertTrue(run.code)
        self.assertNotEqual(watch.code, 0)

    @open_bug("watch-fails-a-sound-hosted-job", "go by its exit code")
    def test_a_watch_of_a_sound_job_succeeds(self):
        run = self.launch("aa", subject(), "until", "stop", env=hosted.LIBRARY)
        run.wait_ready(2)
        watch = self.start_command(SLUICE, "status", "--watch")
        wait_until(lambda: watch.out, "the watch to begin")
        (self.directory / "stop").touch()
        self.assert_succeeds(run)
        self.assertEqual(watch.code, 0, watch.err)
