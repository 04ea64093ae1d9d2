"""How to build and start a benchmark with each MPI library."""

import os
import re
import shlex
import shutil
import subprocess
from dataclasses import dataclass, field
from itertools import islice
from pathlib import Path

from cases import Case

BENCH = Path(__file__).resolve().parent.parent
BUILD = BENCH.parent / "build"
FAKE_SSH = BENCH / "driver/on-this-host"
YIELDS = "--mca mpi_yield_when_idle 1"
CORES = len(os.sched_getaffinity(0))


def cores_of(case):
    return sorted(os.sched_getaffinity(0))[: case.cores]


def lack_of_cores(case):
    if case.cores and case.cores > CORES:
        return f"the case needs {case.cores} cores, and there are {CORES}"
    if sum(case.homes) >= CORES:
        return f"the case needs more than {sum(case.homes)} cores, and there are {CORES}"
    return None


def share_out(case: Case, widths: list[int]) -> str:
    """Consecutive sets of cores, and one with the rest, as on-own-core takes them."""
    cores = iter(cores_of(case))
    return "/".join([*(listed(islice(cores, width)) for width in widths), listed(cores)])


def listed(numbers):
    return ",".join(map(str, numbers))


def hosts(case):
    return listed(f"host{node}:{case.ranks // case.nodes}" for node in range(case.nodes))


def confined(case, arguments):
    network = [str(BENCH / "driver/in-own-network")] if case.nodes > 1 else []
    if case.loss:
        network += ["--loss", str(round(case.loss * 1e6))]
    if case.round_trip_ms:
        network += ["--round-trip", str(round(case.round_trip_ms * 1e3))]
    cores = ["taskset", "-c", listed(cores_of(case))] if case.cores else []
    return [*network, *cores, *arguments]


@dataclass
class Launch:
    """One way to start a case."""

    arguments: list[str]
    environment: dict[str, str] = field(default_factory=dict)
    may_hang_at_exit: bool = False  # then it is stopped once it has printed its checked figures
    pause: tuple[int, float] | None = None  # a rank whose agent is stopped, and for how long

    def __str__(self):
        settings = [f"{name}={value}" for name, value in self.environment.items()]
        return shlex.join(settings + self.arguments).replace(f"{BENCH.parent}/", "")


class Sluice:
    is_peer = False
    targets = ("sluice", "main_job", "micro", "wave", "distance")

    def __init__(self, name, build=BUILD, options="", command=None):
        self.name = name
        self.build_folder = build
        self.options = options  # for `sluice run`, but words like NAME=VALUE set variables
        self.command = command

    def variant(self, variant):
        options = f"{self.options} {variant.sluice_options}"
        return Sluice(variant.name, self.build_folder, options, variant.command)

    def build(self):
        """Another checkout's build is used as it is, and runs this checkout's programs."""
        command = ["cmake", "--build", BUILD, "--target", *self.targets]
        subprocess.run(command, check=True, stdout=subprocess.PIPE)

    def why_not(self, case):
        return lack_of_cores(case)

    def launches(self, case):
        nodes = f"--local-nodes {case.nodes}" if case.nodes > 1 else ""
        if case.homes:
            slots = [*case.homes, *[1] * (case.nodes - len(case.homes))]
            nodes = (f"--hosts {listed(f'node{n}:{count}' for n, count in enumerate(slots))} "
                     f"SLUICE_SSH={BENCH}/driver/on-cores-of-node "
                     f"CORES_OF_NODES={share_out(case, list(case.homes))}")
        if case.threads > 1:
            nodes += f" --cores-per-rank {case.threads} OMP_NUM_THREADS={case.threads}"
        bulk = f"--bulk libfabric:{case.provider}" if case.provider else ""
        words = shlex.split(f"-n {case.ranks} {nodes} {bulk} {self.options}")  # the last wins
        options = [word for word in words if not re.match(r"[A-Z_0-9]+=", word)]
        environment = dict(word.split("=", 1) for word in words if word not in options)
        command = program(BUILD / "bench", case, self.command)
        sluice = str(self.build_folder / "bin/sluice")
        # Machine 1 is in the collector's row of the grid.
        pause = (case.homes[0], case.pause) if case.pause else None
        return [Launch(confined(case, [sluice, "run", *options, *command]), environment,
                       pause=pause)]


class Floor(Sluice):
    """The main job on bench/floor, which has sockets and tags but no protocol."""

    targets = ("floor",)

    def why_not(self, case: Case) -> str | None:
        fits = case.has_floor and case.ranks <= CORES
        return None if fits else "it runs only the main job, and needs a core for each rank"

    def launches(self, case: Case) -> list[Launch]:
        command = [str(BUILD / "bench/floor"), *program(BUILD, case)[1:]]
        shape = {"FLOOR_RANKS": str(case.ranks), "FLOOR_NODES": str(case.nodes)}
        return [Launch(confined(case, command), shape)]


class Peer:
    """A subclass gives its name, and the settings worth trying, with the likeliest first."""

    is_peer = True
    name = ""
    may_hang_at_exit = False

    def __init__(self, prefixes: Path | None = None) -> None:
        """It is Debian's, unless it is installed under its name in the folder `prefixes`."""
        self.prefix = prefixes / self.name if prefixes else None

    @property
    def build_folder(self):
        return BUILD / "peers" / self.name

    def tool(self, name: str) -> str:
        return str(self.prefix / "bin" / name) if self.prefix else f"{name}.{self.name}"

    def installed(self):
        return shutil.which(self.tool("mpicxx")) and shutil.which(self.tool("mpiexec"))

    def build(self):
        if not self.installed():
            return
        configure = ["cmake", "-S", BENCH, "-B", self.build_folder, "-G", "Ninja",
                     "-DCMAKE_BUILD_TYPE=Release", f"-DCMAKE_CXX_COMPILER={self.tool('mpicxx')}"]
        if self.prefix:
            configure.append(f"-DCMAKE_BUILD_RPATH={self.prefix / 'lib'}")
        make = ["cmake", "--build", self.build_folder, "--target", "main_job", "micro", "wave"]
        same_compiler = os.environ | {"MPICH_CXX": "g++", "OMPI_CXX": "g++"}
        for command in (configure, make):
            subprocess.run(command, check=True, stdout=subprocess.PIPE, env=same_compiler)

    def why_not(self, case):
        if case.pause:
            return "it has no relays"
        return lack_of_cores(case) if self.installed() else "it is not installed"

    def settings(self, case):
        raise NotImplementedError

    def command(self, case: Case, options: str) -> list[str]:
        """Senders that share cores must sleep between tests, unless the library yields for them."""
        naps = case.homes and YIELDS not in options
        return program(self.build_folder, case) + (["--nap"] if naps else [])

    def launches(self, case):
        cores = cores_of(case)
        widths = [1] * sum(case.homes) or [case.threads] * case.ranks
        own_core = [str(BENCH / "driver/on-own-core"), share_out(case, widths)]
        bindings = [own_core, []] if case.ranks <= len(cores) else [[]]
        if case.homes:
            bindings = [own_core]
        threads = {"OMP_NUM_THREADS": str(case.threads)} if case.threads > 1 else {}
        return [
            Launch(confined(case, [self.tool("mpiexec"), "-n", str(case.ranks), *options.split(),
                                   "--bind-to", "none", *binding, *self.command(case, options)]),
                   environment | threads, self.may_hang_at_exit)
            for options, environment in self.settings(case)
            for binding in bindings
        ]


class OpenMpi(Peer):
    name = "openmpi"
    shared_memory = "vader"
    tuning = ""
    # Looking up 64 made-up host names can take so long that the job never starts.
    launching = (f"--mca plm_rsh_agent {FAKE_SSH} --mca oob_tcp_if_include lo --mca rtc ^hwloc "
                 "--mca if_base_do_not_resolve 1")

    def settings(self, case):
        common = (f"--allow-run-as-root --oversubscribe {self.tuning} --mca pml ob1 "
                  "--mca btl_tcp_if_include lo --mca btl")
        # By default it uses a rendezvous above 4 KiB in shared memory, and above 64 KiB on TCP.
        eager = f"--mca btl_{self.shared_memory}_eager_limit 32768"
        eager_tcp = "--mca btl_tcp_eager_limit 263000 --mca btl_tcp_max_send_size 263000"
        if case.nodes == 1:
            local = f"{common} {self.shared_memory},self"
            return [(local, {}), (f"{local} {eager}", {})]
        all_tcp = (f"{common} tcp,self", {})
        if case.homes:  # next to nothing is sent within a node
            spins = f"{common} tcp,self --mca mpi_yield_when_idle 0"
            return [(f"{spins} {eager_tcp}", {}), (f"{common} tcp,self {YIELDS} {eager_tcp}", {}),
                    (spins, {})]
        if case.ranks == case.nodes:
            return [(f"{common} tcp,self {eager_tcp}", {}), all_tcp]
        # It cannot tell that these nodes share cores, so it has to be told to yield.
        yields = int(case.ranks > len(cores_of(case)))
        mixed = (f"{common} {self.shared_memory},tcp,self --host {hosts(case)} "
                 f"--mca mpi_yield_when_idle {yields} {self.launching}")
        for_ssh = {"SHARED_MEMORY_BTL": self.shared_memory}
        return [*((f"{mixed} {limits}", for_ssh) for limits in (f"{eager} {eager_tcp}", eager, "")),
                all_tcp]


class OpenMpi5(OpenMpi):
    name = "openmpi5"
    shared_memory = "sm"
    tuning = "--mca coll ^han"
    launching = (f"--prtemca plm_ssh_agent {FAKE_SSH} --prtemca prte_if_include near "
                 "--leave-session-attached")


class Mpich(Peer):
    name = "mpich"
    may_hang_at_exit = True  # over TCP, 4.0.2 often never returns from MPI_Finalize

    def why_not(self, case):
        if case.ranks > CORES and not case.homes:
            return f"it spins, so it needs a core for each rank, and there are {CORES}"
        return super().why_not(case)

    def settings(self, case):
        transports = [("", {})]
        if case.nodes > 1:
            interface = {"UCX_NET_DEVICES": "lo"}
            transports = [("", interface | {"UCX_TLS": "tcp,self", "MPIR_CVAR_NOLOCAL": "1"})]
            if case.ranks > case.nodes and not case.homes:
                nodes = f"-launcher ssh -launcher-exec {FAKE_SSH} -iface lo -hosts {hosts(case)}"
                transports.insert(0, (nodes, interface | {"UCX_TLS": "sysv,tcp,self"}))
        no_rendezvous = {"UCX_RNDV_THRESH": "inf"}
        segments = {"UCX_TCP_TX_SEG_SIZE": "64k", "UCX_TCP_RX_SEG_SIZE": "256k"}
        extras = [no_rendezvous, {}]
        if case.nodes > 1:
            extras = [no_rendezvous | segments, segments, no_rendezvous]
        return [(options, environment | extra)
                for options, environment in transports for extra in extras]


class Mpich5(Mpich):
    name = "mpich5"

    def command(self, case: Case, options: str) -> list[str]:
        """Across nodes it hangs in wildcard receives, so its collectors name each sender."""
        by_rank = case.nodes > 1 and case.command.startswith("main_job")
        return super().command(case, options) + (["--order", "rank"] if by_rank else [])


def program(folder, case, instead=None):
    name, *arguments = (instead or case.command).format(per_node=case.ranks // case.nodes).split()
    return [str(folder / name), *arguments]
