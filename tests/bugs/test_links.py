"""One machine with a bad link, among sound ones."""

import time

import pytest
from harness import MIB
from harness.calls import SPREAD, read
from harness.stage import Stage
from scenarios.common import Result, await_notes, make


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
