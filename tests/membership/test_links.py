"""One machine with a bad link, among sound ones."""

import os
import time

import pytest
from harness import MIB
from harness.calls import SPREAD, read
from harness.stage import Stage
from scenarios.common import Result, await_notes, make

import tenure
from support.marks import REPRODUCTION

pytestmark = REPRODUCTION


def chains(name: str, lanes: int = 24, depth: int = 20) -> list[Result]:
    """The ends of some chains. Four sound nodes need three seconds for them."""
    ends = [()] * lanes
    for level in range(depth):
        ends = [
            (make(f"{name} {lane} {level}", MIB, *end, seconds=0.05, **SPREAD),)
            for lane, end in enumerate(ends)
        ]
    return [end for (end,) in ends]


def job_beside_a_node_with_a_wrong_mtu(limit_s: float, drops: bool = True) -> str:
    stage = Stage(seed=0, networked=True)
    stage.add_nodes(4)
    ends = chains("first")
    await_notes("first", 60)
    if drops:
        rule = 'type filter hook input priority 0; iifname "eth0" meta length gt 1400 drop;'
        stage.network.hosts[2].nft(f"table ip faults {{\nchain input {{ {rule} }}\n}}")
    ends += chains("second")
    start = time.monotonic()
    for done, end in enumerate(ends):
        answer = read(end.handle, max(0.2, start + limit_s - time.monotonic()))
        assert answer == end.digest, (
            f"after {done} of {len(ends)} chains and {time.monotonic() - start:.0f} s: {answer}"
        )
    return f"{time.monotonic() - start:.0f} s"


def test_a_job_finishes_beside_a_node_that_gets_only_small_packets(sandboxed):
    """One node of four has a wrong MTU, so it hears heartbeats but no full packet. A 6 s job then takes 71 to
    138 s."""
    sandboxed(job_beside_a_node_with_a_wrong_mtu, 60)


def drop_large_packets(host, as_they_leave: bool = False) -> None:
    hook = "output priority 0; oifname" if as_they_leave else "input priority 0; iifname"
    rule = f"type filter hook {hook} != lo meta length gt 1400 drop;"
    host.nft(f"table ip faults {{\nchain input {{ {rule} }}\n}}")


def exchange_through_a_black_hole(sides: list[str], as_they_leave: bool = False) -> None:
    stage = Stage(seed=0, networked=True)
    stage.add_nodes(1)
    size = tenure.remote(len)
    assert tenure.get(size.remote(b""), timeout=60) == 0
    for side in sides:
        drop_large_packets(stage.network.hosts[1] if side == "node" else stage.network.hub, as_they_leave)
    echo = tenure.remote(lambda data: data)
    # These travel in control messages, on the small lane, and on the wide ones.
    for data in [os.urandom(size) for size in (5000, 300_000, 20 * MIB)]:
        assert tenure.get(echo.remote(data), timeout=60) == data


@pytest.mark.parametrize("sides", [["node"], ["driver"], ["node", "driver"]], ids="_and_".join)
def test_the_only_node_still_works_once_large_packets_are_lost(sandboxed, sides):
    sandboxed(exchange_through_a_black_hole, sides)


def join_with_a_large_hello() -> None:
    stage = Stage(seed=0, networked=True)
    host = stage.network.add_host()
    drop_large_packets(stage.network.hub)
    resources = {f"dataset/{number:092}": 1 for number in range(20)}
    stage.cluster.add_node(1, host=host.address, prefix=host.prefix, resources=resources)
    assert tenure.get(tenure.remote(len).remote(bytes(MIB)), timeout=60) == MIB


def test_a_node_joins_though_its_large_packets_to_the_head_are_lost(sandboxed):
    sandboxed(join_with_a_large_hello)


def send_through_own_firewall() -> None:
    stage = Stage(seed=0, networked=True)
    stage.add_nodes(1)
    rule = "type filter hook output priority 0; oifname != lo meta length gt 1400 drop;"
    stage.network.hosts[1].nft(f"table ip faults {{\nchain output {{ {rule} }}\n}}")
    assert len(tenure.get(tenure.remote(os.urandom).remote(MIB), timeout=10)) == MIB


def test_a_node_still_works_if_its_own_firewall_drops_its_large_packets(sandboxed):
    """Its kernel counts no retransmissions."""
    sandboxed(send_through_own_firewall)


@pytest.mark.parametrize("sides", [["node"], ["driver"]], ids="_and_".join)
def test_values_of_every_size_get_past_a_senders_own_firewall(sandboxed, sides):
    sandboxed(exchange_through_a_black_hole, sides, True)


def join_through_a_black_hole() -> None:
    """The roster fills a packet."""
    stage = Stage(seed=0, networked=True)
    stage.add_nodes(1, resources={f"dataset/{number:092}": 1 for number in range(20)})
    host = stage.network.add_host()
    drop_large_packets(host)
    stage.cluster.add_node(1, host=host.address, prefix=host.prefix, resources={"late": 1})
    task = tenure.remote(len).options(resources={"late": 1})
    assert tenure.get(task.remote(bytes(MIB)), timeout=60) == MIB


def test_a_node_joins_though_large_packets_from_the_head_are_lost(sandboxed):
    sandboxed(join_through_a_black_hole)
