"""How long a large result takes to reach every machine, in multiples of the time of one transfer.

    python spreading.py --machines 32 --nodes-each 2 --link-mb-s 50
    python spreading.py --fault kill      # or pause: the first machine to be sent the result fails half-way
    python spreading.py --fault pause --failing 3 4 5 6    # the four that come after the first two

Each machine is a network namespace with a capped link. It prints one line of JSON.
"""

from __future__ import annotations

import argparse
import json
import subprocess
import threading
import time
import zlib

import numpy as np
import psutil
from cluster import RUNTIMES, Cluster, Machine, isolate, kill_all, pause_all
from network import Host, Network

MB = 1_000_000
FAULTS = {"none": None, "kill": kill_all, "pause": pause_all}


def spread(rt, maker: Machine, readers: list[Machine], size: int, meanwhile=lambda: None, spared=()) -> float:
    """Seconds until all the readers but the `spared` have read a new result, and found it right."""
    make = rt.remote(lambda: np.frombuffer(np.random.default_rng().bytes(size), np.uint8))
    check = rt.remote(lambda array: zlib.crc32(array))
    result = make.options(**maker.pin).remote()
    expected = rt.get(check.options(**maker.pin).remote(result))
    start = time.perf_counter()
    meanwhile()
    sums = [check.options(**reader.pin).remote(result) for reader in readers]
    awaited = [handle for handle, reader in zip(sums, readers, strict=True) if reader not in spared]
    assert set(rt.get(awaited)) == {expected}
    return time.perf_counter() - start


def port_of(host: Host) -> str:
    """Its device in the hub, which is named for its namespace's process."""
    return "port" + host.prefix[-1].split("/")[2]


def throttle(host: Host, bytes_per_s: float) -> None:
    """Caps what a host sends, and what it receives."""
    shaper = f"root tbf rate {int(8 * bytes_per_s)}bit burst {max(1 << 17, int(bytes_per_s / 200))} latency 50ms"
    for prefix, device in [(host.prefix, "eth0"), ((), port_of(host))]:
        subprocess.run([*prefix, "tc", "qdisc", "replace", "dev", device, *shaper.split()], check=True)


def traffic(network: Network) -> np.ndarray:
    """The bytes that each machine has sent and received, which its port in the hub has received and sent."""
    counters = psutil.net_io_counters(pernic=True)
    ports = [counters[port_of(host)] for host in network.hosts[1:]]
    return np.array([(port.bytes_recv, port.bytes_sent) for port in ports])


def measure(options) -> dict:
    size = options.size_mb * MB
    with Network() as network, Cluster(options.runtime, host=network.hub.address) as cluster:
        for _ in range(options.machines):
            host = network.add_host()
            throttle(host, options.link_mb_s * MB)
            cluster.add_nodes(options.nodes_each, host=host.address, prefix=host.prefix)
        rt = cluster.connect()
        maker, others = cluster.nodes[0], cluster.nodes[options.nodes_each :]
        spread(rt, maker, others, 1)  # starts the workers
        one_s = spread(rt, maker, others[-1:], size)
        strike = FAULTS[options.fault]
        failing = options.failing if strike else []
        victims = [node for at, node in enumerate(cluster.nodes) if at // options.nodes_each in failing]
        fault = threading.Timer(one_s, lambda: strike and strike(victims))
        before = traffic(network)
        all_s = spread(rt, maker, others, size, fault.start, victims)
        fault.join()
        sent, received = (traffic(network) - before).max(axis=0) / size
        times = {"one_s": one_s, "all_s": all_s, "transfers": all_s / one_s}
        return times | {"most_copies_sent": sent, "most_copies_received": received}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--runtime", choices=RUNTIMES, default="tenure")
    parser.add_argument("--machines", type=int, default=16)
    parser.add_argument("--nodes-each", type=int, default=1)
    parser.add_argument("--link-mb-s", type=float, default=50)
    parser.add_argument("--size-mb", type=int, default=200)
    parser.add_argument("--fault", choices=FAULTS, default="none")
    parser.add_argument("--failing", type=int, nargs="+", default=[1], help="machine 0 makes the result")
    options = parser.parse_args()
    isolate()
    print(json.dumps(vars(options) | {name: round(value, 2) for name, value in measure(options).items()}))


if __name__ == "__main__":
    main()
