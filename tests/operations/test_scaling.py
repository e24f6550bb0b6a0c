"""`tenure scale` starts nodes for waiting tasks, and they leave by themselves. A pool's machines are processes here."""

import json
import os
import textwrap
from pathlib import Path

import pytest
from cluster import program

import tenure
from support import MIB
from support.firms import Firm
from support.looking import ask
from support.monitoring import Head
from support.processes import Program, command
from support.scenes.certified import must
from support.tasks import gated, get
from support.trace import eventually

# A machine has a file in its pool's folder until its node has exited, and a line in `NAME.exits` after that.
START = """
for _ in $(seq "$TENURE_MACHINES"); do
    machine=$(mktemp -p {folder})
    ({tenure} node --host={host} --store-memory=64MiB {flags} 2>>{folder}.log && status=0 || status=$?
     echo $status >>{folder}.exits; rm "$machine") &
done
"""


class Site:
    def __init__(self, cluster, folder: Path):
        self.cluster, self.folder, self.file = cluster, folder, folder / "pools.toml"
        self.file.touch()

    def add_pool(self, name: str, most: int, gpus: int = 0, start: str = START, idle_s: float = 1) -> None:
        (folder := self.folder / name).mkdir()
        flags = f"--cpus=1 --gpus={gpus} --idle-exit={idle_s}"
        start = start.format(folder=folder, tenure=program("tenure"), host=self.cluster.host, flags=flags)
        keys = {
            "name": name,
            "cpus": 1,
            "gpus": gpus,
            "max": most,
            "start": start,
            "count": f"ls {folder} | wc -l",
        }
        lines = "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())
        self.file.write_text(f"{self.file.read_text()}[[pool]]\n{lines}")

    def scale(self) -> Program:
        argv = [program("tenure"), "scale", self.file, f"--address={self.cluster.address}", "--every=0.3"]
        return Program(argv, self.folder / "scale")

    def machines(self, pool: str) -> int:
        return len(os.listdir(self.folder / pool))

    def exits(self, pool: str) -> list[str]:
        """Those of all its nodes, once they have left."""
        eventually(lambda: self.machines(pool) == 0, "the nodes to leave")
        exits = self.folder / f"{pool}.exits"
        return exits.read_text().split() if exits.exists() else []


@pytest.fixture
def site(cluster, tmp_path):
    return Site(cluster, tmp_path)


def wait_for_demand(cluster, *expected: tuple[int, float, dict]) -> None:
    def demand() -> list[tuple]:
        return [(it["tasks"], it["cpus"], it["resources"]) for it in ask(cluster, "status")["demand"]]

    eventually(lambda: demand() == list(expected), f"a demand of {expected}")


@pytest.mark.parametrize("count", [3, pytest.param(32, marks=pytest.mark.lengthy)])
def test_a_job_takes_a_cluster_from_no_nodes_to_many_and_back_and_repeats_nothing(
    cluster, site, trace, count
):
    site.add_pool("gpu", 2, gpus=1)
    site.add_pool("plain", count, idle_s=3)
    site.scale()
    tenure.init(cluster.address)

    @tenure.remote
    def work(number: int) -> bytes:
        trace.note("began")
        trace.stop_at("gate")
        return bytes([number]) * MIB

    results = [work.remote(number) for number in range(count + 2)]
    eventually(lambda: trace.count("began") == count, "every node to have a task", 180)
    eventually(lambda: site.machines("plain") == count, "no more machines than the pool allows")
    trace.open("gate")
    tenure.wait(results, num_returns=len(results), fetch_local=False)
    assert set(site.exits("plain")) == {"0"} and site.exits("gpu") == []
    assert get(results) == [bytes([number]) * MIB for number in range(count + 2)]
    assert trace.count("began") == count + 2
    assert get(tenure.remote(len).remote(results[1])) == MIB


def test_gpu_tasks_start_only_the_gpu_pool_and_a_failing_pool_is_passed_over(cluster, site):
    site.add_pool("broken", 4, start="exit 3")
    site.add_pool("plain", 4)
    site.add_pool("gpu", 4, gpus=1)
    scaler = site.scale()
    tenure.init(cluster.address)
    pools = tenure.remote(lambda: os.environ["TENURE_POOL"])
    assert get(pools.options(num_gpus=1).remote()) == "gpu"
    assert site.exits("plain") == [] and "broken" not in scaler.output
    site.exits("gpu")
    good = site.file.read_text()
    site.file.write_text(good + "max = 'many'")
    scaler.wait_for_output("the last good pools stay in force")
    assert get(pools.remote()) == "plain"
    assert "`start` of the pool broken has failed (exit status: 3)" in scaler.output
    wide = pools.options(num_cpus=64).remote()
    scaler.wait_for_output("no pool suits the tasks that need CPU 64")
    tenure.cancel(wide)


def test_a_node_stays_while_it_has_an_actor_or_a_script(cluster, site, trace, tmp_path):
    site.add_pool("plain", 1)
    site.scale()
    tenure.init(cluster.address)
    actor = tenure.remote(type("Desk", (), {"pid": lambda self: os.getpid()})).remote()
    pid = get(actor.pid.remote())

    def outlasts_an_idle_node() -> bool:
        drains = (tmp_path / "plain.log").read_text().count("draining")
        idle = cluster.add_node(cpus=0, prefix=("sh", "-c", 'exec "$@" --idle-exit=3', "sh"))
        assert idle.process.wait(60) == 0
        return (tmp_path / "plain.log").read_text().count("draining") == drains

    assert outlasts_an_idle_node() and get(actor.pid.remote()) == pid
    (job := tmp_path / "job").mkdir()
    source = f"""
        import os, time
        open({str(tmp_path / "started")!r}, "w")
        while not os.path.exists({str(tmp_path / "end")!r}):
            time.sleep(0.05)
    """
    (job / "main.py").write_text(textwrap.dedent(source))
    must("submit", f"--address={cluster.address}", f"--run={tmp_path}/run", job / "main.py")
    eventually((tmp_path / "started").exists, "the script to start")
    tenure.shutdown()
    assert outlasts_an_idle_node()
    (tmp_path / "end").touch()
    assert set(site.exits("plain")) == {"0"}


def test_the_demand_has_every_waiting_task_within_its_accounts_cap(cluster, script, trace):
    firm = Firm(cluster, script, trace)
    firm.start(cpus=1)
    head = Head(cluster.head)
    tenure.init(cluster.address, account="research")
    waiting = [gated.remote(trace, "gate") for _ in range(40)]
    wait_for_demand(cluster, (39, 1, {}))
    waiting += [gated.options(num_gpus=2).remote(trace, "gate") for _ in range(3)]
    wait_for_demand(cluster, (39, 1, {}), (3, 1, {"GPU": 2}))
    assert [head.read("demand", resource=it) for it in ("CPU", "GPU")] == [[42], [6]]
    assert head.read("job_waiting", account="research", reason="no live node fits some of its tasks") == [1]
    firm.job("tenure.get([held.remote('other') for _ in range(50)])", account="interns")
    # It may be given a CPU beside the long task, which then counts against its cap of 2.
    eventually(lambda: head.read("demand", resource="CPU") == [42 + 2 - trace.count("other")], "its demand")


def test_a_dry_run_names_a_bad_file_or_count_and_starts_nothing(cluster, site):
    def dry_run():
        return command("scale", str(site.file), f"--address={cluster.address}", "--dry-run")

    assert "it has no [[pool]]" in dry_run().stderr
    site.add_pool("plain", 4)
    tenure.init(cluster.address)
    waiting = [tenure.remote(int).remote() for _ in range(2)]
    wait_for_demand(cluster, (len(waiting), 1, {}))
    assert dry_run().stdout == "plain: has 0 of at most 4 machines, and lacks 2\n"
    assert site.exits("plain") == []
    (site.folder / "plain").rmdir()
    failed = dry_run()
    assert failed.returncode == 1 and "`count` of the pool plain has failed" in failed.stderr
    assert "lacks 0" in failed.stdout
