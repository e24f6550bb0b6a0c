"""Dask's `store` into a target that writes to a database, and keeps statistics of its own."""

import pytest

from support.scenes.one_process_values import check as check

INIT = "num_cpus=1"

COUNTS = {"attribute": "self.rows += len(chunk)", "dict": 'self.counts["rows"] += len(chunk)'}


@pytest.mark.parametrize("count", COUNTS)
def test_a_database_writer_may_count_its_rows(check, count):
    check(f"""
        import sqlite3

        import dask.array

        import tenure.dask

        def run(sql, *values):
            return sqlite3.connect(__file__ + ".db", isolation_level=None).execute(sql, values).fetchall()

        class Writer:
            def __init__(self): self.shape, self.rows, self.counts = (4,), 0, dict(rows=0)
            def __setitem__(self, place, chunk):
                for it in chunk.tolist():
                    run("insert into prices values (?)", it)
                {COUNTS[count]}

        def store():
            try:
                dask.array.arange(4, chunks=2).store(Writer(), lock=False, scheduler=tenure.dask.get)
            except ValueError as error:
                return str(error)
            return run("select sum(price) from prices")[0][0]

        run("create table prices (price)")
        report(6, store)
    """)


OPEN_CASES = {"test_a_database_writer_may_count_its_rows[dict]": "traders-10"}
