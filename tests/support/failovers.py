"""What befalls heads and etcd while a job runs. Each runs in the sandbox, and returns its figures."""

import contextlib
import itertools
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from cluster import Machine, kill_all, pause_all
from harness.sandbox import scratch

import tenure
from support import GLANCE_S, KIB, MIB, OWNER_LOST_LIMIT_S, RECLAIM_LIMIT_S
from support.clusters import members
from support.standbys import Site
from support.tasks import digest, finish, get, is_readable, lend, noise
from support.trace import Trace, eventually

CHAINS, DEPTH, STATE_BYTES = 12, 10, 64 * KIB
HELD_BYTES = 64 * MIB  # far more than the job has at a time
SLACK_S = 10  # a dead node's holds outlast its verdict by this much
VERDICT_FROM_S = 5  # no verdict comes sooner after a node falls silent
OUTAGE_S = 12  # twice the silence that earns a verdict
SETTLING_S = 8  # long enough for a wrong verdict to follow the healing

Heal = Callable[[], None]


def kill(_: Site, *machines: Machine) -> Heal:
    kill_all(list(machines))
    return lambda: [machine.start() for machine in machines]


def pause(_: Site, *machines: Machine) -> Heal:
    pause_all(list(machines))
    return lambda: [machine.resume() for machine in machines]


def cut_from_etcd(site: Site, head: Machine) -> Heal:
    return site.cut(head, [site.hosts[member] for member in site.etcd])


def cut_from_nodes(site: Site, head: Machine) -> Heal:
    return site.cut(head, [site.network.hub, *(site.hosts[node] for node in site.nodes)])


def wipe(site: Site, *machines: Machine) -> Heal:
    heal = kill(site, *machines)
    for machine in machines:
        shutil.rmtree(machine.folder)
    return heal


FAULTS = {fault.__name__: fault for fault in [kill, pause, Site.unplug, cut_from_etcd, cut_from_nodes, wipe]}
TARGETS = {
    "head": lambda site: [site.leading_head()],
    "etcd_leader": lambda site: [site.etcd_leader()],
    "head_and_etcd_leader": lambda site: [site.leading_head(), site.etcd_leader()],
    "etcd": lambda site: site.etcd,
}


def advance(state: np.ndarray) -> np.ndarray:
    return np.roll(state, 1) * 3 + 1


@contextlib.contextmanager
def load() -> Iterator[list[float]]:
    """Runs rounds of chains throughout, and checks each. It gives the times at which they ended."""
    step, rounds, stop = tenure.remote(advance).options(max_retries=0), [], threading.Event()

    def run() -> None:
        for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            values = [noise(number * CHAINS + chain, STATE_BYTES) for chain in range(CHAINS)]
            states = list(map(tenure.put, values))
            for _ in range(DEPTH):
                values, states = list(map(advance, values)), list(map(step.remote, states))
            assert list(map(digest, get(states))) == list(map(digest, values))
            rounds.append(time.monotonic())

    with ThreadPoolExecutor(1) as threads:
        running = threads.submit(run)
        try:
            eventually(lambda: rounds or running.done(), "the job to start")
            yield rounds
        finally:
            stop.set()
            running.result()


def check_one_leader_at_a_time(site: Site) -> None:
    """A head logs a line of the roster once it is saved. Each must come from the latest head to take over."""
    leader = None
    for _, head, line in site.logged("this head leads|a node is"):
        leader = head if "leads" in line else leader
        assert head is leader, f"{head.name} said {line!r} in the term of {leader.name}"


def outage(fault: str, target: str) -> str:
    """No job is lost, no live node dies, and afterwards a real death is still noticed."""
    site = Site()
    lives, struck = site.lives(), TARGETS[target](site)
    with load() as rounds:
        began, heal_at = time.time(), time.monotonic() + OUTAGE_S
        heal = FAULTS[fault](site, *struck)
        time.sleep(heal_at - time.monotonic())
        assert rounds[-1] > heal_at - OUTAGE_S / 2, "the job stood still"
        if target != "etcd":
            assert site.lives() == lives
            assert site.leading_head() not in struck
        takeovers = [f"{logged.at - began:.1f} s" for logged in site.logged("leads") if logged.at > began]
        heal()
        time.sleep(SETTLING_S)
        assert site.lives() == lives
        assert not site.logged("a node is dead")

        site.nodes[0].kill()
        eventually(lambda: len(site.lives()) == len(lives) - 1, "a verdict", OWNER_LOST_LIMIT_S)
    assert len(site.logged("a node is dead")) == 1
    check_one_leader_at_a_time(site)
    return f"{len(rounds)} rounds; takeovers after {takeovers}"


@tenure.remote
def make(trace: Trace, seed: int) -> np.ndarray:
    trace.note("made")
    return noise(seed, MIB)


def minority(side: str, cut_s: float) -> str:
    """The head's machine, which also has a node, is cut off. With `every_head`, so are all heads and etcd."""
    site = Site(heads=1, has_etcd=False) if side == "sole_head" else Site()
    head, trace = site.heads[0] if side == "sole_head" else site.leading_head(), Trace(scratch())
    majority = site.lives()
    site.start_node("companion", site.hosts[head])
    eventually(lambda: site.lives() > majority, "the node beside the head to join")
    results = [make.options(**node.pin).remote(trace, seed) for seed, node in enumerate(site.nodes)]
    lent = [get(lend.options(**node.pin).remote(seed))[1] for seed, node in enumerate(site.nodes)]
    finish(*results)
    with load() as rounds:
        heal = site.unplug(*(site.heads + site.etcd if side == "every_head" else [head]))
        time.sleep(cut_s)
        assert rounds[-1] > time.monotonic() - OUTAGE_S / 2, "the job stood still"
        heal()
        time.sleep(SETTLING_S)
    assert site.lives() >= majority
    expected = [digest(noise(seed, MIB)) for seed in range(len(site.nodes))]
    assert [digest(value) for value in get(results + lent)] == 2 * expected
    assert trace.count("made") == len(results)
    return f"{len(rounds)} rounds; {len(site.logged('a node is dead'))} verdicts"


def cut_from_one_node() -> str:
    """Its peers reach it on the head's behalf. Once it stops answering them too, the verdict is on time."""
    site = Site(heads=1, has_etcd=False)
    lives, node = site.lives(), site.nodes[0]
    with load():
        site.cut(node, [site.hosts[site.heads[0]]])
        time.sleep(OUTAGE_S)
        assert site.lives() == lives
        node.pause()
        eventually(lambda: site.lives() < lives, "a verdict", OWNER_LOST_LIMIT_S)
    return ""


@tenure.remote(max_retries=0)
def read_when_told(trace: Trace, handles: list) -> float:
    """A worker may give up on an owner by itself, but what it returns counts only after the verdict."""
    trace.stop_at("read")
    try:
        tenure.get(handles[0])
    except tenure.exceptions.OwnerLostError:
        return time.monotonic()
    raise AssertionError("the read succeeded")


@tenure.remote
def hold_for_ever(handles: list) -> None:
    threading.Thread(target=lambda: handles and threading.Event().wait(), daemon=True).start()


def limits(fault: str, target: str, head_lasts_s: float, is_second: bool = False) -> str:
    """A machine falls silent, and the head goes too, just as it does or just before its verdict."""
    site, trace = Site(), Trace(scratch())
    victim, reader, _ = site.nodes
    lives = site.lives()
    _, lent = get(lend.options(**victim.pin).remote())
    held = tenure.put(noise(1, HELD_BYTES))
    finish(hold_for_ever.options(**victim.pin).remote([held]))
    del held
    told = read_when_told.options(**reader.pin).remote(trace, [lent])
    trace.wait_for("read")

    def holds_it() -> bool:
        return sum(node["store_bytes"] for node in members(site.address) if node["alive"]) >= HELD_BYTES

    eventually(holds_it, "the borrowed value to be reported")
    time.sleep(GLANCE_S)
    assert holds_it()
    if is_second:
        site.leading_head().pause()
        eventually(holds_it, "the first takeover")
    struck = TARGETS[target](site)
    with load():
        died = time.monotonic()
        victim.pause()  # for good, which is as silent as a power cut, and as sudden
        trace.open("read")
        time.sleep(max(0, died + head_lasts_s - time.monotonic()))
        FAULTS[fault](site, *struck)
        # If the verdict takes over 8 s, the task's readers get a provisional error meanwhile.
        eventually(lambda: is_readable(told), "the reader's outcome to count")
        lost_s = get(told) - died
    eventually(lambda: not holds_it(), "the dead borrower's hold to end")
    reclaimed_s = time.monotonic() - died

    figures = f"OwnerLostError after {lost_s:.1f} s, reclaimed after {reclaimed_s:.1f} s"
    assert lost_s <= OWNER_LOST_LIMIT_S, figures
    assert lost_s + SLACK_S / 2 < reclaimed_s <= RECLAIM_LIMIT_S, figures
    assert (left := site.lives()) < lives and len(left) == len(lives) - 1
    # A head that stops or loses etcd while it saves a verdict never logs it. Its successor inherits it.
    may_be_unlogged = head_lasts_s > VERDICT_FROM_S and fault != "cut_from_nodes"
    verdicts = site.logged("a node is dead")
    assert len(verdicts) == 1 or (may_be_unlogged and not verdicts), verdicts
    check_one_leader_at_a_time(site)
    return figures


def deposed_head_gives_no_verdict() -> str:
    """The old leader wakes to a closed connection and a refusing port, which would earn a verdict at once."""
    site = Site(heads=2)
    old, lives = site.leading_head(), site.lives()
    old.pause()
    site.nodes[0].kill()
    eventually(lambda: site.logged("a node is dead"), "the successor's verdict")
    old.resume()
    eventually(lambda: site.logged("this head stands by"), "the old leader to step down")
    assert len(site.lives()) == len(lives) - 1
    assert [logged.head is old for logged in site.logged("a node is dead")] == [False]

    site.leading_head().kill()
    assert len(site.lives()) == len(lives) - 1
    assert site.leading_head() is old
    check_one_leader_at_a_time(site)
    return ""


def wiped_etcd_revives_nobody() -> str:
    site = Site()
    before = site.lives()
    site.nodes[0].pause()
    eventually(lambda: site.lives() < before, "a verdict")
    (dead,) = before - site.lives()
    heal = wipe(site, *site.etcd)
    eventually(lambda: site.logged("this head stands by"), "the leader to step down")
    site.nodes[0].resume()
    heal()
    site.etcd_leader()

    def has_rejoined() -> bool:
        lives = site.lives()
        assert dead not in lives
        assert lives >= before - {dead}
        return len(lives) == len(before)

    eventually(has_rejoined, "the paused node to rejoin")
    return ""


def leaderless_etcd() -> str:
    """Its members hear the heads but not each other. A head that is cut off goes after 2 s."""
    site = Site()
    began = time.time()
    for member, other in itertools.combinations(site.etcd, 2):
        site.cut(member, [site.hosts[other]])
    (stood_by, *_) = eventually(lambda: site.logged("this head stands by"), "the leader to step down")
    figure = f"the leader stayed for {stood_by.at - began:.1f} s"
    assert stood_by.at - began > 3, figure
    return figure


def rest() -> str:
    """etcd keeps every revision until it is compacted, so a head that wrote regularly would fill it."""
    site = Site()
    time.sleep(GLANCE_S)
    revision = site.etcd_revision()
    time.sleep(3 * GLANCE_S)
    assert site.etcd_revision() == revision
    return ""
