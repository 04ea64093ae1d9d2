"""What machine 0 keeps of a case: one line of JSON, and one line for whoever is watching."""

import json
import os
import re
import time
from pathlib import Path

from run import FIGURES_PREFIX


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
            (recovery.get("stall") or {}).pop("host", None)
    return report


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


def summary(record):
    parts = []
    if job := record.get("job"):
        parts.append("{steps} steps, p50 {step_p50_ms:.1f} ms, intake {intake_burst_mb_s:.0f} MB/s, "
                     "start {launch_to_init_s:.1f} s, digest {digest:.6}".format(**job))
    report = record.get("report") or {}
    if report.get("recoveries"):
        parts.append("{recoveries} recoveries, p50 {p50:.0f} max {max:.0f} ms, "
                     "{recoveries_over_100ms} over".format(**report, **report["recovery_ms"]))
    elif "overflow_episodes" in report:
        parts.append(f"{report['overflow_episodes']} overflows")
    parts += record.get("lines", [])[-1:]
    if not record["ok"]:
        why = record["stopped"] or f"exit code {record['exit_code']}"
        parts += [f"FAILED: {why}", *record.get("errors", [])[:1]]
    return f"{record['case']:22} {record['wall_s']:5.1f} s  {'; '.join(parts)}"
