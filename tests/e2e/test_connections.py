"""Large messages between machines travel from rank to rank, and not through the agents."""

import json
import os
import signal
import subprocess
import time
import unittest.mock

import processes
from job_test import KIB, MIB, JobTest, sluice_run


# A ring of two machines is connected by one message each way, which may travel in chunks.
CONNECTING = 2 * MIB


class Connections(JobTest):
    def carried(self, scene, ranks=2, nodes=2):
        """The program checks every byte. Returns how many went through agents, and how many not."""
        report = self.run_job("e2e_connections", scene, ranks=ranks, nodes=nodes, seconds=60)
        self.assertEqual(report["bulk_bytes"]["libfabric"], 0)
        return report["bulk_bytes"]["agent"], report["bulk_bytes"]["tcp"]

    def assert_all_direct(self, scene, **shape):
        through_agents, direct = self.carried(scene, **shape)
        self.assertLessEqual(through_agents, CONNECTING)
        # The connecting messages consist of whole chunks, and nearly all later ones do not.
        self.assertEqual(through_agents % (64 * KIB), 0, "a later message went through the agents")
        self.assertGreater(direct, CONNECTING)

    def test_every_kind_of_buffer(self):
        self.assert_all_direct("buffers", ranks=4)

    def test_either_side_may_compute(self):
        through_agents, direct = self.carried("computing")
        self.assertEqual(through_agents + direct, CONNECTING + 60 * MIB)
        self.assertLessEqual(through_agents, CONNECTING)

    def test_halos_that_nobody_waits_for_wake_no_thread(self):
        self.assert_all_direct("undisturbed")

    def test_connections_are_bounded_and_follow_the_traffic(self):
        """Each rank hears 1 MiB from 28 peers, of which 26 fit, and later 1 + 16 MiB from
        another. The program counts all its sockets, so there must be no lanes among them."""
        self.enterContext(unittest.mock.patch.dict(os.environ, SLUICE_LANES="off"))
        through_agents, direct = self.carried("many-peers", ranks=30, nodes=30)
        self.assertEqual(through_agents + direct, 30 * 45 * MIB)
        self.assertLessEqual(through_agents, 30 * 29 * MIB)

    def allow_races_on_descriptors(self):
        """Such a scene replaces the library's descriptors on purpose, while its watcher waits on one."""
        rule = self.scratch / "suppressions"
        rule.write_text("race_top:epoll_wait\n")
        options = f"{os.environ.get('TSAN_OPTIONS', '')} suppressions={rule}"
        self.enterContext(unittest.mock.patch.dict(os.environ, TSAN_OPTIONS=options))

    def test_descriptors_closed_before_the_first_large_message(self):
        self.allow_races_on_descriptors()
        self.assert_all_direct("close-first")

    def test_descriptors_closed_in_the_middle_of_a_message(self):
        self.allow_races_on_descriptors()
        through_agents, direct = self.carried("close-midway")
        self.assertEqual(through_agents + direct, CONNECTING + 2 * (100 * MIB + 4 * 3_000_001))
        self.assertGreater(min(through_agents, direct), CONNECTING)

    def test_messages_from_an_exit_handler(self):
        self.assert_all_direct("at-exit")

    def test_messages_from_an_exit_handler_after_the_programs_openssl_has_cleaned_up(self):
        self.assert_all_direct("at-exit-with-openssl")

    def test_first_tag_while_the_programs_openssl_cleans_up(self):
        """The program has started OpenSSL before MPI_Init, or after it."""
        self.assert_all_direct("cleanup-of-early-openssl")
        self.assert_all_direct("cleanup-of-late-openssl")

    def test_children_get_no_sockets(self):
        self.assert_all_direct("children")

    def test_a_fault_in_the_buffer_reaches_the_programs_handler(self):
        self.assert_all_direct("handler")


class BesideARecovery(JobTest):
    """Rank 0 sends 200 MiB to rank 1, and rank 3 overflows rank 2. Nobody may be fenced."""

    def start(self, scene):
        self.job = subprocess.Popen(
            sluice_run("e2e_connections", scene, ranks=5, local_nodes=5, pool=64 * KIB,
                       recovery="strict", report="report.json"),
            cwd=self.scratch, stdin=subprocess.DEVNULL)
        return self.pid_in("ready"), self.pid_in("bystander")

    def pid_in(self, flag):
        processes.wait_until(lambda: any(self.scratch.glob(f"{flag}-*")), 60, flag)
        return int(next(self.scratch.glob(f"{flag}-*")).name.rpartition("-")[2])

    def is_raised(self, flag):
        return (self.scratch / flag).exists()

    def finish(self):
        self.assertEqual(self.job.wait(60), 0)
        report = json.loads((self.scratch / "report.json").read_text())
        self.assertGreater(report["recoveries"], 0)
        return report

    def test_nothing_is_sent_during_a_stop(self):
        """A frozen agent draws the stop out. Neither pull nor data needs an agent to travel."""
        _, agent = self.start("transfer")
        processes.send_signal([agent], signal.SIGSTOP)
        (self.scratch / "overflow").touch()
        time.sleep(1)
        (self.scratch / "receive").touch()
        time.sleep(3)
        self.assertFalse(self.is_raised("received") or self.is_raised("recovered"))
        processes.send_signal([agent], signal.SIGCONT)
        report = self.finish()
        self.assertEqual(report["bulk_connections_lost"], 0, "the stop was taken for silence")
        self.assertLessEqual(report["bulk_bytes"]["agent"], 3_000_001, "more than the first message")

    def test_a_paused_receiver_holds_up_no_recovery(self):
        receiver, _ = self.start("paused-transfer")
        (self.scratch / "receive").touch()
        processes.wait_until(lambda: processes.status(receiver)["State"].startswith("T"), 60,
                             "the receiver to stop")
        time.sleep(0.1)  # for its socket to fill
        (self.scratch / "overflow").touch()
        try:
            processes.wait_until(lambda: self.is_raised("recovered"), 8, "the recovery")
        finally:
            processes.send_signal([receiver], signal.SIGCONT)
        # The kernel would give the connection up after 1.5 s, and that too would end the recovery.
        self.assertLess(self.finish()["recovery_ms"]["max"], 1000)
