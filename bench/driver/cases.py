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
    command: str
    rows: tuple[Row, ...]
    against: Variant | None = None
    least_recoveries: int = 0  # with fewer, the run did not measure what the case is about
    cores: int | None = None  # the job is confined to this many
    provider: str | None = None  # Sluice reads large messages with this one of libfabric's

    @property
    def shape(self):
        nodes = "on one node" if self.nodes == 1 else f"as {self.nodes} nodes"
        cores = f" on {self.cores} cores" if self.cores else ""
        path = f", by libfabric's `{self.provider}`" if self.provider else ""
        return f"{self.ranks} ranks {nodes}{cores}{path}"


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
    Case("main-512", 512, 64, "main_job --steps 200", main_job_rows(2, p99_target=1)),
    Case("main-16-tcp", 16, 16, SMALL_JOB, main_job_rows(1)),
    Case("main-16-shm", 16, 1, SMALL_JOB, main_job_rows(0.95)),
    Case("main-32-small-halos", 32, 4, f"{LIGHT_JOB} --steps 2000",
         (throughput("light main job with halos of 16 KiB", 1),), cores=32),
    Case("main-32-large-halos", 32, 4, f"{LIGHT_JOB} --steps 300 --halo 1M",
         (throughput("light main job with halos of 1 MiB", 1),), cores=32),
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
    Case("large-collectives", 32, 4, "micro large-collectives --seconds 0.3", LARGE_COLLECTIVES),
    Case("idle", 8, 4, "micro idle --seconds 2", IDLE),
)
