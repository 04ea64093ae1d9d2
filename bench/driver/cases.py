"""What is measured, and the figure that Sluice aims for in each row of the table."""

from dataclasses import dataclass, replace


@dataclass(frozen=True)
class Row:
    title: str
    figure: str  # its name in the program's line of JSON
    unit: str
    higher_is_better: bool = False
    target: float | None = None  # the least speed ratio against the better rival
    limit: float | None = None  # or else a value to stay under


@dataclass(frozen=True)
class Variant:
    """Another way to run a case on Sluice, which then stands in for the peers."""

    name: str
    sluice_options: str = ""
    command: str | None = None  # instead of the case's


@dataclass(frozen=True)
class Case:
    name: str
    ranks: int
    nodes: int  # the peers use TCP between them too
    command: str  # in which {per_node} stands for the ranks of one node
    rows: tuple[Row, ...]
    against: Variant | None = None
    least_recoveries: int = 0  # with fewer, the run did not measure what the case is about
    cores: int | None = None  # the job is confined to this many
    provider: str | None = None  # Sluice reads large messages with this one of libfabric's
    busy_host: bool = False  # a busy loop runs on each of its cores
    has_floor: bool = False  # bench/floor can run it
    # The first nodes have so many ranks, each with a core of its own. Each further node has one
    # rank, and they all share the other cores.
    homes: tuple[int, ...] = ()
    threads: int = 1  # of each rank, with a core each
    loss: float = 0  # the share of packets that the network drops
    round_trip_ms: float = 0  # that bench/distance adds
    pause: float = 0  # Sluice's first relay is stopped for so many seconds

    @property
    def shape(self):
        nodes = "on one node" if self.nodes == 1 else f"as {self.nodes} nodes"
        cores = f" on {self.cores} cores" if self.cores else ""
        path = f", by libfabric's `{self.provider}`" if self.provider else ""
        busy = ", beside a busy loop on each" if self.busy_host else ""
        if self.homes:
            return f"from {self.nodes - len(self.homes)} machines"
        threads = f" of {self.threads} threads" if self.threads > 1 else ""
        loss = f", with {self.loss:.1%} loss" if self.loss else ""
        far = f", {self.round_trip_ms} ms apart" if self.round_trip_ms else ""
        return f"{self.ranks} ranks{threads} {nodes}{cores}{path}{busy}{far}{loss}"


def throughput(title, target):
    return Row(title, "timesteps_per_hour", "steps/h", higher_is_better=True, target=target)


def main_job_rows(target, p99_target=None):
    return (
        throughput("main job", target),
        Row("main job's p99 step", "step_p99_ms", "ms", target=p99_target),
    )


PING_PONG = (
    Row("ping-pong of 8 B", "pingpong_8b_us", "µs", target=1 / 1.5),
    Row("ping-pong of 8 KiB", "pingpong_8k_us", "µs", target=1 / 1.5),
)
STREAM = (Row("streaming 1 MiB", "stream_1m_mb_s", "MB/s", higher_is_better=True, target=0.8),)
ALL_STREAMS = (
    Row("eight streams of 1 MiB", "all_streams_1m_mb_s", "MB/s", higher_is_better=True, target=0.85),
)
SMALL_COLLECTIVES = (
    Row("allreduce of 8 B", "allreduce_8b_us", "µs", target=2),
    Row("barrier", "barrier_us", "µs", target=2),
)
SOLVER = (
    Row("a solver's step", "solver_step_us", "µs", target=1),
    Row("allreduce of 8 B", "allreduce_8b_us", "µs", target=1),
)
LARGE_COLLECTIVES = (
    Row("allreduce of 1 MiB", "allreduce_1m_ms", "ms", target=1),
    Row("broadcast of 1 MiB", "broadcast_1m_ms", "ms", target=1),
    Row("allgather of 1 MiB each", "allgather_1m_ms", "ms", target=1),
)
# The lateness is most of such a step, so the second row shows the cost of overflow without it.
OVERFLOW = (
    throughput("overflow in every step", 0.9),
    Row("intake after an overflow", "intake_receiving_mb_s", "MB/s", higher_is_better=True),
)
RECOVERY_SCOPE = (
    throughput("global recovery", None),
    Row("intake after a global recovery", "intake_receiving_mb_s", "MB/s", higher_is_better=True),
)
RANK_ORDER = (
    Row("a full collector in rank order", "intake_receiving_mb_s", "MB/s", higher_is_better=True,
        target=0.5),
)
IDLE = (
    Row("a waiting rank", "idle_rank_percent", "% of a core", limit=1),
    Row("an idle agent or launcher", "idle_daemon_percent", "% of a core", limit=1),
)

# These steps take under 1 ms, so the default lateness would hide the differences between libraries.
SMALL_JOB = "main_job --steps 2000 --warmup 50 --late-ms 2"
# With a tenth of the arithmetic and nobody late, a step is nearly all communication.
LIGHT_JOB = "main_job --warmup 50 --compute 10000 --late-every 0"
# About 82 MB a step at one collector, whose pool holds 67 MB.
FLOOD = "main_job --steps 15 --warmup 2 --collectors 1 --burst 16 --late-every 1 --late-ms 150"
# What one collector of 4,096 ranks takes in, from few senders: 83 MB a step from the other nodes,
# or 87 MB of which a quarter comes from its own.
INTAKE = "main_job --warmup 10 --steps 150 --collectors 1 --busy-factor 1"
FAR_INTAKE = INTAKE + " --burst 420 --quiet-ranks {per_node}"
MIXED_INTAKE = INTAKE + " --burst 332"
DEFAULT_JOB = "main_job --warmup 20 --steps 1000"
HALO_AND_SUM = f"{LIGHT_JOB} --burst 0"


def on_four_nodes(name: str, title: str, command: str, target: float) -> Case:
    return Case(f"main-32-{name}", 32, 4, command, (throughput(title, target),), cores=32,
                has_floor=True)


def with_halos(name: str, kibibytes: int, steps: int, target: float) -> Case:
    return on_four_nodes(name, f"light main job with halos of {kibibytes:,} KiB",
                         f"{LIGHT_JOB} --steps {steps} --halo {kibibytes}K", target)


def intake(senders: int, name: str, title: str, options: str = "", target: float | None = 2,
           homes: tuple[int, ...] = (8,)) -> Case:
    """The users' shape: a step is one burst of 83 MB, from many machines."""
    command = (f"main_job --home-ranks {sum(homes)} --collectors 1 --volume 79M --busy-factor 1 "
               f"--compute 0 --halo 0 --late-every 0 --warmup 5 --steps 100 --seconds 2 {options}")
    return Case(f"intake-{senders}-{name}", sum(homes) + senders, len(homes) + senders,
                command.strip(), (throughput(title, target),), homes=homes)


def intake_of_size(size: str, options: str = "", target: float = 1.5) -> Case:
    return intake(64, size.lower(), f"results of {size}", f"--sizes equal --result {size} {options}",
                  target)


INTAKE_CASES = (
    intake_of_size("200", "--volume 8M"),
    intake_of_size("2K", "--volume 40M"),
    intake_of_size("8K", target=2),
    *map(intake_of_size, ("32K", "64K", "65544", "100K", "256K", "1M")),
    intake(96, "12k", "results of 12K", "--sizes equal --result 12K"),
    intake(96, "100k", "results of 100K", "--sizes equal --result 100K", target=1.5),
    intake(255, "8k", "results of 8K", "--sizes equal"),
    intake(511, "8k", "results of 8K", "--sizes equal", target=None),
    intake(64, "tail", "results of which a few are long", "--sizes tail"),
    intake(255, "tail", "results of which a few are long", "--sizes tail"),
    intake(64, "wide", "results of 200 B to 1 MiB", "--sizes wide"),
    intake(64, "busy", "two senders with half of the results", "--volume 40M --busy-factor 32"),
    intake(64, "probe", "a probe before each receive", "--probe"),
    intake(64, "window", "a window of 64 receives", "--window 64"),
    intake(64, "by-rank", "receives by rank", "--order rank --volume 48M"),
    intake(64, "compute", "neighbours that compute", "--home-compute 6000000", target=1.1),
    intake(64, "two", "two collectors on one machine", "--collectors 2 --skew 1"),
    intake(64, "four", "four collectors on two machines", "--collectors 4", homes=(4, 4)),
    replace(intake(64, "paused", "", "--progress --steps 1000 --seconds 3"), pause=0.5,
            rows=(Row("longest step, with a relay paused for 500 ms", "step_max_ms", "ms"),)),
)


def stencils(nodes: int) -> tuple[Case, ...]:
    jobs = {"main": ("main job", DEFAULT_JOB),
            "light": ("light main job", f"{LIGHT_JOB} --steps 2000"),
            "4k": ("4 KiB halos and a sum", f"{HALO_AND_SUM} --steps 5000 --halo 4K"),
            "256k": ("256 KiB halos and a sum", f"{HALO_AND_SUM} --steps 1000 --halo 256K"),
            "wave-32": ("wave solver, 32³ cells a rank", "wave --edge 32 --steps 3000"),
            "wave-64": ("wave solver, 64³ cells a rank", "wave --edge 64 --steps 600 --overlap")}
    return tuple(Case(f"stencil-{nodes}-{name}", 16, nodes, command, (throughput(title, 1.1),),
                      cores=16) for name, (title, command) in jobs.items())


def long_halos(nodes: int) -> tuple[Case, ...]:
    return tuple(Case(f"halos-{nodes}-{size}m", 16, nodes,
                      f"{HALO_AND_SUM} --steps {400 // size} --halo {size}M",
                      (throughput(f"{size} MiB halos and a sum", 0.95),), cores=16, has_floor=True)
                 for size in (1, 2, 4))


def with_loss(name: str, loss: float, target: float | None) -> tuple[Case, ...]:
    step = f"{HALO_AND_SUM} --compute 100000 --steps 4000 --seconds 3"
    return tuple(Case(f"loss-{name}{suffix}", 16, nodes, f"{step} --halo {halo}",
                      (throughput(f"halos of {halo} and a sum", aim),), cores=16, loss=loss)
                 for suffix, nodes, halo, aim in (("", 4, "16K", target), ("-128k", 4, "128K", None),
                                                  ("-16-nodes", 16, "16K", None)))


def far_apart(name: str, loss: float) -> Case:
    command = f"{HALO_AND_SUM} --compute 100000 --halo 4K --steps 1000 --seconds 2"
    return Case(f"distant-{name}", 12, 12, command, (throughput("4 KiB halos and a sum", 1.1),),
                cores=16, loss=loss, round_trip_ms=2)


STENCIL_CASES = (
    far_apart("clean", 0), far_apart("0.1", 0.001), far_apart("1", 0.01),
    *stencils(2), *stencils(4), *stencils(16), *long_halos(4), *long_halos(16),
    Case("stencil-threads", 4, 4, "wave --edge 64 --steps 1500", (throughput("wave solver", 1),),
         cores=16, threads=4),
    *with_loss("0.1", 0.001, 1.4), *with_loss("1", 0.01, 3),
)


def libfabric_cases(name, provider):
    """These providers need no device. They are no guide to real RDMA, so they have no target."""
    own_path = Variant("TCP", sluice_options="--bulk tcp")
    return (
        Case(f"libfabric-{name}-stream", 2, 2, "micro stream", (replace(*STREAM, target=None),),
             against=own_path, provider=provider),
        Case(f"libfabric-{name}-eight-streams", 16, 2, "micro all-streams --seconds 1",
             (replace(*ALL_STREAMS, target=None),), against=own_path, cores=16, provider=provider),
    )


CASES = (
    Case("main-512", 512, 64, "main_job --steps 200", main_job_rows(1.5, p99_target=1)),
    Case("main-16-tcp", 16, 16, SMALL_JOB, main_job_rows(1), has_floor=True),
    Case("main-16-shm", 16, 1, SMALL_JOB, main_job_rows(0.95)),
    on_four_nodes("flood", "the flood", FAR_INTAKE, 2),
    on_four_nodes("flood-mixed", "the flood, a quarter from the collector's node", MIXED_INTAKE, 1.7),
    on_four_nodes("defaults", "main job", DEFAULT_JOB, 1.1),
    on_four_nodes("burst", "main job with bursts of 64", f"{DEFAULT_JOB} --steps 200 --burst 64", 1.35),
    with_halos("small-halos", 16, steps=3000, target=1.35),
    with_halos("48k-halos", 48, steps=2000, target=1.1),
    with_halos("128k-halos", 128, steps=1000, target=1.1),
    with_halos("large-halos", 1024, steps=300, target=1.1),
    replace(on_four_nodes("busy-defaults", "main job", DEFAULT_JOB, 1), busy_host=True),
    replace(with_halos("busy-light", 16, steps=3000, target=1), busy_host=True),
    *INTAKE_CASES,
    *STENCIL_CASES,
    Case("solver-16", 16, 2, "micro solver", SOLVER, cores=16),
    Case("solver-32", 32, 4, "micro solver", SOLVER, cores=32),
    Case("overflow", 512, 64, FLOOD, OVERFLOW,
         against=Variant("huge pool", sluice_options="--pool 1G"), least_recoveries=15),
    Case("recovery-scope", 512, 64, FLOOD, RECOVERY_SCOPE,
         against=Variant("local recovery", sluice_options="--recovery local"), least_recoveries=15),
    Case("rank-order", 512, 64, f"{FLOOD} --order rank", RANK_ORDER,
         against=Variant("arrival order", command=FLOOD), least_recoveries=15),
    Case("pingpong-shm", 2, 1, "micro pingpong", PING_PONG),
    Case("pingpong-tcp", 2, 2, "micro pingpong", PING_PONG),
    Case("stream-shm", 2, 1, "micro stream", STREAM),
    Case("stream-tcp", 2, 2, "micro stream", STREAM),
    Case("eight-streams", 16, 2, "micro all-streams --seconds 1", ALL_STREAMS, cores=16),
    *libfabric_cases("net", "net"),
    *libfabric_cases("rxm", "tcp;ofi_rxm"),
    Case("small-collectives", 512, 64, "micro small-collectives --seconds 1", SMALL_COLLECTIVES),
    *(Case(f"sum-{nodes}", 16, nodes, "micro small-collectives --seconds 0.3",
           (replace(SMALL_COLLECTIVES[0], target=target),), cores=16)
      for nodes, target in ((4, 2), (16, 1.1))),
    Case("large-collectives", 32, 4, "micro large-collectives --seconds 0.3", LARGE_COLLECTIVES),
    Case("idle", 8, 4, "micro idle --seconds 2", IDLE),
)
