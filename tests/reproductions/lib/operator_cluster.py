"""What the scripts about the operator's tools add to restarts_cluster.py."""

import fcntl
import os
import pathlib
import shutil
import signal
import subprocess
import tempfile

from restarts_cluster import BIN, HERE, Run, build, need, send, within

PROGRAM = build(HERE / "operator_steps.c")
SECRET = {"SLUICE_SECRET": "a-secret-for-this-script-only"}
EARLIER_RELEASE = "1a9e84fc"


def type_on(cluster, host, *words):
    """Runs a subcommand of sluice on that host."""
    return subprocess.run(
        [*cluster.on(host), BIN / "sluice", *map(str, words)],
        cwd=cluster.folder,
        env={**os.environ, **SECRET},
        capture_output=True,
        text=True,
        errors="replace",
        timeout=30,
    )


def start(cluster, host, tree, *words):
    """As Cluster.sluice, with the Sluice that is installed in `tree`."""
    stem = cluster.folder / f"run{len(cluster.runs)}-on-{host}"
    environment = {**os.environ, **SECRET, "SLUICE_SSH": f"sh {cluster.folder}/ssh"}
    with open(stem.with_suffix(".out"), "w") as out, open(stem.with_suffix(".err"), "w") as err:
        process = subprocess.Popen(
            [*cluster.on(host), tree / "bin/sluice", "run", *map(str, words)],
            cwd=cluster.folder,
            env=environment,
            stdout=out,
            stderr=err,
            start_new_session=True,
        )
    cluster.runs.append(Run(process, stem))
    return cluster.runs[-1]


def join_as(cluster, host, node_id, machines, *words):
    return cluster.sluice(
        host,
        "-n",
        machines,
        "--nodes",
        machines,
        "--node-id",
        node_id,
        "--join",
        cluster.address(0) + ":7000",
        "--job-name",
        "job",
        "--report",
        "report",
        *words,
    )


def shut_down(cluster, host):
    send(cluster.processes_on(host), signal.SIGTERM)


def has_finished(cluster, ranks):
    """Whether all ranks of one attempt have."""
    attempts = [event.attempt for event in cluster.events("finished")]
    return any(attempts.count(attempt) == ranks for attempt in attempts)


def attempts_run(cluster):
    return len({event.attempt for event in cluster.events("init")})


def codes_of(runs, seconds):
    within(seconds, lambda: all(run.process.poll() is not None for run in runs))
    return [run.process.poll() for run in runs]


def install(tree, prefix):
    """As a package manager does: each file is replaced by a rename."""
    for source in [*tree.glob("bin/*"), *tree.glob("lib/*.so*"), *tree.glob("libexec/*")]:
        if source.is_dir():
            continue
        target = prefix / source.relative_to(tree)
        target.parent.mkdir(parents=True, exist_ok=True)
        draft = target.with_name(target.name + ".new")
        shutil.copy(source, draft, follow_symlinks=False)
        draft.rename(target)


def earlier_release():
    """The folder of its build: $EARLIER_BUILD, or one that takes some minutes once and is then kept."""
    if given := os.environ.get("EARLIER_BUILD"):
        return pathlib.Path(given)
    source = pathlib.Path(tempfile.gettempdir()) / f"sluice-{EARLIER_RELEASE}"
    source.mkdir(exist_ok=True)
    with open(source / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (source / "is-built").exists():
            steps = f"""git archive {EARLIER_RELEASE} | tar -x -C {source} && cd {source} &&
                cmake -B build -G Ninja -DCMAKE_BUILD_TYPE=Release -DCMAKE_CXX_FLAGS_RELEASE='-O1 -DNDEBUG' \
                    -DSLUICE_FORTRAN=OFF -DSLUICE_PMIX=OFF -DSLUICE_LIBFABRIC=OFF &&
                nice cmake --build build -j6 && touch is-built"""
            done = subprocess.run(["sh", "-c", steps], capture_output=True, text=True)
            need(done.returncode == 0, f"cannot build {EARLIER_RELEASE}: {done.stderr[-300:]}")
    return source / "build"
