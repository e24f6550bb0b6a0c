"""A watch over variables sees each change, and neither stalls a program nor restarts its tasks' state."""

import pytest

from support.marks import REPRODUCTION
from support.remedies import edit, local

pytestmark = REPRODUCTION

BOOK = """
    import collections, numpy
    PRICES = numpy.zeros({prices})
    class Trade:
        def __init__(self, book): self.book, self.size = book, 1
    class Cells(numpy.ndarray): pass
    class Book:
        def __init__(self):
            trades = [Trade(self) for _ in range(2000)]
            self.first, self.trades = [trades[0]], {trades}
    BOOK = Book()
    """

BOOKS = {
    "a_deque": (50 << 20, "collections.deque(trades)"),
    "a_defaultdict": (50 << 20, "collections.defaultdict(list, enumerate(trades))"),
    "an_array_of_its_own_class": (50 << 20, "numpy.array(trades).view(Cells)"),
    "control_a_list": (50 << 20, "trades"),
    "control_few_prices": (50, "collections.deque(trades)"),
}

TIMED_IMPORT = """
    import os, signal, time
    def import_within(name, cpu_s):
        signal.signal(signal.SIGVTALRM, lambda *_: (report("too slow"), os._exit(0)))
        signal.setitimer(signal.ITIMER_VIRTUAL, cpu_s)
        start_s = time.process_time()
        __import__(name)
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
        return time.process_time() - start_s
    """


@pytest.mark.parametrize("name", BOOKS)
def test_a_module_with_much_data_has_trades_that_know_their_book_in(site, name):
    prices, trades = BOOKS[name]
    site.add_nodes(1, cpus=1)
    site.write("home/job/book.py", BOOK.format(prices=prices, trades=trades))
    program = """
    import numpy
    import_within("book", 15)
    import book
    sizes = [run(lambda: book.BOOK.first[0].size)]
    book.BOOK.first[0].size = 2
    report([*sizes, run(lambda: book.BOOK.first[0].size)])
    """
    assert site.start(TIMED_IMPORT + program).read(180) == [1, 2]


LOADERS = {
    "an_object": """
        class Model:
            table = None
            def load(self):
                if self.table is None: self.table = numpy.ones(10 << 20)
                return self.table
        MODEL = Model()
        def read(index): return MODEL.load()[index]
        """,
    "control_a_global": """
        TABLE = None
        def read(index):
            global TABLE
            if TABLE is None: TABLE = numpy.ones(10 << 20)
            return TABLE[index]
        """,
}


@pytest.mark.parametrize("name", LOADERS)
def test_calls_of_a_child_do_not_read_a_table_that_its_parent_has_loaded_into(site, name):
    site.add_nodes(1, cpus=2)
    site.write("home/job/model.py", "\n        import numpy" + LOADERS[name])
    program = """
        import model, numpy, time
        child = tenure.remote(lambda index: model.read(index))
        def cpu_s_of(work):
            start_s = time.thread_time()
            work()
            return time.thread_time() - start_s
        def parent():
            model.read(0), tenure.get([child.remote(0), child.remote(0)])
            calls_s = cpu_s_of(lambda: [child.remote(index) for index in range(100)])
            return calls_s / cpu_s_of(numpy.ones(10 << 20).sum)
        report(run(parent))
        """
    readings = site.start(program).read(180)
    assert readings < 20


WRITES = {
    "a_native_write_to_another_view": "ctypes.c_double.from_address(other.ctypes.data).value = 2",
    "control_a_read_of_another_view": "other.sum()",
}


@pytest.mark.parametrize("name", WRITES)
def test_a_function_that_mentions_a_view_keeps_its_state_after(site, name):
    site.add_nodes(1, cpus=1)
    program = f"""
        import ctypes, numpy
        VIEW, other = (tenure.get(tenure.put(numpy.full(500_000, it))) for it in (0.0, 1.0))
        CALLS = []
        tenure.local("__main__.CALLS")
        task = tenure.remote(lambda: CALLS.append(VIEW[0]) or len(CALLS))
        first = tenure.get(task.remote(), timeout=60)
        {WRITES[name]}
        report([first, tenure.get(task.remote(), timeout=60)])
        """
    assert site.start(program).read(180) == [1, 2]


CHANGES = {
    "an_attribute_of_a_function_under_singledispatch": (
        "X = functools.singledispatch(lambda it: it); X.rate = 1",
        "X.rate = 2",
    ),
    "control_an_attribute_of_a_function": ("X = lambda it: it; X.rate = 1", "X.rate = 2"),
}


@pytest.mark.parametrize("name", CHANGES)
def test_a_task_sees_a_change_to(site, name):
    set_up, change = CHANGES[name]
    site.add_nodes(1, cpus=1)
    program = f"""
        import functools
        {set_up}
        task = tenure.remote(lambda: X.rate)
        first = tenure.get(task.remote(), timeout=60)
        {change}
        report([first, tenure.get(task.remote(), timeout=60)])
        """
    assert site.start(program).read(180) == [1, 2]


OPEN_CASES = {
    "test_a_function_that_mentions_a_view_keeps_its_state_after[a_native_write_to_another_view]": "R38",
}


LOADED = "test_calls_of_a_child_do_not_read_a_table_that_its_parent_has_loaded_into"
REMEDIES = {
    "test_a_module_with_much_data_has_trades_that_know_their_book_in": edit(
        "book.BOOK.first[0].size = 2",
        "tenure.setup(lambda: setattr(book.BOOK.first[0], 'size', 2))",
        names="book.BOOK",
    ),
    f"{LOADED}[an_object]": local("model.MODEL"),
    f"{LOADED}[control_a_global]": local("model.TABLE"),
}
