#!/usr/bin/env python3
"""Sums up how each machine ended a hold in which a fault was injected, as one line of results."""

import argparse
import collections
import json
import statistics
from pathlib import Path


def endings_around(folder, moment):
    """By machine, the first ending after the fault of a hold that had begun by then."""
    endings = [json.loads(line) for path in folder.rglob("endings.jsonl")
               for line in path.read_text().splitlines()]
    running = [e for e in endings if e["joined_at"] and e["joined_at"] < moment < e["ended_at"]]
    return {ending["machine"]: ending for ending in running}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="searched for every machine's endings.jsonl")
    parser.add_argument("--fault", choices=("kill", "cut", "pause"), required=True)
    parser.add_argument("--at", type=float, required=True, help="the Unix time when it began")
    parser.add_argument("--victims", type=int, nargs="*", default=[], help="machines that died")
    parser.add_argument("--seconds", type=float, help="how long a pause lasted")
    parser.add_argument("--label", default="")
    options = parser.parse_args()

    endings = endings_around(options.folder, options.at)
    survivors = [ending for machine, ending in endings.items() if machine not in options.victims]
    if not survivors:
        parser.error("no hold was running at that time")
    machines = int(survivors[0]["case"].rpartition("-")[2])
    delays = [ending["ended_at"] - options.at for ending in survivors]
    causes = collections.Counter(line for ending in survivors for line in ending["errors"]
                                 if "job-fatal error" in line)
    record = {
        "case": f"fault-{options.fault}-{machines}", "kind": "fault", "machines": machines,
        "label": options.label, "ok": True, "fault": options.fault, "seconds": options.seconds,
        "victims": options.victims, "survivors": len(survivors),
        "unheard": len(set(range(machines)) - set(endings) - set(options.victims)),
        "finished": sum(ending["exit_code"] == 0 for ending in survivors),
        "told": sum(bool(e["error_at"] and e["exit_code"] and not e["stopped"]) for e in survivors),
        "ended_after_s": {"p50": round(statistics.median(delays), 2), "max": round(max(delays), 2)},
        "causes": dict(causes.most_common(3)),
    }
    print(json.dumps(record, separators=(",", ":")))


if __name__ == "__main__":
    main()
