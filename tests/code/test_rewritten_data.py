"""A package's data file changes after it was sent. The driver warns, and a task that reads it raises."""

import pytest

MODEL = """
import functools, pathlib, sqlite3
FILE = pathlib.Path(__file__).with_name("factor.txt")
def factor(): return int(FILE.read_text().split()[0])
cached = functools.cache(lambda: factor())
def rate(): return sqlite3.connect(FILE.with_name("model.db")).execute("select * from rates").fetchone()[0]
"""


def start(site, script):
    site.write("home/job/model/factor.txt", "2")
    site.write("home/job/model/__init__.py", MODEL)
    site.add_nodes()
    return site.start(script)


@pytest.mark.parametrize(
    "change",
    ["model.FILE.write_text('5')", "os.system(f'echo 5 > new; mv new {model.FILE}')"],
    ids=["written", "replaced"],
)
@pytest.mark.parametrize(
    "call", ["tenure.get(factor.remote())", "pool.submit(model.factor).result()"], ids=["task", "executor"]
)
def test_a_function_that_was_already_used_warns_of_a_rewrite(site, change, call):
    driver = start(
        site,
        f"""
        import model, os
        factor, pool = tenure.remote(model.factor), tenure.Executor()
        for _ in range(3):
            {call}
        {change}
        report(outcome(lambda: {call}))
        """,
    )
    assert driver.read() == "error" and "This task reads" in driver.output()
    assert "factor.txt has changed" in driver.finish()


@pytest.mark.parametrize("model", ["model", "__import__('model')"], ids=["loaded first", "imported late"])
def test_native_code_does_not_read_the_first_version(site, model):
    driver = start(
        site,
        f"""
        import model, pyarrow
        def read(): return pyarrow.OSFile(str({model}.FILE)).read().decode()
        run(int), model.FILE.write_text("3")
        report([run(read), run(lambda: {model}.FILE.name)])
        """,
    )
    assert driver.read() == ["error", "factor.txt"] and "This task reads" in driver.output()


def test_native_code_in_a_pools_call_does_not_read_the_first_version(site):
    driver = start(
        site,
        """
        import model, pyarrow
        def read(): return pyarrow.OSFile(str(model.FILE)).read().decode()
        with tenure.Executor(1) as pool:
            first = pool.submit(read).result()
            model.FILE.write_text("3")
            report([first, outcome(pool.submit(read).result)])
        """,
    )
    assert driver.read() == ["2", "error"] and "This task reads" in driver.output()


@pytest.mark.parametrize(
    "command",
    ["cat {}/factor.txt", "cd {}; cat fact*"],
    ids=["named", "unnamed"],
)
def test_a_subprocess_does_not_read_the_first_version(site, command):
    driver = start(
        site,
        f"""
        import model
        run(int), model.FILE.write_text("3")
        report(run(lambda: os.popen({command!r}.format(model.FILE.parent)).read()))
        """,
    )
    assert driver.read() == "error"


def test_only_the_tasks_that_read_a_changed_file_raise(site):
    driver = start(
        site,
        """
        import model, shutil, sqlite3
        database = sqlite3.connect(model.FILE.with_name("model.db"))
        database.executescript("create table rates(r); insert into rates values (3); create table results(v)")
        def call(): return [run(it) for it in (model.factor, model.rate, model.FILE.name.upper)]
        found = [call()]
        for i in range(20):
            database.executescript(f"insert into results values ({i})")
            found.append(call())
        model.FILE.write_text("2")
        found.append(call())
        shutil.rmtree(model.FILE.parent)
        report([*found, call()])
        """,
    )
    first, *middle, last = driver.read()
    assert [first, last] == [[2, 3, "FACTOR.TXT"], ["error", "error", "FACTOR.TXT"]], driver.output()
    assert middle == [[2, "error", "FACTOR.TXT"]] * 21
    assert driver.finish().count("has changed since") < 10
