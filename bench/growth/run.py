#!/usr/bin/python3
"""Runs the same calls on N and on 8 N ranks, and flags what grows faster than the job needs."""

import argparse
import json
import math
import resource
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from statistics import median

FACTOR = 8
SLACK = 1.5  # a larger job also finds less of itself in the processor's caches
LEAST_KIB = 64  # less growth in a rank's memory is noise
CASES = ["barrier", "bcast", "bcast:262144", "reduce", "allreduce", "allreduce:262144", "scan",
         "gather", "gather:8192", "scatter", "scatter:8192", "incast:8192", "dup", "graph",
         "window", "split", "reduce_scatter", "allgather", "sparse_alltoallv", "alltoall",
         "alltoall:512"]


@dataclass
class Cost:
    is_linear: bool
    ms: float  # of processor time for each rank, with its share of its agent's
    kept_kib: float = 0  # by each rank afterwards, with its page tables


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=CASES, help="NAME or NAME:BYTES")
    parser.add_argument("--ranks", type=int, default=256, help="N (default: 256)")
    parser.add_argument("--grow", choices=["nodes", "width"], default="nodes",
                        help="more nodes, or more ranks on each (default: nodes)")
    parser.add_argument("--nodes", type=int, default=8, help="of the smaller job (default: 8)")
    parser.add_argument("--repeats", type=int, default=3, help="turns of both (default: 3)")
    parser.add_argument("--build", type=Path, default=Path(__file__).resolve().parents[2] / "build")
    return parser.parse_args()


def children_ms() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return (usage.ru_utime + usage.ru_stime) * 1e3


def run_job(build: Path, ranks: int, nodes: int, cases: list[str]) -> dict[str, Cost]:
    before = children_ms()
    output = subprocess.run([build / "bin/sluice", "run", "-n", str(ranks), "--local-nodes",
                             str(nodes), build / "bench/growth", *cases],
                            stdout=subprocess.PIPE, check=True).stdout
    *rows, last = map(json.loads, output.splitlines())
    costs: dict[str, Cost] = {}
    held = 0.0
    for row in rows:
        earlier, held = held, row["rank_private_kib"] + row["rank_page_tables_kib"]
        costs[row["case"]] = Cost(row["need"] == "linear", row["rank_ms"] + row["agent_ms"],
                                  held - earlier)
    costs["end"] = Cost(False, (children_ms() - before) / ranks - last["total_ms"])
    return costs


def median_cost(runs: list[dict[str, Cost]], case: str) -> Cost:
    costs = [run[case] for run in runs]
    return Cost(costs[0].is_linear, median(cost.ms for cost in costs),
                median(cost.kept_kib for cost in costs))


def main() -> int:
    options = parse_arguments()
    sizes = [(options.ranks, options.nodes),
             (FACTOR * options.ranks, options.nodes * (FACTOR if options.grow == "nodes" else 1))]
    turns = [[run_job(options.build, ranks, nodes, options.cases) for ranks, nodes in sizes]
             for _ in range(options.repeats)]
    logarithm = math.log(FACTOR * options.ranks) / math.log(max(options.ranks, 2))
    print(" and ".join(f"{ranks} ranks as {nodes} nodes" for ranks, nodes in sizes))
    print(f"{'':18}{'processor ms a rank':>20}{'ratio':>7}{'allowed':>8}{'KiB kept a rank':>18}")
    flagged = 0
    for case in turns[0][0]:
        small, large = (median_cost([turn[size] for turn in turns], case) for size in (0, 1))
        allowed = SLACK * logarithm * (FACTOR if small.is_linear else 1)
        is_slow = large.ms > allowed * small.ms
        is_large = large.kept_kib > allowed * max(small.kept_kib, LEAST_KIB)
        flagged += is_slow or is_large
        print(f"{case:18}{small.ms:10.3f}{large.ms:10.3f}{large.ms / small.ms:7.1f}{allowed:8.1f}"
              f"{small.kept_kib:9.0f}{large.kept_kib:9.0f}"
              f"{'  TIME' * is_slow}{'  MEMORY' * is_large}")
    return 1 if flagged else 0


if __name__ == "__main__":
    sys.exit(main())
