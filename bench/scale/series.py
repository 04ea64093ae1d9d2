#!/usr/bin/env python3
"""Runs the full-scale series. Start the same line on every machine, with its own --machine-id."""

import argparse
import fnmatch
import os
import signal
import sys
import time
from dataclasses import replace
from pathlib import Path

import cases
import record
import watch
from run import Run

POLL_SECONDS = 0.05
LOOK_AHEAD_AFTER = 10  # seconds in a join


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("globs", nargs="*", metavar="CASE_GLOB", help="default: all but hold")
    add("--series", choices=("full", "recovery", "speed"), default="full")
    add("--skip", action="append", default=[], metavar="CASE_GLOB")
    add("--from", dest="first", metavar="CASE", help="take up the series at this case")
    add("--list", action="store_true", help="only print the cases and their times")
    add("--build", type=Path, default=Path("build"), help="holds bin/sluice, lib/ and bench/")
    add("--machines", type=int, required=True)
    add("--ranks", type=int, help="of the incasts, storm and hold; default: 4,096 for 1,000 machines")
    add("--machine-id", type=int, default=0)
    add("--host-format", default="localhost", help="such as host%%d; without %%d, all share one host")
    add("--port", type=int, default=7000, help="the first; each case takes four")
    add("--local", action="store_true", help="start it once; it uses --local-nodes")
    add("--output", type=Path, default=Path("out/scale"))
    add("--label", default="", help="kept with each result: the commit")
    add("--sluice-options", default="", help="write it as --sluice-options='--pool 8M'")
    add("--netfloor", type=Path, help="the program; without it, its cases are left out")
    add("--mpich-job", type=Path, help="main_job built against MPICH; likewise")
    add("--mpich-env", action="append", default=[], metavar="NAME=VALUE")
    add("--length", type=float, default=1, help="multiplies all steps and time limits")
    add("--lateness", type=float, default=1, help="raise it if the pools do not overflow")
    add("--patience", type=float, default=0, metavar="SECONDS",
        help="on slow machines: take no case to have hung before it has been silent for so long")
    add("--hold-seconds", type=float, default=45)
    add("--first-join", type=float, default=310, metavar="SECONDS",
        help="how long the first case may take to start")
    add = parser.add_argument_group("for --series recovery and speed").add_argument
    add("--old-build", type=Path, help="an older build, whose bin/sluice and lib/ take turns too")
    add("--trial", action="append", default=[], metavar="NAME=BUILD[ OPTIONS]",
        help="one more rule, such as 'wide=build --tree-radix 32'")
    add("--rules", type=lambda text: text.split(","), help="some of default,strict,old and the trials")
    add("--turns", type=int, default=3)
    add("--paused", type=lambda text: [int(word) for word in text.split(",")], metavar="MACHINE,...",
        help="each is paused across one overflow; default: 1, in the tree's interior, and a leaf")
    add("--pause-seconds", type=float, default=9)
    add("--cores", type=int, default=1, help="of each machine; with more than one, spare-core runs too")
    options = parser.parse_intermixed_args()
    if options.machines < 2:
        parser.error("--machines must be at least 2")
    options.ranks = options.ranks or cases.ranks_for(options.machines)
    rules = known_rules(options)
    if set(options.rules or []) - set(rules):
        parser.error(f"--rules takes some of {','.join(rules)}")
    options.rules = [rules[name] for name in options.rules or rules]
    options.paused = options.paused or [1, options.machines // 3]
    return options


def known_rules(options):
    rules = [cases.Rule("default", options.build)]
    if options.series == "recovery":
        rules.append(cases.Rule("strict", options.build, "--recovery strict"))
    if options.old_build:
        rules.append(cases.Rule("old", options.old_build))
    for trial in options.trial:
        name, _, rest = trial.partition("=")
        build, _, sluice_options = rest.partition(" ")
        rules.append(cases.Rule(name, Path(build), sluice_options))
    return {rule.name: rule for rule in rules}


def is_wanted(case, options):
    def matches(globs):
        return any(fnmatch.fnmatch(name, glob) for name in (case.name, case.kind) for glob in globs)

    if case.is_netfloor and (options.local or not options.netfloor):
        return False
    if case.is_against_mpich and (options.local or not options.mpich_job):
        return False
    if case.is_hold:
        return matches([glob for glob in options.globs if glob.startswith("hold")])
    return matches(options.globs or ["*"]) and not matches(options.skip)


def make_plan(options):
    """The wanted cases, each with its port."""
    series = {"full": cases.full_series, "recovery": cases.recovery_series,
              "speed": cases.speed_series}[options.series](options)
    everything = [replace(case.shortened(options.length), patience=max(case.patience, options.patience))
                  for case in series]
    everything.insert(1, cases.hold(options.machines, options.ranks, options.lateness,
                                    options.hold_seconds))
    stride = 4 if "%d" in options.host_format else options.machines + 2
    plan = [(case, options.port + stride * index) for index, case in enumerate(everything)
            if is_wanted(case, options)]
    names = [case.name for case, _ in plan]
    if not plan or options.first and options.first not in names:
        sys.exit("no such case; see --list")
    plan = plan[names.index(options.first) if options.first else 0:]
    if plan[0][0].is_netfloor:  # it has no join, at which machines that start apart could meet
        plan.insert(0, (everything[0], options.port))
    return plan


def print_plan(plan):
    elapsed = 0
    print(f"{'case':26} ranks  takes  limit  ends at  options")
    for case, _ in plan:
        elapsed += case.estimate
        print(f"{case.name:26} {case.ranks:5} {case.estimate:4.0f} s {case.time_limit:4.0f} s "
              f"{elapsed:6.0f} s  {case.sluice_options} {case.job_options}")
    longest = sum(case.overhead + case.time_limit for case, _ in plan)
    print(f"about {elapsed / 60:.1f} minutes; {longest / 60:.1f} if every case runs to its limit")


def check_programs(plan, options):
    programs = [options.build / "bin/sluice", options.netfloor, options.mpich_job,
                *(rule.build / ("main_job" if rule.is_peer else "bin/sluice") for rule in options.rules),
                *{options.build / "bench" / case.program for case, _ in plan}]
    for program in programs:
        if program and not os.access(program, os.X_OK):
            sys.exit(f"cannot run {program}")
    if not options.local and not {"SLUICE_SECRET", "SLUICE_SECRET_FILE"} & set(os.environ):
        sys.exit("set SLUICE_SECRET, the same on every machine")


class Series:
    def __init__(self, plan, options):
        self.options = options
        self.plan = [(case, port) for case, port in plan if options.machine_id < case.machines]
        self.runs = []

    def start(self, index):
        self.runs = [run for run in self.runs if not run.ended_at]
        self.runs.append(Run(*self.plan[index], self.options, is_first=index == 0))
        return self.runs[-1]

    def stop_everything(self):
        for run in self.runs:
            if not run.ended_at:
                run.stop("interrupted")

    def lead(self):
        """Machine 0. Returns how many cases failed."""
        failures = failed_joins = 0
        results = []
        for index in range(len(self.plan)):
            run = self.start(index)
            socket_peaks = {"socket_start_peak_bytes": 0, "socket_peak_bytes": 0}
            while not run.is_over():
                # The join sends each machine the list of all, which would hide the job's own use.
                phase = "socket_peak_bytes" if run.output else "socket_start_peak_bytes"
                socket_peaks[phase] = max(socket_peaks[phase], record.socket_buffer_bytes())
                time.sleep(POLL_SECONDS)
            result = record.record_of(run, socket_peaks)
            record.append(self.options.output / "results.jsonl", result, self.options.host_format)
            print(watch.case_line(result), flush=True)
            results.append(result)
            self.note_ending(run)
            failures += not result["ok"]
            if not run.case.is_netfloor:
                failed_joins = failed_joins + 1 if "join timed out" in run.output else 0
            if failed_joins == 2 or failed_joins == 1 and index == 0:
                sys.exit("a machine is missing: mend it, stop the series everywhere, and use --from")
        for line in watch.pooled_lines(results):
            print(line)
        print(f"the series is over; {failures} of {len(self.plan)} cases failed", flush=True)
        return failures

    def follow(self):
        """Any other machine."""
        index = 0
        while index < len(self.plan):
            index, run = self.join(index)
            while not run.is_over():
                time.sleep(POLL_SECONDS)
            self.note_ending(run)
            if "machine 0 is missing" in run.output:
                return
            index += 1

    def join(self, index):
        """Machine 0 may have given up on this case, so after a while apply for the next one too."""
        run = self.start(index)
        later = [i for i in range(index + 1, len(self.plan)) if not self.plan[i][0].is_netfloor]
        spare = None
        while not run.case.is_netfloor and not run.is_over() and not run.joined_at:
            if index > 0 and later and not spare and time.time() > run.started_at + LOOK_AHEAD_AFTER:
                spare = self.start(later[0])
            if spare and not spare.is_over() and spare.joined_at:
                run.stop("machine 0 went on without it")
                self.note_ending(run)
                return later[0], spare
            time.sleep(POLL_SECONDS)
        if spare and not spare.ended_at:
            if run.ended_at:  # it may have its seat already
                self.note_ending(run)
                return later[0], spare
            spare.stop("not needed")
        return index, run

    def note_ending(self, run):
        """Always after a hold; otherwise only what went wrong."""
        is_routine = run.process.returncode == 0 or run.case.is_mpich and run.joined_at
        if is_routine and not run.case.is_hold:
            return
        ending = {"case": run.case.name, "machine": self.options.machine_id,
                  "joined_at": run.joined_at, "error_at": run.error_at, "ended_at": run.ended_at,
                  "exit_code": run.process.returncode, "stopped": run.stopped_because,
                  "errors": run.complaints()}
        name = "endings.jsonl" if run.case.is_hold else "errors.jsonl"
        if run.stopped_because != "done":
            record.append(self.options.output / name, ending, self.options.host_format)


def main():
    options = parse_options()
    plan = make_plan(options)
    if options.list:
        return print_plan(plan)
    check_programs(plan, options)
    options.output.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    series = Series(plan, options)
    try:
        if options.machine_id > 0:
            return series.follow()
        return 1 if series.lead() else 0
    finally:
        series.stop_everything()


if __name__ == "__main__":
    sys.exit(main())
