"""What a function writes through an object that it did not open is not lost, and is not mixed with old values."""

import pytest

START = """
import contextlib, csv, glob, io, logging, sqlite3, zipfile
from pathlib import Path
OUT = Path(RUN + ".out")
class Tee:
    def __init__(self, *files):
        self.files = files
    def write(self, text):
        [it.write(text) for it in self.files]
    def flush(self):
        pass
"""

REPORTS = {
    "printed": ("sys.stdout = open(OUT, 'w', buffering=1)", "print(desk)", "OUT.read_text()"),
    "printed_to_memory": ("sys.stdout = io.StringIO()", "print(desk)", "sys.stdout.getvalue()"),
    "printed_to_a_tee": ("sys.stdout = Tee(open(OUT, 'w', buffering=1))", "print(desk)", "OUT.read_text()"),
    "logged": ("logging.basicConfig(filename=OUT, filemode='w')", "logging.error(desk)", "OUT.read_text()"),
    "list_despite": ("sink = []", "sink.append(desk)", "sink"),
    "dict_despite": ("sink = {}", "sink[desk] = 1", "sink"),
    "csv_despite": (
        "sink = csv.writer(open(OUT, 'w', buffering=1))",
        "sink.writerow(desk)",
        "OUT.read_text()",
    ),
    "zip_despite": ("sink = zipfile.ZipFile(OUT, 'w')", "sink.writestr(desk, '')", "sink.namelist()"),
    "database_local": (
        "sink = sqlite3.connect(''); sink.execute('create table t(desk)'); tenure.local('__main__.sink')",
        "sink.execute('insert into t values(?)', desk)",
        "sink.execute('select * from t').fetchall()",
    ),
}


@pytest.mark.parametrize("report", REPORTS)
def test_a_relaunch_has_the_rows_that_functions_have_added_to_a_report(night, report):
    opening, adding, reading = REPORTS[report]
    night.write(f"""{START}
{opening}
def price(desk):
    {adding}
    return square.remote(2)
init()
tenure.get([tenure.checkpoint(it, price, it) for it in "xy"])
print(repr({reading}), file=sys.__stdout__)
""")
    despite = "__main__.sink" * report.endswith("despite")
    unbroken = night.succeed(DESPITE=despite)
    assert "x" in unbroken and night.succeed(DESPITE=despite) == unbroken


def test_a_function_that_only_adds_to_logs_is_still_skipped(night):
    night.write(f"""{START}
logging.basicConfig(handlers=[logging.FileHandler(OUT), logging.StreamHandler()])
def price():
    logging.error("priced")
    return square.remote(2)
init()
tenure.get(tenure.checkpoint("price", price))
print(OUT.read_text().count("priced"))
""")
    assert [night.succeed(), night.succeed()] == ["1", "1"]


def test_a_native_request_is_not_repeated_for_the_sake_of_a_report(night):
    night.write(f"""{START}
import ctypes
logging.basicConfig(filename=OUT, filemode="w")
def book():
    ctypes.CDLL(None).connect(-1, None, 0)  # It has no socket, so it reaches nothing.
    logging.error("booked")
    print("requested")
    return square.remote(2)
init()
tenure.get(tenure.checkpoint("book", book))
""")
    assert [night.succeed(), night.succeed()] == ["requested", ""]


DOWNLOADS = {
    "closed_by_the_call": ("file = open(OUT, 'w')", "file.write(day); file.close()"),
    "rewound": (
        "file = open(OUT, 'w'); file.write('none yet'); file.flush()",
        "file.seek(0); file.write(day); file.flush()",
    ),
    "csv_writer": ("rows = csv.writer(open(OUT, 'w', buffering=1))", "rows.writerow([day])"),
    "another_name": ("", "Path(f'{OUT}-{day}').write_text(day)"),
}


@pytest.mark.parametrize("download", DOWNLOADS)
def test_a_name_that_has_read_an_earlier_download_is_computed_again(night, download):
    opening, writing = DOWNLOADS[download]
    night.write(f"""{START}
{opening}
def fetch():
    day = os.environ["DAY"]
    {writing}
    return tenure.put(None)
read = tenure.remote(lambda: Path(max(glob.glob(f"{{OUT}}*"))).read_text()[:3])
init()
tenure.checkpoint("fetch", fetch)
print(tenure.get(tenure.checkpoint("read", read.remote)))
""")
    assert [night.succeed(DAY="Mon"), night.succeed(DAY="Tue")] == ["Mon", "Tue"]


def test_a_task_that_is_sent_another_command_line_runs_again(night):
    night.write("""
        def price():
            sys.argv[1:] = [os.environ["DAY"]]
            return tenure.remote(lambda: sys.argv[1]).remote()
        init()
        print(tenure.get(tenure.checkpoint("price", price)), *sys.argv[1:])
    """)
    assert [night.succeed(DAY="Mon"), night.succeed(DAY="Tue")] == ["Mon Mon", "Tue Tue"]
