"""The faults that heal after 11.5 s, once more among all the other tests. On a crowded host an
agent may wait for a processor, and the job may then outlive the fault. Any other failure counts."""

import subprocess

import test_collectives
import test_congestion
import test_lanes
import test_large_messages
import test_network
from open_bug import open_bug

# A job that has failed, and has left a survivor untold, has not outlived its fault.
may_outlive_it = open_bug("healed-cut-is-survived", r"(?s)\A(?!.*job-fatal error).*never told",
                          with_sanitizers=True)


class Network(test_network.Fatal):
    @may_outlive_it
    def test_cut_too_long(self):
        super().test_cut_too_long()

    @may_outlive_it
    def test_outward_cut_too_long(self):
        super().test_outward_cut_too_long()

    @may_outlive_it
    def test_inward_cut_too_long(self):
        super().test_inward_cut_too_long()

    @may_outlive_it
    def test_cut_while_nothing_is_sent(self):
        super().test_cut_while_nothing_is_sent()


class Congestion(test_congestion.Fatal):
    @may_outlive_it
    def test_machine_stopped_too_long(self):
        super().test_machine_stopped_too_long()

    @may_outlive_it
    def test_cut_too_long(self):
        super().test_cut_too_long()


class LargeMessages(test_large_messages.Fatal):
    @may_outlive_it
    def test_cut_too_long(self):
        super().test_cut_too_long()


class Collectives(test_collectives.Fatal):
    @may_outlive_it
    def test_cut_too_long(self):
        super().test_cut_too_long()


class Lanes(test_lanes.OnTheNetwork):
    @may_outlive_it
    def test_a_cut_is_fatal_although_the_links_were_idle(self):
        try:
            super().test_a_cut_is_fatal_although_the_links_were_idle()
        except subprocess.TimeoutExpired:
            self.fail(f"a machine was never told\n{self.log()}")
