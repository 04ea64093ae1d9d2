"""Between the MPI calls and the protocol, where the simulator does not reach, no message is lost."""

import os
import subprocess

from job_test import BUILD, KIB, MIB, JobTest, sluice_run
from open_bug import open_bug


class Requests(JobTest):
    def run_case(self, case, ranks=2, nodes=(1, 2), pool=16 * KIB, seconds=60, **options):
        for count in nodes:
            self.run_job("e2e_requests", case, pool, ranks=ranks, nodes=count, pool=pool,
                         seconds=seconds, **options)

    def test_claim_beside_a_blocked_take(self):
        """A rank's regular look at its inbox can spoil the scene, so it is played twice."""
        self.run_case("claim-beside-a-blocked-take", ranks=4, nodes=(2, 2), pool=256 * KIB)

    def test_cancel_during_waitall(self):
        self.run_case("cancel-during-waitall", pool=MIB)

    def test_cancel_too_late_and_free(self):
        self.run_case("cancel-too-late-and-free")
        self.run_case("cancel-too-late-and-free", send_limit=128 * KIB)

    def test_cancel_too_late_and_wait(self):
        self.run_case("cancel-too-late-and-wait")
        self.run_case("cancel-too-late-and-wait", send_limit=128 * KIB)

    def test_cancel_long_send_too_late(self):
        self.run_case("cancel-long-send-too-late")

    @open_bug("wait-after-late-cancel-of-long-send", "still running")
    def test_cancel_send_beyond_the_limit_too_late(self):
        self.run_case("cancel-send-beyond-the-limit-too-late", nodes=(1,), seconds=3,
                      send_limit=MIB)

    def test_cancel_too_late_beside_a_buffered_send(self):
        self.run_case("cancel-too-late-beside-a-buffered-send", send_limit=MIB)

    def test_poll_by_cancelling(self):
        self.run_case("poll-by-cancelling", nodes=(1,))

    def test_poll_by_cancelling_past_a_full_pool(self):
        self.run_case("poll-by-cancelling-past-a-full-pool")

    def test_finalize_completes_freed_receives(self):
        for case in "finalize-early", "finalize-late":
            for pool in 16 * KIB, 64 * MIB:
                self.run_case(case, ranks=4, nodes=(1, 4), pool=pool)

    def test_disconnect(self):
        self.run_case("disconnect")

    def test_calls_without_memory(self):
        self.run_case("calls-without-memory", nodes=(1,), pool=MIB)

    def test_wait_without_memory(self):
        self.run_case("wait-without-memory", nodes=(1,))

    def run_below_a_wrapper(self, case):
        script = 'AGENT=$PPID "$0" "$1" 0; code=$?; kill -CONT $PPID; exit $code'
        command = sluice_run("/bin/sh", "-c", script, BUILD / "tests" / "e2e_requests", case,
                             ranks=1, grace=1)
        return subprocess.run(command, cwd=self.scratch, stdin=subprocess.DEVNULL,
                              capture_output=True, text=True, timeout=60)

    def test_a_rank_without_memory_survives_a_pause_of_its_agent(self):
        job = self.run_below_a_wrapper("pause-agent-without-memory")
        self.assertEqual(job.returncode, 0, job.stderr)

    def test_a_rank_without_memory_tells_of_its_agents_death(self):
        job = self.run_below_a_wrapper("kill-agent-without-memory")
        self.assertIn("job-fatal error: the agent of machine 0 has died", job.stderr)
        self.assertNotIn("bad_alloc", job.stderr)

    def test_a_wait_is_not_unwound_for_lack_of_memory(self):
        """The job succeeds on a host with too few cores for lanes."""
        try:
            self.run_case("new-lane-without-memory", nodes=(2,))
        except AssertionError as failure:
            self.assertIn("rank 1 ran out of memory for its messages", str(failure))

    def test_buffered_sends_that_fit(self):
        self.run_case("buffered-sends-that-fit")

    def test_buffered_send_after_its_receipt(self):
        self.run_case("buffered-send-after-its-receipt", nodes=(2,), send_limit=128 * KIB)

    def test_many_buffered_sends(self):
        self.run_case("many-buffered-sends", nodes=(1,), send_limit=128 * KIB)


class RandomRequests(JobTest):
    def test_every_message_is_accounted_for(self):
        """TEST_SEEDS=100:200 runs those seeds instead."""
        first, end = map(int, os.environ.get("TEST_SEEDS", "0:6").split(":"))
        for seed in range(first, end):
            nodes = (1, 2, 3)[seed % 3]
            pool = (16 * KIB, 512 * KIB)[seed % 2]
            send_limit = (16 * MIB, 128 * KIB)[seed // 2 % 2]
            with self.subTest(seed=seed):
                self.run_job("e2e_random_requests", seed, 40, pool, ranks=3, nodes=nodes, pool=pool,
                             send_limit=send_limit)
