"""A driver that is cut off in the middle of its job. It runs in the acceptance suite's sandbox."""

import time
from collections.abc import Callable

import numpy as np
from harness import puppet
from harness.calls import in_background
from harness.sandbox import scratch
from harness.stage import Stage
from network import Host, Network

import tenure
from support import KIB, MIB, OWNER_LOST_LIMIT_S, RECLAIM_LIMIT_S
from support.tasks import digest, finish, get, lend, noise
from support.trace import Trace, eventually

CHAINS, DEPTH, STATE_BYTES = 12, 20, 256 * KIB
GIVES_UP_AFTER_S = 8


# What the driver's own firewall does with the packets that come in, and with those that go out.
RESET = "tcp flags & rst == 0 reject with tcp reset"
FIREWALLS = {
    "drops_in": ("drop", "accept"),
    "drops_out": ("accept", "drop"),
    "resets_in": (RESET, "accept"),
    "resets_both": (RESET, RESET),
}


def cut(network: Network, host: Host, how: str) -> Callable[[], None]:
    if how == "unplugged":
        return network.unplug(host)
    inbound, outbound = FIREWALLS[how]
    host.nft(
        "table ip own {",
        f"chain in {{ type filter hook input priority 0; iif eth0 {inbound}; }}",
        f"chain out {{ type filter hook output priority 0; oif eth0 {outbound}; }}",
        "}",
    )
    return lambda: host.nft("delete table ip own")


def read_through(how: str, outage_s: float) -> str:
    """Gets of a worker's handles begin early in the cut, late in it, and just after it.

    Only the first waits for long enough to give up, which it must do in time, and its second try is right.
    """
    stage = Stage(seed=0, networked=True)
    stage.add_nodes(2)
    host = stage.network.add_host()
    # The driver can still reach its neighbour, which is no sign that it can reach the cluster.
    driver, neighbour = puppet.Driver("driver", host.prefix), puppet.Driver("neighbour", host.prefix)
    for each in (driver, neighbour):
        each.call(puppet.connect, stage.cluster.address, host.address)
    driver.call(borrow_from_workers)

    heal = cut(stage.network, host, how)
    driver.call(start_reading, 0)
    time.sleep(OWNER_LOST_LIMIT_S)
    driver.call(has_given_up)
    time.sleep(outage_s - OWNER_LOST_LIMIT_S - 1)
    driver.call(start_reading, 1)
    time.sleep(1)
    heal()
    driver.call(start_reading, 2)
    driver.call(start_reading, 0)
    assert driver.call(finish_reading) == [digest(noise(seed, MIB)) for seed in (1, 2, 0)]
    return ""


def borrow_from_workers() -> None:
    puppet.held.update(lent=[get(lend.remote(seed))[1] for seed in range(3)], reads=[])


def start_reading(index: int) -> None:
    puppet.held["reads"].append(in_background(get, puppet.held["lent"][index]))


def has_given_up() -> None:
    error = puppet.held["reads"].pop().exception(timeout=0)
    assert isinstance(error, tenure.exceptions.OwnerLostError)
    assert "not confirmed" in str(error)


def finish_reading() -> list[str]:
    return [digest(read.result()) for read in puppet.held["reads"]]


def play(outage_s: float, how: str = "unplugged") -> str:
    """No finished step may run again. In the grace period, only one that gave up on the driver may."""
    stage, trace = Stage(seed=0, networked=True), Trace(scratch())
    stage.add_nodes(2)
    host = stage.network.add_host()
    driver = puppet.Driver("driver", host.prefix)
    driver.call(puppet.connect, stage.cluster.address, host.address)
    driver.call(start_job, trace)
    trace.wait_for("halfway", times=4)

    heal = cut(stage.network, host, how)
    heal_at = time.monotonic() + outage_s
    trace.open("halfway")
    if outage_s > RECLAIM_LIMIT_S:
        eventually(lambda: stage.cluster.usage().store_objects == 0, "empty stores", RECLAIM_LIMIT_S)
    driver.call(carry_on)
    time.sleep(heal_at - time.monotonic())
    heal()

    assert driver.call(read_job) == expected()
    before, after = trace.count("step before the cut"), trace.count("step")
    assert before == CHAINS * DEPTH // 2, "finished steps were run again"
    most_void = min(CHAINS, trace.count("gave up")) if outage_s > GIVES_UP_AFTER_S else 0
    assert (after > before) if outage_s > RECLAIM_LIMIT_S else (before <= after <= before + most_void), (
        f"{after} runs of {before} steps"
    )
    return f"{before + after} runs of {CHAINS * DEPTH} steps"


def advance(state: np.ndarray, curve: np.ndarray) -> np.ndarray:
    return np.roll(state, 1) + curve


@tenure.remote(max_retries=0)
def step(trace: Trace, state: np.ndarray, curves: list, depth: int) -> np.ndarray:
    """It would turn an error that it should never see into a wrong answer."""
    trace.note("step before the cut" if depth < DEPTH // 2 else "step")
    if depth == DEPTH // 2:
        trace.stop_at("halfway")
    try:
        return advance(state, tenure.get(curves[0]))
    except tenure.exceptions.OwnerLostError:
        trace.note("gave up")
        return state


def start_job(trace: Trace) -> None:
    curve = tenure.put(noise(CHAINS, STATE_BYTES))
    states = [tenure.remote(noise).remote(chain, STATE_BYTES) for chain in range(CHAINS)]
    for depth in range(DEPTH):
        if depth == DEPTH // 2:
            finish(*states)
        states = [step.remote(trace, state, [curve], depth) for state in states]
    puppet.held.update(curve=curve, states=states, waiting=states[0].future())


def carry_on() -> None:
    """With no cluster in reach, a driver still reads its puts and submits."""
    assert digest(get(puppet.held["curve"])) == digest(noise(CHAINS, STATE_BYTES))
    puppet.held["digests"] = [tenure.remote(digest).remote(state) for state in puppet.held["states"]]


def read_job() -> list[str]:
    digests = get(puppet.held["digests"])
    assert digest(puppet.held["waiting"].result()) == digests[0]
    return digests


def expected() -> list[str]:
    curve, states = noise(CHAINS, STATE_BYTES), [noise(chain, STATE_BYTES) for chain in range(CHAINS)]
    for _ in range(DEPTH):
        states = [advance(state, curve) for state in states]
    return list(map(digest, states))
