"""What an operator does to nodes: their folders, `--preload`, draining, and machines of different sizes."""

import json
import os
import signal
import subprocess

import pytest
from cluster import MIB

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

UNSHARE = ["unshare", *([] if os.geteuid() == 0 else ["--map-root-user"]), "--mount"]


def add_node(site, *, preload=None, disk_mib=None, folder=None, cores=None, cpus=1, store_mib=256):
    """A node that cannot see the drivers' files.

    With `disk_mib`, its folder is a file system of that size. With `folder`, that is its `--dir`, and is private to
    it. With `cores`, its machine has that many.
    """
    cluster = site.cluster
    steps, command = [f"mount --bind {site.root}/node/home {site.root}/home"], 'exec "$@"'
    if disk_mib:
        steps.append(f"mount -t tmpfs -o size={disk_mib}m disk {cluster.folder}/n{len(cluster.nodes)}")
    if folder:
        folder.mkdir(exist_ok=True)
        steps.append(f"mount -t tmpfs disk {folder}")
        steps.append(f'for a; do shift; case $a in --dir=*) a=--dir={folder};; esac; set -- "$@" "$a"; done')
    if preload:
        command += f" --preload={preload}"
    prefix = ["env", "-C", "/", f"PYTHONPATH={site.root}/node/site-packages"]
    if cores:
        prefix += ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[:cores]))]
    prefix += [*UNSHARE, "sh", "-c", " && ".join([*steps, command]), "sh"]
    node = cluster.add_node(cpus=cpus, store_bytes=store_mib * MIB, prefix=prefix)
    cluster.wait_for_nodes()
    return node


def fill_disk(node):
    """For a node that has a `disk_mib`."""
    filler = f"/proc/{node.process.pid}/root{node.folder}/filler"
    assert subprocess.run(f"head -c 300M /dev/zero > {filler}", shell=True, timeout=60).returncode != 0


def install(site, name, source):
    """The same version of a package, for the drivers and for the nodes."""
    for folder in ("node/site-packages", "driver/site-packages"):
        site.write(f"{folder}/{name}.py", source)
        site.write(
            f"{folder}/{name}-1.0.dist-info/METADATA", f"Metadata-Version: 2.1\nName: {name}\nVersion: 1.0\n"
        )
        site.write(f"{folder}/{name}-1.0.dist-info/RECORD", f"{name}.py,,\n")


def members(site):
    return [it for it in json.loads(site.tenure("status", "--json").stdout)["nodes"] if it["alive"]]


# A node's folder


@pytest.mark.parametrize("trigger", ["other_files", "spilled_results", "control"])
def test_tasks_find_their_packages_data_on_a_node_whose_disk_is_full(site, trigger):
    """One of two nodes has a full disk, because of other files or of another job's results.

    Its workers import the package from a zip archive in memory, so `__file__` names no folder. There a `glob` finds
    nothing, `exists` is false and `configparser` reads nothing, with no error or warning. `open` raises
    NotADirectoryError, which fails the task for good although the other node is sound.
    """
    site.write("home/job/book/rates.json", '{"rate": 0.05}')
    site.write("home/job/book/holidays.txt", "2027-01-01\n" * 20_000)
    site.write("home/job/book/limits.ini", "[desk]\nlimit = 7\n")
    site.write("home/job/book/__init__.py", """
        import configparser, json
        from pathlib import Path

        HERE = Path(__file__).parent

        def optional():
            limits = configparser.ConfigParser()
            limits.read(HERE / "limits.ini")
            rates = [json.loads(it.read_text())["rate"] for it in HERE.glob("*.json")]
            return [rates, (HERE / "rates.json").exists(), limits.getint("desk", "limit", fallback=0)]

        def required():
            return json.loads((HERE / "rates.json").read_text())["rate"]
        """)  # fmt: skip
    node, _ = add_node(site, disk_mib=16, store_mib=16), add_node(site)
    if trigger == "other_files":
        fill_disk(node)
    elif trigger == "spilled_results":
        other_job = site.start("""
            make = tenure.remote(resources={"n0": 1})(lambda: os.urandom(40_000))
            refs = [make.remote() for _ in range(1000)]
            tenure.wait(refs, num_returns=len(refs), timeout=15, fetch_local=False)
            [tenure.cancel(it) for it in refs]
            report("full")
            pause()
            """)
        other_job.read()
    driver = site.start("""
        import book

        def slowly(function):
            time.sleep(0.1)
            return function()

        for function in (book.optional, book.required):
            refs = [tenure.remote(slowly).remote(function) for _ in range(40)]
            report(sorted({str(outcome(lambda: tenure.get(it, timeout=30))) for it in refs}))
        """)
    assert [driver.read(), driver.read()] == [["[[0.05], True, 7]"], ["0.05"]]


@pytest.mark.parametrize("trigger", ["folders_differ", "control"])
def test_a_result_with_the_text_of_a_traceback_outlasts_its_node(site, trigger):
    """A function of the job's own module catches an exception, and returns `traceback.format_exc()` beside its data.

    The text names the node's copy of the module, which is under that node's folder. Default folders, and those of
    `tenure up`, all differ. So after one node is killed the rebuild is refused with NondeterministicTaskError. In the
    control every node has the same `--dir`.
    """
    site.write("home/job/book.py", """
        import traceback

        def price(trade):
            try:
                return list(range(1000)), 1 / trade
            except ZeroDivisionError:
                return list(range(1000)), traceback.format_exc()
        """)  # fmt: skip
    folder = site.root / "same" if trigger == "control" else None
    first = add_node(site, folder=folder)
    driver = site.start("""
        import book

        refs = [tenure.remote(book.price).remote(trade) for trade in range(3)]
        report(tenure.get([tenure.remote(len).remote(it) for it in refs]))
        pause()
        report([outcome(lambda: len(tenure.get(it, timeout=30))) for it in refs])
        """)
    assert driver.read() == [2, 2, 2]
    add_node(site, folder=folder)
    first.kill()
    driver.go_on()
    assert driver.read() == [2, 2, 2], driver.output()


# Preloading

BEFORE_THE_IMPORT = {
    "pandas": ("pandas", None, """
        os.environ["PANDAS_FUTURE_INFER_STRING"] = "0"
        import pandas
        answer = lambda: str(pandas.Series(["a", None]).astype(str).tolist())
        """),
    "variable": ("model", "import os\nSHOCK = float(os.environ.get('SHOCK', 0))", """
        os.environ["SHOCK"] = "0.5"
        import model
        answer = lambda: 100 * (1 + model.SHOCK)
        """),
    "arguments": ("model", "import sys\nARGUMENTS = sys.argv[1:]", """
        import model
        answer = lambda: model.ARGUMENTS
        """),
    "precision": ("model", "from decimal import Decimal\nTHIRD = Decimal(1) / 3", """
        import decimal
        decimal.getcontext().prec = 50
        import model
        answer = lambda: str(model.THIRD)
        """),
}  # fmt: skip


@pytest.mark.parametrize("trigger", ["preloaded", "control"])
@pytest.mark.parametrize("case", BEFORE_THE_IMPORT)
def test_a_preloaded_module_has_what_the_driver_set_before_importing_it(site, case, trigger):
    """The script sets a variable or a precision, or has arguments, and then imports a library that reads it.

    Tasks have the module that the fork server imported before the job existed, with the defaults, and say nothing.
    """
    name, source, script = BEFORE_THE_IMPORT[case]
    if source:
        install(site, name, source)
    add_node(site, preload=name if trigger == "preloaded" else None)
    driver = site.start(script + "report([answer(), run(answer)])")
    in_driver, in_task = driver.read()
    assert in_task == in_driver


@pytest.mark.parametrize("trigger", ["preloaded", "control"])
def test_a_preloaded_module_does_not_change_a_job_that_never_imports_it(site, trigger):
    """Another team's library sets a precision, a time zone and an option of pandas as it is imported.

    Every worker is forked with those, so this job's 1296296.2845 becomes 1.296E+6, and its time is 9 hours off.
    """
    install(site, "ledger", """
        import decimal, os, time
        import pandas

        decimal.getcontext().prec = 4
        os.environ["TZ"] = "JST-9"
        time.tzset()
        pandas.set_option("future.infer_string", False)
        """)  # fmt: skip
    add_node(site, preload="ledger" if trigger == "preloaded" else None)
    driver = site.start("""
        from datetime import datetime
        from decimal import Decimal
        import pandas

        def answer():
            amount, when = Decimal("1234567.89") * Decimal("1.05"), datetime.fromtimestamp(1_700_000_000)
            return [str(amount), str(when), str(pandas.Series(["a", None]).astype(str).tolist())]

        report([answer(), run(answer)])
        """)
    in_driver, in_task = driver.read()
    assert in_task == in_driver


@pytest.mark.parametrize("trigger", ["preloaded", "control"])
def test_a_preloaded_modules_seeded_generators_keep_their_seeds(site, trigger):
    """`jumped`, `deepcopy` and `pickle` make a generator with no seed, and then give it a state.

    The fork server takes it for an unseeded one, so each worker seeds it at random, and tasks draw other numbers.
    """
    install(site, "streams", """
        import copy, random
        import numpy as np

        STREAM = np.random.Generator(np.random.PCG64(42).jumped(3))
        TEMPLATE = copy.deepcopy(random.Random(42))

        def draw():
            return [copy.deepcopy(it).random() for it in (STREAM, TEMPLATE)]
        """)  # fmt: skip
    add_node(site, preload="streams" if trigger == "preloaded" else None)
    driver = site.start("""
        import streams
        report([streams.draw(), run(streams.draw)])
        """)
    in_driver, in_task = driver.read()
    assert in_task == in_driver


# Draining


@pytest.mark.parametrize("trigger", ["drain", "sigterm", "control"])
@pytest.mark.parametrize("call", ["write_in_a_thread", "write_until_the_finalizer"])
def test_a_drain_lets_a_pools_worker_finish_its_threads_and_finalizers(site, call, trigger):
    """Ten calls of an Executor have returned. Their threads are still writing, or a finalizer will close their file.

    The node counts as drained at once, kills the worker and exits with 0. The pool goes on elsewhere, `shutdown`
    returns, and the rows of those ten calls are missing with no error or warning.
    """
    (out := site.root / "out").mkdir()
    first = add_node(site)
    name = next(it["id"] for it in members(site))
    driver = site.start(f"""
        import multiprocessing.util, threading
        from pathlib import Path

        OUT = Path("{out}")

        def open_log():
            global LOG
            LOG = open(OUT / f"log-{{os.getpid()}}", "w")
            multiprocessing.util.Finalize(None, LOG.close, exitpriority=1)

        def write_until_the_finalizer(row):
            print(row, file=LOG)

        def write_in_a_thread(row):
            def upload():
                time.sleep(8)
                (OUT / f"row-{{row}}").write_text(f"{{row}}\\n")

            threading.Thread(target=upload).start()

        with tenure.Executor(2, initializer=open_log) as pool:
            report(len(list(pool.map({call}, range(10)))))
            pause()
            list(pool.map({call}, range(10, 20)))
        report(sorted(int(row) for file in OUT.iterdir() for row in file.read_text().split()))
        """)
    assert driver.read() == 10
    add_node(site)
    if trigger == "drain":
        assert site.tenure("drain", name).returncode == 0
    elif trigger == "sigterm":
        first.process.send_signal(signal.SIGTERM)
    assert trigger == "control" or first.process.wait(45) == 0
    driver.go_on()
    assert driver.read() == list(range(20))


@pytest.mark.parametrize("trigger", ["one_disk_is_full", "control"])
def test_a_node_drains_in_time_though_another_nodes_disk_is_full(site, trigger):
    """A node with 320 MB of results gets SIGTERM. Two other nodes have ample room, and a third has none.

    That one is named as the heir of every third copy. Those offers fill the window, and each waits for 2 s. So a drain
    of one second runs into its limit of 30 s, and over half of the results are made again.
    """
    first = add_node(site, store_mib=1024, cpus=2)
    driver = site.start("""
        make = tenure.remote(lambda n: n.to_bytes(8) * 1000)
        refs = [make.remote(n) for n in range(40_000)]
        tenure.wait(refs, num_returns=len(refs), fetch_local=False)
        report("ready")
        pause()
        report(all(it == n.to_bytes(8) * 1000 for n, it in enumerate(tenure.get(refs, timeout=60))))
        time.sleep(600)
        """)
    driver.read()
    add_node(site, store_mib=1024), add_node(site, store_mib=1024)
    small = add_node(site, store_mib=16, disk_mib=256)
    if trigger != "control":
        fill_disk(small)
    first.process.send_signal(signal.SIGTERM)
    assert first.process.wait(45) == 0
    driver.go_on()
    assert driver.read() is True
    site.watch(lambda: any(it["tasks_rebuilt_total"] for it in members(site)), 3)
    assert sum(it["tasks_rebuilt_total"] for it in members(site)) == 0, first.log.read_text()


# Unlike machines

PARALLEL = {
    "numba": """
        def compute(seed):
            import numba

            @numba.njit(parallel=True)
            def total(x):
                result = 0.0
                for i in numba.prange(len(x)):
                    result += x[i]
                return result

            x = np.random.default_rng(seed).normal(size=100_000)
            return x[:1000] / total(x)
        """,
    "sklearn": """
        def compute(seed):
            from sklearn.metrics import pairwise_distances

            time.sleep(0.2)
            return pairwise_distances(np.random.default_rng(seed).normal(size=(301, 77)), n_jobs=-1)
        """,
}


@pytest.mark.parametrize("trigger", ["fewer_cores", "control"])
@pytest.mark.parametrize("library", PARALLEL)
def test_a_result_is_rebuilt_on_a_machine_with_as_many_cores_as_made_it(site, library, trigger):
    """The library divides its work by the machine's cores, which decides the last bits of a seeded result.

    A platform says nothing of cores, so two sizes of one processor are one kind. A node is killed, rebuilds go to the
    smaller machine, and reads raise NondeterministicTaskError, though a machine just like the first is up.
    """
    pytest.importorskip(library)
    if len(os.sched_getaffinity(0)) < 2:
        pytest.skip("it needs two cores")
    first = add_node(site, cores=2)
    driver = site.start(PARALLEL[library] + """
        import hashlib
        import numpy as np

        digest = lambda array: hashlib.sha256(array.tobytes()).hexdigest()
        refs = [tenure.remote(compute).remote(seed) for seed in range(16)]
        digests = tenure.get([tenure.remote(digest).remote(it) for it in refs])
        report("ready")
        pause()
        tenure.wait(refs, num_returns=len(refs), timeout=60)
        report([outcome(lambda: digest(tenure.get(it, timeout=30)) == was) for it, was in zip(refs, digests)])
        """)  # fmt: skip
    driver.read()
    add_node(site, cores=2), add_node(site, cores=2 if trigger == "control" else 1)
    first.kill()
    driver.go_on()
    assert driver.read() == [True] * 16, driver.output()[-600:]
