"""No wake-up is lost. Sluice's regular timers would hide that, so these jobs run without them."""

import array
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from job_test import BUILD, KIB, SANITIZERS, JobTest, overflows, sluice_run

CORES = sorted(os.sched_getaffinity(0))
# Threads wait in a different way for each supply of cores (shm::CoreSupply). Each entry gives the
# ranks, the machines and the number of cores.
ON_ONE_MACHINE = [(4, 1, 4), (8, 1, 2)]
ON_TWO_MACHINES = [(2, 2, 4), (4, 2, 4), (8, 2, 2)]


def preloaded_libraries():
    libraries = [str(BUILD / "tests" / "libwithout_ticks.so")]
    if SANITIZERS:  # whose library must be loaded first
        name = "libtsan.so" if SANITIZERS == "thread" else "libasan.so"
        libraries.insert(0, subprocess.check_output(["cc", f"-print-file-name={name}"], text=True))
    return " ".join(library.strip() for library in libraries)


class Job:
    def __init__(self, scratch, case, rounds, placement, loses="", **options):
        self.ranks, nodes, cores = placement
        self.folder = Path(tempfile.mkdtemp(dir=scratch))
        first = os.getpid() % len(CORES)  # so that the tests do not all crowd on the same cores
        self.process = subprocess.Popen(
            sluice_run("e2e_wakeups", case, rounds, ranks=self.ranks, silence_limit="off",
                       local_nodes=nodes if nodes > 1 else None, report="report.json", **options),
            cwd=self.folder, stdin=subprocess.DEVNULL,
            env={**os.environ, "LD_PRELOAD": preloaded_libraries(), "LOSE_WAKEUPS": loses},
            preexec_fn=lambda: os.sched_setaffinity(0, (2 * CORES)[first:first + cores]))

    def rounds_done(self):
        """By rank. None while the timers run, as they do at the start and at the end."""
        if not (self.folder / "no-ticks").exists():
            return None
        return list(array.array("i", (self.folder / "signals").read_bytes())[:self.ranks])

    def hangs_for(self, seconds):
        """Waits until the job has ended, or no rank has finished a round for so long."""
        seen, since = None, time.monotonic()
        while self.process.poll() is None:
            time.sleep(0.05)
            rounds = self.rounds_done()
            if rounds is None or rounds != seen:
                seen, since = rounds, time.monotonic()
            elif time.monotonic() - since > seconds:
                return True
        return False

    def report(self):
        return json.loads((self.folder / "report.json").read_text())


class WithoutTicks(JobTest):
    def run_case(self, case, rounds, placements=(*ON_ONE_MACHINE, *ON_TWO_MACHINES), **options):
        rounds = max(rounds // 3, 1) if SANITIZERS else rounds
        reports = []
        for placement in placements:
            job = Job(self.scratch, case, rounds, placement, **options)
            self.assertFalse(job.hangs_for(60),
                             f"{placement} hangs after these rounds: {job.rounds_done()}")
            self.assertEqual(job.process.returncode, 0, placement)
            reports.append(job.report())
        return reports

    def test_ping_pong(self):
        self.run_case("ping-pong", 1000, lanes="off")

    def test_ping_pong_on_lanes(self):
        self.run_case("ping-pong", 1000, ON_TWO_MACHINES[:2])

    def test_several_threads_wait(self):
        self.run_case("threads", 40)

    def test_many_threads_wait_in_every_way(self):
        self.run_case("crowd", 12)

    def test_a_message_wakes_no_crowd_of_bystanders(self):
        self.run_case("bystanders", 1, [(2, 1, 2), (2, 2, 1)])

    def test_receiver_computes(self):
        self.run_case("receiver-computes", 300)

    def test_sender_computes(self):
        self.run_case("sender-computes", 200)

    def test_nonblocking_collective_while_ranks_compute(self):
        self.run_case("collective", 200)

    def test_many_writers_into_one_inbox(self):
        self.run_case("many-writers", 300)

    def test_writer_is_overtaken_in_the_inbox(self):
        self.run_case("overtaken", 30, ON_ONE_MACHINE)

    def test_writers_wait_for_room_on_a_machine_with_over_64_ranks(self):
        self.run_case("needless-waiter", 12, [(66, 1, 4), (130, 1, 4)])

    def test_floods_through_overflows(self):
        for report in self.run_case("flood", 6, pool=256 * KIB, send_limit=256 * KIB):
            self.assertGreater(overflows(report), 0)

    def test_outbox_is_full_while_the_sender_computes(self):
        self.run_case("full-outbox", 6, [(2, 2, 4), (2, 2, 1)], lanes="off")

    def test_count_of_awaited_packets_has_wrapped_around(self):
        self.run_case("count-wraps", 300, [(2, 1, 2)])


class LostWakeups(JobTest):
    """The tests above would notice. A job that loses wake-ups hangs for longer than any regular
    timer takes, and goes on to the right result once the timers run again."""

    def check(self, placement, loses):
        job = Job(self.scratch, "ping-pong", 300, placement, loses, lanes="off")
        self.assertTrue(job.hangs_for(3))
        (job.folder / "no-ticks").unlink()
        self.assertEqual(job.process.wait(120), 0)

    def test_of_a_rank(self):
        self.check((2, 1, 1), "ranks")

    def test_of_an_agent(self):
        self.check((2, 2, 1), "agents")
