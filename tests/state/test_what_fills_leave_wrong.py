"""The edges of the rules for caches and classes."""

import textwrap

import pytest


@pytest.fixture
def run(script, tmp_path, monkeypatch):
    """Runs a driver beside a module `lib`. Returns its output, or "refused" after a `StateError`."""
    monkeypatch.chdir(tmp_path)

    def play(source, lib="", cpus=1):
        imports = "import functools, os, random, time\n"
        (tmp_path / "lib.py").write_text(imports + textwrap.dedent(lib))
        start = f"{imports}import tenure, lib\nfrom tenure import get, remote\ntenure.init(num_cpus={cpus})\n"
        program = script(start + textwrap.dedent(source))
        if program.exit_code(80):
            assert "StateError" in program.stderr, program.stderr
            return "refused"
        return program.stdout.strip()

    return play


def case(trigger, control):
    return pytest.mark.parametrize("part", [trigger, control], ids=["trigger", "control"])


@case('os.system("rm -rf out; mkdir out")', 'shutil.rmtree("out", True); os.mkdir("out")')
def test_11_a_repeated_fill_may_not_run_a_command_that_removes_a_file(run, tmp_path, part):
    lib = f"""
        import shutil
        @functools.cache
        def folder(): {part}; return "out"
    """
    run("open(f'{lib.folder()}/base.txt', 'w').close()\nget(remote(lib.folder).remote())", lib)
    assert (tmp_path / "out" / "base.txt").exists()


@pytest.mark.xfail(reason="hedge-11")
def test_a_repeated_fill_may_not_run_a_script_that_removes_a_file(run, tmp_path):
    (tmp_path / "start.sh").write_text("rm -rf out; mkdir out")
    lib = "@functools.cache\ndef folder(): os.system('sh start.sh'); return 'out'"
    run("open(f'{lib.folder()}/base.txt', 'w').close()\nget(remote(lib.folder).remote())", lib)
    assert (tmp_path / "out" / "base.txt").exists()


@case("connection()", "connection.__wrapped__()")
def test_12_a_repeated_fill_may_not_insert_through_an_older_connection(run, part):
    lib = f"""
        import sqlite3
        @functools.cache
        def connection(): return sqlite3.connect("runs.db", isolation_level=None)
        @functools.cache
        def run_id(name): {part}.execute("insert into runs values (?)", [name]); return name
    """
    source = """
        tenure.local("lib.connection")
        lib.connection().execute("create table runs(name)")
        lib.run_id("night")
        tenure.wait([remote(lambda: (lib.connection(), lib.run_id("night"))[1]).remote()])
        print(*lib.connection().execute("select count(*) from runs").fetchone())
    """
    assert run(source, lib) == "1"


@pytest.mark.xfail(reason="hedge-12")
def test_a_repeated_fill_may_not_insert_through_an_older_connection_that_threads_may_share(run):
    lib = """
        import sqlite3
        @functools.cache
        def connection(): return sqlite3.connect("runs.db", isolation_level=None, check_same_thread=False)
        @functools.cache
        def run_id(name): connection().execute("insert into runs values (?)", [name]); return name
    """
    source = """
        tenure.local("lib.connection")
        lib.connection().execute("create table runs(name)")
        lib.run_id("night")
        tenure.wait([remote(lambda: (lib.connection(), lib.run_id("night"))[1]).remote()])
        print(*lib.connection().execute("select count(*) from runs").fetchone())
    """
    assert run(source, lib) == "1"


@case("COUNT", "shift")
def test_13_a_count_that_names_a_file_finds_no_other_tasks_entry(run, part):
    lib = f"""
        import pathlib
        COUNT = 0
        @functools.cache
        def rate(path): return int(pathlib.Path(path).read_text())
        def price(shift):
            global COUNT
            COUNT += 1
            pathlib.Path(path := f"scenario{{{part}}}.txt").write_text(str(shift))
            return rate(path)
    """
    source = "print([get(remote(lib.price).remote(it)) for it in range(3)])"
    assert run(source, lib) in ("[0, 1, 2]", "refused")


@pytest.mark.xfail(reason="hedge-13")
def test_a_count_that_names_a_native_file_finds_no_other_tasks_entry(run):
    pytest.importorskip("pyarrow")
    lib = """
        import pyarrow
        COUNT = 0
        @functools.cache
        def rate(path):
            with open(path) as file: return int(file.read())
        def price(shift):
            global COUNT
            COUNT += 1
            with pyarrow.OSFile(f"scenario{COUNT}.txt", "w") as file: file.write(b"%d" % shift)
            return rate(f"scenario{COUNT}.txt")
    """
    source = "print([get(remote(lib.price).remote(it)) for it in range(3)])"
    assert run(source, lib) in ("[0, 1, 2]", "refused")


@case(299, 0)
def test_14_each_result_in_a_scripts_cache_is_compared(run, part):
    source = f"""
        RATE = 1
        @functools.cache
        def rate(day): return RATE
        for day in range(300): rate(day)
        RATE = 2
        print(get(remote(lambda: rate({part})).remote()))
    """
    assert run(source) in ("1", "refused")


@case("bond", "get(bond)")
def test_15_a_results_method_uses_its_own_class_as_the_script_has_defined_it_again(run, part):
    source = f"""
        class Bond:
            def fee(self): return 1
            def fee_of_the_next(self): return Bond().fee()
        bond = remote(lambda kind: kind()).remote(Bond)
        tenure.wait([bond])
        class Bond:
            def fee(self): return 2
        print(get(remote(lambda it: it.fee_of_the_next()).remote({part})))
    """
    assert run(source) in ("2", "refused")


OPEN_CASES = {
    "test_13_a_count_that_names_a_file_finds_no_other_tasks_entry[trigger]": "hedge-13",
    "test_14_each_result_in_a_scripts_cache_is_compared[trigger]": "hedge-14",
    "test_15_a_results_method_uses_its_own_class_as_the_script_has_defined_it_again[trigger]": "hedge-15",
}
