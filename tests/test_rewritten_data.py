"""A package's data file changes after it was sent. Later calls see the script's own change, and no other."""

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


WRITTEN, REPLACED = "model.FILE.write_text('5')", "os.system(f'echo 5 > new; mv new {model.FILE}')"
TASK, EXECUTOR = "tenure.get(factor.remote())", "pool.submit(model.factor).result()"


@pytest.mark.parametrize(
    ("change", "call", "factor", "warning"),
    [
        pytest.param(WRITTEN, TASK, 5, None, id="task-written"),
        pytest.param(REPLACED, TASK, 2, "factor.txt has changed", id="task-replaced"),
        pytest.param(WRITTEN, EXECUTOR, 2, "has changed since this pool's", id="executor-written"),
        pytest.param(REPLACED, EXECUTOR, 2, "factor.txt has changed", id="executor-replaced"),
    ],
)
def test_a_function_that_was_already_used_sees_a_rewrite_or_warns(site, change, call, factor, warning):
    driver = start(
        site,
        f"""
        import model, os
        factor, pool = tenure.remote(model.factor), tenure.Executor()
        for _ in range(3):
            {call}
        {change}
        report({call})
        """,
    )
    assert driver.read() == factor
    assert warning in driver.finish() if warning else "has changed" not in driver.finish()


def test_tasks_go_on_after_changes_that_do_not_concern_them(site):
    driver = start(
        site,
        """
        import model, shutil, sqlite3
        database = sqlite3.connect(model.FILE.with_name("model.db"))
        database.executescript("create table rates(r); insert into rates values (3); create table results(v)")
        functions = [tenure.remote(it) for it in (model.factor, model.rate)]
        def call(): return tenure.get([it.remote() for it in functions])
        found = [call()]
        for i in range(20):
            database.executescript(f"insert into results values ({i})")
            model.FILE.write_text(f"2 # note {i}")
            found.append(call())
        model.cached()
        model.FILE.write_text("50")
        assert tenure.get(tenure.remote(lambda: model.cached()).remote()) == 2
        shutil.rmtree(model.FILE.parent)
        report([*found, call()])
        """,
    )
    assert driver.read() == [[2, 3]] * 22
    assert driver.finish().count("has changed") < 10
