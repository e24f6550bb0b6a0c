"""The globals, classes and module state that an actor's call sees."""

import pytest

from support import RECLAIM_LIMIT_S

# 3. One thread's late import shows the other threads the values from before the driver's assignments.

LATE_IMPORT = """
    import time
    from concurrent.futures import ThreadPoolExecutor
    import tenure
    import config, report

    tenure.init(num_cpus=2)
    config.RATE = 0.05

    def rates():
        return {time.sleep(0.01) or config.RATE for _ in range(200)}

    def write_report():
        time.sleep(0.5)
        if IS_LATE:
            import report

    class Desk:
        def rates(self):
            return rates()

        def write_report(self):
            write_report()

    def in_an_actor():
        desk = tenure.remote(Desk).options(max_concurrency=2).remote()
        return [desk.rates.remote(), desk.write_report.remote()][0]

    def with_a_thread():
        with ThreadPoolExecutor(1) as pool:
            seen = pool.submit(rates)
            write_report()
            return seen.result()

    def in_a_task():
        return tenure.remote(with_a_thread).remote()

    try:
        seen = tenure.get(WHERE())
    except tenure.exceptions.StateError:
        pass
    else:
        assert seen == {0.05}, f"It saw the rates {seen}."
"""


def read_beside_an_import(script, tmp_path, where, is_late):
    (tmp_path / "config.py").write_text("RATE = 0.01\n")
    (tmp_path / "report.py").write_text("import time\n\ntime.sleep(0.3)  # It is slow to import.\n")
    script(LATE_IMPORT.replace("IS_LATE", str(is_late)).replace("WHERE", where)).succeed()


@pytest.mark.parametrize("where", ["in_an_actor", "in_a_task"])
def test_an_assigned_value_stays_while_another_thread_imports_a_module(script, tmp_path, where):
    read_beside_an_import(script, tmp_path, where, is_late=True)


@pytest.mark.parametrize("where", ["in_an_actor", "in_a_task"])
def test_control_an_assigned_value_stays_with_no_late_import(script, tmp_path, where):
    read_beside_an_import(script, tmp_path, where, is_late=False)


FIRST_IMPORT = """
    import time
    import tenure
    import config

    tenure.init(num_cpus=2)
    config.RATE = 0.05

    @tenure.remote(max_concurrency=THREADS)
    class Desk:
        def rate(self, delay):
            time.sleep(delay)
            import config
            return config.RATE

    for _ in range(60):
        desk = Desk.remote()
        try:
            seen = tenure.get([desk.rate.remote(it / 1000) for it in range(8)])
        except tenure.exceptions.StateError:
            continue
        assert set(seen) == {0.05}, f"It gave the rates {seen}."
"""


def import_in_every_call(script, tmp_path, threads):
    (tmp_path / "config.py").write_text("RATE = 0.01\nNAMES = {it: str(it) for it in range(20_000)}\n")
    script(FIRST_IMPORT.replace("THREADS", str(threads))).succeed()


def test_calls_that_import_a_module_at_once_all_see_its_assigned_value(script, tmp_path):
    import_in_every_call(script, tmp_path, threads=8)


def test_control_calls_that_import_a_module_in_turn_see_its_assigned_value(script, tmp_path):
    import_in_every_call(script, tmp_path, threads=1)


# 4. An argument's class has the attributes and globals of another call.

MODELS = """
    import asyncio, time
    import tenure

    tenure.init(num_cpus=2)
    RATE = 0

    class Model:
        def price(self):
            return 100 + RATE

    class Plain:
        def ask(self, model):
            time.sleep(0.3)
            return model.price()

    class Async:
        async def ask(self, model):
            await asyncio.sleep(0.3)
            return model.price()

    @tenure.remote
    def ask(model):
        return model.price()

    @tenure.remote
    def scenario(method, rate):
        global RATE
        RATE = rate
        return tenure.get(method.remote(Model()))

    def method_of(cls, **options):
        return tenure.remote(cls).options(**options).remote().ask

    def from_tasks(method):
        return [tenure.get(scenario.remote(method, rate)) for rate in (1, 2, 3)]

    def from_the_driver(method):
        global RATE
        refs = []
        for RATE in 1, 2, 3:
            refs.append(method.remote(Model()))
        return tenure.get(refs)

    try:
        prices = CASE
    except tenure.exceptions.StateError:
        pass
    else:
        assert prices == [101, 102, 103], f"The prices were {prices}."
"""


@pytest.mark.parametrize(
    "case",
    [
        "from_tasks(method_of(Plain))",
        "from_the_driver(method_of(Async))",
        "from_the_driver(method_of(Plain, max_concurrency=3))",
    ],
    ids=["callers_are_tasks", "async", "threaded"],
)
def test_an_arguments_methods_have_the_globals_of_its_own_call(script, case):
    script(MODELS.replace("CASE", case)).succeed()


@pytest.mark.parametrize(
    "case", ["from_tasks(ask)", "from_the_driver(method_of(Plain))"], ids=["no_actor", "one_caller_in_turn"]
)
def test_control_an_arguments_methods_have_the_globals_of_its_own_call(script, case):
    script(MODELS.replace("CASE", case)).succeed()


UNCHANGED = """
    import abc, dataclasses, enum, time, typing
    import numpy as np, tenure

    CURVE, NAMES = np.ones(1000), {"a", "b", "c"}

    class Side(enum.Enum):
        BUY = 1

    class Key(typing.NamedTuple):
        side: Side

    class Priced(abc.ABC):
        def price(self): ...

    @dataclasses.dataclass(frozen=True)
    class Trade(Priced):
        key: Key
        made: typing.ClassVar[int] = 0

        def __post_init__(self):
            Trade.made += 1

        def price(self):
            return CURVE[0] + len(NAMES) + SPREADS[self]

    SPREADS = {Trade(Key(Side.BUY)): 1}

    @tenure.remote(max_concurrency=4)
    class Desk:
        def ask(self, trade):
            time.sleep(0.1)
            return trade.price()

    tenure.init(num_cpus=2)
    desk = Desk.remote()
    relay = tenure.remote(lambda desk: tenure.get(desk.ask.remote(Trade(Key(Side.BUY)))))
    refs = [desk.ask.remote(Trade(Key(Side.BUY))) for _ in range(40)] + [relay.remote(desk) for _ in range(8)]
    assert tenure.get(refs) == [5] * 48
"""


def test_calls_that_overlap_share_the_classes_that_have_not_changed(script):
    script(UNCHANGED).succeed()


OWN_KEYS = """
    import abc, tenure

    class Priced(abc.ABC):
        @abc.abstractmethod
        def price(self): ...

    class Trade(Priced):
        def price(self):
            return len(BOOK)

    BOOK = [Trade()]
    tenure.init(num_cpus=1)
    assert tenure.get(tenure.remote(lambda: Trade().price()).remote()) == 1
"""


def test_a_class_with_an_abstract_base_travels_with_a_table_of_its_own_objects(script):
    script(OWN_KEYS).succeed()


ORDERS = """
    import tenure

    class Order:
        made = 0

        def __init__(self):
            Order.made += 1
            self.number = Order.made

    @tenure.remote
    def echo(value):
        return value

    def number_orders(kind):
        first = kind()
        tenure.wait([ref := echo.remote(first)])
        second = kind()
        tenure.get(ref)
        return [first.number, second.number, kind().number]

    @tenure.remote
    class Book:
        def __init__(self, kind):
            self.kind = kind

        def number_orders(self):
            return number_orders(self.kind)

    tenure.init(num_cpus=2)
    numbers = tenure.get(CALL)
    assert numbers == [1, 2, 3], f"The orders have the numbers {numbers}."
"""


def test_an_actors_read_leaves_the_class_of_its_own_call_unchanged(script):
    script(ORDERS.replace("CALL", "Book.remote(Order).number_orders.remote()")).succeed()


def test_control_a_tasks_read_leaves_the_class_of_its_own_call_unchanged(script):
    script(ORDERS.replace("CALL", "tenure.remote(number_orders).remote(Order)")).succeed()


# 19. An actor keeps for good what an argument has brought, though its code keeps nothing.

KEEPING = """
    import os, time
    import psutil, tenure

    tenure.init(num_cpus=2)

    @tenure.remote
    class Desk:
        def ask(self, function):
            return function()

        def pid(self):
            return os.getpid()

    def price():
        return tenure.get(PRICER.pid.remote())

    class Model:
        def __call__(self):
            return price()

    desk, PRICER = Desk.remote(), Desk.remote()
    pid = tenure.get(desk.ask.remote(ARGUMENT))
    del PRICER
    deadline = time.monotonic() + LIMIT
    while psutil.pid_exists(pid):
        assert time.monotonic() < deadline, "The second actor lives, though the program has no handle of it."
        time.sleep(0.2)
""".replace("LIMIT", str(RECLAIM_LIMIT_S + 3))


@pytest.mark.parametrize(
    "argument", ["Model()", "tenure.per_worker(lambda: price)"], ids=["class", "per_worker"]
)
def test_an_actor_lets_go_of_the_handles_that_an_argument_has_brought(script, argument):
    script(KEEPING.replace("ARGUMENT", argument)).succeed()


def test_control_an_actor_lets_go_of_the_handles_that_a_function_has_brought(script):
    script(KEEPING.replace("ARGUMENT", "price")).succeed()


LIMITED = """
    import tenure

    @tenure.remote
    class Desk:
        LIMIT = 5

        def limit(self):
            return OWNER.LIMIT

    tenure.init(num_cpus=1)
    assert tenure.get(Desk.remote().limit.remote()) == 5
"""


def test_a_method_reads_a_class_attribute_by_its_classs_name(script):
    script(LIMITED.replace("OWNER", "Desk")).succeed()


def test_control_a_method_reads_a_class_attribute_by_self(script):
    script(LIMITED.replace("OWNER", "self")).succeed()
