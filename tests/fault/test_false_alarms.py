"""Healthy jobs that the links' deadlines must not end."""

import time
from signal import SIGCONT, SIGSTOP

import processes
from network import Network, address, run
from test_verdict import VerdictTest
from traffic_job import follow


def refuse_caller(network, machine, caller, seconds):
    run(*network.on(machine), "nft", "-f", "-", script=f"""table ip faults {{
        set callers {{ type ipv4_addr; flags timeout;
                       elements = {{ {address(caller)} timeout {seconds}s }} }}
        chain input {{
            type filter hook input priority 0
            ip saddr @callers meta l4proto tcp reject with tcp reset
        }}
    }}\n""")


def starve_and_cut(machine, starved_s, cut_s):
    """At first only its bare acknowledgements pass, as behind a queue with no room for more.
    The kernel times both faults."""
    bare_acknowledgement_bytes = 52

    def timer(name, seconds):
        element = f"{address(machine)} timeout {seconds * 1000:.0f}ms"
        return f"set {name} {{ type ipv4_addr; flags timeout; elements = {{ {element} }} }}"

    run("nft", "-f", "-", script=f"""table bridge faults {{
        {timer("starved", starved_s)}
        {timer("lost", starved_s + cut_s)}
        chain forward {{
            ip saddr @starved ip length <= {bare_acknowledgement_bytes} meta l4proto tcp accept
            ip daddr @starved accept
            ip saddr @lost drop; ip daddr @lost drop
        }}
    }}\n""")


class OnlyDelay(VerdictTest):
    def test_only_acknowledgements_pass_just_before_a_short_cut(self):
        """The ranks wait meanwhile, since a link sends no heartbeats behind its own data."""
        job = self.start(Network(4), "alltoall", 1000, 1)
        time.sleep(1)
        starve_and_cut(3, starved_s=2.3, cut_s=9.4)
        self.assert_runs_on(job, 16)
        job.flag("go")
        self.assert_ends_well(job)

    def test_two_machines_without_a_connection_pause_in_turn(self):
        network, job = self.start_ring(2)
        sleeper, other = job.machine_pids(0), job.machine_pids(1)
        processes.send_signal(sleeper, SIGSTOP)
        network.reset_connections(1)
        for _ in range(5):
            self.assert_runs_on(job, 7.8)
            processes.send_signal(other, SIGSTOP)
            time.sleep(0.2)
            processes.send_signal(sleeper, SIGCONT)
            sleeper, other = other, sleeper
        processes.send_signal(sleeper, SIGCONT)
        self.assert_runs_on(job, 5)

    def test_two_short_refusals_of_a_first_dial_around_a_cut_of_the_dialer(self):
        network = Network(4)
        job = self.join_all_but_the_last(network)
        follow((0, lambda: refuse_caller(network, 2, 1, 3)), (0, lambda: job.flag("join")),
               (2.5, lambda: network.cut([1], 9)), (11, lambda: refuse_caller(network, 2, 1, 4)))
        self.assert_ends_well(job, 120)
