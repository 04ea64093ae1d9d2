"""How to build and start a benchmark with each MPI library."""

import os
import shlex
import shutil
import subprocess
from dataclasses import dataclass, field
from pathlib import Path

BENCH = Path(__file__).resolve().parent.parent
BUILD = BENCH.parent / "build"
FAKE_SSH = BENCH / "driver/on-this-host"
CORES = len(os.sched_getaffinity(0))


def cores_of(case):
    return sorted(os.sched_getaffinity(0))[: case.cores]


def lack_of_cores(case):
    if case.cores and case.cores > CORES:
        return f"the case needs {case.cores} cores, and there are {CORES}"
    return None


def listed(numbers):
    return ",".join(map(str, numbers))


def hosts(case):
    return listed(f"host{node}:{case.ranks // case.nodes}" for node in range(case.nodes))


def confined(case, arguments):
    return ["taskset", "-c", listed(cores_of(case)), *arguments] if case.cores else arguments


@dataclass
class Launch:
    """One way to start a case."""

    arguments: list[str]
    environment: dict[str, str] = field(default_factory=dict)
    may_hang_at_exit: bool = False  # then it is stopped once it has printed its checked figures

    def __str__(self):
        settings = [f"{name}={value}" for name, value in self.environment.items()]
        return shlex.join(settings + self.arguments).replace(f"{BENCH.parent}/", "")


class Sluice:
    is_peer = False

    def __init__(self, name, build=BUILD, options="", command=None):
        self.name = name
        self.build_folder = build
        self.options = options
        self.command = command

    def variant(self, variant):
        options = f"{self.options} {variant.sluice_options}"
        return Sluice(variant.name, self.build_folder, options, variant.command)

    def build(self):
        command = ["cmake", "--build", self.build_folder, "--target", "sluice", "main_job", "micro"]
        subprocess.run(command, check=True, stdout=subprocess.PIPE)

    def why_not(self, case):
        return lack_of_cores(case)

    def launches(self, case):
        nodes = f"--local-nodes {case.nodes}" if case.nodes > 1 else ""
        bulk = f"--bulk libfabric:{case.provider}" if case.provider else ""
        options = shlex.split(f"-n {case.ranks} {nodes} {bulk} {self.options}")  # the last wins
        command = program(self.build_folder / "bench", self.command or case.command)
        sluice = str(self.build_folder / "bin/sluice")
        return [Launch(confined(case, [sluice, "run", *options, *command]))]


class Peer:
    """A subclass gives its name, and the settings worth trying, with the likeliest first."""

    is_peer = True
    name = ""
    may_hang_at_exit = False

    @property
    def build_folder(self):
        return BUILD / "peers" / self.name

    def installed(self):
        return shutil.which(f"mpicxx.{self.name}") and shutil.which(f"mpiexec.{self.name}")

    def build(self):
        if not self.installed():
            return
        configure = ["cmake", "-S", BENCH, "-B", self.build_folder, "-G", "Ninja",
                     "-DCMAKE_BUILD_TYPE=Release", f"-DCMAKE_CXX_COMPILER=mpicxx.{self.name}"]
        for command in (configure, ["cmake", "--build", self.build_folder]):
            subprocess.run(command, check=True, stdout=subprocess.PIPE)

    def why_not(self, case):
        return lack_of_cores(case) if self.installed() else "it is not installed"

    def settings(self, case):
        raise NotImplementedError

    def launches(self, case):
        command = program(self.build_folder, case.command)
        cores = cores_of(case)
        own_core = [str(BENCH / "driver/on-own-core"), listed(cores)]
        bindings = [own_core, []] if case.ranks <= len(cores) else [[]]
        return [
            Launch(confined(case, [f"mpiexec.{self.name}", "-n", str(case.ranks), *options.split(),
                                   "--bind-to", "none", *binding, *command]),
                   environment, self.may_hang_at_exit)
            for options, environment in self.settings(case)
            for binding in bindings
        ]


class OpenMpi(Peer):
    name = "openmpi"

    def settings(self, case):
        as_root = "--allow-run-as-root" if os.getuid() == 0 else ""
        common = f"{as_root} --oversubscribe --mca pml ob1 --mca btl_tcp_if_include lo --mca btl"
        # By default it sends anything over 4 KiB through shared memory by rendezvous.
        eager = "--mca btl_vader_eager_limit 32768"
        if case.nodes == 1:
            return [(f"{common} vader,self", {}), (f"{common} vader,self {eager}", {})]
        all_tcp = (f"{common} tcp,self", {})
        if case.ranks == case.nodes:
            return [all_tcp]
        # It cannot tell that these nodes share cores, so it has to be told to yield.
        yields = int(case.ranks > len(cores_of(case)))
        # Looking up 64 made-up host names can take so long that the job never starts.
        no_lookups = "--mca if_base_do_not_resolve 1"
        mixed = (f"{common} vader,tcp,self --host {hosts(case)} --mca mpi_yield_when_idle {yields} "
                 f"--mca plm_rsh_agent {FAKE_SSH} --mca oob_tcp_if_include lo "
                 f"--mca rtc ^hwloc {no_lookups}")
        return [(f"{mixed} {eager}", {}), (mixed, {}), all_tcp]


class Mpich(Peer):
    name = "mpich"
    may_hang_at_exit = True  # over TCP, 4.0.2 often never returns from MPI_Finalize

    def why_not(self, case):
        if case.ranks > CORES:
            return f"it spins, so it needs a core for each rank, and there are {CORES}"
        return super().why_not(case)

    def settings(self, case):
        transports = [("", {})]
        if case.nodes > 1:
            interface = {"UCX_NET_DEVICES": "lo"}
            transports = [("", interface | {"UCX_TLS": "tcp,self", "MPIR_CVAR_NOLOCAL": "1"})]
            if case.ranks > case.nodes:
                nodes = f"-launcher ssh -launcher-exec {FAKE_SSH} -iface lo -hosts {hosts(case)}"
                transports.insert(0, (nodes, interface | {"UCX_TLS": "sysv,tcp,self"}))
        no_rendezvous = {"UCX_RNDV_THRESH": "inf"}
        return [(options, environment | extra)
                for options, environment in transports for extra in (no_rendezvous, {})]


def program(folder, command):
    name, *arguments = command.split()
    return [str(folder / name), *arguments]
