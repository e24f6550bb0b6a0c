"""A worker imports a registry's plugins though no task may use them. That must not cost the driver a row."""

import resource

import pytest

REGISTRY = """
    FOLDER = {folder!r}
    PLUGINS = []
    def route(function): PLUGINS.append(function); return function
    def report(): return FOLDER + "/report"
    def work(): return len(PLUGINS)
    """

REGISTERS = {
    "function": "def export(): pass\nregistry.PLUGINS.append(export)",
    "class": "class Export: pass\nregistry.PLUGINS.append(Export)",
    "decorator": "@registry.route\ndef index(): pass",
}

BEGINS = {
    "a joined path": "with pyarrow.OSFile(registry.FOLDER + '/report', 'wb') as it: it.write(b'head ')\ndel it",
    "a computed path": "with pyarrow.OSFile(registry.report(), 'wb') as it: it.write(b'head ')\ndel it",
    "no heading": "pyarrow.OSFile(registry.FOLDER + '/report', 'wb').close()",
    "a command": "subprocess.run('cd $F; : > report', shell=True, env={'F': registry.FOLDER})",
}

ADDS_A_ROW = """
    import registry, plugin
    with open(registry.report(), "a") as file: file.write("row")
    report([run(registry.work), open(registry.report()).read().endswith("row")])
    tenure.local("registry.PLUGINS")
    report([run(registry.work), open(registry.report()).read().endswith("row")])
    """


def counts_writes(folder) -> bool:
    before = resource.getrusage(resource.RUSAGE_THREAD).ru_oublock
    (folder / "probe").write_text("data")
    return resource.getrusage(resource.RUSAGE_THREAD).ru_oublock > before


def start(site, plugin):
    site.write("home/job/registry.py", REGISTRY.format(folder=str(site.root)))
    site.write("home/job/plugin.py", plugin)
    site.add_nodes()
    return site.start(ADDS_A_ROW)


@pytest.mark.parametrize(
    ("registers", "begins"),
    [*(("function", it) for it in BEGINS), ("class", "a joined path"), ("decorator", "a joined path")],
)
def test_a_plugin_that_no_task_uses_does_not_begin_its_report_again(site, registers, begins):
    if begins == "a computed path" and not counts_writes(site.root):
        pytest.skip("the kernel does not count the writes to this file system")
    driver = start(site, f"import pyarrow, registry, subprocess\n{BEGINS[begins]}\n{REGISTERS[registers]}")
    assert driver.read() == ["error", True], driver.output()
    assert 'tenure.local("plugin.__import__")' in driver.output()
    assert driver.read() == [0, True], driver.output()


def test_a_plugin_may_print_and_keep_a_log(site):
    logs = "logging.basicConfig(filename=registry.FOLDER + '/log')\nimport fractions\nlogging.warning('here')"
    driver = start(site, f"import logging, registry\nprint('here', flush=True)\n{logs}\n{REGISTERS['class']}")
    assert driver.read() == [1, True], driver.output()


EMPTIES = {
    "in Python": "open(registry.report(), 'w').close()",
    "with no data": "pyarrow.OSFile(registry.report(), 'wb').close()",
    "on another thread": "import concurrent.futures\n"
    "with concurrent.futures.ThreadPoolExecutor() as it:\n"
    "    it.submit(lambda: pyarrow.OSFile(registry.report(), 'wb').write(b'head '))",
    "beside a file of Python's": "open(registry.FOLDER + '/log', 'a').close()\n"
    "pyarrow.OSFile(registry.report(), 'wb').write(b'head ')",
    "by a move": "import pyarrow.fs\npyarrow.OSFile(registry.report() + '~', 'wb').close()\n"
    "pyarrow.fs.LocalFileSystem().move(registry.report() + '~', registry.report())",
}


@pytest.mark.parametrize("how", EMPTIES)
def test_a_plugin_does_not_empty_a_file_that_nothing_names(site, how):
    driver = start(site, f"import pyarrow, registry\n{EMPTIES[how]}\n{REGISTERS['class']}")
    assert driver.read() == ["error", True], driver.output()
    assert 'tenure.local("plugin.__import__")' in driver.output()
    assert driver.read() == [0, True], driver.output()


def test_a_plugin_does_not_empty_a_file_by_a_call_that_no_library_links_to(site):
    empties = "os.close(ctypes.CDLL(None).creat(registry.report().encode(), 0o644))"
    driver = start(site, f"import ctypes, os, registry\n{empties}\n{REGISTERS['class']}")
    assert driver.read()[1] is True


TRUNCATIONS = {
    "arrow": "pyarrow.OSFile(os.environ['REPORT'], 'wb').close()",
    "ctypes": "ctypes.CDLL(None).truncate(os.environb[b'REPORT'], 0)",
    "syscall": "ctypes.CDLL(None).syscall({'x86_64': 76}.get(os.uname()[4], 45), os.environb[b'REPORT'], 0)",
    "command": "os.system('truncate -s 0 \"$REPORT\"')",
    "script": "os.system('truncate -s 0 $(printenv REPORT)')",
}
OPEN_CASES = {"test_a_module_that_a_task_uses_does_not_empty_a_file_that_nothing_names[script]": "known-6"}


@pytest.mark.parametrize("way", [*TRUNCATIONS, "trade-journal"])
def test_a_module_that_a_task_uses_does_not_empty_a_file_that_nothing_names(script, tmp_path, way):
    way, name = (way, "report") if way in TRUNCATIONS else ("arrow", way)
    (tmp_path / "model.py").write_text(f"import ctypes, os, pyarrow\n{TRUNCATIONS[way]}")
    source = """
        import os, pathlib, tenure, model
        pathlib.Path(os.environ["REPORT"]).write_text("row")
        tenure.init(num_cpus=1)
        try:
            tenure.get(tenure.remote(lambda: model.__name__).remote())
        except tenure.exceptions.StateError as error:
            assert "model.__import__" in str(error)
        """
    script(source, REPORT=str(tmp_path / name)).succeed()
    assert (tmp_path / name).read_text() == "row"


def test_an_import_is_guarded_while_the_tasks_other_threads_replace_their_files(script, tmp_path):
    (tmp_path / "model.py").write_text(
        f"import builtins, os, pyarrow\ngetattr(builtins, 'meanwhile', int)()\n{TRUNCATIONS['arrow']}"
    )
    (tmp_path / "own").write_text("old")
    source = """
        import builtins, os, pathlib, pyarrow, tenure, model
        from concurrent.futures import ThreadPoolExecutor
        pathlib.Path(os.environ["REPORT"]).write_text("row")
        def work(own):
            with ThreadPoolExecutor(1) as pool:
                pool.submit(int).result()
                builtins.meanwhile = lambda: pool.submit(lambda: pyarrow.OSFile(own, "wb").close()).result()
                __import__("mod" + "el".lower())
        tenure.init(num_cpus=1)
        tenure.wait([tenure.remote(work).remote(os.path.dirname(os.environ["REPORT"]) + "/own")])
        """
    script(source, REPORT=str(tmp_path / "report")).succeed()
    assert [(tmp_path / it).read_text() for it in ("report", "own")] == ["row", ""]


SOUND_IMPORTS = {
    "scratch file": "with tempfile.NamedTemporaryFile() as file:\n"
    "        for _ in range(2):\n"
    "            with pyarrow.OSFile(file.name, 'wb') as it: it.write(b'row')",
    "database": "with contextlib.closing(sqlite3.connect(os.environ['BOOK'])) as it:\n"
    "        it.execute('select * from sqlite_master').fetchall()",
}


@pytest.mark.parametrize("work", SOUND_IMPORTS)
def test_a_repeated_import_may_tidy_up_in_native_code(script, tmp_path, work):
    imports = "import contextlib, os, pyarrow, sqlite3, tempfile"
    (tmp_path / "model.py").write_text(f"{imports}\ndef load():\n    {SOUND_IMPORTS[work]}\nload()")
    source = """
        import os, sqlite3, tenure, model
        if not os.fork():  # It leaves a write-ahead log, which the next process to close the database removes.
            book = sqlite3.connect(os.environ["BOOK"])
            book.executescript("pragma journal_mode=wal; create table trades (id)")
            os._exit(0)
        os.wait()
        tenure.init(num_cpus=1)
        print(tenure.get(tenure.remote(lambda: model.__name__).remote()))
        """
    assert script(source, BOOK=str(tmp_path / "book.db")).succeed().strip() == "model"
