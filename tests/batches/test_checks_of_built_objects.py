"""The check of a per-worker object after each task loses no rows, and does not read what cannot change."""

import contextlib
import sqlite3

import pytest

from support.remedies import local
from tenure._inspection import digests
from tenure._state.surroundings import leftovers


def test_a_per_worker_writer_that_counts_its_rows_keeps_them(script, tmp_path):
    script(f"""
        import os, tenure

        class Writer:
            def __init__(self):
                self.file, self.count = open(f"{tmp_path}/pnl-{{os.getpid()}}", "w", 1), 0

        @tenure.remote
        def write(row, writer):
            print(row, file=writer.file)
            writer.count += 1

        tenure.init(num_cpus=1)
        writer = tenure.per_worker(Writer)
        for row in range(3):
            tenure.get(write.remote(row, writer))
        """).succeed()
    assert sorted(row for it in tmp_path.glob("pnl-*") for row in it.read_text().split()) == ["0", "1", "2"]


BUILDERS = {
    "a database": """
        database = sqlite3.connect(f"pnl-{os.getpid()}.db", isolation_level=None)
        database.executescript("drop table if exists pnl; create table pnl (row)")
        write = lambda row: database.execute("insert into pnl values (?)", [row])
        """,
    "a file": """
        write = functools.partial(print, file=open(f"pnl-{os.getpid()}.txt", "w", 1))
        """,
    "a log": """
        logging.getLogger("pnl").addHandler(logging.FileHandler("pnl.txt"))
        write = lambda row: logging.getLogger("pnl").error(row)
        """,
    "a seed": """
        random.seed(os.getpid())
        write = lambda row: os.close(os.open(f"{random.random()}.draw", os.O_CREAT))
        """,
}


@pytest.mark.parametrize("cause", ["a change", "another function"])
@pytest.mark.parametrize("case", BUILDERS)
def test_a_second_build_does_not_undo_or_repeat_what_the_first_has_done(script, tmp_path, case, cause):
    script(f"""
    import functools, logging, os, random, sqlite3
    os.chdir("{tmp_path}")
    import tenure
    CURVES = {{}}

    def build():
        CURVES["EUR"] = 2
        {BUILDERS[case]}
        return [write]

    def add(row, writer):
        writer[0](row)
        writer += [row] * {cause == "a change"}

    tenure.init(num_cpus=1)
    writer, task = tenure.per_worker(build), tenure.remote(add)
    for row in range(3):
        tenure.get(task.remote(row, writer))
        if {cause == "another function"}:
            task = tenure.remote(lambda *args, _=row: add(*args))
    """).succeed()
    rows = [row for it in tmp_path.glob("pnl*.txt") for row in it.read_text().split()]
    for path in tmp_path.glob("pnl*.db"):
        with contextlib.closing(sqlite3.connect(path)) as database:
            rows += database.execute("select row from pnl")
    rows += tmp_path.glob("*.draw")
    assert len(rows) == len(set(rows)) == 3, rows


@pytest.mark.parametrize(("library", "make"), [("pyarrow", "table"), ("polars", "DataFrame")])
def test_a_table_is_not_read_again_after_a_task(monkeypatch, library, make):
    table = getattr(pytest.importorskip(library), make)({"pnl": [1.0, 2.0]})
    watched = leftovers.region_of_object("build", [table]).ledger
    assert not watched.changes() and not watched.changes()  # The quick form of the check begins after these.
    read, reads = digests.contents.Contents.of_node, []
    monkeypatch.setattr(
        digests.contents.Contents, "of_node", lambda *it, **at: reads.append(1) or read(*it, **at)
    )
    assert not watched.changes()
    assert not reads


@pytest.mark.parametrize(
    "change",
    [
        "table[0, 'pnl'] = 5",
        "table[0, 'desk'] = 'fx'",
        "table[1, 'pnl'] = None",
        "table.extend(table.clone())",
        "table.columns = ['a', 'b']",
        "model.alpha = 0.5",
        "model.estimators_[1, 0].tree_.value[0] = 5",
        "model.estimators_[1, 0].max_depth = 9",
        "model.train_score_[0] = 5",
        "model.fit([[0], [1]], [5, 7])",
    ],
)
def test_the_quick_check_of_a_table_or_a_model_sees_each_change(change):
    ensemble, polars = pytest.importorskip("sklearn.ensemble"), pytest.importorskip("polars")
    values = {
        "table": polars.DataFrame({"pnl": [1.0, 2.0], "desk": ["rates", "rates"]}),
        "model": ensemble.GradientBoostingRegressor(n_estimators=3).fit([[0], [1]], [0, 1]),
    }
    ledger = leftovers.region_of_object("build", values).ledger
    for _ in range(4):
        values["model"].predict([[0]]), values["table"].sum()
        assert not ledger.changes()
    exec(change, dict(values))
    assert ledger.changes()


REMEDIES = {
    **{
        f"test_a_second_build_does_not_undo_or_repeat_what_the_first_has_done[a seed-{cause}]": local(
            "random"
        )
        for cause in ("a change", "another function")
    },
}
