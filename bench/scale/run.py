"""One machine's part in one case: a process, its output, and when to give up on it."""

import os
import shlex
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from pause import Pause, parents

JOIN_SECONDS = 60
# Machine 0 decides when a case is over. The others' limits matter only if it cannot tell them.
FOLLOWER_MARGIN = 45
LAST_NETFLOOR_LINE = "relayed, each sends  256 KiB"
FIGURES_PREFIX = '{"ranks"'


class Run:
    def __init__(self, case, port, options, is_first=False):
        self.case = case
        self.port = port
        self.options = options
        self.leads = options.machine_id == 0
        self.join_seconds = options.first_join if is_first or case.kind == "start" else JOIN_SECONDS
        self.folder = tempfile.TemporaryDirectory(prefix="series-")
        self.report_path = Path(self.folder.name) / "report.json"
        self.output_path = Path(self.folder.name) / "output"
        self.started_at = time.time()
        self.joined_at = self.error_at = self.ended_at = self.stopped_because = None
        self.output = ""
        self.output_at = self.started_at
        command = self.netfloor_command() if case.is_netfloor else self.sluice_command()
        with self.output_path.open("w") as file:
            self.process = subprocess.Popen([str(word) for word in command], stdout=file, stderr=file,
                                            stdin=subprocess.DEVNULL, start_new_session=True)
        self.pause = Pause(case.pause_seconds, None if options.local else self.process.pid)

    def netfloor_command(self):
        options = self.options
        return [options.netfloor, options.machine_id, self.case.machines, options.host_format, self.port]

    def sluice_command(self):
        case, options = self.case, self.options
        build = case.rule.build if case.rule and not case.rule.is_peer else options.build
        command = [build / "bin/sluice", "run", "-n", case.ranks, "--grace", 1]
        if options.local:
            command += ["--local-nodes", case.machines]
        else:
            host = options.host_format.replace("%d", "0")
            wait = self.join_seconds + (0 if self.leads else 2 * FOLLOWER_MARGIN)
            command += ["--nodes", case.machines, "--node-id", options.machine_id,
                        "--join", f"{host}:{self.port}", "--join-timeout", wait,
                        "--job-name", self.port]
        command += [f"--env=MAIN_JOB_LAUNCHED_AT={self.started_at:.3f}"]
        if self.leads:
            command += ["--report", self.report_path]
        command += shlex.split(f"{options.sluice_options} {case.sluice_options}")
        if case.is_mpich:
            command += [f"--env={setting}" for setting in options.mpich_env]
        if case.spares_a_core:
            command += ["taskset", "--cpu-list", ",".join(map(str, sorted(os.sched_getaffinity(0))[:-1]))]
        program = options.mpich_job if case.is_mpich else options.build / "bench" / case.program
        if case.rule and case.rule.is_peer:
            program = case.rule.build / case.program
        return command + [program, *self.job_options().split(), "--progress"]

    def job_options(self):
        case = self.case
        if case.program == "stopwatch":
            return f"--rounds {case.steps} --seconds {case.time_limit:g} {case.job_options}"
        warmup = "" if "--warmup" in case.job_options else "--warmup 1 "
        return f"--steps {case.steps} --seconds {case.time_limit:g} {warmup}{case.job_options}".strip()

    def is_over(self):
        """Looks at the process, and stops it if that is due."""
        if self.ended_at:
            return True
        is_alive = self.process.poll() is None
        now = time.time()
        self.read_output(now)
        self.pause.advance(self.output, now)
        if not self.joined_at and (self.output.startswith("step") or is_alive and self.has_children()):
            self.joined_at = self.output_at = now
        if not is_alive:
            self.end()
        elif reason := self.reason_to_stop(now):
            self.stop(reason)
        return self.ended_at is not None

    def read_output(self, now):
        if self.output_path.stat().st_size != len(self.output):
            self.output = self.output_path.read_bytes().decode("latin-1")
            self.output_at = now
            if not self.error_at and "job-fatal error" in self.output:
                self.error_at = now

    def has_children(self):
        """`sluice run` starts no process until the join is complete."""
        pid = self.process.pid
        try:
            return bool(Path(f"/proc/{pid}/task/{pid}/children").read_text())
        except OSError:  # not every kernel has that file
            return pid in parents().values()

    def reason_to_stop(self, now):
        case = self.case
        if case.is_netfloor:
            if LAST_NETFLOOR_LINE in self.output:
                return "done"
            limit = case.time_limit + (0 if self.leads else 5)
            return "out of time" if now - self.started_at > limit else None
        if not self.joined_at:
            limit = 2 * (self.join_seconds + 2 * FOLLOWER_MARGIN)
            return "stuck in the join" if now - self.started_at > limit else None
        if self.error_at and not case.is_hold and now - self.error_at > 5:
            return "lingered after its error"
        if now - self.joined_at > case.time_limit + 2 * case.patience + (0 if self.leads else 10):
            return "out of time"
        if not self.leads:
            return None
        silence = now - self.output_at
        if case.is_mpich and FIGURES_PREFIX in self.output and silence > 1:
            return "done"  # over TCP it often never returns from MPI_Finalize
        return f"no progress for {case.patience:g} s" if silence > case.patience else None

    def stop(self, reason):
        """An interrupted `sluice run` ends the job everywhere, and still writes its report."""
        self.stopped_because = reason
        self.pause.end()
        self.process.terminate()
        try:
            self.process.wait(5)
        except subprocess.TimeoutExpired:
            pass
        self.end()

    def end(self):
        try:
            os.killpg(self.process.pid, signal.SIGKILL)
        except ProcessLookupError:
            pass
        self.process.wait()
        self.ended_at = time.time()
        self.read_output(self.ended_at)

    def complaints(self):
        """The first few lines that are not the main job's ordinary output."""
        lines = [line[:300] for line in self.output.splitlines()
                 if not line.startswith(("step ", "cue ", "  ", FIGURES_PREFIX)) and "byte checked" not in line]
        return list(dict.fromkeys(lines))[:4]
