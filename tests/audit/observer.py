"""Asks a running job about itself, as an operator would, and holds its answers against what the
ranks recorded, against what was done to the job, and against its final report."""

import json
import math
import sys
import threading
import time

from network import Network
from summary import read_json, whole_lines

METRICS = ("--metrics", "0.0.0.0:9464")
FETCH = "import sys, urllib.request as u; print(u.build_opener(u.ProxyHandler({})).open(sys.argv[1], timeout=2).read().decode())"
METRIC_OF_FIELD = {
    "recoveries": "sluice_recoveries_total",
    "recoveries_over_100ms": "sluice_slow_recoveries_total",
    "overflow_episodes": "sluice_overflow_episodes_total",
    "messages_delivered": "sluice_messages_delivered_total",
    "messages_rejected": "sluice_messages_rejected_total",
    "bytes_delivered": "sluice_delivered_bytes_total",
    "bytes_resent": "sluice_resent_bytes_total",
    "pool_peak_bytes": "sluice_pool_peak_bytes",
    "send_copy_peak_bytes": "sluice_send_copy_peak_bytes",
    "reconnects": "sluice_reconnects_total",
}
STALE_SECONDS = 3  # docs/operating.md: "a second or two old"
NOTICED_SECONDS = 2.5
RANK_STALE_SECONDS = 0.5  # "What a rank shows is at most half a second old."
# The tableau, from client/poses.cpp. A message takes sixteen slots, "and 2% on top".
LENGTH, FOOTPRINT, MESSAGES = 4000, 4096, 605
POSE = {
    "0": "pool full, outside MPI",
    "1-2": "at the send limit, waiting in MPI_Send to send to rank 0",
    "3": "waiting in MPI_Wait to send to rank 0",
    "4": "running, last in MPI_Iprobe",
    "5-7": "waiting in MPI_Recv to receive from rank 0",
}


def look(stage):
    """Adds what the job says now, and what its ranks had recorded just before, to the folder."""
    sample = {"began": time.time(), "sends": {}, "received": [0] * len(stage.machines)}
    for number, machine in stage.machines.items():
        for pid, path in machine.records().items():
            lines = whole_lines(path)
            sample["sends"][pid] = sum(line.startswith("send ") for line in lines)
            arrivals = (line.split() for line in lines if line.startswith("receive "))
            received = sum(int(each[8]) for each in arrivals if each[1] != "broadcast")
            sample["received"][number] += received
    sample["asked"] = time.time()
    sample["status"] = json.loads(stage.ask_status(stage.secret).stdout or "null")
    page = stage.from_outside(
        sys.executable, "-c", FETCH, f"http://{Network.address(0)}:9464/metrics"
    )
    rows = (line.split() for line in page.stdout.splitlines() if line.startswith("sluice_"))
    sample |= {"metrics": {name: float(value) for name, value in rows}, "ended": time.time()}
    path = stage.machines[0].folder / "samples.json"
    path.write_text(json.dumps([*(read_json(path) or []), sample]))


def watching(action):
    """Looks at the job all through an action, and for a while before and after it."""

    def watched(stage):
        def act():
            time.sleep(STALE_SECONDS + 1)
            action(stage)
            time.sleep(STALE_SECONDS + 1)

        actor = threading.Thread(target=act)
        look(stage)
        actor.start()
        while actor.is_alive():
            time.sleep(0.5)
            look(stage)

    return watched


def judge(folder, verdict):
    samples = read_json(folder / "machine-0/samples.json")
    if not samples:
        return
    claims = claims_of_counters(samples, verdict) + claims_of_freshness(samples, verdict)
    if verdict.job["program"] == "tableau":
        claims += claims_of_tableau(samples[-1], verdict, whole_lines(folder / "machine-0/output"))
        claims += claims_of_capacity(samples[-1], verdict)
    else:
        claims += claims_of_faults(samples, verdict)
    for check, what, holds in claims:
        verdict.expect(check, holds, f"wrong about {what}")


def claims_of_counters(samples, verdict):
    claims = [
        ("status", "being there", all(each["status"] and each["metrics"] for each in samples))
    ]
    answers = [each for each in samples if each["status"] and each["metrics"]]
    # A silent machine's counters are the last that it sent, which a status may have been ahead of.
    whole = [each for each in answers if not each["status"]["silent_machines"]]
    for field, metric in METRIC_OF_FIELD.items():
        final = verdict.report.get(field, 0)
        for source, values in (
            ("metrics", [each["metrics"][metric] for each in answers]),
            ("status", [each["status"][field] for each in whole]),
            ("a partial status", sorted(each["status"][field] for each in answers)),
        ):
            holds = [*values, final] == sorted([*values, final])
            claims.append(("status", f"{field} in {source}: {values}, then {final}", holds))
    return claims


def claims_of_freshness(samples, verdict):
    """Only a silent machine's share may be old, and no older than its pause."""
    paused_at = min((fault["at"] for fault in verdict.faults), default=math.inf)
    claims = []
    for sample in filter(lambda each: each["status"] and each["metrics"], samples):
        status, least = sample["status"], 0
        silent = [each["machine"] for each in status["silent_machines"]]
        as_of = min(sample["asked"], paused_at) if silent else sample["asked"]
        for machine in range(len(sample["received"])):
            moment = (as_of if machine in silent else sample["asked"]) - STALE_SECONDS
            old = [each["received"][machine] for each in samples if each["asked"] < moment]
            least += max(old, default=0)
        said = min(status["bytes_delivered"], sample["metrics"]["sluice_delivered_bytes_total"])
        claims.append(("status", f"bytes delivered: {said}, of {least}", said >= least))
        before = [each["status"] for each in samples if each["asked"] < as_of - STALE_SECONDS]
        for field in METRIC_OF_FIELD if silent else ():
            earlier = [each[field] for each in before if each]
            holds = earlier and status[field] >= max(earlier)
            claims.append(("status", f"{field}: {earlier}, then {status[field]}", holds))
    return claims


def claims_of_faults(samples, verdict):
    """Whoever is paused is named while that lasts, and nobody else ever is. An agent that wakes
    before its ranks may name them, if they were paused with it."""
    claims = []
    ranks_of = {
        f"machine {machine['id']}": {f"pid {record['pid']}" for record in machine["records"]}
        for machine in verdict.machines
    }
    for sample in filter(lambda each: each["status"], samples):
        status = sample["status"]
        silent = {f"machine {each['machine']}" for each in status["silent_machines"]}
        groups = [group for group in status["groups"] if "not responding" in group["state"]]
        said = silent | {f"pid {rank['pid']}" for group in groups for rank in group["named"]}
        must, may = set(), set()
        for fault in verdict.faults:
            end = fault["at"] + fault["seconds"]
            if fault["at"] + NOTICED_SECONDS < sample["asked"] and sample["ended"] < end:
                must.add(fault["who"])
            lag = RANK_STALE_SECONDS if fault["kind"] == "pause of rank" else NOTICED_SECONDS
            if fault["at"] < sample["ended"] and sample["asked"] < end + lag:
                may.add(fault["who"])
            is_waking = sample["asked"] - RANK_STALE_SECONDS < end <= sample["ended"]
            if is_waking and fault["kind"] == "pause of machine":
                may |= ranks_of[fault["who"]]
        claims.append(("status", f"who is silent: {said}, not {must}", must <= said <= may))
        is_sound = status["state"] == "running" and not status["deadlock"]
        claims.append(("status", "a sound job", is_sound))
    return claims


def claims_of_tableau(sample, verdict, output):
    status, report = sample["status"], verdict.report
    states = {group["ranks"]: group["state"] for group in status["groups"]}
    pids = {record["rank"]: record["pid"] for record in verdict.records}
    named = [rank for group in status["groups"] for rank in group["named"]]
    since = [report[field] - status[field] for field in ("messages_delivered", "bytes_delivered")]
    senders = {each["rank"]: each["bytes"] // LENGTH for each in report["heaviest_senders"]}
    same = [status[field] == sample["metrics"][metric] for field, metric in METRIC_OF_FIELD.items()]
    ours = [record["rank"] for record in verdict.machines[0]["records"]]
    lines = [f"line {rank} {n} {chr(97 + rank) * 20_000}" for rank in ours for n in range(5)]
    return [
        ("status", f"what the ranks do: {states}", states == POSE),
        (
            "status",
            "who is full",
            (status["full_pools"], status["senders_at_limit"]) == ([0], [1, 2]),
        ),
        ("status", "pids", named and all(pids[rank["rank"]] == rank["pid"] for rank in named)),
        ("status", "metrics, which differ from the status of a job at rest", all(same)),
        ("report", f"what was delivered: {since}", since == [MESSAGES, MESSAGES * LENGTH]),
        ("report", "who sent most", senders.get(1) == senders.get(2) == 300),
        ("report", "who collected", report["busiest_collectors"][0]["rank"] == 0),
        ("ending", "whole lines", sorted(output) == sorted(lines)),
    ]


def claims_of_capacity(sample, verdict):
    """Sends that have returned while their receiver stayed away are in its pool or are copies. So
    their number shows both limits from outside, whatever the job says of itself."""
    job = verdict.job
    senders = [record for record in verdict.records if record["rank"] in (1, 2)]
    held = [(sample["sends"][str(record["pid"])] - 1) * FOOTPRINT for record in senders]
    return [
        (
            "memory",
            f"its limits: it holds {held}",
            sum(held) <= job["pool"] + 2 * job["send_limit"],
        ),
        ("progress", f"sends that fit: {held}", (min(held) + FOOTPRINT) * 1.02 > job["send_limit"]),
        (
            "report",
            "the peaks, which cannot hold what was sent",
            sum(held)
            <= verdict.report["pool_peak_bytes"] + 2 * verdict.report["send_copy_peak_bytes"],
        ),
    ]
