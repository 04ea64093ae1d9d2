"""How long recoveries take under the present rule and the old one: on the most machines, and by size."""

from matplotlib.figure import Figure

from results import Recoveries, listed_recoveries, pooled

BLUE, GREY, RED = "#2a7fb8", "#777777", "#b3202c"
# A rule, the report's name for a time, and how its line is drawn.
LINES = (("default", "total_ms", {"label": "with the fence", "color": BLUE}),
         ("default", "strict_ms", {"label": "the same, strict time", "color": BLUE, "linestyle": ":"}),
         ("old", "total_ms", {"label": "waiting for every machine", "color": GREY}))


def draw_distribution(axes, incasts):
    machines = max(size for size, _ in incasts)
    for rule, time, style in LINES:
        times = sorted(each[time] for each in listed_recoveries(incasts.get((machines, rule), [])))
        axes.step(times, [100 * (i + 1) / len(times) for i in range(len(times))], where="post", **style)
    axes.axvline(100, color=RED, linestyle="--", linewidth=1, label="the aim")
    axes.set_title(f"Recoveries ended by then, % ({machines:,} machines)", loc="left")
    axes.set_xlabel("ms")
    axes.set_xlim(left=0)


def draw_medians(axes, incasts):
    for rule, time, style in LINES:
        figures = Recoveries.strict if time == "strict_ms" else Recoveries.of
        points = sorted((size, figures(runs).p50) for (size, name), runs in incasts.items() if name == rule)
        axes.plot(*zip(*points), marker="o", **style)
    axes.set_title("The median recovery, ms", loc="left")
    axes.set_xticks(sorted({size for size, _ in incasts}))
    axes.set_xlabel("machines, with four ranks each")
    axes.set_ylim(bottom=0)


def draw(results, path):
    incasts = {(machines, rule): runs
               for (kind, machines, rule), runs in pooled(results.under_any_rule).items() if kind == "incast"}
    figure = Figure(figsize=(10, 3.8), layout="constrained")
    for axes, draw_panel in zip(figure.subplots(1, 2), (draw_distribution, draw_medians)):
        draw_panel(axes, incasts)
        axes.spines[["top", "right"]].set_visible(False)
        axes.legend(frameon=False, loc="lower right")
    figure.savefig(path, dpi=110)
