"""The things that are done to jobs, for scenarios.py to combine."""

import concurrent.futures
import contextlib
import dataclasses
import operator
import signal
import subprocess
import sys
import time
from pathlib import Path

import observer
from hosted import HostedStage
from machine import KIB, Job
from network import Network
from stage import BUILD, Stage
from verdict import TOLD_WITHIN_SECONDS

SHORT = 9.5
LONG = 11.5
UNTIL_STOPPED = Job(seconds=90)
STARTING = Job(quirk="late-init", aim="start", seconds=0)
ENDING = Job(quirk="late-finalize", aim="end", seconds=0)
# Bytes 200 to 203 behind the start of the TCP header. A veth pair does not verify checksums.
CORRUPT = "ip protocol tcp ip length > 300 numgen random mod 100 == 0 @th,1600,32 set 0x5a5a5a5a"
DROP_LONG_PACKETS = "ip length > 1400 drop"  # handshakes pass, and data does not
LOSE = "numgen random mod 100 < 2 drop"


@dataclasses.dataclass
class Scenario:
    job: Job
    script: callable = operator.methodcaller("start")
    networked: bool = False
    evidence: str = ""  # a count in the report which shows that the script had an effect
    figures: tuple = ()  # those of the verdict's that show which paths the job took
    proof: callable = None  # must hold for the report, where no single figure shows the path

    def play(self, folder):
        kind = Stage if self.job.launcher == "sluice" else HostedStage
        stage = kind(folder, self.job, self.networked)
        try:
            self.script(stage)
        finally:
            stage.finish()
        verdict = stage.judge()
        if self.evidence:
            verdict.expect(
                "strangers", verdict.report.get(self.evidence), f"no {self.evidence} reported"
            )
        for name in self.figures if "recoveries" in verdict.report else ():
            verdict.expect("paths", verdict.figures[name], f"the report has nothing for '{name}'")
        if self.proof and "recoveries" in verdict.report:
            verdict.expect("paths", self.proof(verdict.report), f"no {self.proof.__name__}")
        return verdict


def under_load(*actions, job=UNTIL_STOPPED, evidence=""):
    def script(stage):
        stage.start_load()
        for action in actions:
            action(stage)
            time.sleep(0.5)
        stage.stop_load()

    return Scenario(job, script, networked=True, evidence=evidence)


def while_starting(action):
    def script(stage):
        stage.start()
        stage.wait_for("", stage.job.ranks)
        time.sleep(0.5)
        action(stage)

    return Scenario(STARTING, script, networked=True)


def while_finalizing(action):
    def script(stage):
        stage.start()
        stage.wait_for("finalizing", stage.job.ranks - stage.job.machines)
        action(stage)

    return Scenario(ENDING, script, networked=True)


def kill(machine, target, number=signal.SIGKILL):
    return lambda stage: stage.machines[machine].kill(target, number)


def pause(machine, target, seconds):
    return lambda stage: stage.machines[machine].pause(target, seconds)


def cut(*sides, **how):
    return lambda stage: stage.cut(*sides, **how)


def restart(machine):
    return lambda stage: stage.start_stranger(machine, knows_secret=True)


def kill_behind_cut(stage):
    """Nobody can be told of the death until the cut has healed."""
    stage.machines[0].note(kind="cut", at=time.time(), seconds=SHORT, around=[3])
    stage.network.cut([3], [0, 1, 2], SHORT, both_ways=True)
    stage.machines[3].kill("rank")


def pause_everything(stage):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(lambda machine: machine.pause("machine", SHORT), stage.machines.values()))


def kill_during_pause(stage):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        pool.submit(stage.machines[0].pause, "machine", SHORT)
        time.sleep(SHORT - 1)
        stage.machines[2].kill("machine")


def flap(stage):
    for number in range(12):
        stage.cut([number % 4], seconds=0.4 + number % 3 * 0.4, both_ways=number % 2)


def strangers_first(stage):
    stage.start(0, 1, 2)
    stage.start_stranger(3, knows_secret=False)
    time.sleep(1)
    stage.pester(1)
    stage.start(3)
    stage.wait_for("step 12 ", stage.job.ranks)
    stage.start_stranger(1, knows_secret=False)
    stage.start_stranger(2, knows_secret=True)
    stage.pester(3)
    stage.guess_at_status()
    stage.stop_load()


def quirk(name):
    return Scenario(Job(quirk=name), networked=True)


def spoil(rule, seconds=None):
    return lambda stage: stage.spoil(rule, seconds)


def reset(seconds, one_in=200):
    return lambda stage: stage.reset_connections(seconds, one_in)


def eavesdropper(stage, namespace, *arguments):
    script = Path(__file__).with_name("eavesdropper.py")
    command = [*namespace.prefix, sys.executable, script, arguments[0], stage.folder / "overheard"]
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    return subprocess.Popen([*command, *map(str, arguments[1:])], text=True, **pipes)


def overhear_start(stage):
    """The join, the links' handshakes and first frames, and a request for the status."""
    stage.folder.mkdir(parents=True)
    listener = eavesdropper(stage, stage.network.switch, "record")
    listener.stdout.readline()
    stage.start_load()
    stage.guess_at_status()
    time.sleep(1)
    listener.communicate()
    overheard = (stage.folder / "overheard").read_bytes()
    is_safe = b"sluiceL1" in overheard and stage.secret.encode() not in overheard
    stage.facts.append(("strangers", is_safe, "the secret was overheard, or nothing was"))


@contextlib.contextmanager
def playing_back(stage, host, *arguments):
    player = eavesdropper(stage, stage.network.hosts[host], *arguments)
    yield
    complaint = player.communicate()[1]
    stage.facts.append(("strangers", player.returncode == 0, complaint[-400:]))


def replay_while_links_reconnect(stage):
    overhear_start(stage)
    with playing_back(stage, -1, "replay", 14), playing_back(stage, 2, "replay", 14):
        stage.reset_connections(2, one_in=200)
        time.sleep(1)
        stage.cut([3], seconds=SHORT)
    stage.stop_load()


def impersonate_dead_machine(stage):
    """What it once said must not make it seem alive."""
    overhear_start(stage)
    stage.machines[3].kill("machine")
    stage.machines[3].launcher.wait()
    with playing_back(stage, 3, "squat", TOLD_WITHIN_SECONDS + 1, Network.address(3)):
        pass


def replay_into_next_job(stage):
    """The next job has the same secret and the same port, and the replay comes before its machines."""
    overhear_start(stage)
    stage.stop_load()
    for machine in stage.machines.values():
        machine.finish(time.time() + 30)
    (stage.folder / "earlier").mkdir()
    for machine in stage.machines.values():
        machine.folder.rename(stage.folder / "earlier" / machine.folder.name)
    stage.start(0)
    with playing_back(stage, -1, "replay", 3):
        time.sleep(1.5)
        stage.start(*range(1, stage.job.machines))
    stage.wait_for("step 12 ", stage.job.ranks)
    stage.stop_load()


def study_tableau(stage):
    stage.start()
    stage.wait_for("step 1 ", stage.job.ranks)
    time.sleep(observer.STALE_SECONDS + 1)
    observer.look(stage)
    stage.pry_as_another_user()
    stage.raise_flag("go")


def follow_advice(stage):
    """The job overflows a small pool, and is then run with the pool that its report advises."""
    small = dataclasses.replace(stage.job, pool=256 * KIB)
    earlier = Stage(stage.folder / "earlier", small, networked=False)
    for each in (earlier, stage):
        each.start()
        each.wait_for("send tableau 0 0 299 ", 2)
        time.sleep(0.5)
        each.raise_flag("go")
        if each is earlier:
            earlier.finish()
            pool = earlier.judge().report["pool_to_avoid_overflow_bytes"]
            stage.job = dataclasses.replace(small, pool=pool, overflows=False)


def await_deadlock(stage):
    stage.start()
    stage.wait_for("step 1 ", stage.job.ranks)
    stage.machines[0].note(kind="deadlock", at=time.time() + 4)  # "blocked for 5 s"
    stage.wait_for("job-fatal error: deadlock", stage.job.ranks)
