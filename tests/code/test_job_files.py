"""A job's files are the driver's: with the script's own changes, their times and their links."""

import pytest

from support.remedies import local
from tenure._code import folders

MODEL = """
import functools, os, pathlib
HERE = pathlib.Path(__file__).resolve().parent
def factor(): return int((HERE / "factor.txt").read_text())
def tree(): return sorted(str(it.relative_to(HERE)) for it in HERE.glob("data/**/*"))
AT_IMPORT, TREE_AT_IMPORT = factor(), tree()
def both(): return [AT_IMPORT, factor(), TREE_AT_IMPORT, tree()]
cached = functools.cache(lambda: factor())
"""


def start(site, script):
    site.write("home/job/model/factor.txt", "2")
    site.write("home/job/model/data/a/1.csv", "1")
    site.write(
        "home/job/model/late.py", "import model\nAT_IMPORT = model.factor()\ndef get(): return AT_IMPORT"
    )
    site.write("home/job/model/__init__.py", MODEL)
    site.add_nodes(cpus=2)
    prelude = "import importlib, model, shutil, tenure\nwrite = (model.HERE / 'factor.txt').write_text\n"
    return site.start(prelude + "run(model.factor)\nif True:" + script)


@pytest.mark.parametrize(
    "change",
    [
        "write('5')",
        "open('new', 'w').write('7'); os.replace('new', 'model/factor.txt')",
        "os.makedirs('model/data/b/c'); open('model/data/b/2.csv', 'w').close()",
        "os.remove('model/data/a/1.csv')",
        "shutil.rmtree('model/data/a')",
        "os.rename('model/data/a', 'model/data/z')",
        "write('5'); importlib.reload(model)",
    ],
)
def test_tasks_and_new_pools_raise_after_the_scripts_change_until_the_package_is_sent_again(site, change):
    driver = start(
        site,
        f"""
        {change}
        nested = lambda: tenure.get(tenure.remote(model.both).remote())
        pooled = lambda: tenure.Executor().submit(model.both).result()
        report([run(model.both), run(nested), outcome(pooled)])
        tenure.shutdown(), tenure.send("model.AT_IMPORT", "model.TREE_AT_IMPORT"), tenure.init()
        report([model.both(), run(model.both), run(nested), pooled()])
        """,
    )
    assert driver.read() == ["error"] * 3, driver.output()
    assert "tenure.shutdown() and tenure.init()" in driver.output()
    here, *there = driver.read()
    assert there == [here] * 3, driver.output()


def test_an_import_between_two_changes_raises(site):
    driver = start(
        site,
        """
        write("3")
        from model import late
        write("4")
        report(run(lambda: [model.AT_IMPORT, late.get(), model.factor()]))
        """,
    )
    assert driver.read() == "error" and "model.late.AT_IMPORT" in driver.output()


def test_a_call_that_waits_has_the_data_of_its_submission_or_raises(site):
    driver = start(
        site,
        """
        gate, factor, found = tenure.remote(pause).remote(), tenure.remote(lambda _: model.factor()), []
        for number in "345":
            found.append(factor.remote(gate))
            write(number)
        report(run(model.factor))
        report([outcome(lambda: tenure.get(it)) for it in found])
        """,
    )
    assert driver.read() == "error"
    driver.go_on()
    assert driver.read() == [2, "error", "error"], driver.output()


def test_a_rebuild_has_the_data_of_its_first_run(site):
    site.write("home/job/model/factor.txt", "2")
    site.write("home/job/model/__init__.py", MODEL)
    [node] = site.add_nodes()
    driver = site.start("""
        import model
        large, found = tenure.remote(lambda: bytes([model.factor()]) * 300_000), []
        for number in "34":
            found.append(large.remote())
            tenure.wait(found[-1:])
            (model.HERE / "factor.txt").write_text(number)
        report(run(model.factor))
        pause()
        report([outcome(lambda: tenure.get(it)[0]) for it in found])
        """)
    assert driver.read() == "error"
    node.kill()
    node.start()
    driver.go_on()
    assert driver.read() == [2, "error"], driver.output()


def test_an_edit_from_outside_raises_as_the_scripts_does(site):
    driver = start(
        site,
        """
        os.system("echo 9 > model/data/a/1.csv; touch model/data/new.csv; echo 'raise' > model/late.py")
        write("5")
        read = lambda: (model.HERE / "data/a/1.csv").read_text()
        report([run(read), run(model.tree), run(lambda: __import__("model.late").late.get())])
        """,
    )
    assert driver.read() == ["error"] * 3, driver.output()


def test_a_cached_read_of_a_changed_file_raises(site):
    driver = start(
        site,
        """
        model.cached(), write("5")
        first = run(lambda: model.cached())
        model.cached.cache_clear(), model.cached()
        report([first, run(lambda: model.cached())])
        """,
    )
    assert driver.read() == ["error", "error"], driver.output()


@pytest.mark.parametrize("change", ["touch model/data/new.csv", "rm model/data/a/1.csv"])
def test_the_driver_warns_of_a_file_that_another_process_has_added_or_removed(site, change):
    driver = start(site, f"\n        os.system({change!r}); report(run(model.tree))")
    assert driver.read() == "error"
    assert "has changed" in driver.finish()


@pytest.mark.parametrize(
    "steps",
    [
        pytest.param("import pyarrow; pyarrow.OSFile('model/factor.txt', 'wb').write(b'5')", id="native"),
        pytest.param("model.cached(); write('5')", id="filled_cache"),
        pytest.param("file = open('model/factor.txt', 'w'); file.write('5'); file.flush()", id="still_open"),
        pytest.param(
            "pool = tenure.Executor(); run = lambda it: outcome(pool.submit(it).result); run(int); write('5')",
            id="older_pool",
        ),
    ],
)
def test_a_call_does_not_read_old_data_however_the_script_has_rewritten_it(site, steps):
    assert start(site, f"\n        {steps}; report(run(model.factor))").read() in (5, "error")


@pytest.mark.parametrize("runtime_env", [{}, {"working_dir": "."}])
def test_links_and_the_times_of_folders_are_the_drivers(site, runtime_env):
    site.write(
        "home/job/book/__init__.py",
        """
        import pathlib
        def look():
            data = pathlib.Path(__file__).with_name("data")
            return [[it.name, it.resolve().name, it.stat().st_mtime_ns] for it in sorted(data.iterdir())] + [
                (data / "latest/rate.csv").read_text(), (data / "rate.csv").read_text()
            ]
        """,
    )
    site.write("home/job/book/data/monday/rate.csv", "1")
    data = site.write("home/job/book/data/friday/rate.csv", "5").parent.parent
    (data / "latest").symlink_to("friday")
    (data / "rate.csv").symlink_to(data / "latest/rate.csv")
    site.add_nodes()
    driver = site.start(
        f"tenure.init(runtime_env={runtime_env}); import book; report([book.look(), run(book.look)])"
    )
    here, there = driver.read()
    assert there == here, driver.output()


def test_an_editable_install_that_nothing_has_imported_has_its_entry_points(site):
    site.write("home/project/add_on.py", "def ten(): return 10")
    installed = "driver/site-packages/add_on-1.0.dist-info"
    site.write(f"{installed}/METADATA", "Name: add_on\nVersion: 1.0\n")
    site.write(f"{installed}/entry_points.txt", "[add_ons]\nten = add_on:ten\n")
    site.write(f"{installed}/direct_url.json", '{"url": "file:///nowhere", "dir_info": {"editable": true}}')
    site.add_nodes()
    driver = site.start("""
        from importlib.metadata import entry_points
        sys.path.append(os.path.abspath("../project"))
        report(run(lambda: [it.load()() for it in entry_points(group="add_ons")]))
        """)
    assert driver.read() == [10], driver.output()


def test_a_task_reads_what_another_worker_has_written_in_its_nodes_checkout(site):
    for home in ("home", "node/home"):
        site.write(f"{home}/job/main.py")
        site.write(f"{home}/job/out.txt", home)
    site.add_nodes()
    driver = site.start("""
        here = os.getcwd()
        tenure.Executor().submit(lambda: open(here + "/out.txt", "w").write("own")).result()
        report(run(lambda: open(here + "/out.txt").read()))
        """)
    assert driver.read() == "own", driver.output()


def test_opening_an_old_checkouts_file_for_update_does_not_make_it_an_output(site):
    for home in ("home", "node/home"):
        site.write(f"{home}/job/main.py")
        site.write(f"{home}/job/rate.txt", home)
    site.add_nodes()
    driver = site.start("report(run(lambda here: open(here + '/rate.txt', 'r+').read(), os.getcwd()))")
    assert driver.read() == "error" and "has another checkout there" in driver.output()


def test_a_workers_import_rewrites_a_shared_file_that_the_driver_never_touched(site):
    stale = site.write("shared/of_a_worker.txt", "stale")
    source = f"""
        import os
        FILE = "{stale}" if "TENURE_CODE_FOLDER" in os.environ else "{stale}.driver"
        open(FILE, "w").write("fresh")
        def read(): return open(FILE).read()
        """
    site.write("home/job/model.py", source)
    site.add_nodes()
    assert site.start("import model; report(run(model.read))").read() == "fresh"


def test_a_workers_import_removes_its_own_native_temporary_file(site):
    shared = site.write("shared/kept.txt").parent
    source = f"""
        import _io, os
        _io.FileIO(FILE := "{shared}/" + str(os.getpid()), "w").close()
        os.remove(FILE)
        def look(): return os.listdir("{shared}")
        """
    site.write("home/job/model.py", source)
    site.add_nodes()
    assert site.start("import model; report(run(model.look))").read() == ["kept.txt"]


def test_two_exports_are_two_file_systems():
    def export(kind, source):
        return folders._export_of(f"40 30 0:50 / /mnt rw - {kind} {source} rw")

    assert export("nfs", "files:/risk") == export("nfs4", "files:/risk/") is not None
    assert len({export("nfs", it) for it in ("files:/risk", "files:/home", "mirror:/risk")}) == 3
    assert export("tmpfs", "files:/risk") is None


REMEDIES = {
    "test_a_workers_import_rewrites_a_shared_file_that_the_driver_never_touched": local(
        "model.__import__", "model.FILE"
    ).naming("The caller has imported model"),
    "test_a_workers_import_removes_its_own_native_temporary_file": local("model.FILE"),
}
