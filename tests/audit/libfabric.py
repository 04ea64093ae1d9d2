"""Scenarios in which large messages are read through libfabric. Its providers `net` and `tcp;ofi_rxm`
make TCP connections of their own, which a firewall can spoil while the job's other paths work."""

import dataclasses
import signal
import time

import scripts
from paths import (
    ABSENT,
    CHATTER,
    CONNECTIONS,
    CORRUPT,
    CROWD,
    DROP_ACKNOWLEDGEMENTS,
    END_DEADLOCKS,
    LOSE,
    RESET,
    ROOMY,
    STRICT,
    THREADS,
    TINY,
    a_frozen_machine,
    beside_bystanders,
    chatter,
    cut_links_alone,
    filtering,
    goes_on,
    last_words,
    on_paths,
    run_into_deadlock,
    stopped_ranks,
    stutter,
    together,
    wait,
)
from scripts import LONG, SHORT, Scenario, cut, kill, pause, reset

READ = ("libfabric",)
FELL_BACK = (*READ, "fallbacks")


def with_bulk(scenario, bulk):
    """The same scenario with --bulk. If it is about large messages, some must then be read."""
    job = dataclasses.replace(scenario.job, options=(*scenario.job.options, "--bulk", bulk))
    reads = bulk != "tcp" and "rank to rank" in scenario.figures
    return dataclasses.replace(scenario, job=job, figures=scenario.figures + READ * reads)


def reading(*actions, job=CHATTER, figures=READ, **more):
    return on_paths(*actions, job=job, figures=figures, **more)


def fall_silent_in_mid_read(stage):
    """Part of a piece arrives and the rest never does, so the read outlasts its endpoint."""
    stage.network.tell_paths_apart()
    stage.network.filter_paths({"provider": "quota over 2800 kbytes drop"})
    stage.start()
    stage.wait_for("step 1 ", stage.job.ranks)
    time.sleep(2)
    stage.stop_load()


FOR_EACH_PROVIDER = {
    "calm": reading(wait(2), job=THREADS),
    "reset": reading(filtering(8, provider=RESET % 30), goes_on, figures=FELL_BACK),
    "all-reset": reading(reset(6), goes_on, job=THREADS, figures=FELL_BACK),
    "corrupted": reading(filtering(8, provider=CORRUPT), goes_on, figures=FELL_BACK),
    "lossy": reading(filtering(8, provider=LOSE % 20), job=ABSENT),
    "silent": reading(filtering(None, provider="drop"), goes_on, figures=FELL_BACK),
    # The reads that were given up arrive once the path has healed.
    "late": reading(filtering(3, provider="drop"), wait(6), goes_on, figures=FELL_BACK),
    "unacknowledged-strict": reading(
        filtering(None, provider=DROP_ACKNOWLEDGEMENTS), goes_on, job=chatter(options=STRICT)
    ),
    # The ranks' own connections fall silent along with the provider's.
    "all-silent-strict": CONNECTIONS["connections-silent-strict"],
    "half-a-read": Scenario(
        chatter(program="bystanders"), fall_silent_in_mid_read, networked=True, figures=FELL_BACK
    ),
    "firewall": reading(goes_on, figures=("fallbacks",), firewall={"provider": "drop"}),
    "silent-last": last_words(chatter(program="last-long-words"), FELL_BACK, provider="drop"),
    "short-pause-rank": reading(pause(1, "rank", SHORT), goes_on),
    "short-pause-agent": reading(pause(2, "agent", SHORT), goes_on, job=ROOMY),
    "short-cut": reading(cut([3], seconds=SHORT), goes_on, job=TINY),
    "flapping": reading(scripts.flap, reset(2)),
    "stutter": reading(together(stutter(10), filtering(10, provider=RESET % 300)), job=CROWD),
    "beside-stopped-ranks": beside_bystanders(stopped_ranks, figures=READ, options=STRICT),
    "beside-frozen-machine": beside_bystanders(a_frozen_machine, figures=READ),
    "kill-rank": reading(wait(2), kill(1, "rank"), job=THREADS),
    "kill-agent": reading(wait(2), kill(2, "agent"), job=ROOMY),
    "kill-machine": reading(wait(2), kill(3, "machine"), scripts.restart(3)),
    "stop-rank": reading(wait(2), kill(1, "rank", signal.SIGSTOP), job=TINY),
    "long-cut": reading(wait(2), cut([1], seconds=LONG)),
    "links-cut-alone": reading(wait(2), cut_links_alone, job=ROOMY),
    "deadlock": reading(
        together(filtering(4, provider=RESET % 30), stutter(4)),
        run_into_deadlock,
        job=chatter(quirk="deadlock", options=END_DEADLOCKS),
    ),
    "hydra": reading(reset(2), goes_on, job=chatter(launcher="hydra")),
}

LIBFABRIC = {
    f"libfabric-{short_name}-{name}": with_bulk(scenario, f"libfabric:{provider}")
    for short_name, provider in (("net", "net"), ("rxm", "tcp;ofi_rxm"))
    for name, scenario in FOR_EACH_PROVIDER.items()
}
