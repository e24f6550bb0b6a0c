"""Programs whose tasks miss what the script has done to its own variables, and other faults of the client."""

import textwrap

import pytest

from support.marks import REPRODUCTION
from support.scenes.notebooks import PRECISION, cases, install_library, run_notebook, run_with

pytestmark = REPRODUCTION


def assert_agrees(driver):
    """The script reports what its tasks have returned, and what one process gives."""
    tasks, here = driver.read()
    assert tasks == here


def start_changing(site, set_up, read, change, rounds=3):
    """The script calls one remote function in each round, and makes the change between them."""
    site.add_nodes()
    return site.start(
        textwrap.dedent(set_up)
        + textwrap.dedent(
            f"""
            def read():
                return {read}

            task, tasks, here = tenure.remote(read), [], []
            for number in range(1, {rounds} + 1):
                tasks.append(outcome(lambda: tenure.get(task.remote(), timeout=60)))
                here.append(outcome(read))
                {change}
            report([tasks, here])
            """
        )
    )


# Changes in place

LOADED = """
    import multiprocessing, pickle
    import numpy as np, pandas as pd

    def saved_and_loaded(value):
        with open("saved.pickle", "wb") as file:
            pickle.dump(value, file, protocol=4)  # The default before Python 3.14.
        with open("saved.pickle", "rb") as file:
            return pickle.load(file)
"""


@cases(
    array=("DATA = saved_and_loaded(np.ones(10_000))", "DATA += 1"),
    frame=("DATA = saved_and_loaded(pd.DataFrame({'size': np.ones(10_000)}))", "DATA.loc[0, 'size'] += 1"),
    from_a_process_pool=(
        "with multiprocessing.get_context('fork').Pool(1) as pool: DATA = pool.apply(np.ones, [10_000])",
        "DATA += 1",
    ),
    control=("DATA = saved_and_loaded(np.ones(10_000)).copy()", "DATA += 1"),
)
def test_task_sees_a_change_in_an_array_that_was_unpickled(site, case):
    """Every task has the numbers of the first call. NumPy makes such an array writable, over the pickle's
    `bytes`, and the caller takes it for read-only memory that need not be read."""
    load, change = case
    assert_agrees(start_changing(site, f"{LOADED}\n    {load}\n", "float(np.asarray(DATA).sum())", change))


@cases(views="", control=".copy()")
def test_task_sees_the_weights_that_the_script_has_read_into_a_model(site, case):
    """Every evaluation has the weights of the first. A view that `get` has returned is known only by its
    address, and after an even number of steps the new weights are where the old ones were."""
    site.add_nodes()
    driver = site.start(
        f"""
        import numpy as np
        from sklearn.linear_model import LinearRegression

        MODEL = LinearRegression()
        MODEL.coef_, MODEL.intercept_ = np.zeros(20_000), 0.0

        @tenure.remote
        def step(weights):
            return weights + 1

        def evaluate():
            return float(MODEL.predict(np.eye(1, 20_000))[0])

        task, tasks, here = tenure.remote(evaluate), [], []
        for number in range(1, 101):
            MODEL.coef_ = tenure.get(step.remote(MODEL.coef_), timeout=60){case}
            if number % 10 == 0:
                tasks.append(tenure.get(task.remote(), timeout=60))
                here.append(evaluate())
        report([tasks, here])
        """
    )
    assert_agrees(driver)


@cases(lambdas="[lambda x: x, lambda x: -x]", instances_of_a_local_class="legs()", control="[abs, round]")
def test_task_sees_a_change_in_a_small_frame_that_has_code_in_its_cells(site, case):
    """Every task has the frame of the first call. It is compared by plain `pickle`, which fails for such a
    cell, and two failures count as equal."""
    set_up = f"""
        import pandas as pd

        def legs():
            class Leg: pass
            return [Leg(), Leg()]

        BOOK = pd.DataFrame({{"size": [1.0, 2.0], "payoff": {case}}})
    """
    assert_agrees(start_changing(site, set_up, "float(BOOK['size'].sum())", "BOOK['size'] *= 2"))


@cases(converted="dict(self.sizes)", control="self.sizes")
def test_task_sees_a_change_in_a_table_that_getstate_converts(site, case):
    """Every task has the table of the first call. Its entries are sent, but the table itself is not in the
    pickle, so the caller does not watch it."""
    set_up = f"""
        import collections

        class Book:
            def __init__(self):
                self.sizes = collections.defaultdict(lambda: 0, dict.fromkeys(range(2000), 1))
            def __getstate__(self):
                return {{"sizes": {case}}}

        BOOK = Book()
    """
    assert_agrees(start_changing(site, set_up, "sum(BOOK.sizes.values())", "BOOK.sizes[0] += 1"))


@cases(
    dict_that_is_replaced=("MODEL.rate", "MODEL.restore({'rate': number})"),
    module_loaded_from_a_file=("settings.RATE", "settings.RATE = number"),
    slot_that_was_unset=("getattr(LIMITS, 'cap', 0)", "LIMITS.cap = number"),
    view_of_a_dict=("len(NAMES)", "PRICES[number] = 1.0"),
    record_of_an_array=("float(ROW['rate'])", "ROW['rate'] = number"),
    class_that_is_replaced=("MODEL.sign", "MODEL.__class__ = Short"),
    control=("MODEL.rate", "MODEL.rate = number"),
)
def test_task_sees_a_change_in_a_small_global(site, case):
    """Every task has the value of the first call, since the caller watches only some parts of each of these."""
    site.write("home/job/desk_settings.py", "RATE = 0")
    set_up = """
        import importlib.util
        import numpy as np

        class Model:
            sign = 1
            def __init__(self): self.rate = 0
            def restore(self, state): self.__dict__ = state

        class Short(Model):
            sign = -1

        class Limits:
            __slots__ = ("cap",)

        spec = importlib.util.spec_from_file_location("settings", "desk_settings.py")
        spec.loader.exec_module(settings := importlib.util.module_from_spec(spec))
        MODEL, LIMITS, PRICES, ROW = Model(), Limits(), {}, np.zeros(1, [("rate", float)])[0]
        NAMES = PRICES.keys()
    """
    assert_agrees(start_changing(site, set_up, *case))


@cases(none="None", control="0")
def test_task_sees_a_global_that_is_defined_after_the_first_call(site, case):
    """Tasks go on raising `NameError`, since an absent variable and one that is `None` look alike."""
    assert_agrees(start_changing(site, "", "LIMIT", f"LIMIT = {case}"))


@cases(unset="pass", control="scale = 1")
def test_task_sees_a_variable_of_its_closure_that_is_set_after_the_first_call(site, case):
    """The second task raises `NameError`, since a cell that was empty at the first call is not watched."""
    site.add_nodes()
    driver = site.start(
        f"""
        def main():
            {case}

            @tenure.remote
            def measure(x, is_scaled):
                return x / scale if is_scaled else x

            scale = tenure.get(measure.remote(4, False), timeout=60)
            report(outcome(lambda: tenure.get(measure.remote(8, True), timeout=60)))

        main()
        """
    )
    assert driver.read() == 2, driver.output()


@cases(attribute="CURVE.unit", control="float(CURVE.sum())")
def test_array_of_the_scripts_class_keeps_its_attributes(site, case):
    """The task has the default unit. Only a module's variable is sent with such an array's attributes."""
    set_up = """
        import numpy as np

        class Curve(np.ndarray):
            def __array_finalize__(self, other):
                self.unit = getattr(other, "unit", "percent")

        CURVE = np.ones(3).view(Curve)
        CURVE.unit = "basis points"
    """
    assert_agrees(start_changing(site, set_up, case, "pass", rounds=1))


# Threads


@cases(beside_the_calls="contextlib.nullcontext()", control="threading.Lock()")
def test_later_calls_see_what_a_thread_assigned_while_the_function_was_sent(site, case):
    """Calls that begin after the thread has ended have an old rate, for as long as nothing else changes. The
    caller notes the values to compare with only after it has pickled them."""
    site.add_nodes()
    driver = site.start(
        f"""
        import contextlib, dataclasses, threading

        @dataclasses.dataclass
        class Trade:
            size: float

        BOOK, RATE, turn = [Trade(1.0) for _ in range(20_000)], 0, {case}

        @tenure.remote
        def price():
            return RATE * len(BOOK)

        def feed():
            global RATE
            for _ in range(3):
                time.sleep(0.005)
                with turn:
                    RATE += 1

        tasks, here = [], []
        for _ in range(20):
            (thread := threading.Thread(target=feed)).start()
            while thread.is_alive():
                with turn:
                    price.remote()
                time.sleep(0.001)
            thread.join()
            tasks.append(tenure.get(price.remote(), timeout=60))
            here.append(RATE * len(BOOK))
        report([tasks, here])
        """
    )
    assert_agrees(driver)


# The methods of a value that was given to `put`


@cases(
    handle_in_a_list="fan_out.remote([book])",
    handle_in_a_global="fan_out_global.remote()",
    control="price.remote(book)",
)
def test_put_value_has_the_scripts_rate_in_a_child_task_too(site, case):
    """Every scenario is priced at the rate of the `put`. The parent has the new one, but only the driver
    knows which variables a value's methods read, so the parent does not pass it on."""
    site.add_nodes()
    driver = site.start(
        f"""
        RATE = 0

        class Trade:
            def value(self):
                return 100 * RATE

        book = tenure.put([Trade()])

        @tenure.remote
        def price(trades):
            return sum(it.value() for it in trades)

        @tenure.remote
        def fan_out(books):
            return sum(tenure.get([price.remote(it) for it in books]))

        @tenure.remote
        def fan_out_global():
            return tenure.get(price.remote(book))

        values = []
        for RATE in (1, 2, 3):
            values.append(tenure.get({case}, timeout=60))
        report(values)
        """
    )
    assert driver.read() == [100, 200, 300]


@cases(
    timestamp=("pd.Timestamp(2030, 1, number)", "SETTING.day"),
    beside_none=("number", "SETTING if CAP is None else CAP"),
    member_of_an_enum=("Scenario(number)", "SETTING.value"),
    tuple=("(number, 'days')", "SETTING[0]"),
    control=("datetime.date(2030, 1, number)", "SETTING.day"),
)
def test_put_value_inside_a_list_has_the_scripts_constants_as_they_are_at_the_call(site, case):
    """Every task has the value that the `put` had, since these kinds of constant are taken for tables."""
    make, read = case
    site.add_nodes()
    driver = site.start(
        f"""
        import datetime, enum
        import pandas as pd

        Scenario = enum.Enum("Scenario", "BASE UP DOWN")

        class Trade:
            def value(self):
                return {read}

        number, CAP = 1, None
        SETTING = {make}
        books, values = [tenure.put(Trade())], []
        price = tenure.remote(lambda books: sum(it.value() for it in tenure.get(books)))
        for number in (1, 2, 3):
            SETTING = {make}
            values.append(tenure.get(price.remote(books), timeout=60))
        report(values)
        """
    )
    assert driver.read() == [1, 2, 3]


@cases(of_the_same_class="book[0]", control="len(book)")
def test_put_value_has_the_scripts_rate_beside_an_earlier_result(site, case):
    """Every scenario is priced at the first rate, though the task's own function reads the new one. The
    result is newer than the `put`, so the class gets its methods, which have the globals of its maker."""
    site.add_nodes()
    driver = site.start(
        f"""
        RATE = 0

        class Trade:
            def value(self):
                return 100 * RATE

        book = tenure.put([Trade(), Trade()])
        largest = tenure.remote(lambda book: {case}).remote(book)

        @tenure.remote
        def price(book, largest):
            return [RATE, book[1].value()]

        values = []
        for RATE in (1, 2, 3):
            values.append(tenure.get(price.remote(book, largest), timeout=60))
        report(values)
        """
    )
    assert driver.read() == [[1, 100], [2, 200], [3, 300]]


@cases(after_the_put="pass", control="RATE = 0")
def test_put_value_sees_a_global_that_the_script_defines_later(site, case):
    """The task raises `NameError`, since the `put` notes only the variables that exist by then."""
    site.add_nodes()
    driver = site.start(
        f"""
        class Trade:
            def value(self):
                return 100 * RATE

        {case}
        trade = tenure.put(Trade())
        RATE = 1
        report(run(lambda it: it.value(), trade))
        """
    )
    assert driver.read() == 100, driver.output()


BOOK = """
    MARKET = {"rate": 0}

    class Trade:
        def value(self):
            return 100 * MARKET["rate"]
"""

SCENARIOS = """
    import tenure

    price, trade, values = tenure.remote(lambda it: it.value()), tenure.put(Trade()), []
    for rate in (1, 2, 3):
        MARKET["rate"] = rate
        values.append(tenure.get(price.remote(trade), timeout=60))
    print(values)
"""


@cases(profiled=["-m", "cProfile", "-o", "profile.out"], control=[])
def test_script_gives_the_same_answers_under_the_profiler(site, case):
    """Every scenario is priced at the rate of the `put`. The script's globals are not those of
    `sys.modules["__main__"]`, so its functions are taken for another task's."""
    site.add_nodes()
    site.write("home/job/job.py", BOOK + SCENARIOS)
    assert run_with(site, *case, "job.py") == [100, 200, 300]


@cases(run="%run -i book.py", control=BOOK)
def test_put_value_follows_a_notebook_that_has_run_its_definitions_from_a_file(site, case):
    site.add_nodes()
    site.write("home/job/book.py", BOOK)
    assert run_notebook(site, case, SCENARIOS) == [100, 200, 300]


def test_put_value_is_refused_after_a_change_to_a_global_of_a_file_that_was_run_apart(site):
    site.add_nodes()
    site.write("home/job/book.py", BOOK)
    with pytest.raises(AssertionError, match=r"StateError.*MARKET.*%run without -i"):
        run_notebook(site, "%run book.py", SCENARIOS)


@cases(after_an_earlier_call="tenure.get(price.remote(Model()), timeout=60)", control="pass")
def test_task_has_a_class_attribute_that_the_script_has_set_back(site, case):
    """The task has the bumped rate, which came with its input. Its function was pickled before the bump and
    is unchanged, so it counts as older than that input."""
    site.add_nodes()
    driver = site.start(
        f"""
        class Model:
            rate = 5

        calibrate = tenure.remote(lambda: Model())
        price = tenure.remote(lambda model: Model.rate)

        {case}
        Model.rate = 6
        bumped = calibrate.remote()
        Model.rate = 5
        report(tenure.get(price.remote(bumped), timeout=60))
        """
    )
    assert driver.read() == 5


@cases(three_bumps=3, control=1)
def test_script_may_bump_a_global_for_a_put_and_set_it_back(site, case):
    """At the third bump the task raises `RuntimeError`, since its function counts as older than the
    value."""
    site.add_nodes()
    driver = site.start(
        textwrap.dedent(BOOK)
        + textwrap.dedent(
            f"""
            price, values = tenure.remote(lambda it: it.value() + MARKET["rate"]), []
            for bump in range(1, {case} + 1):
                MARKET["rate"] = bump
                trade = tenure.put(Trade())
                MARKET["rate"] = 0
                values.append(outcome(lambda: tenure.get(price.remote(trade), timeout=60)))
            report(values)
            """
        )
    )
    assert driver.read() == [0] * case, driver.output()


# What the script assigns in libraries


SEND = "tenure.send('precise.context.digits')"
REFUSAL = r"StateError.*precise\.context\.digits"


def test_task_has_what_a_notebook_has_assigned_in_a_library(site):
    """A notebook has no `__main__.__file__` in which to look for assignments."""
    install_library(site)
    cells = "precise.context.digits = 50", PRECISION
    with pytest.raises(AssertionError, match=REFUSAL):
        run_notebook(site, "import precise, tenure", *cells)
    assert run_notebook(site, "import precise, tenure", SEND, *cells) == [50, 50]


@cases(
    star_import="from precise import *",
    alias="context = precise.context",
    control="from precise import context",
)
def test_task_has_what_the_script_has_assigned_in_a_library(site, case):
    install_library(site)
    script = f"{case}\ncontext.digits = 50\n{PRECISION.strip()}"
    site.write("home/job/job.py", f"import precise, tenure\n{script}")
    with pytest.raises(AssertionError, match=REFUSAL):
        run_with(site, "job.py")
    site.write("home/job/job.py", f"import precise, tenure\n{SEND}\n{script}")
    assert run_with(site, "job.py") == [50, 50]


# Cancelling


@cases(cancelled="tenure.cancel(first)", control="pass")
def test_worker_repeats_a_cache_clear_though_a_task_was_cancelled(site, case):
    """Later tasks have the old quotes. The worker notes the clearing as done before it looks for the cache,
    and the interrupt comes in between."""
    site.add_nodes()
    site.write(
        "home/job/market.py",
        """
        import functools

        @functools.cache
        def quotes(path):
            rate = int(open(path).read())
            return [[rate] for _ in range(1_000_000)]
        """,
    )
    driver = site.start(
        f"""
        import market, pathlib

        path = sys.argv[1] + "/rate"

        @tenure.remote
        def price():
            return market.quotes(path)[0][0]

        tasks = []
        for rate, delay_s in enumerate([0, 0.002, 0.005, 0.01, 0.02, 0.05]):
            pathlib.Path(path).write_text(str(rate))
            market.quotes.cache_clear()
            first = price.remote()
            time.sleep(delay_s)
            {case}
            tasks.append(tenure.get(price.remote(), timeout=60))
        report([tasks, list(range(6))])
        """
    )
    assert_agrees(driver)


@cases(cancelled="future.cancel()", control="pass")
def test_wait_returns_once_a_future_of_a_handle_has_been_cancelled(site, case):
    """`concurrent.futures.wait` and `as_completed` never return without a timeout, though the task has ended.
    Nobody tells the future's waiters that it was cancelled."""
    site.add_nodes()
    driver = site.start(
        f"""
        import concurrent.futures

        handle = tenure.remote(time.sleep).remote(2)
        future = handle.future()
        {case}
        tenure.get(handle, timeout=60)
        report(len(concurrent.futures.wait([future], timeout=15).not_done))
        """
    )
    assert driver.read() == 0


# Memory


@cases(global_of_a_function="total.remote()", control="tenure.remote(len).remote(DATA)")
def test_result_is_freed_when_the_script_drops_the_global_that_had_its_handle(site, case):
    """It is still held after 35 s, and until the function's next call. The function's last pickle keeps the
    handle, though the function no longer refers to it."""
    site.add_nodes()
    driver = site.start(
        f"""
        import gc, pickle

        DATA = tenure.put(bytes(50 << 20))
        name = pickle.dumps(DATA)

        @tenure.remote
        def total():
            return len(tenure.get(DATA))

        def is_freed():
            try:
                tenure.get(pickle.loads(name), timeout=30)
            except tenure.exceptions.ObjectFreedError:
                return True
            return False

        tenure.get({case}, timeout=60)
        del DATA
        gc.collect()
        deadline = time.monotonic() + 35
        while not is_freed() and time.monotonic() < deadline:
            time.sleep(5)
        report(is_freed())
        """
    )
    assert driver.read() is True


# Errors


@cases(spawn="spawn", forkserver="forkserver", control="fork")
@pytest.mark.usefixtures("short_temporary_folder")
def test_process_of_multiprocessing_can_be_a_driver(site, case):
    """Its tasks raise `ModuleNotFoundError` for `__mp_main__`, under which name the script's helpers are sent
    by reference."""
    site.add_nodes()
    driver = site.start(
        f"""
        import multiprocessing

        def discount(amount):
            return amount / 2

        @tenure.remote
        def price(amount):
            return discount(amount)

        def job():
            report(outcome(lambda: tenure.get(price.remote(8), timeout=60)))

        if __name__ == "__main__":
            (process := multiprocessing.get_context("{case}").Process(target=job)).start()
            process.join(80)
        """
    )
    assert driver.read() == 4, driver.output()


@cases(in_the_body="pass", control="DEFAULT_SIZE")
def test_class_that_a_task_defines_may_use_the_scripts_globals(site, case):
    """The task raises `NameError`, since the names in a class's body do not count as globals to send."""
    site.add_nodes()
    driver = site.start(
        f"""
        import dataclasses

        DEFAULT_SIZE = 5

        def size():
            {case}

            @dataclasses.dataclass
            class Row:
                size: int = DEFAULT_SIZE

            return Row().size

        report(run(size))
        """
    )
    assert driver.read() == 5, driver.output()


@cases(from_a_child="tenure.get(tenure.remote(look_up).remote())", control="look_up()")
def test_exception_keeps_what_a_task_added_before_it_raised_it_again(site, case):
    """The attribute and the note are gone, since the child's exception is sent in place of the parent's."""
    site.add_nodes()
    driver = site.start(
        f"""
        def look_up():
            return {{}}["curve"]

        @tenure.remote
        def price(trade):
            try:
                return {case}
            except KeyError as error:
                error.trade = trade
                error.add_note("while pricing")
                raise

        try:
            tenure.get(price.remote(7), timeout=60)
        except KeyError as error:
            report([getattr(error, "trade", None), getattr(error, "__notes__", None)])
        """
    )
    assert driver.read() == [7, ["while pricing"]]


@cases(in_a_group="ExceptionGroup('limits', [Breach('rates', 5)])", control="Breach('rates', 5)")
def test_exception_is_of_its_own_class_though_its_init_takes_other_arguments(site, case):
    """A group with such a member comes back as a bare `TaskError`, which `except* Breach` does not catch."""
    site.add_nodes()
    driver = site.start(
        f"""
        class Breach(Exception):
            def __init__(self, desk, amount):
                super().__init__(f"{{desk}} is over by {{amount}}")

        @tenure.remote
        def check():
            raise {case}

        try:
            tenure.get(check.remote(), timeout=60)
        except* Breach:
            report("caught")
        except* Exception as group:
            report(str(group.exceptions[0]))
        """
    )
    assert driver.read() == "caught"


OPEN_CASES = {
    "test_process_of_multiprocessing_can_be_a_driver[forkserver]": "R49",
    "test_process_of_multiprocessing_can_be_a_driver[spawn]": "R49",
}


EXPECTED_ERRORS = {
    "test_process_of_multiprocessing_can_be_a_driver": "No module named '__mp_main__'",
}
