"""Faults that check/check.py found, cut down."""

import contextlib
import time

import pytest
from cluster import MIB, Cluster, wait_until
from harness.sandbox import scratch
from network import Network

from support.marks import REPRODUCTION
from support.scenes.other_drivers import hear, members, start_driver

pytestmark = REPRODUCTION


def test_a_name_loads_right_in_a_driver_that_has_missed_its_owners_absence(sandboxed):
    """The owner is alive, and a member again, before the name is loaded. But the reader catches up with the
    old verdict first, and its handle raises OwnerLostError for ever."""
    sandboxed(name_is_loaded_after_an_absence, 22)


def name_is_loaded_after_an_absence(seconds):
    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        first, second, *others = (network.add_host() for _ in range(5))
        for host in others:
            cluster.add_node(store_bytes=64 * MIB, host=host.address, prefix=host.prefix)
        owner = start_driver(cluster, first, "owner", """
            curve = tenure.put("curve")
            tell("name", pickle.dumps(curve).hex())
            time.sleep(1000)
        """)  # fmt: skip
        start_driver(cluster, second, "reader", """
            name = bytes.fromhex(hear("name"))
            tell("ready")
            hear("load")
            curve = pickle.loads(name)
            hear("read")
            try:
                tell("outcome", tenure.get(curve, timeout=20))
            except Exception as error:
                tell("outcome", type(error).__name__)
        """)  # fmt: skip
        hear("ready")
        heal = network.unplug(second)
        owner.pause()
        time.sleep(seconds)
        owner.resume()
        time.sleep(3)
        assert any(row["address"].startswith(f"{first.address}:") for row in members(cluster)), (
            "the owner is not back"
        )
        (scratch() / "load").touch()
        time.sleep(1)
        heal()
        time.sleep(12)
        (scratch() / "read").touch()
        assert hear("outcome") == "curve", (
            f"12 s after the last fault, a live owner's handle gave {hear('outcome')}"
        )


def test_a_cut_of_two_seconds_repeats_no_work_though_another_node_is_silent(sandboxed):
    """A short cut of the driver is harmless by itself. But if it was already waiting for any one silent node,
    it suspects its healthy nodes as the cut heals, and computes their finished steps again."""
    sandboxed(driver_is_cut_off_briefly, True, True)


def driver_is_cut_off_briefly(is_bystander_paused, is_cut):
    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        home, *hosts = (network.add_host() for _ in range(6))
        bystander, *_ = (
            cluster.add_node(2, 64 * MIB, {"work" if number else "other": 2}, host.address, host.prefix)
            for number, host in enumerate(hosts)
        )
        start_driver(cluster, home, "driver", """
            @tenure.remote(resources={"work": 1}, backup=False)
            def step(name, state):
                time.sleep(0.1)
                with open(folder / "runs", "a") as runs:
                    print(name, file=runs)
                return bytes(100_000)

            nap = tenure.remote(resources={"other": 1})(time.sleep).remote(1000)
            tenure.get([step.options(scheduling_strategy="SPREAD").remote(f"warm-{n}", None) for n in range(40)])
            for round in range(5):
                states = [None] * 8
                for depth in range(45):
                    states = [step.remote(f"{round}-{n}-{depth}", state) for n, state in enumerate(states)]
                tell(f"began-{round}")
                tenure.get(states)
                hear(f"healed-{round}")
            tell("done")
        """)  # fmt: skip
        for round in range(5):
            hear(f"began-{round}")
            if is_bystander_paused:
                bystander.pause()
            time.sleep(1.5)
            heal = network.unplug(home) if is_cut else lambda: None
            time.sleep(1.6 + 0.15 * round)
            heal()
            time.sleep(1)
            bystander.resume()
            time.sleep(8)
            (scratch() / f"healed-{round}").touch()
        hear("done")
        runs = (scratch() / "runs").read_text().split()
        repeats = len(runs) - len(set(runs))
        assert len(set(runs)) == 40 + 5 * 8 * 45 and not repeats, (
            f"{repeats} finished steps ran again on healthy nodes"
        )


def test_status_does_not_go_back_to_figures_from_before_a_cut(sandboxed):
    """The connection that a member gave up during a cut delivers its heartbeats long afterwards, and the head
    takes them for new. So `status` shows, for a moment, memory that was freed many seconds before."""
    sandboxed(old_heartbeats_arrive, 13)


def old_heartbeats_arrive(seconds):
    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        cluster.add_nodes(5, store_bytes=64 * MIB)
        homes = [network.add_host() for _ in range(4)]
        for number, home in enumerate(homes):
            start_driver(cluster, home, f"driver-{number}", f"""
                curve = tenure.put(bytes(10_000_000))
                tell("ready-{number}")
                hear("drop")
                del curve
                time.sleep(1000)
            """)  # fmt: skip
            hear(f"ready-{number}")

        def stored():
            return sum(row["store_bytes"] for row in members(cluster))

        wait_until(lambda: stored() >= 40_000_000, 10, "the values to be shown")
        heals = [time.sleep(0.3) or network.unplug(home) for home in homes]
        time.sleep(seconds)
        for (
            heal
        ) in heals:  # The old figure lasts only until the next heartbeat, so each driver has its own timing.
            heal()
            time.sleep(0.4)
        (scratch() / "drop").touch()
        time.sleep(4)
        wait_until(lambda: stored() < MIB, 30, "the values to be freed")
        freed = time.monotonic()
        while (since := time.monotonic() - freed) < 45:
            assert (now := stored()) < MIB, (
                f"{since:.0f} s after every store was empty, status shows {now:,} bytes"
            )


@pytest.mark.parametrize(
    "seconds", [2.2, pytest.param(5, marks=pytest.mark.xfail(reason="K50", strict=True))]
)
def test_a_node_that_stalls_under_a_read_has_no_finished_task_run_again(sandboxed, seconds):
    sandboxed(node_stalls_under_a_read, seconds)


def node_stalls_under_a_read(seconds):
    """The stall lasts until the read returns, or for these seconds, which are too few for a verdict."""
    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        home, *hosts = (network.add_host() for _ in range(4))
        for host in hosts:
            cluster.add_node(store_bytes=64 * MIB, host=host.address, prefix=host.prefix)
        start_driver(cluster, home, "driver", """
            @tenure.remote
            def step():
                with open(folder / "runs", "a") as runs:
                    print(os.environ["ACCEPTANCE_NODE"], file=runs)
                return bytes(2_000_000)

            tenure.wait([result := step.remote()], fetch_local=False)
            tell("finished")
            hear("read")
            tell("size", str(len(tenure.get(result))))
        """)  # fmt: skip
        hear("finished")
        holder = cluster.nodes[int(hear("runs").split()[0].removeprefix("n"))]
        holder.pause()
        (scratch() / "read").touch()
        with contextlib.suppress(TimeoutError):
            hear("size", seconds)
        holder.resume()
        assert hear("size") == "2000000"
        runs = hear("runs").split()
        assert len(runs) == 1, f"nothing was lost, but the task ran on {runs}"


EXPECTED_ERRORS = {
    "test_a_node_that_stalls_under_a_read_has_no_finished_task_run_again": "nothing was lost, but the task ran on",
}
