"""No task answers from the lack of a file that only the driver has, and no other task fails for it."""

import contextlib
import sqlite3

import pytest

RATES = """
    import functools, os

    def load():
        return float(open("rate.txt").read()) if os.path.exists("rate.txt") else 0.0

    @functools.cache
    def cached():
        return load()
"""

READS = {
    "each_time": "run(lambda: rates.load()), run(lambda: +rates.load())",
    "cache": "run(lambda: rates.cached()), run(lambda: +rates.cached())",
    "builder": "run(lambda it: it, rate := tenure.per_worker(rates.load)), run(lambda it: +it, rate)",
}


@pytest.mark.parametrize("reads", READS)
def test_a_fallback_that_was_refused_is_not_kept_for_the_next_task(site, reads):
    site.write("home/job/rates.py", RATES)
    site.write("home/job/rate.txt", "5")
    site.add_nodes()
    outcomes = site.start(f"import rates\nreport([{READS[reads]}])").read()
    assert set(outcomes) <= {5.0, "error"}, "a task has used the fallback"


@pytest.mark.parametrize("first", ["float", "rates.load"])
def test_a_call_does_not_fail_for_a_file_that_another_function_missed(site, first):
    site.write("home/job/rates.py", RATES)
    site.write("home/job/rate.txt", "5")
    site.add_nodes()
    driver = site.start(f"""
        import rates

        with tenure.Executor(2) as pool:
            pool.submit({first}).exception()
            report(pool.submit(abs, -1).exception() is None)
    """)
    assert driver.read()


COUNTS = {
    "listdir": ("os", 'len(os.listdir("trades"))'),
    "pandas": ("pandas", 'len(pandas.read_parquet("trades"))'),
    "arrow": ("pyarrow.dataset", 'pyarrow.dataset.dataset("trades").count_rows()'),
    "polars": (
        "polars",
        'len(polars.scan_parquet("trades/*.parquet", schema={"a": polars.Int64}).collect())',
    ),
    "lazy frame": (
        'polars; lazy = polars.scan_parquet("trades/*.parquet", schema={"a": polars.Int64})',
        "len(lazy.head(5).collect())",
    ),
    "native listing": (
        "pyarrow.fs as fs",
        'len(fs.LocalFileSystem().get_file_info(fs.FileSelector("trades")))',
    ),
    "glob of C": (
        "ctypes",
        'int(not ctypes.CDLL(None).glob(b"trades/*.parquet", 0, None, ctypes.create_string_buffer(256)))',
    ),
    "command": ("subprocess", 'len(subprocess.getoutput("ls trades").split())'),
    "sqlite": (
        "sqlite3",
        'len(sqlite3.connect("book.db").execute("select * from sqlite_master").fetchall())',
    ),
}


@pytest.mark.parametrize("library", COUNTS)
def test_a_library_does_not_take_the_drivers_data_for_none(site, library):
    for folder in ("home/job/trades", "node/home/job/trades"):
        (site.root / folder).mkdir(parents=True)
    with contextlib.closing(sqlite3.connect(site.root / "home/job/book.db")) as database:
        database.execute("create table trades (a)")
    site.add_nodes()
    module, count = COUNTS[library]
    driver = site.start(f"""
        import pyarrow.parquet, {module}

        def count():
            return {count}

        pyarrow.parquet.write_table(pyarrow.table({{"a": [1]}}), "trades/eur.parquet")
        report([count(), run(count, timeout=80)])
    """)
    assert driver.read() in ([1, 1], [1, "error"])


OPEN_CASES = {"test_a_library_does_not_take_the_drivers_data_for_none[command]": "callers-8"}


def test_native_code_may_list_its_own_files_beside_the_drivers_data(site):
    for folder in ("home/job/trades", "node/home/job/trades"):
        (site.root / folder).mkdir(parents=True)
    (site.root / "home/job/trades/eur.csv").write_text("a\n1\n")
    site.add_nodes()
    driver = site.start("""
        import os, polars, pyarrow.fs as fs

        def count():
            os.mkdir("own")
            for folder in "own", "trades":
                polars.DataFrame({"a": [1]}).write_parquet(f"{folder}/usd.parquet")
            own = fs.LocalFileSystem().get_file_info(fs.FileSelector("own"))
            return len(own) + len(polars.scan_parquet("trades/*.parquet").collect())

        report(run(count, timeout=80))
    """)
    assert driver.read() == 2
