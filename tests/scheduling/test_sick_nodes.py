"""A node on which tasks fail that succeed elsewhere is excluded, and costs no task its retries."""

import json
import os
import re
import textwrap
import time
from collections import Counter
from pathlib import Path

import pytest

from support.privileges import with_mount

# While the file `sick` exists, `work` fails on node n0. Every run is listed in the file `runs`.
WORK = """
    import signal
    root, how = {root!r}, {how!r}

    def work(index, *inputs, seconds=0.005, size=0):
        with open(root + "/runs", "a") as runs:
            print(index, os.environ["ACCEPTANCE_NODE"], file=runs)
        if os.environ["ACCEPTANCE_NODE"] == "n0" and os.path.exists(root + "/sick"):
            if how == "SIGILL":
                os.kill(os.getpid(), signal.SIGILL)
            raise OSError(116, "Stale file handle")
        time.sleep(seconds)
        return bytes(size)

    def failed(refs):
        return [outcome(lambda: tenure.get(ref, timeout=60)) for ref in refs].count("error")
    """
HOWS = {"SIGILL": "SIGILL", "stale mount": "raised an exception"}


def start(site, how, script):
    return site.start(textwrap.dedent(WORK.format(root=str(site.root), how=how)) + textwrap.dedent(script))


def runs(site):
    return [line.split() for line in (site.root / "runs").read_text().splitlines()]


def excluded(site):
    return [node for node in json.loads(site.tenure("status", "--json").stdout)["nodes"] if node["excluded"]]


@pytest.mark.parametrize("how", HOWS)
@pytest.mark.parametrize("max_retries", [1, 3])
def test_a_node_that_fails_every_task_is_excluded_and_named(site, how, max_retries):
    site.add_nodes(3, cpus=2)
    site.write("sick")
    driver = start(
        site,
        how,
        f"""
        task = tenure.remote(max_retries={max_retries}, retry_exceptions=True)(work)
        report(failed([task.remote(index) for index in range(2000)]))
        pause()
        """,
    )
    assert driver.read() == 0, driver.output()[:2000]
    assert site.watch(lambda: excluded(site), 10)
    [node] = excluded(site)
    assert "n0" in node["resources"]
    assert HOWS[how] in node["excluded"][0]["reason"]
    assert re.search(f"Node {node['id']} .* is excluded .*{HOWS[how]}", site.tenure("status").stdout)
    driver.go_on()
    assert len(re.findall(f"node {node['id']} is excluded.*{HOWS[how]}", driver.finish())) == 1
    assert sum(node == "n0" for _, node in runs(site)) < 100
    assert site.watch(lambda: not excluded(site), 10)


@pytest.mark.parametrize("how", HOWS)
def test_chains_and_nested_tasks_get_past_a_sick_node(site, how):
    site.add_nodes(3, cpus=2)
    site.write("sick")
    driver = start(
        site,
        how,
        """
        task = tenure.remote(max_retries=1, retry_exceptions=True)(work)
        parent = tenure.remote(lambda: failed([task.remote(index) for index in range(30)]))
        report(sum(tenure.get([parent.remote() for _ in range(12)])))
        row = [None] * 20
        for step in range(30):
            row = [task.remote(step, last) for last in row]
        report(failed(row))
        """,
    )
    assert [driver.read(), driver.read()] == [0, 0], driver.output()[:2000]


@pytest.mark.parametrize("how", HOWS)
def test_results_are_rebuilt_beside_a_sick_node(site, how):
    nodes = site.add_nodes(3, cpus=2)
    driver = start(
        site,
        how,
        """
        refs = [tenure.remote(work).remote(index, seconds=0.3, size=1 << 20) for index in range(48)]
        tenure.wait(refs, num_returns=48, fetch_local=False)
        report("made")
        pause()
        report(failed(refs))
        """,
    )
    driver.read()
    site.write("sick")
    nodes[1].kill()
    driver.go_on()
    assert driver.read() == 0, driver.output()[:2000]
    assert len(runs(site)) > 48


def test_an_excluded_node_is_used_again_once_it_has_recovered(site):
    site.add_nodes(3, cpus=2)
    sick = site.write("sick")
    driver = start(
        site,
        "stale mount",
        """
        task = tenure.remote(max_retries=1, retry_exceptions=True)(work)
        errors = 0
        while not os.path.exists(sys.argv[1] + "/go"):
            errors += failed([task.remote(index, seconds=0.05) for index in range(60)])
        report(errors)
        """,
    )
    assert site.watch(lambda: excluded(site), 60)
    sick.unlink()
    before = len(runs(site))
    assert site.watch(lambda: sum(node == "n0" for _, node in runs(site)[before:]) > 30, 90)
    assert site.watch(lambda: not excluded(site), 10)
    driver.go_on()
    assert driver.read() == 0


def test_a_bug_that_fails_everywhere_excludes_nobody_and_uses_exactly_its_retries(site):
    site.add_nodes(3, cpus=2)
    driver = start(
        site,
        "",
        """
        task = tenure.remote(retry_exceptions=True)(lambda index: (work(index), 1 / 0))
        report(failed([task.remote(index) for index in range(100)]))
        """,
    )
    assert driver.read() == 100
    assert "excluded" not in driver.finish()
    assert set(Counter(index for index, _ in runs(site)).values()) == {4}


def test_the_only_node_that_fits_a_task_is_used_though_it_is_excluded(site):
    site.add_nodes(2, cpus=2)
    site.write("sick")
    driver = start(
        site,
        "stale mount",
        """
        task = tenure.remote(retry_exceptions=True)(work)
        report(failed([task.remote(index) for index in range(500)]))
        pinned = {"resources": {"n0": 1}}
        report([run(os.getpid, **pinned) != "error", failed([task.options(**pinned).remote(0)])])
        """,
    )
    assert [driver.read(), driver.read()] == [0, [True, 1]]
    assert "is excluded" in driver.finish()


@pytest.mark.privileged
@pytest.mark.parametrize("seconds", [0.02, 0.5])
def test_a_node_with_no_free_memory_is_excluded_though_some_tasks_end_between_its_kills(site, seconds):
    scarce = re.sub(r"(?<=MemAvailable:) *\d+", " 20000", Path("/proc/meminfo").read_text())
    site.cluster.add_node(2, prefix=with_mount("--bind", site.write("meminfo", scarce), "/proc/meminfo"))
    site.add_nodes(2, cpus=2)
    driver = site.start(f"""
        task = tenure.remote(max_retries=1)(time.sleep)
        report(len(tenure.get([task.remote({seconds}) for _ in range({int(20 / seconds)})])))
        """)
    assert driver.read() == 20 / seconds
    assert re.search("is excluded.*lack of memory", driver.finish())


@pytest.mark.privileged
def test_small_tasks_outlast_a_neighbour_that_takes_one_machines_memory_for_five_seconds(site):
    plenty = Path("/proc/meminfo").read_text()
    meminfo = site.write("meminfo", plenty)
    mount = f'mount --bind {meminfo} /proc/meminfo && exec "$@"'
    site.cluster.add_node(2, prefix=["unshare", "--mount", "sh", "-c", mount, "sh"])
    site.add_nodes(cpus=2)
    driver = site.start("""
        refs = [tenure.remote(time.sleep).remote(1) for _ in range(40)]
        report(tenure.get(refs[0]))
        report([outcome(lambda: tenure.get(ref, timeout=60)) for ref in refs].count(None))
        """)
    driver.read()
    with open(meminfo, "r+b", buffering=0) as file:
        scarce = re.sub(r"(?<=MemAvailable:) *\d+", lambda match: "20000".rjust(len(match[0])), plenty)
        os.pwrite(file.fileno(), scarce.encode(), 0)
        time.sleep(5)
        os.pwrite(file.fileno(), plenty.encode(), 0)
    assert driver.read() == 40, driver.output()[:500]


@pytest.mark.parametrize("how", HOWS)
def test_a_last_try_waits_for_the_healthy_node_while_another_job_keeps_it_busy(site, how):
    site.add_nodes(2, cpus=1)
    site.write("sick")
    site.start(f"""
        def hog():
            open({str(site.root / "busy")!r}, "w").close()
            time.sleep(14)  # Longer than the retries would wait in all, if each went back.

        tenure.get(tenure.remote(resources={{"n1": 1}})(hog).remote())
        """)
    assert site.watch((site.root / "busy").exists, 30)
    driver = start(site, how, "report(failed([tenure.remote(retry_exceptions=True)(work).remote(0)]))")
    assert driver.read() == 0, driver.output()[:2000]
    assert runs(site)[-1] == ["0", "n1"]
