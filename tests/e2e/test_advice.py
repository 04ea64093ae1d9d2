"""A job that overflowed is run again with the pool that its report advises, and must then not."""

from job_test import KIB, MIB, JobTest

ADVICE = "pool_to_avoid_overflow_bytes"


class Advice(JobTest):
    def follow(self, size, count, *, send="send", order="any", steps=1, ranks=2, pool=16 * KIB,
               **job):
        with self.subTest(size=size, count=count, send=send, order=order, ranks=ranks, **job):
            program = ("e2e_late_collector", send, order, size, count, steps,
                       job.get("send_limit", 16 * MIB))
            first = self.run_job(*program, ranks=ranks, pool=pool, **job)
            self.assertGreater(first["overflow_episodes"], 0)
            second = self.run_job(*program, ranks=ranks, pool=first[ADVICE], **job)
            self.assertEqual(second["overflow_episodes"], 0, f"{first[ADVICE]} was advised")
            self.assertIsNone(second[ADVICE])
            one_step = (ranks - 1) * count * (256 + (size if size <= 64 * KIB else 0))
            self.assertLess(first[ADVICE], 1.6 * one_step)

    def test_messages_larger_than_the_pool(self):
        self.follow(48_000, 1)
        self.follow(15_500, 1)  # it would fit, but for the share that is kept for collectives
        self.follow(64 * KIB, 5, nodes=2)
        self.follow(48_000, 1, ranks=9, nodes=3)
        self.follow(20_000, 7, ranks=5, send="isend", order="descending")

    def test_small_messages(self):
        self.follow(0, 500)
        self.follow(161, 100, ranks=4, nodes=4)
        self.follow(8000, 20, ranks=17, nodes=4, pool=256 * KIB, order="descending")

    def test_envelopes_of_large_messages(self):
        self.follow(100_000, 50, ranks=4, nodes=2, send="isend")

    def test_matched_probes(self):
        self.follow(8000, 10, ranks=5, order="claim")
        self.follow(48_000, 3, ranks=5, nodes=2, order="claim")

    def test_senders_that_had_to_wait(self):
        self.follow(8000, 300, send_limit=64 * KIB)
        self.follow(48_000, 50, ranks=3, nodes=3, send_limit=128 * KIB)
        self.follow(8000, 100, ranks=5, nodes=2, pool=MIB, send_limit=64 * KIB, order="descending")
        self.follow(8000, 200, ranks=3, pool=256 * KIB, send_limit=128 * KIB, send="window")

    def test_the_steps_of_a_job_do_not_add_up(self):
        self.follow(48_000, 2, ranks=4, nodes=2, steps=5)
        self.follow(8000, 100, ranks=4, nodes=2, pool=256 * KIB, send_limit=64 * KIB, steps=3)
