"""The faults. A theme is a set of lanes, and each lane has a thread and a seeded schedule of its own.

The loss of a node excuses much, so the first three themes have none.
"""

import contextlib
import os
import random
import signal
import threading
import time
from collections import defaultdict

import psutil

from auditing import nemesis
from auditing.record import folder, note

THEMES = {
    "stalls": ["driver0", "driver1", "driver2"],
    "cut": ["head_machine", "driver0"],
    "sickness": ["sick_node", "hangs", "workers"],
    "poison": ["poison"],
    "churn": ["nodes", "spot", "sick_node", "hangs", "head"],
    "blocks": ["nodes", "sick_node", "hangs", "driver0", "slow_link"],
    "everything": ["driver0", "head_machine", "nodes", "sick_node", "hangs", "workers", "poison"],
}
# On a full cluster no node steals, so one theme leaves CPUs idle.
LEFT_OUT = {"blocks": ["flood", "chain", "nest", "endure"]}
SILENCES = ["pause", "pause", "unplug", "unplug", "deafen", "mute"]
DRIVER_LANE = (10, SILENCES, [3, 7, 10, 13, 14.5, 14.5, 17, 21, 24, 30])
# The mean gap, the faults, and how long they last.
LANES = {
    "driver0": DRIVER_LANE,
    "driver1": DRIVER_LANE,
    "driver2": DRIVER_LANE,
    "head_machine": (10, ["cut_head_machine"], [7, 12, 25, 40]),
    "head": (20, ["restart", "restart_empty", "pause"], [1, 5, 12]),
    "nodes": (4, ["restart", "restart_empty", "drain", *SILENCES], [1, 2, 5, 7, 12]),
    "spot": (4, ["restart"], [1, 3]),
    "slow_link": (10, ["throttle"], [5, 12]),
    "sick_node": (5, ["stale_mount", "illegal_instruction"], [15, 25]),
    "hangs": (4, ["freeze_task", "stall_task"], [1]),
    "workers": (5, ["freeze_worker"], [0]),
    "poison": (4, ["order_poison"], [0]),
}
FAULTS = [*LANES, *sorted({fault for _, faults, _ in LANES.values() for fault in faults})]
REBOOT_S, FREEZE_S = 3, 9


class Nemesis(nemesis.Nemesis):
    def __init__(self, site, seed: int, without: list[str], theme: str):
        super().__init__(site, seed, [*without, *LEFT_OUT.get(theme, [])])
        self.lanes = [lane for lane in THEMES[theme] if lane not in without]
        self.busy = defaultdict(threading.Lock)  # A machine cannot be restarted by two lanes at once.
        self.frozen: list[psutil.Process] = []

    def rage(self, seconds: float) -> None:
        """Returns once every fault has healed, but for the frozen workers."""
        (folder() / "raging").touch()
        lanes = [threading.Thread(target=self.run_lane, args=[lane]) for lane in self.lanes]
        for lane in lanes:
            lane.start()
        time.sleep(seconds)
        self.calm.set()
        for lane in lanes:
            lane.join()

    def victims(self, lane: str) -> list:
        site = self.site
        if lane.startswith("driver"):
            return [site.drivers[int(lane[-1])]]
        special = {
            "head": [site.cluster.head],
            "head_machine": [site.cluster.head],
            "poison": site.drivers[-1:],
        }
        # To cut the first node off would be to cut the head off too.
        return special.get(lane, site.nodes[1:] if lane in ("nodes", "slow_link") else site.nodes)

    def run_lane(self, lane: str) -> None:
        choices, (gap_s, faults, lengths_s) = random.Random(f"{self.seed} {lane}"), LANES[lane]
        while not self.calm.wait(gap_s * choices.uniform(0.5, 1.5)):
            fault, victim, seconds = map(choices.choice, [faults, self.victims(lane), lengths_s])
            if fault in self.without:
                continue
            lock = self.busy[victim] if lane in ("nodes", "spot") else contextlib.nullcontext()
            with lock, self.strike(fault, victim, victim):
                self.calm.wait(seconds)

    def obey_poison(self, order: str) -> None:
        name, pid, how = order.split()
        [victim] = [node for node in self.site.nodes if node.name == name]
        with self.busy[victim]:
            if int(pid) in [it.pid for it in victim.processes()]:
                note("fault", fault="poison", victim=name)
                with getattr(self, how)(victim, victim):
                    time.sleep(REBOOT_S)
                note("healed", fault="poison", victim=name)

    @contextlib.contextmanager
    def freeze_and_restart(self, victim, other):
        victim.pause()
        time.sleep(FREEZE_S)
        with self.restart(victim, other):
            yield

    @contextlib.contextmanager
    def order_poison(self, driver, _):
        (order := folder() / f"poison-{driver.name}").touch()
        while order.exists() and not self.calm.wait(0.1):
            pass
        yield

    def cut_head_machine(self, head, other):
        return self.unplug(head, other)

    def stale_mount(self, victim, _):
        return self.flag(victim, "stale_mount")

    def illegal_instruction(self, victim, _):
        return self.flag(victim, "illegal_instruction")

    def freeze_task(self, victim, _):
        return self.flag(victim, "freeze_task")

    def stall_task(self, victim, _):
        return self.flag(victim, "stall_task")

    @contextlib.contextmanager
    def flag(self, victim, fault: str):
        (flag := folder() / "sick" / f"{victim.name} {fault}").touch()
        yield
        flag.unlink(missing_ok=True)

    @contextlib.contextmanager
    def freeze_worker(self, victim, _):
        """Whatever it is doing: idle, loading a task, running it, or storing its result."""
        recorders = os.listdir(folder() / "record")
        if workers := [it for it in victim.processes() if str(it.pid) in recorders]:
            with contextlib.suppress(psutil.NoSuchProcess):
                (worker := random.Random(len(recorders)).choice(workers)).send_signal(signal.SIGSTOP)
                note("frozen", node=victim.name, pid=worker.pid)
                self.frozen.append(worker)
        yield

    def thaw(self) -> None:
        for worker in self.frozen:
            with contextlib.suppress(psutil.NoSuchProcess):
                worker.send_signal(signal.SIGCONT)
