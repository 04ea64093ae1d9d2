"""Recovery time, step time, links and memory against the number of machines."""

from matplotlib.figure import Figure

from results import Recoveries, agent_mebibytes, most_links, socket_mebibytes

BLUE, ORANGE, RED = "#2a7fb8", "#d9822b", "#b3202c"

# A title, a scale, a limit, and lines: each a label and its figure, from the incasts or the main job.
PANELS = (
    ("Recovery in an incast, ms", "log", 100,
     (("p50", lambda floods, _: Recoveries.of(floods).p50),
      ("longest", lambda floods, _: Recoveries.of(floods).longest))),
    ("Step of the main job, whose bursts grow with it, ms", "log", None,
     (("p50", lambda _, plain: plain and plain["job"]["step_p50_ms"]),
      ("p99", lambda _, plain: plain and plain["job"]["step_p99_ms"]))),
    ("Links of the busiest machine", "linear", None,
     (("in an incast", lambda floods, _: most_links(floods)),)),
    ("Memory in an incast, MiB", "linear", 64,
     (("largest agent", lambda floods, _: agent_mebibytes(floods)),
      ("machine 0's sockets", lambda floods, _: socket_mebibytes(floods)))),
)


def draw(results, path):
    curve = results.curve()
    sizes = [machines for machines, _, _ in curve]
    figure = Figure(figsize=(10, 6.5), layout="constrained")
    for axes, (title, scale, limit, lines) in zip(figure.subplots(2, 2).flat, PANELS):
        for (label, figure_of), colour in zip(lines, (BLUE, ORANGE)):
            points = [(machines, value) for machines, *runs in curve if (value := figure_of(*runs))]
            axes.plot(*zip(*points), "o-", color=colour, label=label)
        if limit:
            axes.axhline(limit, color=RED, linestyle="--", linewidth=1, label="limit")
        axes.set_title(title, loc="left")
        axes.set_xscale("log", base=2)
        axes.set_xticks(sizes, [f"{size:,}" for size in sizes])
        axes.set_xlabel("machines, with four ranks each")
        axes.set_yscale(scale)
        axes.set_ylim(bottom=10 if scale == "log" else 0)
        axes.yaxis.set_major_formatter("{x:,.0f}")
        axes.minorticks_off()
        axes.spines[["top", "right"]].set_visible(False)
        axes.legend(frameon=False)
    figure.savefig(path, dpi=110)
