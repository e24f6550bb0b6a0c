"""How fast a popular result reaches every machine."""

import statistics
import time

import risk
from cluster import MIB

import tenure
from scale.rig import joined

SINGLE_TRANSFERS = 5


def spread(options):
    """A large result read whole on every machine, against the time that it takes to reach one."""
    size = options.largest_mib * MIB
    make, add = tenure.remote(risk.series), tenure.remote(risk.total)

    def read(seed: int, source: dict, readers: list[dict]) -> float:
        result = make.options(**source).remote(seed, size)
        expected = tenure.get(add.options(**source).remote(result))
        start = time.perf_counter()
        sums = tenure.get([add.options(**reader).remote(result) for reader in readers])
        seconds = time.perf_counter() - start
        assert sums == [expected] * len(readers) and expected == risk.total(risk.series(seed, size))
        return seconds

    with joined(options) as fleet:
        fleet.warm_up(options.cpus)
        source, *others = fleet.machine_pins() if options.address else fleet.pins()
        singles = [
            read(options.seed + turn, source, [one]) for turn, one in enumerate(others[:SINGLE_TRANSFERS])
        ]
        everywhere = [read(options.seed + SINGLE_TRANSFERS + turn, source, others) for turn in range(3)]
        ratio = statistics.median(everywhere) / statistics.median(singles)
        return {"readers": len(others), "one_s": singles, "all_s": everywhere, "ratio_of_medians": ratio}
