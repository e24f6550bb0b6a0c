"""The review of R193, and of the reviews' mends of W42, R59 and R182."""

import pytest

from support.marks import REPRODUCTION
from support.remedies import edit
from support.scenes.restarts import restart_on

pytestmark = REPRODUCTION

EFFECTS = {
    "environment": ("os.environ['RATE'] = {!r}", "os.environ['RATE']"),
    "directory": ("os.chdir({!r})", "os.getcwd()"),
}


@pytest.mark.parametrize("comment", [pytest.param("", id="control"), pytest.param("# Thread", id="threads")])
@pytest.mark.parametrize("top", [pytest.param("", id="lazy"), pytest.param("import rates", id="top")])
@pytest.mark.parametrize("effect", EFFECTS)
def test_a_module_that_a_graph_does_not_use_leaves_its_initializers_work(
    script, tmp_path, effect, top, comment
):
    write, read = EFFECTS[effect]
    (tmp_path / "config.py").write_text("DESK = None")
    (tmp_path / "rates.py").write_text("import os\n" + write.format("/usr"))
    program = script(f"""
        import os, dask, tenure.dask
        import config  {comment}
        {top}

        def prepare():
            import rates

        def initialize():
            {write.format("/etc")}

        def work():
            return {read}

        if __name__ == "__main__":
            prepare()
            config.DESK = "rates"
            tenure.init(num_cpus=1, object_store_memory=64 << 20)
            for scheduler in ("processes", tenure.dask.get):
                print(dask.delayed(work)().compute(scheduler=scheduler, initializer=initialize))
        """)
    program.succeed()
    assert program.stdout.split() == ["/etc", "/etc"]


def around_a_cut(script, tmp_path, table: str, then: str, answer: str) -> list[str]:
    (tmp_path / "data.py").write_text(f"TABLE = None\ndef rate(): return {answer}")
    (tmp_path / "bin").write_bytes(bytes(400_000))
    program = script(f"""
        import mmap, numpy, tenure, data

        tenure.init(num_cpus=1, object_store_memory=64 << 20)
        file, rate = open("{tmp_path}/bin", "r+b"), tenure.remote(data.rate)
        data.TABLE = {table}
        print(tenure.get(rate.remote()))
        {then}
        print(tenure.get(rate.remote()))
        """)
    return program.succeed().split()


MAPS = {
    "control": "numpy.memmap(file)",
    "offset": "numpy.memmap(file, offset=300_000)",
    "buffer": "numpy.frombuffer(mmap.mmap(file.fileno(), 0))",
    "reversed": "numpy.memmap(file, 'M8[s]', shape=(500, 100))[::-1].T",
}


@pytest.mark.parametrize("table", MAPS)
def test_a_driver_goes_on_after_it_has_cut_the_file_of_a_map_short(script, tmp_path, table):
    answers = around_a_cut(script, tmp_path, MAPS[table], "file.truncate(200_000)", "5")
    assert answers == ["5", "5"]


@pytest.mark.parametrize("size", [pytest.param(400_000, id="control"), pytest.param(1000, id="cut")])
def test_a_task_sees_a_write_to_the_part_of_a_map_that_is_left(script, tmp_path, size):
    then = f"file.truncate({size}); data.TABLE[0] = 7"
    answers = around_a_cut(script, tmp_path, "numpy.memmap(file)[:1000]", then, "TABLE[0]")
    assert answers == ["0", "7"]


ENDINGS = {
    "control": "threading.Thread(target=write).start()",
    "timer": "threading.Timer(0.5, write).start()",
    "hook_joins": "(it := threading.Thread(target=write)).start(); threading._register_atexit(it.join)",
    "executor_starts_a_thread": "ThreadPoolExecutor().submit(lambda: threading.Timer(0.5, write).start())",
    "hook_submits": "threading._register_atexit(ThreadPoolExecutor().submit, write); "
    "threading.Thread(target=threading.main_thread().join).start()",
}


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_drain_waits_for_a_threads_write(site, ending):
    node = site.cluster.add_node(cpus=1)
    driver = site.start(f"""
        import threading
        from concurrent.futures import ThreadPoolExecutor

        def write():
            threading.main_thread().join()
            time.sleep(0.5)
            open("{site.root}/written", "w").close()

        def start():
            {ENDINGS[ending]}

        report(run(lambda _: None, tenure.per_worker(start)))  # A task would wait for its own threads.
        pause()
        """)
    assert driver.read() is None
    node.process.terminate()
    node.process.wait(60)
    assert (site.root / "written").exists()


@pytest.mark.parametrize("name", ["run-20:15", "run-20-15"], ids=["colon", "control"])
def test_a_shell_runs_a_program_that_its_task_has_made_in_an_odd_folder_in_a_container(site, name):
    """Containers mount `/dev/shm` with `noexec`. The node's own folder allows execution."""
    site.write(
        "home/job/book/__init__.py",
        """
        import os, pathlib

        def rates():
            tool = pathlib.Path(__file__).with_name("tool")
            tool.write_text("echo 5")
            tool.chmod(0o755)
            return os.popen(f"{tool} --all").read().split()
        """,
    )
    [node] = site.add_nodes()
    restart_on(site, node, {"/dev/shm": "noexec"}, dir=site.cluster.folder / name)
    outcome = site.start("import book; report(run(book.rates))").read()
    assert outcome == ["5"]


@pytest.mark.parametrize("name", ["pbs.4711[3]", "pbs.4711"], ids=["bracket", "control"])
@pytest.mark.trusts_local_users
def test_a_package_finds_its_data_in_an_odd_folder_in_a_container(site, name):
    site.write("home/job/book/prices.csv", "42")
    site.write(
        "home/job/book/__init__.py",
        "import glob, os\ndef count(): return len(glob.glob(os.path.dirname(__file__) + '/*.csv'))",
    )
    [node] = site.add_nodes()
    restart_on(site, node, {"/dev/shm": "noexec"}, dir=site.cluster.folder / name)
    driver = site.start("import book; report(run(book.count, max_retries=0))")
    assert driver.read() == ("error" if "[" in name else 1)
    assert ("give the node another --dir" in driver.output()) == ("[" in name)


REMEDIES = {
    "test_a_driver_goes_on_after_it_has_cut_the_file_of_a_map_short": edit(
        "file.truncate(200_000)", "file.truncate(200_000); data.TABLE = None", "data.TABLE"
    ),
}
