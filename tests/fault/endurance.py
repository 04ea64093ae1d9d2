"""`make endurance`: the main job runs for hours, overflows all the time, and is paused, cut and
reset at random. It checks every byte. Its memory, descriptors and speed must stay flat.

Halos are pushed on the ranks' connections, and results travel on lanes and flows. Every job's
32-bit counters start 16,384 short of their wrap-around (src/base/wrapping.h), so they wrap early.
"""

import json
import os
import random
import secrets
import statistics
import subprocess
import time
from dataclasses import dataclass, field

import processes
from job_test import BUILD, KIB, MIB, SLUICE, JobTest, sluice_run
from network import Network, address
from recorded_job import JOIN_PORT, stop_for
from soak import descriptors, own_memory

MINUTES = float(os.environ.get("ENDURANCE_MINUTES", 90))
SEED = int(os.environ.get("ENDURANCE_SEED", random.randrange(1 << 32)))
WINDOWS = 12  # the first third warms up, and the last third is compared with the second
RANKS = max(4, min(16, len(os.sched_getaffinity(0))))  # ranks that share cores have no lanes
MACHINES = max(3, RANKS // 2)
POOL, SEND_LIMIT = 512 * KIB, 1 * MIB
WORKLOAD = ("--halo", 128 * KIB, "--burst", 128 // RANKS, "--collectors", 2, "--compute", 20_000,
            "--late-every", 100, "--late-ms", 10)
JOIN = f"{address(0)}:{JOIN_PORT}"
LONGEST_STANDSTILL_S = 30

# Stores of spare buffers and the pages of rings are bounded, but go on filling for a long time.
ALLOWED_MEMORY_GROWTH = 4 * MIB
BYTES_KEPT_FOR_A_STEP = 8  # the program's rank 0 keeps each step's time
ALLOWED_SLOWING = 1.5
ALLOWED_DISUSE = 10  # of recoveries, lanes and connections; their rates follow the host's load


@dataclass
class Window:
    """What was seen between the faults of one twelfth of the run."""
    memory: dict = field(default_factory=dict)  # these two list the samples of each process
    descriptors: dict = field(default_factory=dict)
    step_ms: list = field(default_factory=list)
    last_step: int = 0
    work: dict = field(default_factory=dict)  # how much each mechanism was used


def pooled(windows, measure, pid):
    return [value for window in windows for value in getattr(window, measure)[pid]]


def calm_step_ms(windows):
    """Of the quickest tenth of the samples, which neither a fault nor other work has disturbed."""
    return statistics.quantiles([ms for window in windows for ms in window.step_ms], n=10)[0]


class Endurance(JobTest):
    def test_the_main_job_stays_flat(self):
        print(f"{RANKS} ranks on {MACHINES} machines for {MINUTES:g} minutes, "
              f"ENDURANCE_SEED={SEED}", flush=True)
        self.dice = random.Random(SEED)
        self.start()
        began = time.monotonic()
        windows = [self.watch_until(began + 60 * MINUTES * (number + 1) / WINDOWS)
                   for number in range(WINDOWS)]
        self.assert_ended_well()
        self.assert_flat(windows[WINDOWS // 3:-WINDOWS // 3], windows[-WINDOWS // 3:])

    def start(self):
        self.network = Network(MACHINES)
        self.network.pass_bundles_whole()
        self.log = self.scratch / "log"
        self.log.touch()
        self.progress = self.enterContext(open(self.log))
        self.last_fault = "none"
        self.environment = {**os.environ, "SLUICE_SECRET": secrets.token_hex(16)}
        # It outlasts the last window, which a fault and the wait for a step may prolong.
        arguments = (*WORKLOAD, "--seed", SEED, "--progress", "--steps", 100_000_000,
                     "--seconds", 60 * MINUTES + 15)
        with open(self.log, "a") as log:
            self.launchers = [
                subprocess.Popen(
                    [*self.network.on(machine),
                     *sluice_run(BUILD / "bench" / "main_job", *arguments, ranks=RANKS,
                                 nodes=MACHINES, node_id=machine, join=JOIN, pool=POOL,
                                 send_limit=SEND_LIMIT, report="report.json")],
                    cwd=self.scratch, env=self.environment, stdin=subprocess.DEVNULL, stdout=log,
                    stderr=log) for machine in range(MACHINES)]
        self.next_step()
        self.pids = [[processes.Pid(launcher.pid), *processes.descendants(launcher.pid)]
                     for launcher in self.launchers]
        self.names = {pid: f"{processes.status(pid)['Name']} {pid} of machine {machine}"
                      for machine, pids in enumerate(self.pids) for pid in pids}
        self.rank_0, = (pid for pid in self.names
                        if processes.environment(pid).get("SLUICE_RANK") == "0")
        self.work_so_far = {}

    def tail(self):
        return self.log.read_text(errors="replace")[-4000:]

    def next_step(self):
        """Waits for the program's next line of progress. Returns its step, and when it came."""
        def step():
            if any(launcher.poll() is not None for launcher in self.launchers):
                self.fail(f"the job ended early (the last fault: {self.last_fault})\n{self.tail()}")
            words = self.progress.readline().split()
            return words[:1] == ["step"] and int(words[1])

        self.progress.seek(0, os.SEEK_END)
        what = f"a step (the last fault: {self.last_fault})"
        return processes.wait_until(step, LONGEST_STANDSTILL_S, what, every=0.01), time.monotonic()

    def inject_a_fault(self):
        machine = self.dice.randrange(MACHINES)
        seconds = 0.01 * 300 ** self.dice.random()  # from 10 ms to 3 s
        fault = self.dice.choice(("process", "process", "machine", "cut", "one way", "reset"))
        self.last_fault = f"{fault}, machine {machine}, {seconds:.3f} s"
        if fault == "process":
            stop_for([self.dice.choice(self.pids[machine])], seconds)
        elif fault == "machine":
            stop_for(self.pids[machine], seconds)
        elif fault == "reset":
            self.network.reset_connections(machine)
        else:
            self.network.cut([machine], seconds, inward=fault == "cut")
            time.sleep(seconds)

    def work_since_last_look(self):
        status = json.loads(subprocess.run(
            [SLUICE, "status", "--json", "--join", JOIN], env=self.environment, check=True,
            stdout=subprocess.PIPE, timeout=LONGEST_STANDSTILL_S).stdout)
        before, self.work_so_far = self.work_so_far, {
            "recoveries": status["recoveries"], "packets on lanes": status["lane_packets"],
            "MiB on connections": status["bulk_bytes"]["tcp"] // MIB}
        return {name: count - before.get(name, 0) for name, count in self.work_so_far.items()}

    def watch_until(self, end):
        window, faults = Window(), 0
        while not faults or time.monotonic() < end:
            self.inject_a_fault()
            faults += 1
            (first, began), (window.last_step, ended) = self.next_step(), self.next_step()
            window.step_ms.append(1000 * (ended - began) / (window.last_step - first))
            for pid in self.names:
                window.memory.setdefault(pid, []).append(own_memory(pid))
                window.descriptors.setdefault(pid, []).append(descriptors(pid))
        window.work = self.work_since_last_look()
        print(f"step {window.last_step}: {faults} faults, {window.work}, "
              f"{min(window.step_ms):.2f} ms a step at best, "
              f"{sum(map(min, window.memory.values())) // KIB} KiB, "
              f"{sum(map(min, window.descriptors.values()))} descriptors", flush=True)
        return window

    def assert_ended_well(self):
        self.assertEqual([each.wait(90) for each in self.launchers], [0] * MACHINES, self.tail())
        self.assertIn("every byte checked", self.tail())
        self.assertEqual([name for pid, name in self.names.items() if pid.is_still_its_own()], [])
        report = json.loads((self.scratch / "report.json").read_text())
        print({name: report[name] for name in (
            "recoveries", "messages_delivered", "messages_rejected", "lane_packets", "lanes_closed",
            "bulk_bytes", "bulk_connections_lost", "reconnects", "machines_fenced")}, flush=True)
        self.assert_sound_report(report, RANKS, MACHINES, POOL, SEND_LIMIT)

    def assert_flat(self, earlier, later):
        for name in self.work_so_far:
            with self.subTest(name):
                self.assertGreater(sum(window.work[name] for window in later),
                                   sum(window.work[name] for window in earlier) / ALLOWED_DISUSE)
        kept_by_program = BYTES_KEPT_FOR_A_STEP * (later[-1].last_step - earlier[0].last_step)
        for pid, name in self.names.items():
            with self.subTest(f"memory of {name}"):
                growth = min(pooled(later, "memory", pid)) - min(pooled(earlier, "memory", pid))
                print(f"{name}: memory grew by {growth // KIB} KiB", flush=True)
                self.assertLessEqual(growth, ALLOWED_MEMORY_GROWTH +
                                     (kept_by_program if pid == self.rank_0 else 0))
            # Lanes and connections come and go, but in time a leak lifts the least above the most.
            with self.subTest(f"descriptors of {name}"):
                self.assertLessEqual(min(pooled(later, "descriptors", pid)),
                                     max(pooled(earlier[:1], "descriptors", pid)))
        before, after = calm_step_ms(earlier), calm_step_ms(later)
        print(f"a calm step took {before:.2f} ms, and later {after:.2f} ms", flush=True)
        self.assertLessEqual(after, before * ALLOWED_SLOWING)
