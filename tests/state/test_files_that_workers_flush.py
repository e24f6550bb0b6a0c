"""A worker that flushes or closes the files which are left open spoils none, and fails no sound call."""

import gzip
import logging
import os
import resource
import tarfile
import threading
import time
import zlib

import pytest

import tenure
from support.tasks import get


def outcome(handle):
    try:
        return get(handle)
    except tenure.exceptions.TaskError as error:
        return str(error).splitlines()[-1]


@pytest.mark.parametrize("threads", [8, 1], ids=["threads", "control"])
def test_lines_that_an_actor_writes_under_its_lock_stay_in_order(local, tmp_path, threads):
    @tenure.remote(max_concurrency=threads)
    class Journal:
        def __init__(self):
            self.file = open(tmp_path / "journal", "w")  # noqa: SIM115
            self.lock, self.count = threading.Lock(), 0

        def add(self):
            with self.lock:
                for _ in range(200):
                    print(self.count, "x" * 40, file=self.file)
                    self.count += 1

        def close(self):
            self.file.close()

    journal = Journal.remote()
    get([journal.add.remote() for _ in range(3000)])
    get(journal.close.remote())
    lines = (tmp_path / "journal").read_text().splitlines()
    (tmp_path / "journal").unlink()
    misplaced = sum(line != f"{number} {'x' * 40}" for number, line in enumerate(lines))
    assert (len(lines), misplaced) == (600_000, 0)


@pytest.mark.parametrize("ends_meanwhile", [True, False], ids=["overlapping", "control"])
def test_a_call_can_build_a_tuple_while_another_ends(local, trace, tmp_path, ends_meanwhile):
    @tenure.remote(max_concurrency=2)
    class Exporter:
        def rows(self):
            yield from ([it] for it in range(1000))
            trace.note("exporting")
            while not self.is_asked:
                time.sleep(0.001)
            yield from ([it] for it in range(1_000_000))

        def export(self):
            self.is_asked = not ends_meanwhile
            with open(tmp_path / "count", "w") as file:
                print(len(tuple(self.rows())), file=file)

        def load_book(self):
            self.book = [[it] for it in range(1_000_000)]

        def ask(self):
            self.is_asked = True

    exporter = Exporter.remote()
    get(exporter.load_book.remote())
    exported = exporter.export.remote()
    trace.wait_for("exporting")
    if ends_meanwhile:
        get(exporter.ask.remote())
    assert (found := outcome(exported)) is None, found


def record_in_the_driver(script, folder, module, is_imported_by_workers):
    """Tasks only compute. The module's `FILE` is written to by its `record`, which only the driver calls."""
    (folder / "book.py").write_text(f"{module}\ndef price(trade):\n    return trade\n")
    script(f"""
        import tenure
        tenure.init(num_cpus=2)
        if {is_imported_by_workers}:
            import book
            prices = tenure.get([tenure.remote(book.price).remote(it) for it in range(20)])
        else:
            prices = tenure.get([tenure.remote(int).remote(it) for it in range(20)])
            import book
        for price in prices:
            book.record(price)
        tenure.shutdown()
        book.FILE.close()
        """).succeed()


IMPORTS = pytest.mark.parametrize("is_imported", [True, False], ids=["imported", "control"])


@IMPORTS
def test_workers_do_not_spoil_a_compressed_log_that_only_the_driver_writes(script, tmp_path, is_imported):
    log = tmp_path / "audit.gz"
    module = f"import gzip, os\nFILE = gzip.open({str(log)!r}, 'at')\n"
    module += "def record(price):\n    print(price, os.urandom(16_000).hex(), file=FILE)"
    record_in_the_driver(script, tmp_path, module, is_imported)
    try:
        lines = gzip.decompress(log.read_bytes()).count(b"\n")
    except (zlib.error, EOFError, gzip.BadGzipFile) as error:
        lines = error
    assert lines == 20


@IMPORTS
def test_workers_do_not_empty_an_archive_that_only_the_driver_adds_to(script, tmp_path, is_imported):
    with tarfile.open(archive := tmp_path / "prices.tar", "w"):
        pass
    module = f"import tarfile\nFILE = tarfile.open({str(archive)!r}, 'a')\n"
    module += "def record(price):\n    FILE.addfile(tarfile.TarInfo(str(price)))\n    FILE.fileobj.flush()"
    record_in_the_driver(script, tmp_path, module, is_imported)
    with tarfile.open(archive) as written:
        assert len(written.getnames()) == 20


@IMPORTS
def test_workers_do_not_repeat_the_header_of_a_table_that_only_the_driver_writes(
    script, tmp_path, is_imported
):
    table = tmp_path / "prices.csv"
    module = f"FILE = open({str(table)!r}, 'a')\nif not FILE.tell():\n    print('price', file=FILE)\n"
    module += "def record(price):\n    print(price, file=FILE)"
    record_in_the_driver(script, tmp_path, module, is_imported)
    assert table.read_text().split() == ["price", *map(str, range(20))]


@pytest.mark.parametrize("fails_at", [3, None], ids=["retried", "control"])
def test_a_failed_trys_archive_is_not_closed_over_that_of_its_retry(script, tmp_path, fails_at):
    (tmp_path / "report").write_bytes(os.urandom(32_768))
    script(f"""
        import pathlib, tarfile, tenure

        @tenure.remote(retry_exceptions=True)
        def pack(folder):
            is_first = not (folder / "reports.tar").exists()
            archive = tarfile.open(folder / "reports.tar", "w")
            for number in range(10):
                if is_first and number == {fails_at}:
                    raise ConnectionError("the database is busy")
                archive.add(folder / "report", str(number))
            archive.close()

        tenure.init(num_cpus=2)
        tenure.get(pack.remote(pathlib.Path({str(tmp_path)!r})))
        tenure.shutdown()
        """).succeed()
    with tarfile.open(tmp_path / "reports.tar") as written:
        assert len(written.getnames()) == 10


@pytest.mark.parametrize("size", [1 << 30, 0], ids=["full", "control"])
def test_a_log_that_can_take_no_more_fails_no_later_call(local, tmp_path, size):
    @tenure.remote
    class Pricer:
        def __init__(self):
            resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30, 1 << 30))
            self.log = logging.Logger("pricer")
            self.log.addHandler(logging.FileHandler(tmp_path / "log"))

        def warn(self):
            self.log.warning("the curve is stale")  # `logging` reports a failed write, and goes on.

        def price(self):
            return 5

    with open(tmp_path / "log", "w") as log:
        log.truncate(size)
    pricer = Pricer.remote()
    outcome(pricer.warn.remote())
    (tmp_path / "log").unlink()
    assert (found := outcome(pricer.price.remote())) == 5, found


@pytest.mark.parametrize("name", ["lockfile", pytest.param("cache.lock", id="control")])
def test_a_set_up_may_take_a_lock_on_an_empty_file(script, tmp_path, name):
    script(f"""
        import fcntl, tenure

        def warm_cache():
            with open({str(tmp_path / name)!r}, "w") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)

        tenure.init(num_cpus=1)
        tenure.setup(warm_cache)
        tenure.get(tenure.remote(int).remote())
        """).succeed()
