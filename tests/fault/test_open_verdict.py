"""The open bugs of the links' verdict (P6). Each test demands what the promise does.

The classes whose names begin with Long take minutes, or need a quiet host. Only `make test-verdict`
runs them.
"""

import time
from signal import SIGCONT, SIGKILL, SIGSTOP

import processes
from network import TRUNKS, Network, run
from open_bug import open_bug
from recorded_job import FATAL_S, FOR_GOOD_S, ONLY_DELAY_S, stop_for, strike
from starvation import Starver
from test_false_alarms import starve_and_cut
from test_verdict import VerdictTest, flood, tries, two_racks
from traffic_job import follow

# By a verdict of the links, and not by a crash or wrong bytes.
ENDED = r"(for [\d.]+ s|has given up).*the healthy job has failed"
UNTOLD = "with no error after 30 s"
JUST_TOO_LONG_S = 10.4


class EndsAHealthyJob(VerdictTest):
    @open_bug("chain-of-short-faults-kills", ENDED)
    def test_three_short_faults_leave_two_machines_no_contact_without_datagrams(self):
        network, job = self.start_ring(4)
        network.block_datagrams()
        follow((0, lambda: network.cut([0], 8)), (7.5, lambda: network.cut_beside(2, 8)),
               (15, lambda: network.cut_beside(0, 8)))
        self.assert_runs_on(job, 16)

    @open_bug("faults-of-tcp-add-up", ENDED)
    def test_two_machines_lose_long_packets_in_turn(self):
        network, job = self.start_alltoall()
        follow((0, lambda: network.cut_rack([0], 9, longer_than=300)),
               (8.5, lambda: network.cut_rack([2], 9, longer_than=300)))
        self.assert_runs_on(job, 15)

    @open_bug("faults-with-short-gaps-add-up", ENDED)
    def test_short_cuts_of_a_jobs_only_two_machines_overlap(self):
        network, job = self.start_ring(2)
        follow((0, lambda: network.cut([0], 7)), (6.5, lambda: network.cut_beside(1, 7)))
        self.assert_runs_on(job, 16)

    @open_bug("faults-with-short-gaps-add-up", ENDED)
    def test_two_short_cuts_with_a_tiny_gap_and_no_datagrams(self):
        network, job = self.start_ring(4)
        network.block_datagrams()
        network.cut_with_gaps(2, count=2, seconds=7.1, gap=0.01)  # between two dials
        self.assert_runs_on(job, 23)

    @open_bug("burst-before-a-short-cut-kills", ENDED)
    def test_only_acknowledgements_pass_just_before_a_short_cut_without_datagrams(self):
        network = Network(4)
        network.block_datagrams()
        job = self.start(network, "alltoall", 1000, 1)
        time.sleep(1)
        starve_and_cut(3, starved_s=2.3, cut_s=9.4)
        self.assert_runs_on(job, 16)

    @open_bug("short-cuts-add-up-in-the-join", ENDED)
    def test_short_cuts_at_the_joins_end_have_gaps_shorter_than_a_guests_pause(self):
        network = Network(3)
        job = self.join_all_but_the_last(network)
        network.cut_with_gaps(1, count=3, seconds=ONLY_DELAY_S, gap=0.02)
        job.flag("join")
        self.assert_runs_on(job, 38)

    @open_bug("raised-limit-ignored-at-the-end", ENDED)
    def test_a_machine_rejects_everything_for_25_s_with_no_limit(self):
        network, job = self.start_ring(3, silence_limit="off")
        network.block_datagrams()
        network.refuse_tcp(2, 25)
        self.assert_runs_on(job, 30)


class TellsTooLate(VerdictTest):
    @open_bug("dead-path-behind-a-deep-queue", UNTOLD)
    def test_a_path_passes_no_data_and_loses_much_else(self):
        network, job = self.start_alltoall()
        for protocol in "tcp", "udp":
            network.lose(550, protocol)
        network.drop_longer_than(600, source=2)
        self.assert_told_in_time(job, time.time(), network.machines)

    @open_bug("error-late-after-own-pauses", UNTOLD)
    def test_a_survivor_pauses_twice_across_the_deadline(self):
        network, job = self.start_ring(2)
        network.cut([1], FOR_GOOD_S)
        at, survivor = time.time(), job.machine_pids(0)
        follow((13, lambda: stop_for(survivor, ONLY_DELAY_S)),
               (22.6, lambda: stop_for(survivor, ONLY_DELAY_S)))
        self.assert_told_in_time(job, at, [0])

    @open_bug("loss-during-start-told-late", UNTOLD)
    def test_a_path_is_dead_from_the_start(self):
        network = Network(3)
        network.cut([1], FOR_GOOD_S, others=[2])
        job = self.start(network, "late", ready="started")
        job.flag("go")
        self.assert_start_fails_in_time(job.cause)

    @open_bug("few-descriptors-hide-a-loss-in-the-start", UNTOLD)
    def test_a_machine_loses_power_in_a_start_while_machine_zero_has_few_descriptors(self):
        network = Network(4)
        network.cut([1], FOR_GOOD_S, others=[2])
        job = self.start(network, "late", ready="started", under=("prlimit", "--nofile=50"))
        network.cut([2], FOR_GOOD_S)
        strike(job.machine_pids(2), SIGKILL)
        job.flag("go")
        self.assert_start_fails_in_time(
            lambda: all("job-fatal" in job.log(machine) for machine in (0, 1, 3)))

    @open_bug("machine-zero-lost-in-the-join", UNTOLD)
    def test_machine_zero_is_cut_off_before_a_guest_has_the_roster(self):
        network = Network(3)
        job = self.join_all_but_the_last(network)
        network.cut([0], FOR_GOOD_S, others=[1])
        job.flag("join")
        self.assert_start_fails_in_time(job.launchers[1].poll)


class OutlivesALongFault(VerdictTest):
    @open_bug("limit-is-not-10-s", UNTOLD)
    def test_a_rank_is_stopped_for_just_over_10_s(self):
        _, job = self.start_ring(4)
        at = time.time()
        stop_for([pid for pid, _ in job.said(2, "running")], JUST_TOO_LONG_S)
        self.assert_told_in_time(job, at, [0, 1, 3])

    @open_bug("limit-is-not-10-s", UNTOLD)
    def test_a_machine_is_stopped_for_just_over_10_s(self):
        _, job = self.start_ring(4)
        at = time.time()
        stop_for(job.machine_pids(2), JUST_TOO_LONG_S)
        self.assert_told_in_time(job, at, [0, 1, 3])

    @open_bug("limit-is-not-10-s", UNTOLD)
    def test_a_machine_is_cut_off_for_just_over_10_s(self):
        network, job = self.start_ring(4)
        network.cut([2], JUST_TOO_LONG_S)
        self.assert_told_in_time(job, time.time(), [0, 1, 3])

    @open_bug("agents-pause-hides-a-long-stop", UNTOLD)
    def test_a_rank_is_stopped_too_long_while_its_agent_pauses(self):
        _, job = self.start_ring(4)
        [(rank, _)] = job.said(2, "running")
        rank, agent = [processes.Pid(rank)], [pid for pid in job.machine_pids(2) if pid != rank]
        at = strike(rank, SIGSTOP)
        follow((10, lambda: strike(agent, SIGSTOP)), (18, lambda: strike(rank, SIGCONT)),
               (19, lambda: strike(agent, SIGCONT)))
        self.assert_told_in_time(job, at, [0, 1, 3])

    @open_bug("healed-cut-is-survived", UNTOLD)
    def test_both_ends_pause_during_a_long_cut(self):
        network, job = self.start_ring(2)
        at = time.time()
        follow((0, lambda: network.cut([1], 13)),
               (3, lambda: stop_for(job.machine_pids(0) + job.machine_pids(1), 6)))
        self.assert_told_in_time(job, at, [0, 1])

    @open_bug("healed-cut-is-survived", UNTOLD)
    def test_an_agent_waits_for_a_processor_during_its_long_cut(self):
        starver = Starver(self)
        network, job = self.start_ring(4)
        at = time.time()
        try:
            follow((0, lambda: network.cut([2], FATAL_S)),
                   (7, lambda: starver.starve([job.agent_pid(2)], 3)))
            self.assert_told_in_time(job, at, network.machines)
        finally:
            processes.kill_descendants()  # the cgroup must be empty before it can go

    @open_bug("healed-cut-is-survived", UNTOLD)
    def test_a_long_cut_begins_before_all_links_are_up(self):
        network = Network(3)
        network.cut([1], 15, others=[2])
        self.assert_start_fails_in_time(self.start(network, "ring", ready=None).cause)

    @open_bug("sparse-pings-excuse-a-one-way-cut", UNTOLD)
    def test_a_long_one_way_cut_during_which_the_pings_stop(self):
        network, job = self.start_ring(3)
        at = time.time()
        follow((0, lambda: network.cut([1], 15, outward=False)), (6, network.block_datagrams))
        self.assert_told_in_time(job, at, network.machines)

    @open_bug("one-way-cut-now-survived-once-udp-stops", UNTOLD)
    def test_a_long_one_way_cut_after_datagrams_have_stopped_passing(self):
        network = Network(4)
        job = self.start(network, "ring")
        network.cut([3], 1.2)  # so that pings are exchanged
        time.sleep(4)
        network.block_datagrams()
        network.cut([1], 12.5, outward=False)
        self.assert_told_in_time(job, time.time(), network.machines)

    @open_bug("congestion-elsewhere-forgives-a-cut", UNTOLD)
    def test_a_long_cut_while_another_path_is_congested(self):
        network = Network(3, far_rack=[1])
        job = self.start(network, "streams", 2, 0, 60_000, 100_000, 4, 1, 4000, 100_000,
                         ranks_each=2)
        network.throttle(0.256, 20_000)
        job.flag("go")
        self.assert_runs_on(job, 5)
        network.cut([2], 13)
        self.assert_told_in_time(job, time.time(), network.machines)


class TellsWrongly(VerdictTest):
    @open_bug("exit-codes-differ-at-the-end", "the machines disagree")
    def test_all_machines_tell_one_outcome_after_a_lasting_cut_at_the_end(self):
        network = Network(3)
        job = self.start(network, "linger", ready="finalized")
        time.sleep(1)
        follow((0, lambda: network.cut([2], FOR_GOOD_S)), (1, lambda: job.flag("finish")))
        processes.wait_until(lambda: None not in job.codes(), 120, "every machine to exit")
        self.assertEqual(len({code == 0 for code in job.codes()}), 1,
                         f"the machines disagree: {job.codes()}")


class LongTrials(VerdictTest):
    @open_bug("start-chokes-a-slow-cable", f"{ENDED}|None, None")
    def test_32_machines_start_over_200_kbit(self):
        network = two_racks(32)
        job = self.join_all_but_the_last(network)
        network.throttle(0.2, 30_000)
        job.flag("join")
        self.assert_ends_well(job, 120)

    @open_bug("dials-fill-a-deep-queue", ENDED)
    def test_dials_must_leave_room_behind_a_queue_of_three_seconds(self):
        network = two_racks(32)
        network.block_datagrams()
        job = self.start(network, "alltoall", 60_000, 1, grace=1)
        network.throttle(1, 375_000)
        job.flag("go")
        self.assert_runs_on(job, 60)

    @open_bug("flood-without-udp-kills", ENDED)
    def test_a_flood_in_a_short_queue_without_datagrams(self):
        network = Network(6, mtu=9000, far_rack=[1, 3, 5])
        network.block_datagrams()  # behind the cable, so the flood still fills it
        job = self.start(network, "alltoall", 30_000, 10**9, machines=4, grace=1)
        network.throttle(5, 12_000)
        flood(network, (4, 5), mbit=7, seconds=60)
        job.flag("go")
        self.assert_runs_on(job, 60)

    @open_bug("jumbo-flood-kills", ENDED)
    def test_a_flood_in_a_queue_of_one_jumbo_frame(self):
        for _ in tries(4):
            network = Network(6, mtu=9000, far_rack=[1, 3, 5])
            job = self.start(network, "alltoall", 30_000, 10**9, machines=4, grace=1)
            network.throttle(40, 12_000)
            flood(network, (4, 5), mbit=60, seconds=30)
            time.sleep(1)
            job.flag("go")
            self.assert_runs_on(job, 29)

    @open_bug("limit-on-packets-ends-a-healthy-job", ENDED)
    def test_a_firewall_passes_100_packets_a_second(self):
        network = two_racks(12)
        job = self.start(network, "alltoall", 60_000, 10**9, grace=1)
        for trunk in TRUNKS:
            run("nft", f"add rule bridge faults forward iifname {trunk} "
                "limit rate over 100/second burst 10 packets drop")
        job.flag("go")
        self.assert_runs_on(job, 80)

    @open_bug("own-queue-for-udp-kills", ENDED)
    def test_udp_has_a_queue_of_its_own_on_250_kbit(self):
        for _ in tries(3):
            network = two_racks(12)
            job = self.start(network, "alltoall", 30_000, 10**9, grace=1)
            network.throttle_with_udp_first(250, 100_000)
            job.flag("go")
            self.assert_runs_on(job, 60)

    @open_bug("dead-path-behind-a-deep-queue", UNTOLD)
    def test_a_path_behind_a_deep_queue_passes_no_data(self):
        network = Network(4, far_rack=[1, 3])
        job = self.start(network, "alltoall", 8000, 10**9, machines=2, grace=1)
        network.throttle(5, 600_000)
        flood(network, (2, 3), mbit=6, seconds=60)
        job.flag("go")
        self.assert_runs_on(job, 10)
        network.drop_longer_than(600, source=1)
        self.assert_told_in_time(job, time.time(), [0, 1])
