"""Values that arrive changed, too large, or not at all."""

import json
import shutil
import subprocess

import pytest

from support.marks import REPRODUCTION
from support.scenes.value_routes import ROUTES
from support.sites import UNSHARE

pytestmark = REPRODUCTION


@pytest.mark.parametrize(
    ("route", "is_masked"),
    [("put", True), ("argument", True), ("result", True), ("argument", False), ("pickle", True)],
    ids=["put", "argument", "result", "control", "pickle-control"],
)
def test_a_polars_list_that_was_set_to_null_does_not_get_its_elements_back(site, route, is_masked):
    """The cancelled order's 300 is back, with no error: the sum is 312 and not 12.

    The frame travels as Arrow arrays, which keep what lies under a null. Polars then takes the column for one
    with no empty list, and explodes it without looking at its nulls. With Polars 1.31 a plain `explode` does so.
    """
    site.add_nodes()
    driver = site.start(f"""
        import polars as pl
        {ROUTES}
        def make():
            fills = [[1, 2], [300] if {is_masked} else None, [4, 5]]
            orders = pl.DataFrame({{"is_live": [True, False, True], "fills": fills}})
            return orders.with_columns(pl.when("is_live").then("fills")) if {is_masked} else orders

        def total(orders):
            return orders.explode("fills", keep_nulls=False)["fills"].sum()

        tenure.init()
        report([total(make()), ROUTES["{route}"](make, total)])
        """)
    assert driver.read() == [12, 12]


@pytest.mark.parametrize("route", ["put", "argument", "result", pytest.param("pickle", id="control")])
def test_a_sorted_polars_column_is_still_known_to_be_sorted(site, route):
    """Its flag is dropped on the way through Arrow, so `arg_max` and `unique` answer otherwise, with no error."""
    site.add_nodes()
    driver = site.start(f"""
        import polars as pl
        {ROUTES}
        def make():
            return pl.DataFrame({{"day": [2, 1, 2, 2], "price": [10, 20, 30, 40]}}).sort("day", maintain_order=True)

        def look(prices):
            return prices["price"][prices["day"].arg_max()]

        tenure.init()
        report([look(make()), ROUTES["{route}"](make, look)])
        """)
    in_one_process, delivered = driver.read()
    assert delivered == in_one_process


FEW_ROWS = {
    "head": "frame.head(10)",
    "filter": "frame.filter(pl.col('id') % 200_000 == 0)",
    "control": "pl.DataFrame(frame.head(10).to_dict(as_series=False))",
}
LARGE_FRAME = """
        import polars as pl
        frame = pl.select(id=pl.int_range(2_000_000)).with_columns(name=pl.format("{} of a long list of names", "id"))
"""


@pytest.mark.parametrize("rows", FEW_ROWS)
def test_ten_rows_of_a_polars_frame_fit_in_a_store_of_40_mb(site, rows):
    """The call raises `ObjectStoreFullError`. The rows take all of their parent's strings along, which is 61 MB.

    Polars's own pickle of them has 1 KB.
    """
    site.add_nodes()
    driver = site.start(f"""
        {LARGE_FRAME}
        tenure.init(object_store_memory=40_000_000)
        report(run(lambda rows: rows.height, {FEW_ROWS[rows]}))
        """)
    assert driver.read() == 10, driver.output()[:500]


@pytest.mark.parametrize("rows", FEW_ROWS)
def test_results_of_ten_polars_rows_each_take_little_room(site, rows):
    """Twenty tasks each return ten rows of one frame. Their results take over 1 GB, and not 20 KB."""
    site.add_nodes()
    driver = site.start(f"""
        {LARGE_FRAME}
        tenure.init()
        whole = tenure.put(frame)
        pick = tenure.remote(lambda frame, _: {FEW_ROWS[rows]})
        picked = [pick.remote(whole, index) for index in range(20)]
        tenure.wait(picked, num_returns=20, timeout=60, fetch_local=False)
        time.sleep(3)
        report(None)
        pause()
        """)
    driver.read()
    nodes = json.loads(site.tenure("status", "--json").stdout)["nodes"]
    stored_mb = sum(node["store_bytes"] + node["disk_bytes"] for node in nodes) // 1_000_000
    assert stored_mb < 300, f"{stored_mb} MB are stored. The frame has 110 MB, and is on two nodes."


@pytest.mark.parametrize("has_pyarrow", [False, True], ids=["lacking", "control"])
def test_a_driver_without_pyarrow_reads_a_polars_result(site, has_pyarrow):
    """`get` raises `ModuleNotFoundError`, since the node has pyarrow. The program itself never uses it."""
    if not has_pyarrow:
        site.write("driver/site-packages/sitecustomize.py", "import sys; sys.modules['pyarrow'] = None")
    site.add_nodes()
    driver = site.start("""
        import polars as pl
        tenure.init()
        made = tenure.remote(lambda: pl.DataFrame({"a": [1, 2, 3]})).remote()
        report(outcome(lambda: tenure.get(made, timeout=60)["a"].sum()))
        """)
    assert driver.read() == 6, driver.output()[:500]


DICTS = {
    "defaultdict": (
        """
        class Book(collections.defaultdict):
            def __init__(self, factory=float):
                super().__init__(factory)
                self.total = 0

            def __setitem__(self, name, amount):
                self.total += amount - self.get(name, 0)
                super().__setitem__(name, amount)

        def make():
            book = Book()
            book["a"] += 5
            book["b"] += 7
            return book

        def look(book):
            return book.total
        """
    ),
    "by-identity": (
        """
        class ByIdentity(dict):
            def __setitem__(self, key, value):
                super().__setitem__(id(key), (key, value))

            def get(self, key, default=None):
                return super().get(id(key), (key, default))[1]

            def items(self):
                return iter(super().values())

        def make():
            trades, amounts = [["a"], ["b"]], ByIdentity()
            amounts[trades[0]], amounts[trades[1]] = 5, 7
            KEPT.append(trades)
            return trades, amounts

        def look(both):
            return sum(both[1].get(trade, 0) for trade in both[0])

        KEPT = []
        """
    ),
}


@pytest.mark.parametrize("route", ["put", "argument", "result", pytest.param("pickle", id="control")])
@pytest.mark.parametrize("kind", DICTS)
def test_a_dict_that_its_own_setitem_keeps_in_order_arrives_in_order(site, kind, route):
    """It gives 0 and not 12, with no error. `pickle` is right.

    Its entries are put back without its `__setitem__`. A `defaultdict` is pickled with no attributes, so it has
    only those that its `__init__` sets. A dict that is keyed by `id` keeps the sender's addresses.
    """
    site.add_nodes()
    driver = site.start(f"""
        import collections
        {ROUTES}
        {DICTS[kind]}
        tenure.init()
        report([look(make()), ROUTES["{route}"](make, look)])
        """)
    assert driver.read() == [12, 12]


@pytest.mark.parametrize(
    "header", [b"amount\r\n", "amount €\n".encode(), b"amount\n"], ids=["crlf", "utf8", "control"]
)
def test_an_open_text_file_is_read_on_from_where_it_was_or_refused(site, header):
    """The task reads 25 or 5 where the file has 125, with no error. `pickle` raises `TypeError`.

    The file becomes a `StringIO`, and its position in bytes is taken for one in characters.
    """
    (site.root / "amounts.csv").write_bytes(header + b"125\n300\n")
    site.add_nodes()
    driver = site.start(f"""
        tenure.init()
        file = open("{site.root}/amounts.csv", encoding="utf-8")
        file.readline()
        try:
            total = tenure.remote(lambda lines: sum(map(int, lines))).remote(file)
        except TypeError:
            report("refused")
        else:
            report(tenure.get(total, timeout=60))
        """)
    assert driver.read() in (425, "refused")


@pytest.mark.parametrize("mode", ["w+", "a+", "w"], ids=["w+", "a+", "control"])
def test_what_a_task_writes_to_an_open_file_is_kept_or_the_file_is_refused(site, mode):
    """The task succeeds, and the file stays empty: it wrote to a `StringIO`. A file opened with "w" is refused."""
    site.add_nodes()
    driver = site.start(f"""
        tenure.init()
        file = open("{site.root}/report.txt", "{mode}")
        try:
            written = tenure.remote(lambda out: print("done", file=out, flush=True)).remote(file)
        except TypeError:
            report("refused")
        else:
            tenure.get(written, timeout=60)
            report(open(file.name).read())
        """)
    assert driver.read() in ("done\n", "refused")


@pytest.mark.parametrize("wrap", ["memoryview", ""], ids=["memoryview", "control"])
def test_a_memoryview_of_floats_arrives_as_floats_or_is_refused(site, wrap):
    """It arrives as 16 bytes, whose sum is 379 and not 4, with no error. `pickle` raises `TypeError`."""
    site.add_nodes()
    driver = site.start(f"""
        import array
        tenure.init()
        try:
            total = tenure.remote(lambda numbers: sum(numbers)).remote({wrap}(array.array("d", [1.5, 2.5, 9]))[:2])
        except TypeError:
            report("refused")
        else:
            report(tenure.get(total, timeout=60))
        """)
    assert driver.read() in (4.0, "refused")


UNLOADABLE = {
    "statsmodels": """
        from statsmodels.tsa.arima.model import ARIMA

        def make():
            return ARIMA(np.arange(40.0) % 7, order=(1, 0, 0)).fit()

        def look(model):
            return round(model.forecast(1)[0], 6)
        """,
    "ctypes": """
        import ctypes

        class Weights:
            def __init__(self, values):
                self.values, self.for_c = values, (ctypes.c_double * len(values)).from_buffer(values)

            def __reduce__(self):
                return Weights, (self.values,)

        def make():
            return Weights(np.arange(4.0))

        def look(weights):
            return sum(weights.for_c)
        """,
}


@pytest.mark.parametrize("route", ["put", "argument", "result", "dask", pytest.param("pickle", id="control")])
@pytest.mark.parametrize("kind", UNLOADABLE)
def test_a_value_that_asks_for_a_writable_buffer_as_it_is_loaded_can_be_read(site, kind, route):
    """It is stored, but no `get` and no task can ever load it: "buffer source array is read-only".

    Its arrays are read-only already while it is unpickled, so there is no moment at which to copy it.
    """
    if kind == "statsmodels":
        pytest.importorskip("statsmodels")
    site.add_nodes()
    driver = site.start(f"""
        import dask, numpy as np, tenure.dask
        {ROUTES}
        ROUTES["dask"] = lambda make, look: dask.delayed(look)(dask.delayed(make)()).compute(scheduler=tenure.dask.get)
        {UNLOADABLE[kind]}
        tenure.init()
        report([look(make()), outcome(lambda: ROUTES["{route}"](make, look))])
        """)
    in_one_process, delivered = driver.read()
    assert delivered == in_one_process, driver.output()[-300:]


READS = {
    "sparse-sum": ("(lambda a: a @ a)(sparse.csr_array([[1, 2], [3, 4]]))", "int(value.sum())", 54),
    "nullable-cumsum": ("pd.Series([1, 2, 3], dtype='Int64')", "int(value.cumsum().iloc[-1])", 6),
}


@pytest.mark.parametrize("is_copied", [False, True], ids=["read", "control"])
@pytest.mark.parametrize("read", READS)
def test_a_call_that_changes_no_value_works_on_a_result(site, read, is_copied):
    """It raises `ValueError`. The library asks for writable arrays, or tidies them up in place."""
    make, look, expected = READS[read]
    site.add_nodes()
    driver = site.start(f"""
        import pandas as pd
        from scipy import sparse
        tenure.init()
        value = tenure.get(tenure.remote(lambda: {make}).remote(), timeout=60)
        value = value.copy() if {is_copied} else value
        report(outcome(lambda: {look}))
        """)
    assert driver.read() == expected, driver.output()[:500]


@pytest.mark.parametrize("size", [64_000, 66_000], ids=["carried", "control"])
def test_a_task_returns_many_small_results_that_together_exceed_2_gib(site, size):
    """Every try ends as `WorkerCrashedError`, which gives no reason. Slightly larger results are delivered.

    Results of up to 64 KiB all travel in the one message that ends the task, and that may have only 2 GiB.
    """
    site.cluster.add_nodes(1, cpus=1, store_bytes=3 << 30)
    site.cluster.wait_for_nodes()
    driver = site.start(f"""
        @tenure.remote(num_returns=35_000, max_retries=1)
        def split():
            for index in range(35_000):
                yield bytes([index % 251]) * {size}

        tenure.init()
        parts = split.remote()
        report(outcome(lambda: tenure.get(parts[-1], timeout=80) == bytes([34_999 % 251]) * {size}))
        """)
    assert driver.read() is True, driver.output()[:500]


NOW_AND_THEN = """
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <errno.h>
    #include <stdlib.h>
    #include <unistd.h>

    ssize_t pread64(int fd, void *data, size_t size, off64_t at) {
        if (access(getenv("FAIL_IF_PRESENT"), F_OK) == 0 && random() % 500 == 0) return errno = EIO, -1;
        return ((__typeof__(pread64) *)dlsym(RTLD_NEXT, "pread64"))(fd, data, size, at);
    }
    """

GETS = {"list": "tenure.get(refs, timeout=60)", "control": "[tenure.get(ref, timeout=60) for ref in refs]"}


@pytest.mark.skipif(not shutil.which("gcc"), reason="it needs gcc")
@pytest.mark.parametrize("get", GETS)
def test_a_long_get_ends_though_one_disk_read_in_500_fails(site, monkeypatch, get):
    """It never ends. One failed read makes `get` drop all that it has loaded, and start again."""
    library, trigger = site.root / "fail.so", site.root / "trigger"
    subprocess.run(["gcc", "-shared", "-fPIC", site.write("fail.c", NOW_AND_THEN), "-o", library], check=True)
    site.add_nodes()
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("FAIL_IF_PRESENT", str(trigger))
    driver = site.start(f"""
        tenure.init(object_store_memory=20_000_000)
        values = [bytes([index % 251]) * 20_000 for index in range(10_000)]
        refs = [tenure.put(value) for value in values]
        open("{trigger}", "w").close()
        report(outcome(lambda: {GETS[get]} == values))
        """)
    assert driver.read(120) is True, driver.output()[:500]


@pytest.mark.parametrize("threads", [16, 1], ids=["together", "control"])
def test_puts_that_are_written_together_outlast_a_device_that_fails_writes_for_four_seconds(site, threads):
    """Some `put`s return though the device has refused their bytes, and those values can never be read.

    Views fill the store, so each value goes straight to the disk, which is a thin volume whose pool is full.
    All writers wait for the device through one open file, which reports an error to only one of them.
    """
    pool, disk = site.write("pool/empty").parent, site.write("disk/empty").parent
    mount = (
        f"mount -t tmpfs -o size=300m pool {pool} && truncate -s 600M {pool}/volume"
        f" && mkfs.ext4 -q -O ^has_journal -E lazy_itable_init=0 {pool}/volume"
        f" && mount -o loop,errors=continue {pool}/volume {disk}"
    )
    if subprocess.run([*UNSHARE, "--mount", "sh", "-c", mount], capture_output=True).returncode:
        pytest.skip("it needs a loop device, mkfs.ext4 and the right to mount")
    site.add_nodes()
    driver = site.start(f"""
        import glob, threading
        from concurrent.futures import ThreadPoolExecutor
        import numpy as np
        if "HAS_DISK" not in os.environ:
            os.environ["HAS_DISK"] = os.environ["TMPDIR"] = "{disk}"
            mount = ["--mount", "sh", "-c", '{mount} && exec "$@"', "sh"]
            os.execvp("unshare", [*{UNSHARE}, *mount, sys.executable, *sys.argv])
        tenure.init(object_store_memory=20_000_000)
        views = [tenure.get(tenure.put(np.zeros(4_900_000, np.uint8))) for _ in range(4)]
        os.system("sync -f {disk}; cat /dev/zero > {pool}/filler")
        mended = threading.Timer(4, os.remove, ["{pool}/filler"])
        mended.start()
        values = [bytes([n + 1]) * 1_000_000 for n in range(32)]
        with ThreadPoolExecutor({threads}) as writers:
            refs = list(writers.map(tenure.put, values))
        mended.join()
        os.system("sync -f {disk}")
        links = (os.path.realpath(link) for link in glob.glob("/proc/self/fd/*"))
        with open(next(link for link in links if link.endswith("tenure.spill"))) as spill:
            os.posix_fadvise(spill.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        report(outcome(lambda: tenure.get(refs, timeout=20) == values))
        """)
    assert driver.read() is True
