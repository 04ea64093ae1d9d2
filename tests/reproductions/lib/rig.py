"""Machines as network namespaces on one bridge, inside the caller's own PID and network namespaces. The front has a namespace of its own."""

import glob
import json
import mmap
import os
import shutil
import signal
import struct
import subprocess as sp
import sys
import tempfile
import time

now, LIB = time.monotonic, os.path.dirname(os.path.abspath(__file__))


def ip(m):
    return f"10.9.{m // 200}.{m % 200 + 1}"


def mac(m):
    return f"02:77:00:00:{m >> 8:02x}:{m & 255:02x}"


def sh(*a, text=None):
    return sp.run([str(x) for x in a], input=text, text=True, check=True, stdout=sp.DEVNULL)


FIELDS = "main init first error alive done pid host phase hwm".split()
SSH = """#!/bin/sh
h=$1; shift
[ -e $RIG/off.$h ] && { sleep 3; exit 255; }
nsenter -t $(cat $RIG/pid.$h) -n -u sh -c "exec $*"; code=$?
[ -e $RIG/off.$h ] && exec sleep 3000   # as ssh does, when the far end is silent
exit $code
"""


class Job:
    def __init__(s, mode, nodes, each=1, spares=0, restarts=0, options=(), env=None, start=True):
        if env is None:
            env = {}
        s.mode, s.N, s.n, s.S, s.tables, s.procs, s.each = (
            mode,
            nodes,
            nodes * each,
            spares,
            0,
            [],
            each,
        )
        s.bin, s.M = os.environ["RIG_BUILD"] + "/bin/sluice", nodes + spares
        s.env = (
            {
                k: v
                for k, v in os.environ.items()
                if not k.startswith("SLUICE_") or k == "SLUICE_OUTPUT_IS_LOG"
            }
            | {k: str(v) for k, v in env.items()}
            | dict(RIG=os.getcwd())
        )
        s.words = [
            *options,
            *["--restarts", restarts, "--spares", spares] * (restarts > 0),
            "--report",
            "report.json",
            os.environ["RIG_JOB"],
        ]
        with open("table", "wb") as f:
            f.truncate(80 * s.n * 64)
        s.table = mmap.mmap(os.open("table", os.O_RDWR), 0)
        sh("ip", "link", "set", "lo", "up")
        if mode != "local":
            s.wire()
        s.began = now()
        if start:
            s.start()

    def wire(s):
        every = range(s.M + 1)
        s.anchors = [
            sp.Popen(
                [
                    "unshare",
                    "-nu",
                    "sh",
                    "-c",
                    f"echo 1 >/proc/sys/net/ipv6/conf/default/disable_ipv6; hostname m{m} && echo && exec sleep 9000",
                ],
                stdout=sp.PIPE,
            )
            for m in every
        ]
        for m, a in enumerate(s.anchors):
            a.stdout.readline()
            a.stdout.close()
            open(f"pid.m{m}", "w").write(str(a.pid))
        sh(
            "ip",
            "-b",
            "-",
            text="link add switch up type bridge mcast_snooping 0\n"
            + "".join(
                f"link add p{m} up master switch type veth peer name eth0 address {mac(m)} netns {a.pid}\n"
                for m, a in enumerate(s.anchors)
            ),
        )
        sh(
            "bridge",
            "-b",
            "-",
            text="".join(f"fdb add {mac(m)} dev p{m} master static\n" for m in every),
        )
        for m in every:
            sh(
                *s.on(m),
                "ip",
                "-b",
                "-",
                text=f"link set lo up\naddr add {ip(m)}/16 dev eth0\nlink set eth0 up\n"
                + "".join(f"neigh add {ip(k)} lladdr {mac(k)} dev eth0\n" for k in every if k != m),
            )
        s.net = {os.readlink(f"/proc/{a.pid}/ns/net"): m for m, a in enumerate(s.anchors)}
        open("login", "w").write(SSH)
        os.chmod("login", 0o755)

    def on(s, m):
        return ["nsenter", "-t", str(s.anchors[m].pid), "-n", "-u"]

    def spawn(s, words, log, m=None, **env):
        p = sp.Popen(
            [str(w) for w in words],
            stdin=sp.DEVNULL,
            stdout=open(log, "a"),
            stderr=sp.STDOUT,
            env=s.env | env,
            start_new_session=True,
        )
        p.m = m
        s.procs.append(p)

    def join(s, m):
        s.spawn(
            [
                *s.on(m),
                s.bin,
                "run",
                "-n",
                s.n,
                "--nodes",
                s.N,
                "--node-id",
                m,
                "--join",
                ip(0) + ":7000",
                "--job-name",
                "rig",
                *s.words,
            ],
            f"log.{m}",
            m,
            SLUICE_SECRET="only-for-this-test-0123456789",
        )

    def start(s):
        if s.mode == "join":
            [s.join(m) for m in range(s.M)]
        elif s.mode == "local":
            s.spawn([s.bin, "run", "-n", s.n, "--local-nodes", s.N, *s.words], "log.front")
        else:
            s.spawn(
                [
                    *s.on(s.M),
                    s.bin,
                    "run",
                    "-n",
                    s.n,
                    "--hosts",
                    ",".join(f"m{m}:{s.each}" for m in range(s.M)),
                    *s.words,
                ],
                "log.front",
                s.M,
                SLUICE_SSH=os.getcwd() + "/login",
            )

    def rows(s, a):
        return [
            dict(zip(FIELDS, r, strict=False))
            for r in struct.iter_unpack("10d", s.table[a * s.n * 80 : (a + 1) * s.n * 80])
        ]

    def attempt(s):
        return max([a for a in range(64) if any(s.table[a * s.n * 80 : (a + 1) * s.n * 80])] or [0])

    def steps(s):
        try:
            return [
                (int(a), int(k), float(t), float(d))
                for a, k, t, d in (each.split() for each in open("steps") if each.endswith("\n"))
            ]
        except FileNotFoundError:
            return []

    def over(s):
        return all(p.poll() is not None for p in s.procs)

    def wait(s, done, seconds, nap=0.05):
        end = now() + seconds
        while not done() and not s.over() and now() < end:
            time.sleep(nap)
        return done()

    def runs(s, attempt=0, count=3, seconds=200, after=0):
        return s.wait(
            lambda: sum(x[0] >= attempt and x[2] > after for x in s.steps()) >= count, seconds
        )

    def host_of(s, machine):
        return int(s.rows(s.attempt())[machine * s.each]["host"]) if s.mode != "local" else machine

    def pids(s, ms):
        found = []
        if s.mode == "local":
            parent = {}
            for p in glob.glob("/proc/[0-9]*"):
                try:
                    parent[int(p[6:])] = int(open(p + "/stat").read().rsplit(")", 1)[1].split()[1])
                except OSError:
                    pass
            rows = s.rows(s.attempt())
            found = [parent[parent[int(rows[m * s.each]["pid"])]] for m in ms]
            for p in found:
                found += [k for k, v in parent.items() if v == p]
            return found
        for p in glob.glob("/proc/[0-9]*"):
            try:
                m = s.net.get(os.readlink(p + "/ns/net"))
                if m in ms and int(p[6:]) != s.anchors[m].pid:
                    found.append(int(p[6:]))
            except OSError:
                pass
        return found

    def send(s, pids, sig):
        for p in pids:
            try:
                os.kill(p, sig)
            except ProcessLookupError:
                pass

    def filter(s, *rules):
        s.tables += 1
        t = f"bridge t{s.tables}"
        sh(
            "nft",
            "-f",
            "-",
            text="table {} {{ chain c {{ type filter hook forward priority 0; {}; }}; }}\n".format(
                t, "; ".join(rules)
            ),
        )
        return lambda: sh("nft", "delete table " + t)

    def cut(s, ms, extra=""):
        if s.mode == "local":
            return lambda: None
        a = "{ " + ", ".join(map(ip, ms)) + " }"
        return s.filter(f"ip saddr {a} {extra} drop", f"ip daddr {a} {extra} drop")

    def path(s, a, b):
        return s.filter(
            f"ip saddr {ip(a)} ip daddr {ip(b)} drop", f"ip saddr {ip(b)} ip daddr {ip(a)} drop"
        )

    def strike(s, kind, ms):
        """kill: every process dies, and the kernel answers. power: silent. freeze: stopped and silent. Returns the time, and what ends it."""
        pids = s.pids(ms)
        heal = s.cut(ms) if kind != "kill" else lambda: None
        if kind == "power":
            [open(f"off.m{m}", "w") for m in ms]
        t = now()
        if kind != "cut":
            s.send(pids, signal.SIGSTOP)
        if kind in ("kill", "power"):
            s.send(pids, signal.SIGKILL)

        def end():
            heal()
            if kind == "freeze":
                s.send(pids, signal.SIGCONT)
            if kind == "power":
                [os.unlink(f"off.m{m}") for m in ms]
            if kind in ("kill", "power") and s.mode == "join":
                [s.join(m) for m in ms]

        return t, end

    def phases(s, t, a, lost):
        """From a fault at t in attempt a, with these machines lost, to the next step."""
        b = min(x[0] for x in s.steps() if x[0] > a)
        old = [r for i, r in enumerate(s.rows(a)) if i // s.each not in lost and r["main"]]
        new = s.rows(b)
        e = max([r["error"] for r in old if r["error"]] or [t])
        x = max(max(r["alive"] for r in old), e)
        m = min(r["main"] for r in new)
        f = min(k[2] for k in s.steps() if k[0] == b)
        return dict(
            detect=round(e - t, 1),
            grace=round(x - e, 1),
            wait=round(m - x, 1),
            relaunch=round(f - m, 1),
            total=round(f - t, 1),
            attempts=b - a,
            unerrored=sum(not r["error"] for r in old),
        )

    def said(s):
        return [
            each.split(" [2")[0][:230]
            for f in sorted(glob.glob("log.*"))
            for each in open(f, errors="replace").read().splitlines()
        ]

    def finish(s, seconds=60):
        open("stop", "w").close()
        s.wait(s.over, seconds)
        bad = []
        last = s.attempt()
        span = []
        if os.path.exists("WRONG"):
            bad.append(open("WRONG").read()[:200])
        for a in range(last + 1):
            r = [x for x in s.rows(a) if x["main"]]
            if r:
                span.append((a, min(x["main"] for x in r), max(x["alive"] for x in r)))
        bad += [
            f"attempt {p[0]} ran {p[2] - q[1]:.2f} s into attempt {q[0]}"
            for p, q in zip(span, span[1:], strict=False)
            if p[2] > q[1]
        ]
        codes = [p.poll() for p in s.procs]
        whole = all(x["done"] for x in s.rows(last))
        if 0 in codes and not whole:
            bad.append("exit code 0 for an unfinished job")
        try:
            s.report = json.load(open("report.json"))
        except (OSError, ValueError):
            s.report = {}
        lines = list(dict.fromkeys(s.said()))
        e = s.env
        K = int(e.get("K", 1))
        return dict(
            bad=bad,
            codes={str(c): codes.count(c) for c in set(codes)},
            whole=whole,
            attempts=last + 1,
            messages=len(s.steps()) * (4 * s.n + (s.n - K) * K * int(e.get("B", 1))),
            lost=[(each["machine"], each["attempt"]) for each in s.report.get("lost_machines", [])][
                :12
            ],
            said=lines[:14],
            load=round(os.getloadavg()[0]),
        )

    def stats(s, a, b):
        d = sorted(x[3] for x in s.steps() if a <= x[2] - x[3] and x[2] <= b)
        return (
            dict(
                n=len(d),
                p50=round(d[len(d) // 2] * 1e3),
                p99=round(d[min(len(d) - 1, int(len(d) * 0.99))] * 1e3),
                max=round(d[-1] * 1e3),
            )
            if d
            else {}
        )


def case(script, *args, seconds=600, source=LIB + "/steps.c", keep=None):
    """Runs `script --inside args` in namespaces of its own, and returns what it left in result.json."""
    work = tempfile.mkdtemp(prefix="rig", dir="/dev/shm")
    build = os.path.abspath("build")
    try:
        sh(build + "/bin/mpicc", "-O2", "-w", "-pthread", "-o", work + "/job", source)
        sp.run(
            [
                "timeout",
                "-s",
                "KILL",
                str(seconds),
                "unshare",
                "-nip",
                "--mount-proc",
                "--kill-child",
                sys.executable,
                "-B",
                os.path.abspath(script),
                "--inside",
                *map(str, args),
            ],
            cwd=work,
            stdin=sp.DEVNULL,
            env=os.environ | dict(RIG_BUILD=os.path.realpath(build), RIG_JOB=work + "/job"),
        )
        if keep:
            sp.run(["cp", "-rT", "--sparse=always", work, keep])
        return json.load(open(work + "/result.json"))
    except (OSError, sp.CalledProcessError):
        return None
    finally:
        shutil.rmtree(work, ignore_errors=True)


def answer(x):
    json.dump(x, open("result.json", "w"))
    sys.stdout.flush()
    os._exit(0)


def second_cards(j):
    """Gives each machine, but not the front, an eth1 on another switch."""

    def ip2(m):
        return ip(m).replace("10.9.", "10.8.")

    def mac2(m):
        return mac(m).replace("02:77", "02:78")

    every = range(j.M)
    sh(
        "ip",
        "-b",
        "-",
        text="link add data up type bridge mcast_snooping 0\n"
        + "".join(
            f"link add q{m} up master data type veth peer name eth1 address {mac2(m)} netns {j.anchors[m].pid}\n"
            for m in every
        ),
    )
    sh(
        "bridge",
        "-b",
        "-",
        text="".join(f"fdb add {mac2(m)} dev q{m} master static\n" for m in every),
    )
    for m in every:
        sh(
            *j.on(m),
            "ip",
            "-b",
            "-",
            text=f"addr add {ip2(m)}/16 dev eth1\nlink set eth1 up\n"
            + "".join(f"neigh add {ip2(k)} lladdr {mac2(k)} dev eth1\n" for k in every if k != m),
        )
    return ip2


def starts(j, t):
    return [
        round(min(r["main"] for r in j.rows(a) if r["main"]) - t, 1)
        for a in range(1, j.attempt() + 1)
        if any(r["main"] for r in j.rows(a))
    ]
