"""The main job on three sites that are far apart, all on this machine. Every answer is checked.

    python three_sites.py --nodes 4 --cpus 2 --scenarios 6000

It runs the job once for each variant, and prints a line of JSON for each. It needs iproute2, nftables and
/dev/net/tun, and a core for each CPU that the nodes offer, plus one.
"""

import argparse
import json
import threading
import time

import risk
from cluster import MIB, Cluster, isolate
from network import Network
from scale.wide_area import WideArea

SITES = 3
VARIANTS = {
    "together": "no delay, and no names",
    "unnamed": "the delay, but the nodes are not told their sites",
    "apart": "the delay, and --site",
    "lost": "the same, and the last site is cut off for good",
}


def measure(variant: str, night: risk.Night, options: argparse.Namespace) -> tuple[tuple[int, int], dict]:
    round_trip_ms = 0 if variant == "together" else options.round_trip_ms
    with (
        Network() as network,
        WideArea(network, SITES, round_trip_ms) as area,
        Cluster("tenure", host=area.address(0)) as cluster,
    ):
        for site in list(range(SITES)) * options.nodes:
            area.add_node(cluster, site, options.cpus, is_named=variant in ("apart", "lost"))
        runtime = cluster.connect()
        if variant == "lost":
            threading.Timer(options.lost_after, area.cut_off, [SITES - 1]).start()
        start = time.perf_counter()
        answer = risk.run(runtime, "tenure", night, None)
        seconds, crossed = time.perf_counter() - start, sum(area.received_bytes())
        verdicts = cluster.head.log.read_text().count("a node is dead")
    return answer, {"seconds": round(seconds, 2), "mib_between_sites": crossed // MIB, "verdicts": verdicts}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    described = "\n".join(f"{name}: {meaning}" for name, meaning in VARIANTS.items())
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=list(VARIANTS), help=described)
    parser.add_argument("--nodes", type=int, default=1, help="in each site")
    parser.add_argument("--cpus", type=int, default=1, help="of each node")
    parser.add_argument("--scenarios", type=int, default=400)
    parser.add_argument("--largest-mib", type=int, default=32)
    parser.add_argument("--round-trip-ms", type=float, default=80)
    parser.add_argument("--lost-after", type=float, default=5, help="in seconds")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    isolate()
    night = risk.plan(options.seed, options.scenarios, 10, options.largest_mib * MIB)
    expected, _ = risk.reference(night, 2, risk.skip)
    for variant in options.variants:
        answer, figures = measure(variant, night, options)
        assert answer == expected, f"{variant}: a wrong answer"
        print(json.dumps({"variant": variant, **figures}), flush=True)


if __name__ == "__main__":
    main()
