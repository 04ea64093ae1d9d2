"""The speed ratios as a bar chart."""

from matplotlib.figure import Figure
from matplotlib.lines import Line2D
from matplotlib.patches import Patch

from score import scores

COLOURS = {True: "#2a7fb8", False: "#d9822b", None: "#a0a7ad"}
WORST = {"marker": "o", "markersize": 4, "color": "black", "linestyle": ""}
TARGET = {"marker": "|", "markersize": 16, "markeredgewidth": 2, "color": "#b3202c",
          "linestyle": ""}


def draw(outcomes, path):
    """Returns False if no row has a ratio."""
    shown = [score for score in scores(outcomes) if score.ratio]
    if not shown:
        return False
    figure = Figure(figsize=(10, 1.6 + 0.32 * len(shown)), layout="constrained")
    axes = figure.subplots()
    for y, score in enumerate(shown):
        axes.barh(y, score.ratio - 1, left=1, height=0.6, color=COLOURS[score.met])
        axes.plot(score.speed_ratio(score.ours.worst(score.row)), y, **WORST)
        if score.row.target:
            axes.plot(score.row.target, y, **TARGET)
        axes.text(1.01, y, f"{score.ratio:.2f}x", va="center", transform=axes.get_yaxis_transform())

    axes.set_xscale("log", base=2)
    axes.set_xlim(min(0.4, axes.get_xlim()[0] / 1.1), max(2.5, axes.get_xlim()[1] * 1.1))
    axes.xaxis.set_major_formatter("{x:g}x")
    axes.set_xlabel("Sluice's median speed against the better rival's (right is faster)")
    axes.axvline(1, color="black", linewidth=0.8)
    axes.set_yticks(range(len(shown)), [score.title for score in shown])
    axes.set_ylim(len(shown) - 0.4, -0.6)
    axes.spines[["top", "right"]].set_visible(False)
    key = [Patch(color=COLOURS[True], label="met"), Patch(color=COLOURS[False], label="missed"),
           Line2D([], [], label="worst run", **WORST), Line2D([], [], label="target", **TARGET)]
    axes.legend(handles=key, ncols=4, frameon=False, loc="lower center", bbox_to_anchor=(0.5, 1))
    figure.savefig(path, dpi=120)
    return True
