"""Everything that is ready to be sent gets its turn beside an endless stream (P2)."""

import network
from job_test import KIB, JobTest


class SlowLink(JobTest):
    """Loopback drains a rank's outbox as fast as the rank can fill it, unless it is throttled."""

    def beside_a_stream(self, case):
        network.isolate()
        network.run("tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", "400mbit",
                    "burst", "256k", "latency", "20ms")
        for stream_bytes in (4 * KIB, 60 * KIB):
            self.run_job("e2e_turns", case, stream_bytes, ranks=3, nodes=3)

    def test_chunks_to_the_same_peer(self):
        self.beside_a_stream("chunks")

    def test_a_message_to_another_machine(self):
        self.beside_a_stream("other-peer")

    def test_a_cancel(self):
        self.beside_a_stream("cancel")

    def test_the_answer_to_a_large_send(self):
        self.beside_a_stream("answer")

    def test_a_collective(self):
        self.beside_a_stream("collective")
