"""Recovery time, step time, links and memory against the number of machines."""

from matplotlib.figure import Figure

from results import Recoveries, mebibytes

BLUE, ORANGE, RED = "#2a7fb8", "#d9822b", "#b3202c"


def recoveries(run):
    return Recoveries.of([run])


# A title, a limit, and lines: each a label, a kind of case and its figure.
PANELS = (
    ("Recovery in an incast, ms", 100,
     (("p50", "overflow", lambda run: recoveries(run).p50),
      ("longest", "overflow", lambda run: recoveries(run).longest))),
    ("Step of the main job, ms", None,
     (("p50", "plain", lambda run: run["job"]["step_p50_ms"]),
      ("p99", "plain", lambda run: run["job"]["step_p99_ms"]))),
    ("Links of the busiest machine", None,
     (("main job", "plain", lambda run: run["report"]["links_peak"]),)),
    ("Memory in an incast, MiB", 64,
     (("largest agent", "overflow", lambda run: mebibytes(run["report"]["agent_peak_rss_bytes"])),
      ("collector's sockets", "overflow", lambda run: mebibytes(run["socket_peak_bytes"])))),
)


def draw(results, path):
    sizes = results.sizes("overflow", "plain")
    figure = Figure(figsize=(10, 6.5), layout="constrained")
    for axes, (title, limit, lines) in zip(figure.subplots(2, 2).flat, PANELS):
        for (label, kind, figure_of), colour in zip(lines, (BLUE, ORANGE)):
            runs = [run for size in sizes if (run := results.latest(kind, size))]
            axes.plot([run["machines"] for run in runs], [figure_of(run) for run in runs], "o-",
                      color=colour, label=label)
        if limit:
            axes.axhline(limit, color=RED, linestyle="--", linewidth=1, label="limit")
        axes.set_title(title, loc="left")
        axes.set_xscale("log", base=2)
        axes.set_xticks(sizes, [f"{size:,}" for size in sizes])
        axes.minorticks_off()
        axes.set_xlabel("machines, with four ranks each")
        axes.set_ylim(bottom=0)
        axes.spines[["top", "right"]].set_visible(False)
        axes.legend(frameon=False)
    figure.savefig(path, dpi=110)
