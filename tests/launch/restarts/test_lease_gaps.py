"""Old ranks do not run beside new ones, and no request for a checkpoint is lost."""
# Each test runs by itself.

import contextlib
import os
import signal
import sys
import time
from pathlib import Path

import network
import processes
import ssh_hosts
from harness import LaunchTest, subject, wait_until
from job_test import SLUICE
from open_bug import open_bug
from restarts.test_kept_signals import CHECKPOINTS, JOB, checkpoints_after_restart
from restarts.test_leases import WRITER, wait_for_restart, wait_for_writers
from restarts.test_reruns import is_alive

OVERLAP = "an old rank runs beside the new ones"
LOST = "the signal is lost"
# A writer in a session of its own, without descriptors, that starts no program.
DAEMON = """import os, time
if os.environ["SLUICE_ATTEMPT"] == "0" and os.fork() == 0:
    os.setsid()
    os.closerange(0, 1000)
    while True:
        with open("log", "a") as log:
            print(0, file=log)
        time.sleep(0.1)
print("ready 0", os.getpid(), os.getppid(), flush=True)
time.sleep(1000)"""
# It leaves the rank's group when it is told to.
DESERTER = """import os, time
if os.fork() == 0:
    print("ready 0", os.getpid(), os.getppid(), flush=True)
    while not os.path.exists("leave"):
        time.sleep(0.01)
    os.setsid()
time.sleep(1000)"""


def wait_for_sign(test):
    return wait_until(lambda: list(test.directory.glob(".sluice-orphans-*/*")), "the sign")[0]


def stop(pid):
    processes.send_signal([pid], signal.SIGSTOP)
    wait_until(lambda: processes.status(pid)["State"][0] == "T", "the stop")


def files_of(pid):
    files = []
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            files.append(link.readlink())
    return files


class OverSsh(ssh_hosts.SshTest):
    def tearDown(self):
        self.kill_what_is_left()
        super().tearDown()

    def test_a_rerun_waits_for_old_ranks_on_another_host(self):
        job = ("-n", 1, subject(), "until", "never")
        old = self.start("--hosts", network.address(0), *job)
        rank = old.wait_ready(1)[0][0]
        old.process.kill()
        wait_for_sign(self)
        new = self.start("--hosts", network.address(1), *job)
        new.wait_ready(1)
        self.assertFalse(rank.is_still_its_own(), OVERLAP)
        wait_until(lambda: not list(self.directory.glob(".sluice-orphans-*")), "the sign to go")
        (self.directory / "never").touch()
        self.assertEqual((new.code, list(self.directory.glob(".sluice*"))), (0, []))

    def test_a_sign_whose_holder_was_killed_as_it_made_it_holds_nothing_back(self):
        job = ("-n", 1, "--grace", 600, subject(), "until", "never")
        old = self.start("--hosts", network.address(0), *job)
        old.wait_ready(1)
        old.process.send_signal(signal.SIGSTOP)
        sign = wait_for_sign(self)
        processes.send_signal(self.processes(), signal.SIGSTOP)
        self.kill_what_is_left()
        for file in sign, *self.directory.glob(".sluice-fronts-*/*"):
            file.write_bytes(b"")
        self.start(*job).wait_ready(1)

    def test_a_rerun_without_a_front_waits_for_ranks_whose_front_has_fallen_silent(self):
        job = ("-n", 1, subject(), "until", "never")
        old = self.start("--hosts", network.address(0), *job)
        rank = old.wait_ready(1)[0][0]
        old.process.send_signal(signal.SIGSTOP)
        wait_for_sign(self)
        new = self.start(*job)
        wait_until(lambda: "the start waits for the ranks" in new.err, "the line")
        self.assertEqual(new.out, "", OVERLAP)
        processes.send_signal([rank], signal.SIGKILL)
        new.wait_ready(1)

    def test_a_job_without_its_front_does_not_fail_one_with_other_arguments(self):
        old = self.start("--hosts", network.address(0), "-n", 1, subject(), "until", "never")
        old.wait_ready(1)
        old.process.send_signal(signal.SIGSTOP)
        wait_for_sign(self)
        new = self.start("-n", 1, "--grace", 0, subject(), "sum")
        new.process.wait(120)
        self.assert_late_sums([new], 1)

    def test_a_signal_that_meets_a_stopped_agent_is_kept(self):
        run = self.spread(*JOB, subject(), "checkpoint")
        stop(run.wait_ready(2)[1][1])
        run.process.send_signal(signal.SIGUSR1)
        self.assertEqual(checkpoints_after_restart(self, [run]), CHECKPOINTS, LOST)

    def test_a_signal_that_meets_a_stopped_rank_is_kept(self):
        run = self.spread(*JOB, subject(), "checkpoint")
        stop(run.wait_ready(2)[1][0])
        run.process.send_signal(signal.SIGUSR1)
        self.assertEqual(checkpoints_after_restart(self, [run]), CHECKPOINTS, LOST)

    def test_no_process_of_a_frozen_rank_outlives_the_lease_though_its_tether_is_closed(self):
        run = self.spread("-n", 1, "--restarts", 1, "--spares", 2, "bash", "-c",
                          'tether=${SLUICE_TETHER%%:*}; [ "$tether" ] && exec {tether}<&-; '
                          'sh -c "$1" & exec "$0" until never', subject(), WRITER)
        self.assert_no_writer_outlives_the_lease(run)

    @open_bug("three-exceptions-to-the-lease", OVERLAP)
    def test_a_group_that_is_made_as_the_host_freezes_does_not_outlive_the_lease(self):
        run = self.spread("-n", 1, "--restarts", 1, "--spares", 2, sys.executable, "-c", DESERTER)
        deserter, rank = run.wait_ready(1)[0]
        processes.send_signal(set(self.processes_on(0)) - {deserter}, signal.SIGSTOP)
        (self.directory / "leave").touch()
        wait_until(lambda: os.getsid(deserter) == deserter, "the new group")
        stop(deserter)
        processes.wait_until(lambda: not is_alive(rank), 120, "the lease's end")
        self.assertFalse(is_alive(deserter), OVERLAP)

    def check_a_daemon(self):
        run = self.spread("-n", 1, "--restarts", 1, "--spares", 2, sys.executable, "-c", DAEMON)
        run.wait_ready(1)
        wait_until(lambda: "sluice-fuse" in self.processes_on(0).values(), "the fuse's name")
        ours = {name: pid for pid, name in self.processes_on(0).items()}
        fuse, keeper = ours["sluice-fuse"], ours["sluice-keeper"]
        pipe = wait_until(lambda: len(files := files_of(fuse)) == 1 and files[0], "the fuse")
        wait_until(lambda: files_of(keeper).count(pipe) >= 3, "the keeper's tethers")
        self.assert_no_writer_outlives_the_lease(run)

    def test_no_daemon_of_a_frozen_rank_outlives_the_lease(self):
        self.check_a_daemon()

    def test_no_daemon_of_a_frozen_rank_outlives_the_lease_if_the_kernel_seems_old(self):
        login = self.ssh_home / "ssh"
        login.write_text(login.read_text().replace(
            "exec ", 'for word; do shift; '
            'case $word in */sluice) set -- "$@" setarch --uname-2.6;; esac; '
            'set -- "$@" "$word"; done\nexec '))
        self.check_a_daemon()

    def assert_no_writer_outlives_the_lease(self, run):
        run.wait_ready(1)
        log = wait_for_writers(self, 1)
        self.freeze(0)
        processes.wait_until(lambda: len(run.lines("ready ")) == 2, 150, "the next attempt")
        written = log.read_text()
        processes.send_signal([pid for pid, name in self.processes_on(0).items()
                               if not name.startswith("sluice")], signal.SIGCONT)
        time.sleep(2)
        self.assertEqual(len(log.read_text()), len(written), OVERLAP)

    def refuse_and_terminate_a_keeper(self):
        keepers = [pid for pid, name in self.processes_on(1).items() if name == "sluice-keeper"]
        network.run("nft", "-f", "-", script=f"""table inet wall {{ chain input {{
            type filter hook input priority 0;
            ip saddr {network.address(1)} tcp dport 7000 reject with tcp reset; }}; }}""")
        processes.send_signal(keepers, signal.SIGTERM)

    def test_the_restart_waits_for_a_host_that_is_refused_as_it_shuts_down(self):
        run = self.spread("-n", 2, "--restarts", 1, "--spares", 1, "--grace", 100,
                          "--first-port", 7000, "sh", "-c",
                          '[ $PMI_RANK = 1 ] && exec "$0" stubborn; exec "$0" until never',
                          subject())
        rank = run.wait_ready(2)[1][0]
        self.network.cut([1], 300)
        self.refuse_and_terminate_a_keeper()
        wait_for_restart(run)
        time.sleep(2)
        self.assertFalse(rank.is_still_its_own(), OVERLAP)

    def test_a_job_is_restarted_after_sigterm_to_a_keeper_that_cannot_reach_the_front(self):
        run = self.spread(*JOB, "--first-port", 7000, "sh", "-c", WRITER)
        wait_for_writers(self, 2)
        self.refuse_and_terminate_a_keeper()
        self.assertEqual(run.process.wait(150), 0, f"there is no restart: {run.err}")


class UnderJoin(ssh_hosts.HostsTest):
    def tearDown(self):
        self.kill_what_is_left()
        super().tearDown()

    def start_ready_hosts(self, *program):
        runs = [self.start_node(host, 2, 7000, *JOB, *program, host=network.address(0),
                                under=self.network.on(host)) for host in (2, 1, 0)][::-1]
        for run in runs[:2]:
            run.wait_ready(1)
        return runs

    def test_a_rerun_waits_for_old_ranks_on_its_spare(self):
        old = self.start_command(*self.network.on(2), SLUICE, "run", "-n", 1, "--grace", 15,
                                 subject(), "stubborn")
        rank = old.wait_ready(1)[0][0]
        old.process.kill()
        wait_for_sign(self)
        self.start_ready_hosts(subject(), "until", "never")
        self.assertFalse(rank.is_still_its_own(), OVERLAP)

    def test_a_signal_that_meets_a_stopped_rank_is_kept_on_every_machine(self):
        runs = self.start_ready_hosts(subject(), "checkpoint")
        stop(runs[1].wait_ready(1)[1][0])
        for run in runs:
            run.process.send_signal(signal.SIGUSR1)
        self.assertEqual(checkpoints_after_restart(self, runs), CHECKPOINTS, LOST)

    def test_a_signal_at_the_moment_of_a_loss_is_kept(self):
        runs = self.start_ready_hosts(subject(), "checkpoint")
        time.sleep(3)
        self.freeze(1)
        for run in runs[0], runs[2]:
            run.process.send_signal(signal.SIGUSR1)
        self.power_off(1)
        self.assertEqual(checkpoints_after_restart(self, runs), CHECKPOINTS, LOST)


class OnOneHost(LaunchTest):
    def test_the_sign_of_a_host_that_has_lost_power_only_delays_a_rerun(self):
        old = self.start("-n", 1, "--grace", 100, subject(), "stubborn")
        old.wait_ready(1)
        old.process.kill()
        sign = wait_for_sign(self)
        self.kill_what_is_left()
        sign.parent.mkdir(exist_ok=True)
        sign.with_name("of-another-host").write_text("x")
        new = self.start("-n", 1, subject(), "sum")
        self.assert_late_sums([new], 1)
        self.assertIn("the start waits for the ranks", new.err)
        self.assertFalse(sign.parent.exists())

    def test_another_program_behind_the_same_runner_does_not_wait(self):
        old = self.start("-n", 1, "--grace", 100, "env", subject(), "stubborn")
        old.wait_ready(1)
        old.process.kill()
        wait_for_sign(self)
        try:
            self.assert_succeeds(self.start("-n", 1, "env", "true"))
        finally:
            self.kill_what_is_left()
