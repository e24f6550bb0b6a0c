"""The faults. Each kind of victim has a thread and a seeded schedule of its own, so that faults overlap."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import threading
import time

import psutil

from auditing import stranger
from auditing.record import folder, note
from cluster import kill_all, wait_until
from spreading import port_of, throttle

# On both sides of suspicion, of the verdict, and of the slack after it.
OUTAGES_S = [1, 2, 5, 5.8, 6.3, 7, 9, 14, 18, 24]
RESTARTS = ["restart", "restart_empty", "restart_all", "restart_alone", "restart_by_ctrl_c"]
TAKEOVERS = ["restart", "pause", "unplug", "deafen", "mute", "eclipse", "eclipse"]
ECLIPSE_S = 14  # Long enough for a read to give up, or to be late.
THROTTLED_BYTES_PER_S = 2_000_000
LANES = {
    "drivers": (4, ["pause", "unplug", "deafen", "mute"]),
    "nodes": (3, [*RESTARTS, "drain", "pause", "unplug", "deafen", "mute"]),
    "drags": (3, ["crawl", "throttle", "kill_fork_server", "poison"]),
    "disks": (5, ["fill_disk"]),
    "heads": (12, ["restart", "restart_empty", "pause", "eclipse", "eclipse"]),
    "etcds": (8, ["restart", "pause"]),
    "crowd": (4, ["restart_third", "pause_third"]),
    "strangers": (10, ["besiege"]),
    "links": (8, ["cut_one_way"]),
    "workers": (5, ["kill_lender"]),
}
FAULTS = [*LANES, "kill_driver", *sorted({fault for _, faults in LANES.values() for fault in faults})]


def _is_running(process: psutil.Process) -> bool:
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def _signal_each(processes: list[psutil.Process], number: int) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


class Nemesis:
    def __init__(self, site, seed: int, without: list[str]):
        self.site, self.seed, self.without = site, seed, without
        self.calm = threading.Event()
        self.doom = threading.Lock()

    def rage(self, seconds: float) -> None:
        """Returns once every fault has healed."""
        lanes = [threading.Thread(target=self.run_lane, args=[it]) for it in LANES if it not in self.without]
        for lane in lanes:
            lane.start()
        first_s = seconds * random.Random(self.seed).uniform(0.3, 0.7)
        time.sleep(first_s)
        self.kill_driver()
        time.sleep(seconds - first_s)
        self.calm.set()
        for lane in lanes:
            lane.join()

    def kill_driver(self) -> None:
        with self.doom:
            if "kill_driver" not in self.without and not self.site.doomed.killed:
                note("fault", fault="kill_driver", victim=self.site.doomed.name)
                self.site.doomed.kill()
                note("killed", victim=self.site.doomed.name)

    def run_lane(self, lane: str) -> None:
        choices, (gap_s, faults) = random.Random(f"{self.seed} {lane}"), LANES[lane]
        site = self.site
        few = [node for node in site.nodes if node not in site.crowd]
        victims = {"drivers": site.drivers, "nodes": few, "drags": site.nodes, "crowd": site.crowd}
        victims = (victims | {"etcds": site.heads.etcds}).get(lane, site.drivers + site.nodes)
        if lane == "heads" and len(site.heads.hosts) > 1:
            faults = TAKEOVERS
        while victims and not self.calm.wait(gap_s * choices.uniform(0.3, 1.7)):
            fault, victim, seconds = (
                choices.choice(faults),
                choices.choice(victims),
                choices.choice(OUTAGES_S),
            )
            other = choices.choice([it for it in site.drivers + site.nodes if it is not victim])
            if lane in ("heads", "strangers"):
                victim = site.heads.leader()
            if lane == "etcds":
                victim = site.heads.etcd_leader()
            if fault in self.without:
                continue
            if fault == "kill_lender":
                self.kill_lender()
                continue
            if lane in ("nodes", "heads") and victim.process.poll() is not None:
                note("refused", job=victim.name, error="exited by itself", text=victim.log.read_text()[-400:])
            if fault == "eclipse":
                self.eclipse_with_no_head(choices.choice(site.drivers))
                continue
            with self.strike(fault, victim, other):
                self.calm.wait({"restart": seconds / 3, "kill": 0}.get(fault.split("_")[0], seconds))

    @contextlib.contextmanager
    def strike(self, fault: str, victim, other):
        note("fault", fault=fault, victim=victim.name, other=other.name)
        with getattr(self, fault)(victim, other):
            yield
        note("healed", fault=fault, victim=victim.name)

    def eclipse_with_no_head(self, driver) -> None:
        """One driver dies, and another is cut off and comes back, while no head is there to give a verdict."""
        note("fault", fault="restart", victim="head")
        kill_all(list(self.site.heads.hosts))
        self.kill_driver()
        with self.strike("eclipse", driver, driver):
            self.calm.wait(ECLIPSE_S)
        time.sleep(3)
        for head in self.site.heads.hosts:
            head.start()
        note("healed", fault="restart", victim="head")

    def kill_lender(self) -> None:
        for path in sorted((folder() / "lenders").iterdir(), key=os.path.getmtime)[-1:]:
            path.unlink()
            note("fault", fault="kill_lender", victim=int(path.name))
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(path.name), signal.SIGKILL)
                note("killed", victim=int(path.name))

    @contextlib.contextmanager
    def pause(self, victim, _):
        victim.pause()
        yield
        victim.resume()

    @contextlib.contextmanager
    def restart(self, victim, _):
        victim.kill()
        note("killed", victim=victim.name)
        yield
        victim.start()

    @contextlib.contextmanager
    def restart_empty(self, victim, other):
        with self.restart(victim, other):
            shutil.rmtree(victim.folder, ignore_errors=True)
            yield

    def restart_alone(self, victim, _):
        return self.end_alone(victim, signal.SIGKILL)

    def restart_by_ctrl_c(self, victim, _):
        return self.end_alone(victim, signal.SIGINT)

    @contextlib.contextmanager
    def end_alone(self, victim, number: int):
        """Only the node gets the signal. All that it has started must go with it."""
        family = victim.processes()
        victim.process.send_signal(number)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not any(map(_is_running, family)), 5, "its processes to end")
        note("killed", victim=victim.name)
        note("ended", victim=victim.name, left=[it.pid for it in family if _is_running(it)])
        victim.kill()
        yield
        victim.start()

    @contextlib.contextmanager
    def crawl(self, victim, _):
        """Its workers run for a twentieth of the time, while the node itself answers promptly."""
        healed = threading.Event()

        def stutter():
            while not healed.wait(0.025):
                workers = victim.processes()[2:]
                _signal_each(workers, signal.SIGSTOP)
                healed.wait(0.475)
                _signal_each(workers, signal.SIGCONT)

        (thread := threading.Thread(target=stutter)).start()
        yield
        healed.set()
        thread.join()

    @contextlib.contextmanager
    def throttle(self, victim, _):
        throttle(host := self.site.hosts[victim], THROTTLED_BYTES_PER_S)
        yield
        for prefix, device in [(host.prefix, "eth0"), ((), port_of(host))]:
            subprocess.run([*prefix, "tc", "qdisc", "delete", "dev", device, "root"], check=True)

    @contextlib.contextmanager
    def kill_fork_server(self, victim, _):
        if servers := victim.processes()[1:2]:
            _signal_each(servers, signal.SIGKILL)
            note("killed", victim=victim.name)
        yield

    @contextlib.contextmanager
    def poison(self, victim, other):
        """Its workers die, and each new one dies as it starts."""
        (flag := folder() / f"poisoned-{victim.name}").touch()
        with self.strike("kill_fork_server", victim, other):
            pass
        yield
        flag.unlink()

    @contextlib.contextmanager
    def besiege(self, victim, _):
        address = self.site.hosts[victim].address, self.site.heads.port
        with stranger.siege(address):
            yield

    def restart_all(self, _, other):
        return self.strike_each("restart", [it for it in self.site.nodes if it not in self.site.crowd], other)

    def restart_third(self, victim, other):
        return self.strike_each("restart", self.site.crowd[self.site.crowd.index(victim) % 3 :: 3], other)

    def pause_third(self, victim, other):
        return self.strike_each("pause", self.site.crowd[self.site.crowd.index(victim) % 3 :: 3], other)

    @contextlib.contextmanager
    def strike_each(self, fault: str, victims: list, other):
        with contextlib.ExitStack() as strikes:
            for victim in victims:
                strikes.enter_context(self.strike(fault, victim, other))
            yield

    @contextlib.contextmanager
    def drain(self, victim, other):
        """Only a drain that is cut short may lose its workers' results."""
        with contextlib.suppress(TimeoutError):  # Until it has joined, it may not yet handle the signal.
            wait_until(lambda: victim.process.num_threads() > 1, 2, "the node to start")
        victim.process.terminate()
        yield
        if (code := victim.process.poll()) is None:
            with self.strike("restart", victim, other):
                return
        note("drained", victim=victim.name, code=code)
        victim.start()

    @contextlib.contextmanager
    def fill_disk(self, victim, _):
        room = shutil.disk_usage(victim.folder)
        self.site.resize_disk(victim, room.used)
        yield
        self.site.resize_disk(victim, room.total)

    def unplug(self, victim, _):
        others = self.others(victim)
        return self.drop([(self.site.hosts[victim], it) for it in others], both_ways=True)

    eclipse = unplug

    def deafen(self, victim, _):
        return self.drop([(it, self.site.hosts[victim]) for it in self.others(victim)])

    def mute(self, victim, _):
        return self.drop([(self.site.hosts[victim], it) for it in self.others(victim)])

    def cut_one_way(self, victim, other):
        return self.drop([(self.site.hosts[victim], self.site.hosts[other])])

    def others(self, victim):
        return [host for host in self.site.network.hosts if host != self.site.hosts[victim]]

    @contextlib.contextmanager
    def drop(self, routes, both_ways=False):
        """Each route is a sender and a receiver. Every fault has tables of its own, so they may overlap."""
        routes = routes + [route[::-1] for route in routes if both_ways]
        table = f"ip lane{threading.get_native_id()}"
        receivers = {receiver for _, receiver in routes}
        for receiver in receivers:
            senders = ", ".join(sender.address for sender, it in routes if it == receiver)
            rule = f"type filter hook input priority 0; ip saddr {{ {senders} }} drop;"
            receiver.nft(f"table {table} {{", f"chain input {{ {rule} }}", "}")
        yield
        for receiver in receivers:
            receiver.nft(f"delete table {table}")
