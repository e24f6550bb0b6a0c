"""Solvers that leave their process groups write files in place, under kills, pauses, freezes and cuts.

    python solvers.py [--files 2000] [--nodes 6] [--seed N] [--without FAULT ...]

Each attempt has its solver write numbered lines with a token of its own, and returns that token. A file is
right if it has those lines and no others, once every fault is healed and every solver has ended.
Freezes use a control group for each node, in each hierarchy that has a freezer.
"""

import argparse
import contextlib
import os
import shlex
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

import psutil
from cluster import Machine, isolate, wait_until
from harness import MIB, PATIENCE_S, require, sandbox
from harness.calls import in_background, submit
from harness.stage import Stage

import tenure

FAULTS = {
    "kill_worker": 6, "kill_fork_server": 2, "kill_node": 2, "kill_machine": 2,
    "pause_node": 2, "pause_machine": 2, "freeze": 4, "unplug": 2,
}  # fmt: skip
OUTAGES_S = [0.5, 2, 4, 8, 20, 27, 32, 40]  # on both sides of a verdict, and of a lease
CPUS = 8

# It opens the file for each line, so a late line shows even if the file has been replaced.
SOLVER = ': > "$1"; for i in $(seq $3); do echo "$2 $i" >> "$1"; sleep 0.5; done; echo solved'
LINES, LINES_THAT_OUTLAST_A_LEASE = 5, 70
TIME_LIMIT_S = 6
WRAPPERS = {
    "timeout": "exec timeout 1000 {}",
    "setsid": "exec setsid --wait {}",
    "job_control": "set -m; {} & wait",
    "daemon": "setsid --fork {}",
    "nested": "setsid --fork timeout 1000 setsid --wait {}",
    "late": "sleep 1; exec setsid --wait {}",
    "new_session": "exec {}",
    "output": "exec timeout 1000 {}",
}

# For each hierarchy: the file that freezes a group, and the words that freeze and thaw it.
FREEZERS = {
    "/sys/fs/cgroup/freezer": ("freezer.state", "FROZEN", "THAWED"),
    "/sys/fs/cgroup/unified": ("cgroup.freeze", "1", "0"),
    "/sys/fs/cgroup": ("cgroup.freeze", "1", "0"),
}


def solve(path: Path, way: str, lines: int, overruns_once: bool) -> str:
    token = os.urandom(6).hex()
    with open(path.with_suffix(".attempts"), "a") as attempts:
        if overruns_once and not attempts.tell():
            lines = LINES_THAT_OUTLAST_A_LEASE
        attempts.write(f"{token} {os.environ['ACCEPTANCE_NODE']} {time.monotonic():.1f}\n")
    with tenure.output(path) if way == "output" else contextlib.nullcontext(path) as target:
        solver = shlex.join(["sh", "-c", SOLVER, "solver", str(target), token, str(lines)])
        command = ["bash", "-c", WRAPPERS[way].format(solver)]
        if subprocess.check_output(command, start_new_session=way == "new_session") != b"solved\n":
            raise RuntimeError("the solver did not finish")
    return token


@contextlib.contextmanager
def control_groups() -> Iterator[list[str]]:
    """Made outside the sandbox, so that they are thawed and removed however it ends."""
    usable = [it for it in FREEZERS if os.access(f"{it}/cgroup.procs", os.W_OK)]
    roots = [Path(it, f"tenure-solvers-{os.getpid()}") for it in usable]
    for root in roots:
        root.mkdir()
    try:
        yield [str(it) for it in roots]
    finally:
        groups = [it for root in roots for it in root.iterdir() if it.is_dir()]
        for group in groups:
            set_frozen(group, False)
        wait_until(lambda: not any(map(members, groups)), PATIENCE_S, "the nodes' processes to end")
        for group in [*groups, *roots]:
            group.rmdir()


def set_frozen(group: Path, is_frozen: bool) -> None:
    name, frozen, thawed = FREEZERS[str(group.parents[1])]
    (group / name).write_text(frozen if is_frozen else thawed)


def members(group: Path) -> list[str]:
    return (group / "cgroup.procs").read_text().split()


def processes_of(node: Machine) -> list[psutil.Process]:
    """Unlike `Machine.processes`, this finds those that have lost their parents."""
    everyone = psutil.process_iter(["environ"])
    return [it for it in everyone if (it.info["environ"] or {}).get("ACCEPTANCE_NODE") == node.name]


def children(processes: list[psutil.Process]) -> list[psutil.Process]:
    parents = {it.pid for it in processes}
    return [it for it in psutil.process_iter(["ppid"]) if it.info["ppid"] in parents]


def send(processes: list[psutil.Process], number: int) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


Heal = Callable[[], None]


class Nemesis:
    """Each fault is a method, which returns what heals it. Outages overlap, but leave two nodes alone."""

    def __init__(self, stage: Stage, roots: list[str], without: list[str]) -> None:
        self.stage, self.random, self.roots = stage, stage.random, roots
        self.faults = {name: weight for name, weight in FAULTS.items() if name not in without}
        self.outages: dict[Machine, tuple[float, Heal]] = {}
        self.struck: Counter[str] = Counter()

    def strike(self) -> None:
        calm = [node for node in self.stage.cluster.nodes if node not in self.outages]
        if self.faults and len(calm) > 2:
            [name] = self.random.choices(list(self.faults), list(self.faults.values()))
            node, seconds = self.random.choice(calm), self.random.choice(OUTAGES_S)
            print(f"{time.monotonic():.1f} {name} {node.name} {seconds}", flush=True)
            self.struck[name] += 1
            if heal := getattr(self, name)(node):
                self.outages[node] = time.monotonic() + seconds, heal

    def heal(self, now: float = float("inf")) -> None:
        for node in [node for node, (due, _) in self.outages.items() if due <= now]:
            self.outages.pop(node)[1]()

    def kill_worker(self, node: Machine) -> None:
        self._kill_one(children(children([node.process])))

    def kill_fork_server(self, node: Machine) -> None:
        self._kill_one(children([node.process]))

    def kill_node(self, node: Machine) -> Heal:
        node.process.kill()
        node.process.wait()
        return node.start

    def kill_machine(self, node: Machine) -> Heal:
        """All of tenure's processes die at once, which leaves the solvers to the kernel."""
        servers = children([node.process])
        ours = [node.process, *servers, *children(servers)]
        send(ours, signal.SIGSTOP)
        send(ours, signal.SIGKILL)
        node.process.wait()
        return node.start

    def pause_node(self, node: Machine) -> Heal:
        node.process.suspend()
        return node.process.resume

    def pause_machine(self, node: Machine) -> Heal:
        for _ in range(2):  # The second pass stops whatever was forked during the first.
            send(processes_of(node), signal.SIGSTOP)
        # The solvers wake first, before anything of tenure's could kill them.
        return lambda: send(processes_of(node)[::-1], signal.SIGCONT)

    def freeze(self, node: Machine) -> Heal:
        group = Path(self.random.choice(self.roots), node.name)
        group.mkdir(exist_ok=True)
        set_frozen(group, True)
        for _ in range(2):
            for process in processes_of(node):
                with contextlib.suppress(ProcessLookupError):
                    (group / "cgroup.procs").write_text(str(process.pid))
        return lambda: set_frozen(group, False)

    def unplug(self, node: Machine) -> Heal:
        return self.stage.unplug(node)

    def _kill_one(self, processes: list[psutil.Process]) -> None:
        send(self.random.sample(processes, min(1, len(processes))), signal.SIGKILL)


def solvers_have_ended() -> bool:
    return not any(SOLVER in (it.info["cmdline"] or ()) for it in psutil.process_iter(["cmdline"]))


def is_right(path: Path, token: str, lines: int) -> bool:
    return path.exists() and path.read_text() == "".join(f"{token} {i + 1}\n" for i in range(lines))


def run(seed: int, files: int, nodes: int, roots: list[str], without: list[str]) -> str:
    """Runs inside the sandbox."""
    stage = Stage(seed, networked=True)
    stage.add_nodes(nodes, cpus=CPUS, store_bytes=128 * MIB)
    folder = sandbox.scratch() / "files"
    folder.mkdir()
    lengths, handles = {}, []
    for number in range(files):
        way, kind = stage.random.choice(list(WRAPPERS)), stage.random.randrange(25)
        path = folder / f"{number}-{way}.txt"
        lengths[path] = LINES_THAT_OUTLAST_A_LEASE if kind == 0 else LINES
        options = {
            "max_retries": 20,
            "retry_exceptions": True,
            "timeout": TIME_LIMIT_S if kind == 1 else None,
        }
        handles.append(submit(solve, path, way, lengths[path], kind == 1, **options))

    tokens, nemesis = in_background(tenure.get, handles), Nemesis(stage, roots, without)
    next_fault = time.monotonic() + 2
    while not tokens.done():
        nemesis.heal(now := time.monotonic())
        if now >= next_fault:
            nemesis.strike()
            next_fault = now + stage.random.uniform(1, 5)
        time.sleep(0.1)
    nemesis.heal()
    wait_until(solvers_have_ended, PATIENCE_S, "the solvers to end")

    outcomes = zip(lengths.items(), tokens.result(), strict=True)
    wrong = [path.name for (path, lines), token in outcomes if not is_right(path, token, lines)]
    drafts = [it.name for it in folder.glob("*/*/*.txt")]
    repeated = sum(it.read_text().count("\n") > 1 for it in folder.glob("*.attempts"))
    faults = ", ".join(f"{count} {name}" for name, count in nemesis.struck.most_common()) or "none"
    report = f"{len(wrong)} wrong files in {files}, {len(drafts)} drafts left, {repeated} tasks repeated"
    require(not wrong and not drafts, f"{report}; faults: {faults}; see {(wrong + drafts)[:10]}")
    return f"{report}; faults: {faults}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--files", type=int, default=2000)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--without", nargs="+", default=[], choices=list(FAULTS))
    options = parser.parse_args()
    isolate()
    with control_groups() as roots:
        if not roots and "freeze" not in options.without:
            parser.error("no control group can be made here, so give `--without freeze`")
        arguments = [options.seed, options.files, options.nodes, roots, options.without]
        verdict = sandbox.run("solvers:run", arguments, "tenure", options.files + 4 * PATIENCE_S)
    print("passed:" if verdict.passed else "FAILED:", verdict.detail)
    return 0 if verdict.passed else 1


if __name__ == "__main__":
    sys.exit(main())
