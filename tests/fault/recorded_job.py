"""A running job of the recording client, and the two verdicts that a scenario can ask for."""

import json
import os
import re
import secrets
import signal
import subprocess
import time

import check_record
import processes
from check_record import ERROR_DEADLINE_S, Fault
from job_test import KIB, MIB, JobTest, overflows, sluice_run
from network import Network, address
from record import Call, Kind, Record, read_records

CLIENT = "recording_client"
MACHINES, RANKS_EACH = 8, 3  # so each machine has two working ranks and one that is parked
RANKS = MACHINES * RANKS_EACH
POOL, SEND_LIMIT, FLOOD = 64 * KIB, 256 * KIB, ("--flood-mib", 1)
PARKED_IN_WAIT, PARKED_IN_FINALIZE = 5, 23
JOIN_PORT = 7000
GRACE_S = 10
WHEN = r"([\d.]+) s into the job"
ONLY_DELAY_S, FATAL_S, FOR_GOOD_S = 9.5, 11.5, 600
DEEP = {"routing": "relayed", "tree_radix": 2}  # so that machines depend on others in between


def ranks_of(*machines):
    return [rank for rank in range(RANKS) if rank // RANKS_EACH in machines]


class RecordedJob:
    """As local nodes under one launcher, or with --join on each machine of a Network."""

    def __init__(self, folder, *arguments, network=None, secret=None, **options):
        folder.mkdir()
        self.folder, self.network, self.arguments = folder, network, arguments
        self.secret = secret or secrets.token_hex(16)
        self.options = {"ranks": RANKS, "pool": POOL, "send_limit": SEND_LIMIT, **options}
        self.launchers = {}
        self.births = {}
        self._pids = {}
        self.created = time.time()

    def start(self, machines=range(MACHINES)):
        for machine in machines if self.network else [0]:
            command = sluice_run(CLIENT, self.folder, *FLOOD, *self.arguments, **self.options,
                                 **self._placement(machine), report=f"report-{machine}.json")
            if self.network:
                # No two machines' monotonic clocks agree.
                command = [*self.network.on(machine), "unshare", "--time",
                           f"--monotonic={machine * 100_000}", *command]
            with open(self.folder / f"machine-{machine}.log", "w") as log:
                self.launchers[machine] = subprocess.Popen(
                    command, cwd=self.folder, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                    env={**os.environ, "SLUICE_SECRET": self.secret})
        return self

    def _placement(self, machine):
        if not self.network:
            return {"local_nodes": MACHINES}
        return {"nodes": MACHINES, "node_id": machine, "join": f"{address(0)}:{JOIN_PORT}"}

    def record(self, rank):
        path = self.folder / f"rank-{rank}.record"
        return Record.read(path) if path.exists() else None

    def steps(self):
        record = self.record(0)
        return len(record.of_kind(Kind.REDUCED)) if record else 0

    def advance(self, steps=10, seconds=60):
        """Waits until the job has made so many more steps."""
        goal = self.steps() + steps

        def reached():
            if all(launcher.poll() is not None for launcher in self.launchers.values()):
                raise AssertionError(f"the job ended by itself\n{self.logs()}")
            return self.steps() >= goal

        processes.wait_until(reached, seconds, f"step {goal}")
        self.births = self.births or {pid: processes.birth(pid) for pid in self.all_pids()}
        return self

    def still_running(self, pids):
        """A busy host soon gives the id of a process that has ended to another test's."""
        return [pid for pid in pids if (birth := processes.birth(pid)) and birth == self.births[pid]]

    def hold_at_the_end(self):
        """Brings all ranks but one into MPI_Finalize, and returns that one's pid, stopped."""
        last = self.rank_pids([PARKED_IN_WAIT])
        strike(last, signal.SIGSTOP)
        (self.folder / "finish").touch()
        processes.wait_until(lambda: all(self.record(rank).pending == Call.FINALIZE
                                         for rank in range(RANKS) if rank != PARKED_IN_WAIT),
                             9, "the other ranks to finish")
        return last

    def rank_pids(self, ranks=range(RANKS)):
        return [self._remembered(self.record(rank).pid) for rank in ranks]

    def agent_pid(self, machine):
        return self._remembered(self.record(machine * RANKS_EACH).parent_pid)

    def _remembered(self, number):
        return self._pids.setdefault(number, processes.Pid(number))

    def machine_pids(self, machine):
        launcher = [self._remembered(self.launchers[machine].pid)] if self.network else []
        return list({*launcher, self.agent_pid(machine), *self.rank_pids(ranks_of(machine))})

    def all_pids(self):
        return list({self.launchers[0].pid}.union(*map(self.machine_pids, range(MACHINES))))

    def log(self, machine=0):
        return (self.folder / f"machine-{machine}.log").read_text(errors="replace")

    def logs(self):
        return "".join(f"--- {machine}\n{self.log(machine)[-1500:]}" for machine in self.launchers)


def machine_named(*machines):
    return rf"([Mm]achine|[Nn]ode) ({'|'.join(map(str, machines))})\b"


def strike(pids, number):
    """Signals the processes, and returns when that was."""
    at = time.time()
    processes.send_signal(pids, number)
    return at


def stop_for(pids, seconds):
    start = time.monotonic()
    processes.send_signal(pids, signal.SIGSTOP)
    time.sleep(max(0, start + seconds - time.monotonic()))
    processes.send_signal(pids, signal.SIGCONT)


def stop_overlapping(first, second):
    """16 s in all, but neither is stopped for over 9.5 s."""
    start = time.monotonic()
    for offset, pids, number in ((0, first, signal.SIGSTOP), (6.5, second, signal.SIGSTOP),
                                 (ONLY_DELAY_S, first, signal.SIGCONT),
                                 (6.5 + ONLY_DELAY_S, second, signal.SIGCONT)):
        time.sleep(max(0, start + offset - time.monotonic()))
        processes.send_signal(pids, number)


class FaultTest(JobTest):
    traffic = ()  # options of the client that change what is sent, and so the sums

    def job(self, *arguments, name="job", **options):
        return RecordedJob(self.scratch / name, *self.traffic, *arguments, **options)

    def busy_job(self, *arguments, **options):
        return self.job(*arguments, **options).start().advance()

    def assert_only_delay(self, job):
        """The job runs on, ends well, and has the bits of a run with no fault and no overflow."""
        if not (job.folder / "finish").exists():
            job.advance()
            (job.folder / "finish").touch()
        # By now the job may have ended, and its ids may be other processes'.
        births = job.births or {pid: processes.birth(pid) for pid in job.all_pids()}
        births = {pid: birth for pid, birth in births.items() if birth}
        codes = [launcher.wait(60) for launcher in job.launchers.values()]
        self.assertFalse(any(codes), f"exit codes {codes}\n{job.logs()}")
        self.assertEqual([pid for pid in births if processes.birth(pid) == births[pid]], [],
                         "left behind")
        report = json.loads((job.folder / "report-0.json").read_text())
        self.assert_sound_report(report, RANKS, MACHINES, POOL, SEND_LIMIT)
        self.assertGreaterEqual(overflows(report), job.steps() / 4, "too little overflow")
        self._check(job, Fault("delay"), recoveries=report["recoveries"])
        return report

    def assert_fatal(self, job, at, victims=(), cause=None, witnesses=(0,)):
        """Every survivor is told in time, and the job ends. Each witness machine's log gives the
        first cause in one line."""
        survivors = job.rank_pids(rank for rank in range(RANKS) if rank not in victims)
        while job.still_running(survivors) and time.time() < at + ERROR_DEADLINE_S + 2:
            time.sleep(0.1)
        self._check(job, Fault("fatal", at, frozenset(victims)))
        self.assert_ended_badly(job, at)
        for machine in witnesses if cause else ():
            self.assert_names_cause(job, at, cause, machine)

    def assert_ended_badly(self, job, at):
        for launcher in job.launchers.values():
            if processes.status(launcher.pid).get("State", "").startswith("T"):
                launcher.send_signal(signal.SIGCONT)
        pids = job.all_pids()
        processes.wait_until(lambda: not job.still_running(pids),
                             at + ERROR_DEADLINE_S + GRACE_S + 5 - time.time(), "the job to end")
        for machine, launcher in job.launchers.items():
            self.assertNotEqual(launcher.wait(), 0, f"machine {machine} exited as if all was well")

    def assert_names_cause(self, job, at, cause, machine=0):
        """One line says who and what, and gives a time between the fault and now."""
        lines = [line for line in job.log(machine).splitlines() if re.search(WHEN, line)]
        self.assertEqual(len(lines), 1, f"machine {machine} should give one cause\n{job.logs()}")
        print(lines[0])
        self.assertRegex(lines[0], cause)
        seconds = float(re.search(WHEN, lines[0])[1])
        self.assertGreaterEqual(seconds, at - job.record(0).start - 1)
        self.assertLessEqual(seconds, time.time() - job.created + 1)

    def _check(self, job, fault, **more_figures):
        records = read_records(job.folder)
        reference = self._reference(len(check_record.sums(records)))
        problems = check_record.check(records, fault, reference)
        self.assertFalse(problems, "\n".join(["", *problems[:30], job.logs()]))
        print(self.id(), json.dumps(check_record.figures(records, fault) | more_figures))

    def _reference(self, steps):
        folder = self.scratch / f"reference-{time.monotonic_ns()}"
        report = self.run_job(CLIENT, folder, *FLOOD, *self.traffic, "--steps", steps,
                              "--step-ms", 0, ranks=RANKS, pool=64 * MIB,
                              seconds=120 + steps / 20)
        self.assertEqual(report["recoveries"], 0)
        return read_records(folder)


class NetworkTest(FaultTest):
    def setUp(self):
        super().setUp()
        self.network = Network(MACHINES)

    def job(self, *arguments, **options):
        return super().job(*arguments, network=self.network, **options)
