"""One job on this host, with all that a scenario can do to it."""

import dataclasses
import os
import secrets
import subprocess
import sys
import time
from pathlib import Path

from machine import Machine
from network import Network
from summary import summarize_machine
from verdict import Verdict

BUILD = Path(os.environ.get("TEST_BUILD_DIR", Path(__file__).resolve().parents[2] / "build"))
PORT = 7000
JOIN = f"{Network.address(0)}:{PORT}"
PATIENCE_SECONDS = 60


class Stage:
    """On a network each machine has a launcher and a namespace, and strangers have one more."""

    def __init__(self, folder, job, networked):
        self.folder, self.job = Path(folder), job
        self.secret = secrets.token_hex(16)
        self.network = Network(job.machines + 1) if networked else None
        self.machines, self.strangers, self.facts = {}, [], []

    def launch(self, number, host, name, job, secret, stranger=False):
        place = {"join": JOIN, "prefix": self.network.hosts[host].prefix} if self.network else {}
        return Machine(
            BUILD, self.folder / name, job, number=number, secret=secret, stranger=stranger, **place
        )

    def start(self, *numbers):
        for number in numbers or range(self.job.machines if self.network else 1):
            self.machines[number] = self.launch(
                number, number, f"machine-{number}", self.job, self.secret
            )

    def start_stranger(self, number, knows_secret):
        """One that knows the secret is a restart, at the machine's own address."""
        job = dataclasses.replace(self.job, options=("--join-timeout", 4))
        host, secret = (number, self.secret) if knows_secret else (-1, secrets.token_hex(16))
        self.strangers.append(
            self.launch(number, host, f"stranger-{len(self.strangers)}", job, secret, True)
        )

    def wait_for(self, text, ranks):
        deadline = time.time() + PATIENCE_SECONDS
        while (
            sum(len(machine.ranks_that_wrote(text)) for machine in self.machines.values()) < ranks
        ):
            if time.time() > deadline:
                raise TimeoutError(f"fewer than {ranks} ranks ever recorded '{text}'")
            time.sleep(0.1)

    def start_load(self):
        self.start()
        self.wait_for("step 12 ", self.job.ranks)

    def stop_load(self):
        time.sleep(1.5)
        (self.machines[0].folder / "stop").touch()

    def cut(self, senders, receivers=None, seconds=None, both_ways=True):
        receivers = receivers or [number for number in self.machines if number not in senders]
        began = time.time()
        self.network.cut(senders, receivers, seconds, both_ways)
        self.machines[0].note(kind="cut", at=began, **({"seconds": seconds} if seconds else {}))
        time.sleep(seconds or 0)

    def spoil(self, rule, seconds):
        self.machines[0].note(kind="spoiled packets", at=time.time(), seconds=seconds)
        self.network.spoil(rule, seconds)

    def from_outside(self, *command, secret=""):
        command = [*self.network.hosts[-1].prefix, *map(str, command)]
        environment = os.environ | ({"SLUICE_SECRET": secret} if secret else {})
        return subprocess.run(
            command, env=environment, capture_output=True, text=True, timeout=PATIENCE_SECONDS
        )

    def pester(self, seconds):
        script = Path(__file__).with_name("stranger.py")
        result = self.from_outside(sys.executable, script, Network.address(0), PORT, seconds)
        self.facts.append(
            (
                "strangers",
                result.returncode == 0,
                f"the job stopped listening: {result.stderr[-200:]}",
            )
        )

    def ask_status(self):
        for secret, answered in (
            (self.secret, True),
            ("a wrong guess at the secret", False),
            ("", False),
        ):
            result = self.from_outside(
                BUILD / "bin/sluice", "status", "--json", "--join", JOIN, secret=secret
            )
            holds = answered == (result.returncode == 0) == ("recoveries" in result.stdout)
            self.facts.append(
                ("strangers", holds, f"status, which {answered=} should be, gave {result}")
            )

    def finish(self):
        deadline = time.time() + PATIENCE_SECONDS
        for machine in (*self.machines.values(), *self.strangers):
            machine.finish(deadline)
        if self.network:
            self.network.close()

    def judge(self):
        verdict = judge_folder(self.folder)
        for fact in self.facts:
            verdict.expect(*fact)
        return verdict


def judge_folder(folder):
    return Verdict([summarize_machine(machine) for machine in sorted(Path(folder).iterdir())])
