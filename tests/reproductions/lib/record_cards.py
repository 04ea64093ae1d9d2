"""As record_rig.py, but each machine has one or more cards, c0, c1 and so on, and there are faults for cards and for paths.

In the layout "rails" each card has a switch and a subnet of its own, and in "one" all share both. Faults act on the switches.
"""

import ctypes
import os
import subprocess
import threading
import time

from record_rig import LIB, Cluster, Job, Unsure, now, shell

LONG = "meta length > 1000"


class Network(Cluster):
    def __init__(self, machines, cards=1, layout="rails", ipv6=False, mtu=1500):
        self.all, self.bin, self.cards, self.layout, self.ipv6, self.mtu = (
            list(range(machines)),
            os.environ["RECORD_BIN"],
            range(cards),
            layout,
            ipv6,
            mtu,
        )
        self.launchers, self.tables, self.stops, self.lock, self.wires = (
            [],
            0,
            {},
            threading.RLock(),
            [],
        )
        self.nftables = ctypes.CDLL("libnftables.so.1")
        self.nftables.nft_ctx_new.restype = ctypes.c_void_p
        self.nft_context = ctypes.c_void_p(self.nftables.nft_ctx_new(0))
        self.switches = sorted({self.switch(c) for c in self.cards})
        open("/proc/sys/net/ipv6/conf/default/disable_ipv6", "w").write("1")
        shell(
            "ip",
            "-batch",
            "-",
            text="link set lo up\n"
            + "".join(f"link add {s} up type bridge mcast_snooping 0\n" for s in self.switches),
        )
        self.spaces = os.path.abspath("spaces")
        os.mkdir(self.spaces)
        shell("mount", "-t", "tmpfs", "none", self.spaces)
        for m in self.all:
            for kind in "net", "uts":
                open(f"{self.spaces}/{kind}{m}", "w").close()
            shell(
                "unshare",
                f"--net={self.spaces}/net{m}",
                f"--uts={self.spaces}/uts{m}",
                "sh",
                "-c",
                f"hostname m{m}; echo 0 >/proc/sys/net/ipv6/conf/default/accept_dad; ip link set lo up",
            )
            for c in self.cards:
                self.plug_in(m, c)
        self.net = [f"net:[{os.stat(f'{self.spaces}/net{m}').st_ino}]" for m in self.all]
        self.anchors = [type("NoProcess", (), dict(pid=0))] * machines
        time.sleep(1.2 * (cards > 1 or ipv6))  # until the cards have their link-local addresses

    def switch(self, card):
        return f"switch{card * (self.layout == 'rails')}"

    def address(self, machine, card=0):
        subnet, host = (
            (card, machine + 1) if self.layout == "rails" else (0, 70 * card + machine + 1)
        )
        return f"fd66:{subnet}::{host}" if self.ipv6 else f"10.66.{subnet}.{host}"

    def on(self, machine):
        return ["nsenter", f"--net={self.spaces}/net{machine}", f"--uts={self.spaces}/uts{machine}"]

    def ip(self, machine, *lines):
        shell(*self.on(machine), "ip", "-batch", "-", text="\n".join(lines) + "\n")

    def configure(self, m, c):
        self.ip(
            m,
            f"link set c{c} up",
            f"address replace {self.address(m, c)}/{64 if self.ipv6 else 24} dev c{c}",
        )

    def plug_in(self, m, c):
        mac = f"02:66:00:00:{c:02x}:{m:02x}"
        shell(
            "ip",
            "link",
            "add",
            f"p{m}c{c}",
            "mtu",
            self.mtu,
            "up",
            "master",
            self.switch(c),
            "type",
            "veth",
            "peer",
            "name",
            f"c{c}",
            "mtu",
            self.mtu,
            "address",
            mac,
            "netns",
            f"{self.spaces}/net{m}",
        )
        shell("bridge", "fdb", "replace", mac, "dev", f"p{m}c{c}", "master", "static")
        self.configure(m, c)

    def run_on(self, machine, words, **variables):
        name = f"out.{machine}.{len(self.launchers)}"
        environment = {
            k: v
            for k, v in os.environ.items()
            if not k.startswith("SLUICE_") or k == "SLUICE_OUTPUT_IS_LOG"
        } | variables
        cards = ["--interface", ",".join(f"c{c}" for c in self.cards)] * (len(self.cards) > 1)
        command = [
            *self.on(machine),
            self.bin + "/sluice",
            "run",
            "--report",
            f"report.{machine}.json",
            *cards,
            *words,
        ]
        process = subprocess.Popen(
            [str(w) for w in command],
            stdin=subprocess.DEVNULL,
            stdout=open(name, "w"),
            stderr=subprocess.STDOUT,
            env=environment,
            start_new_session=True,
        )
        process.machine, process.output, process.ended = machine, name, None
        self.launchers.append(process)

    def launch(self, machine, nodes, ranks, words):
        meeting = ("[%s]:7000" if self.ipv6 else "%s:7000") % self.address(0)
        self.run_on(
            machine,
            [
                "-n",
                ranks,
                "--nodes",
                nodes,
                "--node-id",
                machine,
                "--join",
                meeting,
                "--job-name",
                "record",
                *words,
            ],
            SLUICE_SECRET="only-for-this-test-0123456789",
        )

    def launch_from_front(self, ranks, each, words):
        """One command on machine 0, with a list of hosts. A script stands in for ssh."""
        with open("login", "w") as login:
            login.write(
                f'#!/bin/sh\nm=${{1#m}}; shift\nexec nsenter --net={self.spaces}/net$m --uts={self.spaces}/uts$m sh -c "exec $*"\n'
            )
        os.chmod("login", 0o755)
        self.run_on(
            0,
            ["-n", ranks, "--hosts", ",".join(f"m{m}:{each}" for m in self.all), *words],
            SLUICE_SSH=os.path.abspath("login"),
        )

    # Each fault begins when it is called, and returns the function that ends it.
    def nft(self, text):
        with self.lock:
            super().nft(text)

    def filter(self, *rules):
        with self.lock:
            return super().filter(*rules)

    def sources(self, machines, cards=None):
        return (
            "{ "
            + ", ".join(
                f"02:66:00:00:{c:02x}:{m:02x}" for m in machines for c in cards or self.cards
            )
            + " }"
        )

    def ports(self, machines, cards=None):
        return "{ " + ", ".join(f'"p{m}c{c}"' for m in machines for c in cards or self.cards) + " }"

    def cut(self, side, others=None, only="", both=True, cards=None):
        others = [m for m in self.all if m not in side] if others is None else others
        return self.filter(
            *[
                f"ether saddr {self.sources(a, cards)} oifname {self.ports(b, cards)} {only} drop"
                for a, b in [(side, others), (others, side)][: 1 + both]
            ]
        )

    def refuse(self, machine, cards=None):
        with self.lock:
            self.tables += 1
            table = f"inet t{self.tables}"
        names = ", ".join(f'"c{c}"' for c in cards or self.cards)
        shell(
            *self.on(machine),
            "nft",
            f"table {table} {{ chain c {{ type filter hook input priority 0; iifname {{ {names} }} meta l4proto tcp reject with tcp reset; }}; }}",
        )
        return lambda: shell(*self.on(machine), "nft", "flush table " + table)

    def reset(self, machine, *which):
        subprocess.run(
            [*self.on(machine), "ss", "-Kt", "state", "connected", *map(str, which)],
            capture_output=True,
        )
        return lambda: None

    def fail_card(self, m, c, how="silent"):
        """silent, mute, deaf: its packets vanish. narrow: the long ones do. lossy: a third do. removed: as when its driver is unloaded."""
        if how == "down":
            self.ip(m, f"link set c{c} down")
            return lambda: self.configure(m, c)
        if how == "unplugged":
            shell("ip", "link", "set", f"p{m}c{c}", "down")
            return lambda: shell("ip", "link", "set", f"p{m}c{c}", "up")
        if how == "removed":
            shell("ip", "link", "delete", f"p{m}c{c}")
            return lambda: self.plug_in(m, c)
        if how == "refusing":
            return self.refuse(m, [c])
        only = {"narrow": LONG, "lossy": "numgen random mod 3 == 0"}.get(how, "")
        return self.filter(
            *[
                f"{side} {only} drop"
                for side in [f"ether saddr {self.sources([m], [c])}"] * (how != "deaf")
                + [f'oifname "p{m}c{c}"'] * (how != "mute")
            ]
        )

    def wire(
        self,
        delay_us=0,
        jitter_us=0,
        duplicated=0,
        damaged=0,
        first_bytes=0,
        which="",
        machines=None,
        cards=None,
        copies=False,
    ):
        """Leads the packets that fit `which`, or copies of them, through record_wire.c."""
        with self.lock:
            self.tables += 1
            number = self.tables
            if not os.path.exists("wire"):
                shell("cc", "-O2", "-o", "wire", LIB + "/record_wire.c")
        chains, processes = [], []
        for switch in sorted({self.switch(c) for c in cards or self.cards}):
            tap = f"tap{number}s{switch[6:]}"
            process = subprocess.Popen(
                ["./wire", tap], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1
            )
            if not process.stdout.readline():
                raise Unsure("there is no tap device")
            process.stdin.write(f"{delay_us} {jitter_us} {duplicated} {damaged} {first_bytes}\n")
            shell(
                "ip",
                "-batch",
                "-",
                text=f"link set {tap} mtu {self.mtu} txqueuelen 10000 master {switch} up\n"
                f"link set {tap} type bridge_slave learning off flood off mcast_flood off bcast_flood off\n",
            )
            ports = self.ports(
                machines or self.all, [c for c in cards or self.cards if self.switch(c) == switch]
            )
            chains.append(
                f'chain {tap} {{ type filter hook ingress devices = {ports.replace(chr(34), "")} priority 0; meta l4proto {{ tcp, udp }} {which} {"dup" if copies else "fwd"} to "{tap}"; }};'
            )
            processes.append(process)
        self.nft(f"table netdev t{number} {{ {' '.join(chains)} }}")
        self.wires += processes
        return lambda: self.nft(f"flush table netdev t{number}")


class CardJob(Job, Network):
    """A job of record_job.c on such a network, or of record_halos.c if the mode is a number. `before` is given the job before it starts."""

    def __init__(
        self,
        machines,
        mode="ring",
        each=1,
        options=(),
        before=None,
        ready=True,
        front=False,
        line=None,
        **network,
    ):
        Network.__init__(self, machines, **network)
        self.each, self.ranks, self.orders = each, list(range(machines * each)), {}
        self.words = [*options, os.environ["RECORD_JOB"], mode]
        if isinstance(mode, int):
            shell(self.bin + "/mpicc", "-O2", "-o", "halos", LIB + "/record_halos.c")
            self.words[-2:] = ["./halos", mode, *[line] * bool(line)]
        if before:
            before(self)
        if front:
            self.launch_from_front(len(self.ranks), each, self.words)
        for m in [] if front else self.all:
            self.start(m)
        if ready:
            self.await_lines("up", self.ranks, 40)
            time.sleep(1.5)

    def path(self, a, b, only="", both=True):
        return self.cut([a], [b], only, both)

    def steps(self, since, until):
        """How many steps of record_halos.c have ended in that time, and the longest gap between them."""
        times = [t for t, _ in self.lines(0, "turn") if since <= t <= until]
        return len(times), max(
            b - a for a, b in zip([since, *times], [*times, until], strict=False)
        )


def from_a_front(fault, late=False, line=60, front=True, watch=27, **network):
    """Four hosts swap halos of 8 KB, and each rank prints a line of that length in every step. The front is on the first.
    `fault` is given the job, as soon as it runs or once --join-timeout has passed. The job must go on, print all, and exit with 0."""
    job = CardJob(4, 8192, line=line, front=front, options=["--join-timeout", 8] * late, **network)
    time.sleep(8 * late)
    fault(job)
    job.wait(job.over, watch)
    steps, _ = job.steps(now() - 3, now())
    codes = job.finish(20)
    printed = sum(open(launcher.output).read().count("step ") for launcher in job.launchers)
    due = sum(len(job.lines(r, "turn")) for r in job.ranks) * bool(line)
    finished = sum(bool(job.lines(r, "finalized")) for r in job.ranks)
    said = [
        text.split(" [")[0]
        for launcher in job.launchers
        for text in open(launcher.output)
        if text.startswith("sluice")
    ]
    return (
        steps > 0 and set(codes) == {0} and printed == due,
        f"{steps} steps in the last 3 s, {finished} of 4 ranks finished, {printed} of {due} lines, exit codes {codes}; {''.join(said[-1:]).strip()}",
    )


def restart_beside(fault, **network):
    """Four machines join with --restarts. Ten seconds after the fault a rank is killed, and the job must run again."""
    job = CardJob(
        4, 8192, options=["--restarts", 2, "--output-is-log", "--join-timeout", 20], **network
    )
    fault(job)
    time.sleep(10)
    os.kill(job.rank_pid(3), 9)
    job.wait(lambda: len(job.lines(0, "up")) > 1 or job.over(), 75)
    codes = job.finish(10)
    return set(codes) == {
        0
    }, f"{len(job.lines(0, 'up'))} attempts, exit codes {codes}; {job.said()}"
