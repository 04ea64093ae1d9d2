"""`make endurance`: the main job runs for hours, overflows all the time, and is paused, cut and
reset at random. It checks every byte. Its memory, descriptors and speed must stay flat.

Halos are pushed on the ranks' connections, and results travel on lanes and flows. Every job's
32-bit counters start 16,384 short of their wrap-around (src/base/wrapping.h), so they wrap early.
"""

import json
import os
import random
import secrets
import signal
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
LONGEST_STANDSTILL_S = 30
RACE_S = 60

# Stores of spare buffers and the pages of rings are bounded, but go on filling for a long time.
ALLOWED_MEMORY_GROWTH = 4 * MIB
BYTES_KEPT_FOR_A_STEP = 8  # the program's rank 0 keeps each step's time
ALLOWED_SLOWING = 1.5  # against a fresh job
ALLOWED_DISUSE = 10  # of recoveries, lanes and connections; their rates follow the host's load


@dataclass
class Window:
    """What was seen between the faults of one twelfth of the run."""
    memory: dict = field(default_factory=dict)  # these two list the samples of each process
    descriptors: dict = field(default_factory=dict)
    last_step: int = 0
    work: dict = field(default_factory=dict)  # how much each mechanism was used


def pooled(windows, measure, pid):
    return [value for window in windows for value in getattr(window, measure)[pid]]


class MainJob:
    """It runs for so many seconds, on every machine of the network."""

    def __init__(self, folder, network, port, seconds):
        folder.mkdir()
        self.log, self.report = folder / "log", folder / "report.json"
        self.join = f"{address(0)}:{port}"
        self.environment = {**os.environ, "SLUICE_SECRET": secrets.token_hex(16)}
        self.step, self.last_fault = 0, "none"
        arguments = (*WORKLOAD, "--seed", SEED, "--progress", "--steps", 100_000_000,
                     "--seconds", seconds)
        with open(self.log, "a") as log:
            self.launchers = [
                subprocess.Popen(
                    [*network.on(machine),
                     *sluice_run(BUILD / "bench" / "main_job", *arguments, ranks=RANKS,
                                 nodes=MACHINES, node_id=machine, join=self.join, pool=POOL,
                                 send_limit=SEND_LIMIT, report=self.report)],
                    env=self.environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
                for machine in range(MACHINES)]
        self.await_progress()
        self.machines = [[processes.Pid(launcher.pid), *processes.descendants(launcher.pid)]
                         for launcher in self.launchers]
        self.names = {pid: f"{processes.status(pid)['Name']} {pid} of machine {machine}"
                      for machine, pids in enumerate(self.machines) for pid in pids}

    def tail(self):
        return f"the last fault: {self.last_fault}\n{self.log.read_text(errors='replace')[-4000:]}"

    def await_progress(self):
        """The program prints its step once a second. Returns the time of the next such line."""
        deadline = time.monotonic() + LONGEST_STANDSTILL_S
        with open(self.log) as log:
            log.seek(0, os.SEEK_END)
            while not (line := log.readline()).startswith("step "):
                if time.monotonic() > deadline or any(each.poll() is not None
                                                      for each in self.launchers):
                    raise AssertionError(f"the job has ended or stands still; {self.tail()}")
                time.sleep(0.01)
        self.step = int(line.split()[1])
        return time.monotonic()

    def time_a_step(self):
        """In ms."""
        began, first = self.await_progress(), self.step
        return 1000 * (self.await_progress() - began) / (self.step - first)

    def work_done(self):
        status = json.loads(subprocess.run(
            [SLUICE, "status", "--json", "--join", self.join], env=self.environment, check=True,
            stdout=subprocess.PIPE, timeout=LONGEST_STANDSTILL_S).stdout)
        return {"recoveries": status["recoveries"], "packets on lanes": status["lane_packets"],
                "MiB on connections": status["bulk_bytes"]["tcp"] // MIB}


class Endurance(JobTest):
    def test_the_main_job_stays_flat(self):
        print(f"{RANKS} ranks on {MACHINES} machines for {MINUTES:g} minutes, "
              f"ENDURANCE_SEED={SEED}", flush=True)
        self.dice = random.Random(SEED)
        self.network = Network(MACHINES)
        self.network.pass_bundles_whole()
        self.job = MainJob(self.scratch / "job", self.network, JOIN_PORT,
                           60 * MINUTES + RACE_S + LONGEST_STANDSTILL_S)
        began = time.monotonic()
        windows = [self.watch_until(began + 60 * MINUTES * (number + 1) / WINDOWS)
                   for number in range(WINDOWS)]
        self.assert_flat(windows[WINDOWS // 3:-WINDOWS // 3], windows[-WINDOWS // 3:])
        with self.subTest("speed"):
            self.assertLessEqual(self.race_a_fresh_job(), ALLOWED_SLOWING)
        self.assert_ended_well()

    def inject_a_fault(self):
        machine = self.dice.randrange(MACHINES)
        seconds = 0.01 * 300 ** self.dice.random()  # from 10 ms to 3 s
        fault = self.dice.choice(("process", "process", "machine", "cut", "one way", "reset"))
        self.job.last_fault = f"{fault}, machine {machine}, {seconds:.3f} s"
        if fault == "process":
            stop_for([self.dice.choice(self.job.machines[machine])], seconds)
        elif fault == "machine":
            stop_for(self.job.machines[machine], seconds)
        elif fault == "reset":
            self.network.reset_connections(machine)
        else:
            self.network.cut([machine], seconds, inward=fault == "cut")
            time.sleep(seconds)

    def watch_until(self, end):
        window, step_ms, before = Window(), [], self.job.work_done()
        while not step_ms or time.monotonic() < end:
            self.inject_a_fault()
            step_ms.append(self.job.time_a_step())
            for pid in self.job.names:
                window.memory.setdefault(pid, []).append(own_memory(pid))
                window.descriptors.setdefault(pid, []).append(descriptors(pid))
        window.last_step = self.job.step
        window.work = {name: count - before[name] for name, count in self.job.work_done().items()}
        print(f"step {window.last_step}: {len(step_ms)} faults, {window.work}, "
              f"{min(step_ms):.2f} ms a step at best, "
              f"{sum(map(min, window.memory.values())) // KIB} KiB, "
              f"{sum(map(min, window.descriptors.values()))} descriptors", flush=True)
        return window

    def race_a_fresh_job(self):
        """How many times as long a step takes by now. Other work on the host changes over the
        hours, so the job is not compared with its own past, but takes turns with a new one."""
        end = time.monotonic() + RACE_S
        fresh = MainJob(self.scratch / "fresh", self.network, JOIN_PORT + 100, 10 * RACE_S)

        def time_alone(runner, other):
            processes.send_signal(other.names, signal.SIGSTOP)
            processes.send_signal(runner.names, signal.SIGCONT)
            runner.await_progress()  # its paths settle after the pause
            return runner.time_a_step()

        turns = []
        while not turns or time.monotonic() < end:
            turns.append((time_alone(fresh, self.job), time_alone(self.job, fresh)))
        processes.send_signal(fresh.names, signal.SIGKILL)
        for launcher in fresh.launchers:
            launcher.wait()
        ratio = statistics.median(old / new for new, old in turns)
        print(f"a step takes {ratio:.2f} times as long as a fresh job's; in ms:",
              *(f"{old:.2f}/{new:.2f}" for new, old in turns), flush=True)
        return ratio

    def assert_ended_well(self):
        job = self.job
        self.assertEqual([each.wait(90) for each in job.launchers], [0] * MACHINES, job.tail())
        self.assertIn("every byte checked", job.tail())
        self.assertEqual([name for pid, name in job.names.items() if pid.is_still_its_own()], [])
        report = json.loads(job.report.read_text())
        print({name: report[name] for name in (
            "recoveries", "messages_delivered", "messages_rejected", "lane_packets", "lanes_closed",
            "bulk_bytes", "bulk_connections_lost", "reconnects", "machines_fenced")}, flush=True)
        self.assert_sound_report(report, RANKS, MACHINES, POOL, SEND_LIMIT)
        self.assertGreater(report["lane_packets"], report["messages_delivered"] / 100)
        self.assertGreater(report["bulk_bytes"]["tcp"], report["bulk_bytes"]["agent"])

    def assert_flat(self, earlier, later):
        for name in later[0].work:
            with self.subTest(name):
                self.assertGreater(sum(window.work[name] for window in later),
                                   sum(window.work[name] for window in earlier) / ALLOWED_DISUSE)
        kept_by_rank_0 = BYTES_KEPT_FOR_A_STEP * (later[-1].last_step - earlier[0].last_step)
        for pid, name in self.job.names.items():
            with self.subTest(f"memory of {name}"):
                growth = min(pooled(later, "memory", pid)) - min(pooled(earlier, "memory", pid))
                print(f"{name}: memory grew by {growth // KIB} KiB", flush=True)
                is_rank_0 = processes.environment(pid).get("SLUICE_RANK") == "0"
                self.assertLessEqual(growth, ALLOWED_MEMORY_GROWTH + kept_by_rank_0 * is_rank_0)
            # Lanes and connections come and go, but in time a leak lifts the least above the most.
            with self.subTest(f"descriptors of {name}"):
                self.assertLessEqual(min(pooled(later, "descriptors", pid)),
                                     max(pooled(earlier[:1], "descriptors", pid)))
