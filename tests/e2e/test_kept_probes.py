"""A probe's answer holds until its message is received."""

from job_test import KIB, JobTest


class KeptProbes(JobTest):
    def test_a_probes_answer_outlasts_the_receive_of_another_message(self):
        report = self.run_job("e2e_probe_across_receives", ranks=4, nodes=1, pool=16 * KIB)
        self.assertRegex(report["output"], "(?m)^0 receives missed")

    def test_a_probes_answer_holds_while_another_receive_is_pending(self):
        for nodes in 1, 4:
            report = self.run_job("mpi/probe_beside_receives", ranks=4, nodes=nodes, pool=64 * KIB)
            self.assertGreater(report["messages_rejected"], 0)

    def test_no_nonblocking_call_waits_for_the_paused_sender_of_a_probed_message(self):
        for nodes in 1, 4:
            report = self.run_job("mpi/probe_of_a_paused_sender", ranks=4, nodes=nodes,
                                  pool=64 * KIB)
            self.assertGreater(report["messages_rejected"], 0)

    def test_a_probes_answer_outlasts_the_cancel_of_a_later_send(self):
        for nodes in 1, 4:
            report = self.run_job("mpi/probe_beside_a_cancel", ranks=4, nodes=nodes, pool=64 * KIB)
            self.assertGreater(report["messages_rejected"], 0)
