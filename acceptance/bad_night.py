"""A bad night: the main job on a healthy cluster, then again while everything below happens to it.

    python bad_night.py                                   # on this machine, a network namespace for each node
    python bad_night.py --nodes 12 --scale 0.3 --largest-mib 16
    python bad_night.py --work sleep --largest-mib 16     # all 32 nodes, on a small or busy machine

On real machines, start one role on each, with the same TENURE_TOKEN and options, and clocks that agree.
T is a Unix time, late enough for every node to have joined. Node 0 runs the head too.

    python bad_night.py node --index I --address HEAD:7411 --start-at T --out FOLDER    # until SIGTERM
    python bad_night.py driver --address HEAD:7411 --start-at T --out FOLDER            # prints its seconds

Then do that again with `--healthy-s SECONDS`, which makes the night a bad one. Each role injects its own
faults, but you must cut node 0's machine off, at the time that `schedule --healthy-s SECONDS` gives. At last
gather the folders, and run `python bad_night.py report --out FOLDER`. MORE.md explains the figures.
"""

from __future__ import annotations

import argparse
import contextlib
import errno
import functools
import json
import os
import secrets
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path
from types import SimpleNamespace

import psutil
from cluster import MIB, Machine, Tenure, isolate, kill_all, program, wait_until
from network import Network

TARGET = 1.25
CORES = len(os.sched_getaffinity(0))
# When each fault begins, as a share of the healthy night's length.
SCHEDULE = {
    "sick_node": 0.10,  # from then on, every task there fails
    "stalled_driver": 0.20,
    "poison_task": 0.40,  # another job's, which kills each node that runs it
    "frozen_worker": 0.50,  # stopped inside a task, for good
    "head_cut_off": 0.65,
    "stalled_task": 0.85,  # so late that waiting for it would delay the job
}
STRIKES_NODE = {"sick_node": 1, "frozen_worker": 2, "stalled_task": 3}
DRIVER_STALL_S, HEAD_CUT_S, TASK_STALL_S, REBOOT_S = 10, 15, 60, 30
CPU_S_PER_SCENARIO_MS = 0.0265  # a scenario has 26.5 steps on average
NIGHT_S = 160  # at scale 1, on cores of the speed that risk.py assumes
POLL_S = 0.05


# Ledgers. Each role writes what it saw into a folder of its own, which its workers and jobs share.


def own_folder() -> Path:
    return Path(os.environ["BAD_NIGHT_FOLDER"])


def record(event: str, **details) -> None:
    with open(own_folder() / "ledger.jsonl", "a") as ledger:
        ledger.write(json.dumps({"event": event, "at": time.time(), **details}) + "\n")


def open_folder(options, role: str) -> Path:
    folder = options.out.resolve() / ("bad" if options.healthy_s else "healthy") / role
    folder.mkdir(parents=True)
    (folder / "faults").mkdir()
    paths = [str(Path(__file__).resolve().parent), os.getenv("PYTHONPATH")]
    os.environ.update(BAD_NIGHT_FOLDER=str(folder), PYTHONPATH=os.pathsep.join(filter(None, paths)))
    os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    return folder


def read_events(folder: Path, night: str) -> dict[str, list[SimpleNamespace]]:
    events = defaultdict(list)
    for path in folder.glob(f"**/{night}/*/ledger.jsonl"):
        for line in map(json.loads, path.read_text().splitlines()):
            events[line["event"]].append(SimpleNamespace(**line, role=path.parent.name))
    return events


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def in_background(function, *args) -> None:
    threading.Thread(target=function, args=args, daemon=True).start()


def when_due(options, fault: str, function, *args) -> None:
    if options.healthy_s:
        in_background(
            lambda: sleep_until(options.start_at + SCHEDULE[fault] * options.healthy_s) or function(*args)
        )


def role_command(options, role: str, **changes) -> list[str]:
    values = vars(options) | changes
    flags = [f"--{name.replace('_', '-')}={value}" for name, value in values.items() if value is not None]
    return [sys.executable, __file__, role, *(flag for flag in flags if not flag.startswith("--role="))]


# Inside tasks


def exposed(function, sickness: str):
    """`function`, after whatever fault its node has in store for it. Both nights run through this."""

    def task(*args):
        for fault in os.listdir(os.environ["BAD_NIGHT_FOLDER"] + "/faults"):
            suffer(fault, sickness)
        return function(*args)

    return task


def suffer(fault: str, sickness: str) -> None:
    if fault == "sick_node":
        record(fault)
        if sickness == "sigill":
            os.kill(os.getpid(), signal.SIGILL)
        raise OSError(errno.ESTALE, os.strerror(errno.ESTALE))
    try:
        os.unlink(own_folder() / "faults" / fault)
    except FileNotFoundError:
        return  # another task has taken it
    (own_folder() / f"{fault}.pid").symlink_to(str(os.getpid()))
    if fault == "frozen_worker":
        os.kill(os.getpid(), signal.SIGSTOP)
    else:
        time.sleep(TASK_STALL_S)


def poison() -> None:
    (own_folder() / "poisoned").touch()
    time.sleep(3600)


# Roles


def node(options) -> None:
    """One machine: a node, its faults, and its reboot after the poison task."""
    folder = open_folder(options, f"node{options.index}")
    host, port = options.address.rsplit(":", 1)
    with tempfile.TemporaryDirectory() as disk, contextlib.ExitStack() as running:
        if options.index == 0:
            running.callback(Machine("head", Tenure().head(host, port, f"{disk}/head"), folder / "head").kill)
            in_background(notice_cuts, host, int(port))
        command = [
            program("tenure"), "node", f"--address={options.address}", f"--dir={disk}/node",
            f"--port={int(port) + 1 + options.index}", f"--cpus={options.cpus}",
            f"--store-memory={options.store_mib * MIB}",
        ]  # fmt: skip
        machine = Machine(folder.name, command, folder / "node")
        running.callback(machine.kill)
        for fault, index in STRIKES_NODE.items():
            if index == options.index:
                when_due(options, fault, inject, fault)
        while True:
            time.sleep(POLL_S)
            machine.check_running()
            if (folder / "poisoned").exists():
                machine.kill()
                record("poison_task")
                (folder / "poisoned").unlink()
                time.sleep(REBOOT_S)
                machine.start()


def inject(fault: str) -> None:
    """Leaves a fault for the node's tasks. If it holds up one worker, records from when until when."""
    (own_folder() / "faults" / fault).touch()
    if fault == "sick_node":
        return
    link = own_folder() / f"{fault}.pid"
    wait_until(link.is_symlink, float("inf"), "a task")
    worker = psutil.Process(int(os.readlink(link)))
    if fault == "frozen_worker":
        wait_until(lambda: worker.status() == psutil.STATUS_STOPPED, 10, "the worker to stop")
    record(fault)
    with contextlib.suppress(psutil.TimeoutExpired):
        worker.wait(TASK_STALL_S if fault == "stalled_task" else None)
    record(f"{fault}_over")


def notice_cuts(host: str, port: int) -> None:
    """Records each gap in the datagrams that the driver's machine sends to the head's."""
    with socket.socket(type=socket.SOCK_DGRAM) as listener:
        listener.bind((host, port))
        listener.recv(1)
        while True:
            since = time.time()
            listener.recv(1)
            if time.time() - since > HEAD_CUT_S / 2:
                record("head_cut_off", at=since, until=time.time())


def send_datagrams(host: str, port: int) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        while True:
            with contextlib.suppress(OSError):
                sender.sendto(b".", (host, port))
            time.sleep(2 * POLL_S)


def driver(options) -> None:
    """The drivers' machine: the main job, its stall, and the other job."""
    folder = open_folder(options, "driver")
    host, port = options.address.rsplit(":", 1)
    jobs = [Machine("job", role_command(options, "main-job"), folder / "main-job")]

    def stall():
        jobs[0].pause()
        since = time.time()
        time.sleep(DRIVER_STALL_S)
        record("stalled_driver", at=since, until=time.time())
        jobs[0].resume()

    def start_other_job():
        jobs.append(Machine("other", role_command(options, "other-job"), folder / "other-job"))

    in_background(send_datagrams, host, int(port))
    in_background(record_progress, options.address)
    when_due(options, "stalled_driver", stall)
    when_due(options, "poison_task", start_other_job)
    limit_s = options.healthy_s and options.start_at + 2 * options.healthy_s + 90 - time.time()
    try:
        with contextlib.suppress(psutil.TimeoutExpired):
            jobs[0].process.wait(limit_s)
    finally:
        kill_all(jobs)
    finished = read_events(options.out, folder.parent.name)["finished"]
    if not finished:
        sys.exit(f"the main job failed or hung:\n{jobs[0].log.read_text()[-3000:]}")
    print(json.dumps({"night": folder.parent.name, "seconds": round(finished[0].seconds, 1)}))


def main_job(options) -> None:
    import risk

    import tenure

    def remote(function):
        decorate = tenure.remote(name=function.__name__, retry_exceptions=True)
        if function is risk.step and options.work == "sleep":
            function = functools.partial(risk.step, work=sleep_instead)
        return decorate(exposed(function, options.sickness))

    def sleep_instead(x, rounds):
        time.sleep(rounds / risk.ROUNDS_PER_MS / 1000)
        return risk.skip(x, rounds)

    cores = min(options.cores or sys.maxsize, options.nodes * options.cpus)
    scenarios = int(NIGHT_S * options.scale * cores / (CPU_S_PER_SCENARIO_MS * options.task_ms))
    night = risk.plan(options.seed, scenarios, options.task_ms, options.largest_mib * MIB)
    wait_until(lambda: count_nodes(options.address) == options.nodes, 600, "the nodes")
    tenure.init(address=options.address)
    warm = tenure.remote(lambda: time.sleep(0.2) or risk.total())
    tenure.get([warm.remote() for _ in range(8 * options.nodes * options.cpus)])
    assert time.time() < options.start_at, "the cluster was not ready at the start time"
    sleep_until(options.start_at)
    # A desk crashes only once because it leaves a file where every node can see it.
    crash_folder = own_folder() if options.cores else None
    answer = risk.run(SimpleNamespace(remote=remote, get=tenure.get), "tenure", night, crash_folder)
    seconds = time.time() - options.start_at
    expected, _ = risk.reference(night, min(4, CORES), risk.skip)
    time.sleep(3)  # for the next heartbeat, which has the totals
    members = [member for member in status(options.address) if member["alive"]]
    record(
        "finished", start=options.start_at, seconds=seconds, is_right=answer == expected,
        tasks=risk.task_count(night), rebuilt=sum(member["tasks_rebuilt_total"] for member in members),
        nodes=options.nodes, cpus=options.cpus, cores=cores,
    )  # fmt: skip


def other_job(options) -> None:
    import tenure

    tenure.init(address=options.address)
    try:
        tenure.get(tenure.remote(poison).remote())
    except tenure.exceptions.TenureError as error:
        record("poison_ended", error=type(error).__name__, message=str(error))


def status(address: str) -> list[dict]:
    command = [program("tenure"), "status", f"--address={address}", "--json"]
    return json.loads(subprocess.check_output(command, stderr=subprocess.DEVNULL, timeout=60))["nodes"]


def record_progress(address: str) -> None:
    """No figure rests on this. It shows afterwards when a night was slow."""
    while True:
        time.sleep(2)
        with contextlib.suppress(subprocess.SubprocessError):
            members = [member for member in status(address) if member["alive"]]
            fields = "cpus", "cpus_in_use", "tasks_finished_total", "tasks_rebuilt_total"
            record("progress", **{field: sum(member[field] for member in members) for field in fields})


def count_nodes(address: str) -> int:
    try:
        return sum(member["alive"] and member["cpus"] > 0 for member in status(address))
    except subprocess.CalledProcessError:
        return 0  # the head is not up yet


def schedule(options) -> None:
    starts = {fault: round(share * options.healthy_s, 1) for fault, share in SCHEDULE.items()}
    print(json.dumps({"seconds_after_start": starts, "head_cut_off_for_s": HEAD_CUT_S}))


# The report


def outages(events, run) -> list[tuple[str, int, float, float]]:
    """What each fault took away: the node, how many of its CPUs, from when and until when."""
    end = run.start + run.seconds
    taken = [(kill.role, run.cpus, kill.at, kill.at + REBOOT_S) for kill in events["poison_task"]]
    taken += [(cut.role, run.cpus, cut.at, cut.until) for cut in events["head_cut_off"]]
    taken += [(first.role, run.cpus, first.at, end) for first in events["sick_node"][:1]]
    for fault in "frozen_worker", "stalled_task":
        until = min((over.at for over in events[f"{fault}_over"]), default=end)
        taken += [(began.role, 1, began.at, until) for began in events[fault]]
    return taken


def cpu_seconds_taken(events, run) -> float:
    """Counts no CPU twice, none while the driver was stalled, and none whose core other nodes could use."""
    taken = outages(events, run)
    stalls = [(stall.at, stall.until) for stall in events["stalled_driver"]]
    moments = {moment for *_, since, until in taken + stalls for moment in (since, until)}
    total = 0.0
    for since, until in pairwise(sorted({min(moment, run.start + run.seconds) for moment in moments})):
        if not any(start <= since < end for start, end in stalls):
            by_node = Counter()
            for name, cpus, start, end in taken:
                by_node[name] += cpus * (start <= since < end)
            left = run.nodes * run.cpus - sum(min(cpus, run.cpus) for cpus in by_node.values())
            total += max(0, run.cores - left) * (until - since)
    return total


def report(options) -> None:
    events = read_events(options.out, "bad")
    (healthy,), (bad,) = read_events(options.out, "healthy")["finished"], events["finished"]
    struck = {fault: [it for it in events[fault] if it.at < bad.start + bad.seconds] for fault in SCHEDULE}
    stall_s = sum(stall.until - stall.at for stall in struck["stalled_driver"])
    taken = cpu_seconds_taken(events, bad)
    ratio = (bad.seconds - stall_s - taken / bad.cores) / healthy.seconds
    poison_error = next((ended.error for ended in events["poison_ended"]), None)
    checks = {
        "right_answers": healthy.is_right and bad.is_right,
        "every_fault_struck": all(struck.values()),
        "poison_task_stopped": poison_error == "NodeCrashedError",
        "within_target": ratio <= TARGET,
    }
    figures = {
        "healthy_s": healthy.seconds, "bad_s": bad.seconds, "driver_stall_s": stall_s,
        "cpu_s_taken": taken, "cores": bad.cores, "raw_ratio": bad.seconds / healthy.seconds,
        "adjusted_ratio": ratio, "target": TARGET, "tasks": bad.tasks, "rebuilt_healthy": healthy.rebuilt,
        "rebuilt_bad": bad.rebuilt, "nodes": bad.nodes, "nodes_killed": len(events["poison_task"]),
    }  # fmt: skip
    evidence = {fault: describe(fault, seen, events, bad.start) for fault, seen in struck.items()}
    evidence["poison_task"]["error"] = poison_error
    figures = {name: round(value, 3) for name, value in figures.items()}
    print(json.dumps({"benchmark": "bad_night", "checks": checks, "figures": figures, "faults": evidence}))
    sys.exit(not all(checks.values()))


def describe(fault: str, seen: list, events, start: float) -> dict:
    if not seen:
        return {"times": 0}
    ends = [getattr(it, "until", it.at) for it in seen + events[f"{fault}_over"]]
    return {
        "times": len(seen),
        "on": sorted({it.role for it in seen}),
        "first_s": round(min(it.at for it in seen) - start, 1),
        "last_s": round(max(ends) - start, 1),
    }


# Every role on one machine


def local(options) -> None:
    isolate()
    os.environ.setdefault("TENURE_TOKEN", secrets.token_hex(32))
    options.cores = CORES if options.work == "burn" else options.nodes * options.cpus
    with tempfile.TemporaryDirectory() as scratch:
        options.out = options.out or Path(scratch)
        options.out.mkdir(exist_ok=True)
        local_night(options)
        options.healthy_s = read_events(options.out, "healthy")["finished"][0].seconds
        local_night(options)
        report(options)


def local_night(options) -> None:
    with Network() as network, contextlib.ExitStack() as running:
        hosts = [network.add_host() for _ in range(options.nodes)]
        options.address = f"{hosts[0].address}:7411"
        options.start_at = time.time() + 15 + 2 * options.nodes * options.cpus / CORES
        for index, host in enumerate(hosts):
            role = subprocess.Popen([*host.prefix, *role_command(options, "node", index=index)])
            running.enter_context(role)
            running.callback(role.terminate)

        def cut_off_head():
            heal = network.unplug(hosts[0])
            time.sleep(HEAD_CUT_S)
            heal()

        when_due(options, "head_cut_off", cut_off_head)
        if subprocess.run(role_command(options, "driver"), stdout=sys.stderr).returncode:
            sys.exit(1)


ROLES = {
    role.__name__.replace("_", "-"): role
    for role in (local, node, driver, schedule, report, main_job, other_job)
}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("role", nargs="?", choices=ROLES, default="local", metavar="node|driver|schedule|report")
    add("--nodes", type=int, default=32)
    add("--cpus", type=int, default=1, help="for each node")
    add("--store-mib", type=int, default=2048, help="for each node")
    add("--scale", type=float, default=1.0, help=f"1 is about {NIGHT_S} s of work for each core")
    add("--task-ms", type=float, default=50.0, help="mean CPU work of a step")
    add("--largest-mib", type=int, default=200)
    add("--seed", type=int, default=1)
    add("--work", choices=["burn", "sleep"], default="burn", help="if steps sleep, nodes need no cores")
    add("--sickness", choices=["stale-mount", "sigill"], default="stale-mount")
    add("--out", type=Path, help="a new folder for the ledgers and logs")
    add("--address", help="the head's host and port")
    add("--index", type=int, help="which node this is, from 0")
    add("--start-at", type=float, help="the Unix time at which the main job starts")
    add("--healthy-s", type=float, help="how long the healthy night took; without it there are no faults")
    add("--cores", type=int, help=argparse.SUPPRESS)  # that all nodes share, if they are on one machine
    options = parser.parse_args()
    needed = {
        "node": ["address", "start_at", "out", "index"],
        "driver": ["address", "start_at", "out"],
        "schedule": ["healthy_s"],
        "report": ["out"],
    }
    for name in needed.get(options.role, []):
        if getattr(options, name) is None:
            parser.error(f"{options.role} needs --{name.replace('_', '-')}")
    ROLES[options.role](options)


if __name__ == "__main__":
    main()
