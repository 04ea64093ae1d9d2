"""What machine 0 keeps of a case: one line of JSON."""

import json
import os
import re
import sys
import time
from pathlib import Path

from run import FIGURES_PREFIX

sys.path.append(str(Path(__file__).resolve().parents[1] / "stopwatch"))
import compare


def socket_buffer_bytes():
    """Of all TCP sockets on this machine."""
    try:
        pages = re.search(r"^TCP:.* mem (\d+)", Path("/proc/net/sockstat").read_text(), re.MULTILINE)
    except OSError:
        return 0
    return int(pages[1]) * os.sysconf("SC_PAGE_SIZE") if pages else 0


def parsed(text):
    try:
        return json.loads(text)
    except ValueError:
        return None


def job_figures(run):
    lines = [line for line in run.output.splitlines() if line.startswith(FIGURES_PREFIX)]
    return parsed(lines[-1]) if lines else None


def report_of(run):
    report = parsed(run.report_path.read_text()) if run.report_path.exists() else None
    for name in ("latest_recoveries", "slow_recoveries"):
        for recovery in (report or {}).get(name, []):
            for named in (recovery.get("stall") or {}, recovery.get("last_machine", {}),
                          *recovery.get("fenced_machines", [])):
                named.pop("host", None)
    return report


def with_verdicts(figures, report):
    """Each of the stopwatch's rounds gains the report's times for it, and how the two compare."""
    if not figures or "latest_recoveries" not in (report or {}):
        return None
    return figures | {"rounds": [
        pairing.seen | {"total_ms": pairing.total_ms, "strict_ms": pairing.strict_ms,
                        "verdict": pairing.verdict, "is_wrong": pairing.is_wrong}
        for pairing in compare.pair_up(figures, report)]}


def record_of(run, socket_peaks):
    case, options = run.case, run.options
    record = {"case": case.name, "kind": case.kind, "machines": case.machines,
              "label": options.label, "local": options.local,
              "date": time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(run.started_at)),
              "wall_s": round(run.ended_at - run.started_at, 2),
              "exit_code": run.process.returncode, "stopped": run.stopped_because,
              **socket_peaks}
    if case.is_netfloor:
        return record | {"ok": run.stopped_because == "done", "lines": run.output.splitlines()[:30]}
    job = job_figures(run)
    record |= {"ok": job is not None and (run.process.returncode == 0 or case.is_mpich),
               "ranks": case.ranks, "job_options": run.job_options(),
               "sluice_options": f"{options.sluice_options} {case.sluice_options}".strip(),
               "join_s": run.joined_at and round(run.joined_at - run.started_at, 2),
               "job": job, "report": report_of(run)}
    if case.rule:
        record["rule"] = case.rule.name
    if case.program == "stopwatch":
        record |= {"job": None, "stopwatch": with_verdicts(job, record["report"])}
        if any(each["is_wrong"] for each in (record["stopwatch"] or {}).get("rounds", [])):
            record |= {"ok": False, "stopped": "the report is below the stopwatch"}
    if case.is_mpich:
        record["environment"] = [setting for setting in options.mpich_env if "/" not in setting]
    if not record["ok"]:
        record["errors"] = run.complaints()
        record["last_step"] = max(map(int, re.findall(r"^step (\d+)$", run.output, re.MULTILINE)),
                                  default=0)
    return record


def append(path, record, host_format):
    """Results outlive the cluster, so hosts are named by number."""
    line = json.dumps(record, separators=(",", ":"))
    if "%d" in host_format:
        line = re.sub(re.escape(host_format).replace("%d", r"(\d+)"), r"machine-\1", line)
    with path.open("a") as file:
        file.write(line + "\n")
