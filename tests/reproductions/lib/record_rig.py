"""Machines as network namespaces on one bridge, faults for them, and the frame of a script that shows a bug.

Every case runs as the first process of its own PID, network and IPC namespaces, so it can signal only its own
processes, and they all end with it. All times are CLOCK_MONOTONIC, which the ranks' logs use too.
"""

import ctypes
import glob
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback

LIB = os.path.dirname(os.path.abspath(__file__))
now = time.monotonic
FOR_GOOD = None


class Unsure(Exception):
    """The case could not be set up or timed."""


def shell(*words, text=None):
    subprocess.run(
        [str(w) for w in words],
        input=text,
        text=True,
        check=True,
        timeout=30,
        stdout=subprocess.DEVNULL,
    )


def ip(machine):
    return f"10.66.0.{machine + 1}"


def isolated(*command):
    return [
        "unshare",
        "--net",
        "--ipc",
        "--pid",
        "--mount-proc",
        "--kill-child",
        sys.executable,
        "-B",
        *map(str, command),
    ]


class Cluster:
    def __init__(self, machines):
        self.all, self.bin = list(range(machines)), os.environ["RECORD_BIN"]
        self.launchers, self.tables, self.stops, self.late = [], 0, {}, 0
        self.nftables = ctypes.CDLL("libnftables.so.1")
        self.nftables.nft_ctx_new.restype = ctypes.c_void_p
        self.nft_context = ctypes.c_void_p(self.nftables.nft_ctx_new(0))
        self.anchors = [
            subprocess.Popen(
                [
                    "unshare",
                    "--net",
                    "--uts",
                    "sh",
                    "-c",
                    f"hostname m{m} && echo && exec sleep 3000",
                ],
                stdout=subprocess.PIPE,
            )
            for m in self.all
        ]
        shell("ip", "link", "add", "switch", "up", "type", "bridge")
        for m, anchor in enumerate(self.anchors):
            anchor.stdout.readline()
            shell(
                "ip",
                "link",
                "add",
                f"port{m}",
                "up",
                "master",
                "switch",
                "type",
                "veth",
                "peer",
                "name",
                "eth0",
                "address",
                f"02:66:00:00:00:{m:02x}",
                "netns",
                anchor.pid,
            )
            lines = ["link set lo up", f"address add {ip(m)}/24 dev eth0", "link set eth0 up"]
            lines += [
                f"neighbour add {ip(k)} lladdr 02:66:00:00:00:{k:02x} dev eth0"
                for k in self.all
                if k != m
            ]
            shell(*self.on(m), "ip", "-batch", "-", text="\n".join(lines) + "\n")
        self.net = [os.readlink(f"/proc/{anchor.pid}/ns/net") for anchor in self.anchors]

    def on(self, machine):
        return ["nsenter", "-t", str(self.anchors[machine].pid), "--net", "--uts"]

    def launch(self, machine, nodes, ranks, words):
        name = f"out.{machine}.{len(self.launchers)}"
        environment = {
            k: v
            for k, v in os.environ.items()
            if not k.startswith("SLUICE_") or k == "SLUICE_OUTPUT_IS_LOG"
        }
        environment["SLUICE_SECRET"] = "only-for-this-test-0123456789"
        command = [
            *self.on(machine),
            self.bin + "/sluice",
            "run",
            "-n",
            ranks,
            "--nodes",
            nodes,
            "--node-id",
            machine,
            "--join",
            ip(0) + ":7000",
            "--job-name",
            "record",
            "--report",
            f"report.{machine}.json",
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

    def wait(self, condition, seconds):
        limit = now() + seconds
        while not condition():
            if now() >= limit:
                return False
            time.sleep(max(0, min(0.02, limit - now())))
        return True

    def over(self):
        for launcher in self.launchers:
            if launcher.ended is None and launcher.poll() is not None:
                launcher.ended = now()
        return all(launcher.ended for launcher in self.launchers)

    def pids(self, machine, name=None):
        found = []
        for path in glob.glob("/proc/[0-9]*"):
            try:
                if os.readlink(path + "/ns/net") == self.net[machine] and name in (
                    None,
                    open(path + "/comm").read().strip(),
                ):
                    found.append(int(path[6:]))
            except OSError:
                pass
        return [pid for pid in found if pid != self.anchors[machine].pid]

    # Each fault begins when it is called, and returns the function that ends it.
    def nft(self, text):
        if self.nftables.nft_run_cmd_from_buffer(self.nft_context, text.encode()):
            raise Unsure("nftables refused " + text)

    def filter(self, *rules):
        self.tables += 1
        table = f"bridge t{self.tables}"
        self.nft(
            "table {} {{ chain c {{ type filter hook forward priority 0; {}; }}; }}".format(
                table, "; ".join(rules)
            )
        )
        return lambda: self.nft("flush table " + table)

    def cut(self, side, others=None, only="", both=True):
        others = [m for m in self.all if m not in side] if others is None else others
        a, b = ("{ " + ", ".join(map(ip, group)) + " }" for group in (side, others))
        return self.filter(
            *[f"ip saddr {x} ip daddr {y} {only} drop" for x, y in [(a, b), (b, a)][: 1 + both]]
        )

    def refuse(self, machine):
        self.tables += 1
        table = f"ip t{self.tables}"
        shell(
            *self.on(machine),
            "nft",
            f"table {table} {{ chain c {{ type filter hook input priority 0; "
            "iifname eth0 meta l4proto tcp reject with tcp reset; }; }",
        )
        return lambda: shell(*self.on(machine), "nft", "flush table " + table)

    def send_signal(self, pids, number):
        for pid in pids:
            try:
                os.kill(pid, number)
            except ProcessLookupError:
                pass

    def stop(self, pids):
        for pid in pids:
            self.stops[pid] = self.stops.get(pid, 0) + 1
        self.send_signal(pids, signal.SIGSTOP)

        def wake():
            for pid in pids:
                self.stops[pid] -= 1
            self.send_signal([pid for pid in pids if not self.stops[pid]], signal.SIGCONT)

        return wake

    def pause(self, *machines):
        return self.stop([pid for m in machines for pid in self.pids(m)])

    def power_off(self, machine):
        heal = self.cut([machine])
        pids = self.pids(machine)
        self.send_signal(pids, signal.SIGSTOP)
        self.send_signal(pids + self.pids(machine), signal.SIGKILL)
        return heal

    def play(self, *faults, slack=0.25):
        """Each fault is (second, duration or FOR_GOOD, function, arguments...). Returns the time of second 0."""
        moments = sorted(
            [(f[0], 1, i) for i, f in enumerate(faults)]
            + [(f[0] + f[1], 0, i) for i, f in enumerate(faults) if f[1]]
        )
        zero, ends = now(), {}
        for second, begins, i in moments:
            time.sleep(max(0, zero + second - now()))
            if begins:
                ends[i] = faults[i][2](*faults[i][3:])
            else:
                ends[i]()
            if now() - zero - second > slack:
                raise Unsure("the host is too busy to time the faults")
        return zero


class Job(Cluster):
    """A job of record_job.c, and the brief's rules for it. A rule returns (kept, what happened)."""

    def __init__(self, machines, mode="ring", each=1, options=(), started=None, ready=True):
        super().__init__(machines)
        self.each, self.ranks, self.orders = each, list(range(machines * each)), {}
        self.words = [*options, os.environ["RECORD_JOB"], mode]
        for m in self.all if started is None else started:
            self.start(m)
        if ready:
            self.await_lines("up", self.ranks, 40)
            time.sleep(1.5)

    def start(self, machine):
        self.launch(machine, len(self.all), len(self.ranks), self.words)

    def lines(self, rank, kind):
        try:
            rows = [line.split(None, 2) for line in open(f"rank.{rank}") if line.endswith("\n")]
        except FileNotFoundError:
            return []
        return [(float(row[1]), "".join(row[2:]).strip()) for row in rows if row[0] == kind]

    def await_lines(self, kind, ranks, seconds):
        if not self.wait(lambda: all(self.lines(r, kind) for r in ranks), seconds):
            raise Unsure(f"no '{kind}' from all of ranks {list(ranks)}: {self.said()}")

    def rank_pid(self, rank):
        return int(self.lines(rank, "up")[0][1])

    def order(self, rank, text):
        self.orders[rank] = self.orders.get(rank, 0) + 1
        os.symlink(text, f"order.{rank}.{self.orders[rank]}")

    def said(self, machines=None):
        texts = [
            open(launcher.output).read().strip()
            for launcher in self.launchers
            if machines is None or launcher.machine in machines
        ]
        return next((text.splitlines()[-1].split(" [")[0] for text in texts if text), "")

    def finish(self, seconds=45):
        open("stop", "w").close()
        self.wait(self.over, seconds)
        return [launcher.returncode for launcher in self.launchers]

    def report(self):
        codes = self.finish()
        if any(code != 0 for code in codes):
            raise Unsure(f"the job ended with {codes}: {self.said()}")
        return json.load(open("report.0.json"))

    def only_delay(self, watch=12):
        """'Shorter pauses only cause delay.'"""
        self.wait(self.over, watch)
        codes = self.finish()
        told = [r for r in self.ranks if self.lines(r, "error")]
        if all(code == 0 for code in codes) and all(self.lines(r, "finalized") for r in self.ranks):
            return True, "the job finished with the right results"
        return (
            False,
            f"{len(told)} of {len(self.ranks)} ranks got an error, exit codes {codes}: {self.said()}",
        )

    def all_told(self, since, machines=None, watch=42):
        """'... every survivor's pending calls fail with a job-fatal error within 30 seconds.'"""
        ranks = [r for r in self.ranks if machines is None or r // self.each in machines]
        self.wait(lambda: all(self.lines(r, "error") for r in ranks), since + watch - now())
        times = [self.lines(r, "error")[0][0] - since for r in ranks if self.lines(r, "error")]
        if len(times) < len(ranks):
            return (
                False,
                f"{len(ranks) - len(times)} of {len(ranks)} survivors had no error after {watch} s",
            )
        return max(times) <= 30, f"the last survivor had its error after {max(times):.1f} s"


def main(controls, triggers):
    """Runs the controls, which must all keep their rule, and then the triggers. Each is a dict of names and functions."""
    cases = {**controls, **triggers}
    if sys.argv[1:2] == ["--case"]:
        try:
            result = cases[sys.argv[2]]()
        except Unsure as why:
            result = None, str(why)
        except Exception:
            result = None, traceback.format_exc()
        json.dump(result, open("result", "w"))
        return
    with tempfile.TemporaryDirectory() as work:
        os.environ.update(RECORD_BIN=os.path.abspath("build/bin"), RECORD_JOB=work + "/job")
        try:
            shell("build/bin/mpicc", "-O2", "-o", work + "/job", LIB + "/record_job.c")
        except (OSError, subprocess.SubprocessError) as why:
            print("could not be set up:", why)
            sys.exit(2)

        def side_by_side(names, label):
            results = {}
            for _ in range(2):  # a case that could not be timed gets a second try
                runs = {
                    name: tempfile.mkdtemp(dir=work)
                    for name in names
                    if results.get(name, [None])[0] is None
                }
                for child in [
                    subprocess.Popen(
                        [
                            "timeout",
                            "-s",
                            "KILL",
                            "110",
                            *isolated(os.path.abspath(sys.argv[0]), "--case", name),
                        ],
                        cwd=folder,
                        stdin=subprocess.DEVNULL,
                    )
                    for name, folder in runs.items()
                ]:
                    child.wait()
                for name, folder in runs.items():
                    results[name] = (
                        json.load(open(folder + "/result"))
                        if os.path.exists(folder + "/result")
                        else [None, "no result"]
                    )
                    print(
                        f"{label} {({True: 'kept  ', False: 'BROKEN', None: 'unsure'})[results[name][0]]} {name}: {results[name][1]}",
                        flush=True,
                    )
            return results

        if not all(kept for kept, _ in side_by_side(controls, "control").values()):
            print("the control failed, so nothing is shown")
            sys.exit(2)
        results = side_by_side(triggers, "trigger")
    broken = [f"{name}: {text}" for name, (kept, text) in results.items() if kept is False]
    unsure = any(kept is None for kept, _ in results.values())
    print(
        f"BUG in {len(broken)} of {len(results)} cases; {broken[0]}"
        if broken
        else "a case could not be run"
        if unsure
        else "Sluice is right in every case"
    )
    sys.exit(1 if broken else 2 if unsure else 0)
