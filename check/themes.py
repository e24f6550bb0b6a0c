"""The themes, each of which combines faults in its own way, and the playing of one."""

import contextlib
import os
import random
import resource
import secrets
import shutil
import subprocess
import threading
import time
import tomllib
from collections.abc import Iterator
from time import sleep
from types import SimpleNamespace

import psutil
from cluster import wait_until
from command_load import drain, operators
from disks import DAMAGES, OUTAGES
from faults import DEATHS, DRIVERS, ETCDS, HERE, NODES, SILENCES, Stage, cue
from record import inspect, is_whole, load, log, scratch


def nodes(s: Stage) -> None:
    s.rage([*SILENCES, *DEATHS, "link", "worker"], NODES, [0.5, 2, 5, 8, 12, 20], 3, at_once=3)


def head(s: Stage) -> None:
    """The head fails in every way. In the second half a node fails meanwhile."""
    s.fault("kill", ["n0"], 1)  # The head's old folder now lists a node that has died.
    ways = [
        *((k, "same") for k in [*SILENCES, "term"]),
        ("kill", "old"),
        ("kill", "empty"),
        ("power", "same"),
    ]
    for number, (kind, folder) in enumerate(s.random.sample(ways, len(ways))):
        sleep(4)
        cue("heavy", number < 4)
        s.begin(kind, ["head"], s.random.choice([3, 12, 16]), folder)
        if number >= 4:
            s.begin(s.random.choice([*SILENCES, *DEATHS]), [s.random.choice(NODES)], s.random.choice([3, 11]))
        s.finish()


def stalls(s: Stage) -> None:
    s.rage([*SILENCES, "mute"], DRIVERS, [2, 5, 9, 14, 14], 2, at_once=3)


def absences(s: Stage) -> None:
    s.rage(SILENCES, DRIVERS, [25, 30, 40], 5, seconds=85)


def owners(s: Stage) -> None:
    """A worker that owns handles dies, first in the open and then behind a cut. Then drivers die."""
    first, second, third = s.random.sample(DRIVERS, 3)
    s.kill_worker("create", second, "made_by")
    s.begin("cut", [first], 14)
    sleep(1)
    s.kill_worker("create", first, "made_by")
    s.finish(6)
    s.fault(s.random.choice(["kill", "term"]), [third], 2)
    sleep(12)
    s.begin("power", [second], 45)
    cue("heavy", False)
    sleep(20)
    s.begin("power", [s.random.choice(NODES)], 15)


def sick(s: Stage) -> None:
    """Every task crashes on one node: with the head there, with it cut off, and while the others stall."""
    first, second, third = s.random.sample(NODES[:5], 3)
    s.fault("sick", [first], 15)
    cue("heavy", False)
    sleep(8)
    for kind, name in s.random.sample([("cut", "head"), ("sick", second)], 2):
        s.begin(kind, [name], 30)
        sleep(s.random.uniform(1, 6))
    s.finish(8)
    s.begin("cut", ["head"], 30)
    sleep(5)
    s.begin("pause", [node for node in NODES if node != third], 9)
    s.begin("sick", [third], 20)


def partitions(s: Stage) -> None:
    """The cluster falls into two parts, each of which can talk within itself."""
    for number in range(5):
        cue("heavy", number < 3)
        s.begin("cut", s.random.sample([*s.hosts], s.random.choice([2, 4, 5])), s.random.choice([7, 12, 22]))
        s.finish(s.random.choice([2, 8]))


def flapping(s: Stage) -> None:
    s.rage([*SILENCES, "link"], [*s.hosts], [0.3, 1.3, 2.5, 4.5, 6.2], 0.7, at_once=5)


def majority(s: Stage) -> None:
    """Most nodes die while the head is cut off. Later most members die at once, in silence."""
    s.begin("cut", ["head"], 35)
    sleep(3)
    s.begin(s.random.choice(DEATHS), s.random.sample(NODES, 4), 20)
    s.finish(15)
    s.begin("power", [*s.random.sample(NODES, 4), s.random.choice(DRIVERS)], 50)
    cue("heavy", False)


def singles(s: Stage) -> None:
    """Four nodes die under one innocent task. A 40-step chain is lost. The only licensed node restarts."""
    cue("heavy", False)
    cue("innocent")
    since = 0
    for _ in range(4):
        if run := s.latest(lambda e: e.type == "run" and "on_cue" in e.key and e.time > since, 40):  # noqa: B023
            sleep(1)
            since = time.monotonic()
            s.fault("kill", [run.member], 1)
    sleep(15)
    cue("storm")
    if tail := s.latest(lambda e: e.type == "cue"):
        s.begin("kill", [s.latest(lambda e: e.type == "run" and e.key == tail.key).member], 5)
        sleep(0.3)
    cue("storm", False)
    s.finish(8)
    for kind, seconds in [("kill", 3), ("power", 25)]:
        s.begin(kind, ["n5"], seconds)
        s.finish(5)


def drains(s: Stage) -> None:
    s.rage(["term"], NODES, [1, 5], 4)


def everything(s: Stage) -> None:
    s.rage(
        [*SILENCES, *DEATHS, "link", "worker", "term", "sick"], [*s.hosts], [1, 5, 9, 14, 26], 2.5, at_once=3
    )


def programs(s: Stage) -> None:
    """Nested trees, polling, licences, files and side inputs: first with no fault, then while nodes fail."""
    cue("heavy", False)
    sleep(40)
    s.rage([*SILENCES, *DEATHS, "term", "worker"], NODES, [2, 2, 5, 12], 5, seconds=45)
    s.finish(10)


def stalled_programs(s: Stage) -> None:
    """The same programs while drivers stall, and then while the head is away."""
    cue("heavy", False)
    s.rage(SILENCES, DRIVERS, [2, 5, 9, 14], 4, seconds=45)
    s.finish(8)
    s.fault(s.random.choice(["cut", "kill"]), ["head"], 30)


def sizes(s: Stage) -> None:
    """Every node dies under a chain with side inputs, one under a long read, and some under huge values."""
    cue("heavy", False)
    cue("lost_sides")
    if s.latest(lambda e: e.type == "built"):
        s.fault("kill", NODES, 1)
    cue("lost_sides", False)
    s.latest(lambda e: e.type == "served")
    cue("long_read")
    if s.latest(lambda e: e.type == "bulk"):
        sleep(s.random.uniform(1, 4))
        s.fault(s.random.choice(DEATHS), [s.random.choice(NODES)], 3)
    s.latest(lambda e: e.type == "served" and e.cue == "long_read", 120)
    cue("huge")
    s.rage([*SILENCES, *DEATHS], NODES, [2, 5, 8], 3, seconds=40)
    cue("huge", False)


def takeovers(s: Stage) -> None:
    """The leading head fails in every way, as does etcd's leader. In the second half a node fails too."""
    kinds = s.random.sample([*SILENCES, *DEATHS, "term"], 7)
    for number, kind in enumerate(kinds):
        cue("heavy", number < 4)
        if number >= 3:
            s.begin(s.random.choice([*SILENCES, *DEATHS]), [s.random.choice(NODES)], s.random.choice([3, 11]))
            sleep(s.random.uniform(0, 5))
        s.begin(kind, [s.leader], s.random.choice([3, 8, 12]))
        s.finish(3)
        if number % 2:
            s.fault(s.random.choice(["kill", "pause", "cut"]), [s.etcd_leader()], 4)
            sleep(3)


def etcd_outages(s: Stage) -> None:
    """Most or all of etcd is away, and returns with its own data, with old data or with none.

    Before each outage a node is declared dead and rejoins, so old data lists lives that have ended. Another
    node is silent during it. Then the leader is replaced by a head that has only what etcd now says.
    """
    ways = [
        ("pause", "same"),
        ("cut", "same"),
        ("kill", "same"),
        ("kill", "old"),
        ("power", "old"),
        ("kill", "empty"),
    ]
    for number, (kind, folder) in enumerate(s.random.sample(ways, len(ways))):
        cue("heavy", number < 4)
        first, second = s.random.sample(NODES, 2)
        s.fault(*s.random.choice([("kill", [first], 1), ("pause", [first], 8)]))
        sleep(2)
        s.begin(s.random.choice([*SILENCES, *DEATHS]), [second], s.random.choice([3, 9, 14]))
        sleep(s.random.uniform(0, 7))
        seconds, leader = 0.2 if (kind, folder) == ("kill", "old") else s.random.choice([5, 12]), s.leader
        if dies_too := folder != "same" and s.random.random() < 0.5:
            s.begin(
                "kill", [leader], seconds + 6, folder
            )  # A head that starts with no etcd exits, so it is later.
        s.fault(kind, s.random.sample(ETCDS, 2) if folder == "same" else ETCDS, seconds, folder)
        s.finish(4)
        if not dies_too:
            s.fault("kill", [s.leader], 2)
            sleep(2)


def disks(s: Stage) -> None:
    """Stores spill, first with no fault. Then nodes' disks fail, and nodes return with old or empty ones."""
    sleep(20)
    s.rage([*OUTAGES, *DAMAGES, "truncate", "corrupt", *DEATHS], NODES, [0.5, 3, 8, 15], 3, at_once=3)


def owners_disks(s: Stage) -> None:
    """Drivers' disks are full or read-only for a while. Then one is truncated and another corrupted."""
    sleep(10)
    for kind, driver in zip(OUTAGES * 2, s.random.sample(DRIVERS, 3) * 2, strict=False):
        s.fault(kind, [driver], s.random.choice([4, 15]))
        sleep(3)
    for kind, driver in zip(DAMAGES, s.random.sample(DRIVERS, 3), strict=True):
        s.fault(kind, [driver], 0)
        sleep(6)
    cue("heavy", False)
    sleep(10)


def heads_disk(s: Stage) -> None:
    """A node is declared dead as the head's disk fails. The head restarts on its damaged roster."""
    cue("heavy", False)
    for kind in s.random.sample(OUTAGES + DAMAGES, 5):
        s.begin(kind, ["head"], 11 if kind in OUTAGES else 0)
        s.fault(s.random.choice(["kill", "power", "pause"]), [s.random.choice(NODES)], 8)
        s.finish(2)
        s.fault("kill", ["head"], 1)
        sleep(5)


def is_writing(event: SimpleNamespace) -> bool:
    return event.type == "exporting" and event.way != "output"


def is_submitted(event: SimpleNamespace) -> bool:
    return event.type == "checkpoint" and event.run == "submitted"


def feature_nodes(s: Stage) -> None:
    """No fault at first. Then nodes, workers and actors fail at random."""
    sleep(15)
    s.rage(
        [*SILENCES, *DEATHS, *DEATHS, "stall", "term", "worker", "actor"], NODES, [0.5, 2, 5, 9, 28], 3, 3, 80
    )


def feature_leases(s: Stage) -> None:
    """Nodes fall silent under tasks that write, actors and the submitted job, some for over a lease."""
    cue("heavy", False)
    for lengths in ([2, 5, 9], [23, 27, 32], [27, 30, 35]):
        for condition in s.random.sample([is_writing, is_submitted, lambda e: e.type == "called"], 3):
            s.strike(s.random.choice([*SILENCES, "stall"]), s.random.choice(lengths), condition)
        s.finish(6)


def feature_drivers(s: Stage) -> None:
    """Drivers and the head die or fall silent, and the submitted job loses its machine twice."""
    for _ in range(2):
        s.strike(s.random.choice(DEATHS), 3, is_submitted)
        s.rage([*SILENCES, *DEATHS, *DEATHS], [*DRIVERS, "head"], [1, 5, 12, 30], 5, seconds=45)


def feature_mix(s: Stage) -> None:
    """Every member fails in every way, and then the cluster splits in two."""
    s.rage([*SILENCES, *DEATHS, "link", "worker", "actor", "term"], [*s.hosts], [1, 5, 9, 14, 28], 2.5, 3, 70)
    s.finish(5)
    s.begin("cut", s.random.sample([*s.hosts], 4), s.random.choice([12, 28]))


def commands(s: Stage) -> None:
    """Operators' commands run while nodes and the head fail. Then nodes drain, and one dies meanwhile."""
    with operators(s):
        s.rage([*SILENCES, *DEATHS, "term"], [*NODES, "head"], [1, 5, 12], 4, seconds=70)
        s.finish(6)
        for kills_it in s.random.sample([False, False, True], 3):
            drain(s, kills_it)
            sleep(3)


@contextlib.contextmanager
def shooting(s: Stage, types: list[str], gap: float) -> Iterator[None]:
    """Meanwhile kills, about every `gap` seconds, the worker that last recorded one of these events."""
    is_over, chance = threading.Event(), random.Random(s.random.random())

    def shoot() -> None:
        while not is_over.wait(chance.uniform(0.5, 1.5) * gap):
            s.kill_worker(chance.choice(types), chance.choice(DRIVERS))

    cue("heavy", False)
    shooter = s.pool.submit(shoot)
    try:
        yield
    finally:
        is_over.set()
    shooter.result()


def actors_nodes(s: Stage) -> None:
    """Actors and their callers are killed, and nodes fail in every way."""
    with shooting(s, ["attempt", "attempt", "tallied"], 4):
        s.rage([*SILENCES, *DEATHS, "link", "stall", "term"], NODES, [0.5, 2, 5, 10, 28], 4, 2, 80)


def actors_headless(s: Stage) -> None:
    """The same with no head, while drivers stall too."""
    s.begin(s.random.choice(["cut", "kill", "pause"]), ["head"], 75)
    with shooting(s, ["attempt", "attempt", "tallied"], 6):
        s.rage([*SILENCES, *SILENCES, *DEATHS, "link"], NODES + DRIVERS, [2, 5, 10, 14], 4, 3, 80)


def actors_drivers(s: Stage) -> None:
    """Drivers and the head fall silent or die, and then the cluster splits in two."""
    with shooting(s, ["attempt"], 8):
        s.rage([*SILENCES, *SILENCES, "kill"], [*DRIVERS, "head"], [2, 5, 10, 14], 5, 2, 55)
        s.finish(5)
        s.fault("cut", s.random.sample([*s.hosts], 4), 12)


def actors_drains(s: Stage) -> None:
    """One node after another is given notice, under actors that have one restart."""
    s.rage(["term"], NODES, [1, 3], 2, 2, 80)


def handing_nodes(s: Stage) -> None:
    """The workers that have handed handles over are killed, and nodes fail in every way."""
    with shooting(s, ["planning"], 2):
        s.rage([*SILENCES, *DEATHS, *DEATHS, "link", "term"], NODES, [0.5, 2, 5, 10], 4, 2, 80)


def handing_headless(s: Stage) -> None:
    """The same with no head, while drivers stall too."""
    s.begin(s.random.choice(["cut", "kill", "pause"]), ["head"], 60)
    with shooting(s, ["planning"], 4):
        s.rage([*SILENCES, *DEATHS], NODES, [2, 5, 10], 6, 3, 40)
        s.rage(SILENCES, DRIVERS, [2, 5, 10, 14], 6, 3, 40)


def spot_waves(s: Stage) -> None:
    """Every node has `--spot`. One after another is given notice, and then half go at once in silence."""
    s.rage(["term"], NODES, [1, 3], 3, 3, 50)
    for _ in range(2):
        s.finish(8)
        s.fault("power", s.random.sample(NODES, 3), 8, "empty")


def floods_nodes(s: Stage) -> None:
    """No fault at first. Then nodes only drain, and then they fail in every way."""
    sleep(15)
    s.rage(["term"], NODES, [1, 3], 3, 2, 20)
    s.finish(5)
    s.rage([*SILENCES, *DEATHS, *DEATHS, "link", "stall"], NODES, [0.5, 2, 5, 10], 3, 3, 60)


def floods_drivers(s: Stage) -> None:
    """Drivers fall silent for up to 24 s. Then nodes fail with no head."""
    s.rage(["pause", *SILENCES], DRIVERS, [2, 5, 14, 24], 3, 2, 60)
    s.finish(5)
    s.begin(s.random.choice(["cut", "kill", "pause"]), ["head"], 25)
    s.rage([*SILENCES, *DEATHS], NODES, [2, 5, 10], 4, 3, 25)


# With their lanes in more_load.py, feature_load.py, call_load.py or flood_load.py.
MORE_THEMES = {programs: "programs", stalled_programs: "programs", sizes: "sizes"}
MORE_THEMES |= dict.fromkeys([disks, owners_disks, heads_disk], "spilling")
FEATURE_THEMES = [feature_nodes, feature_leases, feature_drivers, feature_mix, commands]
MORE_THEMES |= dict.fromkeys(FEATURE_THEMES, "features")
CALL_THEMES = dict.fromkeys([actors_nodes, actors_headless, actors_drivers], "actors")
CALL_THEMES[actors_drains] = "moving"
CALL_THEMES |= {handing_nodes: "handing", handing_headless: "handing", spot_waves: "spot"}
FLOOD_THEMES = dict.fromkeys([floods_nodes, floods_drivers], "floods")
MORE_THEMES |= CALL_THEMES | FLOOD_THEMES
STANDBY_THEMES = [takeovers, etcd_outages]
PLAIN_THEMES = [nodes, head, stalls, absences, owners, sick, partitions, flapping, majority, singles, drains]
THEMES = {theme.__name__: theme for theme in [*PLAIN_THEMES, everything, *MORE_THEMES, *STANDBY_THEMES]}


def play(theme: str, seed: int) -> str:
    """Runs in the sandbox. Once all is healed, drivers have 60 s to finish, and stores 35 s to empty."""
    os.environ.update(TENURE_TOKEN=secrets.token_hex(32), OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    for folder in ("claims", "offers", "silences", "files"):
        scratch(folder).mkdir()
    cue("heavy")
    stage = Stage(seed, MORE_THEMES.get(THEMES[theme]), THEMES[theme] in STANDBY_THEMES)
    wait_until(lambda: sum(row["alive"] for row in stage.status) == len(NODES + DRIVERS), 60, "every member")
    if has_features := THEMES[theme] in FEATURE_THEMES:
        log("policy", accounts=tomllib.loads((HERE / "policy.toml").read_text())["accounts"])
        job = stage.command("submit", "--name=submitted", str(HERE / "resumable.py"))
    sleep(8)
    for name, machine in stage.machines.items():
        subprocess.run(["cp", "-a", machine.folder, scratch(f"{name}.old")], check=True)
    THEMES[theme](stage)
    stage.finish(6)
    cue("stop")
    log("stop")
    for pid in (stage.machines[name].process.pid for name in DRIVERS):
        stage.latest(lambda e: e.type == "idle" and e.pid == pid, 60)  # noqa: B023
    if has_features:
        stage.command("wait", job)
        stage.command("logs", "-f", job)
    sleep(3)
    if has_features:
        stage.command("jobs", "--json")
        stage.command("jobs", "--past", "--json")
    with contextlib.suppress(TimeoutError):
        wait_until(
            lambda: not any(row["alive"] and row["store_objects"] for row in stage.status), 35, "empty stores"
        )
    stage.check_running(stage.hosts)
    for e in (e for e in load(os.environ["CHECK_RECORD"]) if e.type == "file"):
        log("left", key=e.key, is_whole=is_whole(e.key, e.rows))
    for e in (e for e in load(os.environ["CHECK_RECORD"]) if e.type == "inspected" and e.moment == "at get"):
        inspect(e.key, e.rows, "at the end")
    lines = [line for m in stage.machines.values() for line in m.log.read_text(errors="replace").splitlines()]
    panics = [line for line in lines if "panicked" in line or "broke the protocol" in line]
    log(
        "end",
        alive=psutil.pids(),
        running={n: m.process.pid for n, m in stage.machines.items()},
        panics=panics,
    )
    for machine in stage.machines.values():
        shutil.copy(machine.log, os.path.dirname(os.environ["CHECK_RECORD"]))
    return "played"
