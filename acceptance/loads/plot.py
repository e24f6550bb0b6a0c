"""Draws a recording: for each kind of process, the most that any one of them took."""

from pathlib import Path

from loads.gauges import MIB, Reading

PANELS = {"heap (MiB)": ("heap_bytes", MIB), "descriptors": ("descriptors", 1), "threads": ("threads", 1)}
POINTS = 180


def draw(samples: list[list[Reading]], path: Path) -> None:
    from matplotlib import rc_context
    from matplotlib.figure import Figure

    stride = -(-len(samples) // POINTS)
    spans = [samples[first : first + stride] for first in range(0, len(samples), stride)]
    minutes = [span[0][0].seconds / 60 for span in spans]
    figure = Figure(figsize=(8, 8), layout="constrained")
    *panels, stores = figure.subplots(len(PANELS) + 1, sharex=True)
    for axes, (title, (field, unit)) in zip(panels, PANELS.items()):
        for role in ("driver", "head", "node", "fork server", "worker"):
            values = [[getattr(each, field) for one in span for each in one if each.role == role] for span in spans]
            axes.plot(minutes, [max(each, default=0) / unit for each in values], label=role, linewidth=1)
        axes.set(ylabel=title, ylim=(0, None))
    for label, field in {"shared memory": "shared_bytes", "disk": "disk_bytes"}.items():
        totals = [max(sum(getattr(each, field) for each in one) for one in span) / MIB for span in spans]
        stores.plot(minutes, totals, label=label, linewidth=1)
    stores.set(ylabel="all stores (MiB)", xlabel="minutes", ylim=(0, None))
    panels[0].legend(ncols=5, loc="lower center", bbox_to_anchor=(0.5, 1), frameon=False)
    stores.legend(ncols=2, frameon=False)
    with rc_context({"svg.fonttype": "none"}):
        figure.savefig(path)
