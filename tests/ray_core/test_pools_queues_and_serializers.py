"""`Pool`, `Queue`, `ActorPool`, serializers and async tasks, as Ray's users use them.

Each test asserts the right behaviour, and has a control that leaves its trigger out.
"""

import subprocess
import textwrap

import pytest

PRELUDE = """
import asyncio, multiprocessing, os, pathlib, queue, sys, threading, time
import tenure
from tenure.util import ActorPool, deregister_serializer, register_serializer
from tenure.util.multiprocessing import Pool
from tenure.util.queue import Queue

HERE = pathlib.Path(__file__).parent

def start(cpus=2):
    tenure.init(num_cpus=cpus, object_store_memory=200 * 2**20)

def pool_of(size):
    if KIND == "standard":
        return multiprocessing.get_context("fork").Pool(size)
    start()
    return Pool(size)
"""


@pytest.fixture
def run(script):
    """Runs a script with these variables, and returns what it has printed."""

    def run(source, within_s=60, **variables):
        settings = "".join(f"{name} = {value!r}\n" for name, value in variables.items())
        program = script(PRELUDE + settings + textwrap.dedent(source))
        try:
            return program.succeed(within_s).strip()
        except subprocess.TimeoutExpired as expiry:
            raise AssertionError(
                f"The script is still running after {within_s} s. {program.output[-1500:]}"
            ) from expiry

    return run


# reports-1: imap reads a list of built-in values long after the call

SHOCKED_ROWS = """
    import decimal
    rows = [{"spot": decimal.Decimal(10) if IS_OBJECT else 10} for _ in range(80)]
    with pool_of(2) as pool:
        base = pool.imap(lambda row: int(row["spot"]), rows)
        if CHANGE == "shock":
            for row in rows:
                row["spot"] += 1
        else:
            del rows[:]
        print(sum(base))
"""


@pytest.mark.parametrize("change", ["shock", "empty"])
def test_imap_has_a_list_of_built_in_values_as_it_was_at_the_call(run, change):
    assert run(SHOCKED_ROWS, KIND="tenure", IS_OBJECT=False, CHANGE=change) == "800"


@pytest.mark.parametrize("change", ["shock", "empty"])
def test_control_imap_has_a_list_of_other_objects_as_it_was_at_the_call(run, change):
    assert run(SHOCKED_ROWS, KIND="tenure", IS_OBJECT=True, CHANGE=change) == "800"


# reports-2: one error cancels the rest of a map

STATEMENTS = """
    (folder := HERE / "statements").mkdir()

    def write(client, month):
        if client == 0:
            raise KeyError("no address")
        time.sleep(0.02)
        (folder / f"{client}-{month}").touch()

    pool = pool_of(2)
    outcome = pool.starmap_async(write, [(it, "May") for it in range(101)], chunksize=1 if IS_SINGLE else None)
    pool.close()
    pool.join()
    print(outcome.successful(), len(list(folder.iterdir())))
"""
SOUND_ITEMS = [(True, "False 100"), (False, "False 88")]
"""The failed item's own chunk ends with it in either pool, and the default chunk has 13 items."""


@pytest.mark.parametrize(("is_single", "expected"), SOUND_ITEMS)
def test_a_map_runs_its_other_chunks_after_one_has_raised(run, is_single, expected):
    assert run(STATEMENTS, KIND="tenure", IS_SINGLE=is_single) == expected


@pytest.mark.parametrize(("is_single", "expected"), SOUND_ITEMS)
def test_control_the_standard_map_runs_its_other_chunks(run, is_single, expected):
    assert run(STATEMENTS, KIND="standard", IS_SINGLE=is_single) == expected


# reports-3 and reports-4: a result leaves with another serializer than its caller has registered

PRICE = """
    class Price:
        "Its pickle lacks the amount, as that of a wrapper of native memory may."

        def __init__(self, amount):
            self.amount = amount

        def __reduce__(self):
            return Price, (0,)

    def register(digits):
        register_serializer(Price, serializer=lambda it: round(it.amount, digits), deserializer=Price)
"""
LEFT_BY_A_TASK = """
    @tenure.remote(**OPTIONS)
    def summarise():
        register(0)
        if TIDIES_UP:
            deregister_serializer(Price)

    start(cpus=1)
    register(6)
    tenure.get(summarise.remote())
    print(tenure.get(tenure.remote(lambda amount: Price(amount)).remote(99.875)).amount)
"""


@pytest.mark.parametrize("tidies_up", [False, True])
def test_a_tasks_serializers_do_not_reach_later_tasks(run, tidies_up):
    assert run(PRICE + LEFT_BY_A_TASK, TIDIES_UP=tidies_up, OPTIONS={}) == "99.875"


@pytest.mark.parametrize("tidies_up", [False, True])
def test_control_a_tasks_serializers_end_with_its_worker(run, tidies_up):
    assert run(PRICE + LEFT_BY_A_TASK, TIDIES_UP=tidies_up, OPTIONS={"max_calls": 1}) == "99.875"


OLDER_ACTOR = """
    @tenure.remote
    class Broker:
        def echo(self, price):
            return price.amount, price

    start()
    if IS_REGISTERED_FIRST:
        register(6)
    broker = Broker.remote()
    register(6)
    try:
        amount, price = tenure.get(broker.echo.remote(Price(12.5)))
        print(amount, price.amount)
    except tenure.exceptions.StateError:
        print("refused")
"""


def test_an_older_actor_uses_a_serializer_or_refuses_the_call(run):
    assert run(PRICE + OLDER_ACTOR, IS_REGISTERED_FIRST=False) in ("12.5 12.5", "refused")


def test_control_a_newer_actor_uses_a_serializer(run):
    assert run(PRICE + OLDER_ACTOR, IS_REGISTERED_FIRST=True) == "12.5 12.5"


# reports-5 and reports-9: the threads on which a pool's callbacks run

MERGES = """
    totals = {"count": 0}

    def merge(values):
        count = totals["count"]
        time.sleep(0.02)  # A write to a file or a log lets other threads run too.
        totals["count"] = count + len(values)

    pool = pool_of(2)
    for book in range(25):
        pool.starmap_async(pow, [(book, 2), (book, 3)], callback=merge)
    pool.close()
    pool.join()
    print(totals["count"])
"""


def test_the_callbacks_of_maps_run_one_at_a_time(run):
    assert run(MERGES, KIND="tenure") == "50"


def test_control_the_standard_pools_callbacks_run_one_at_a_time(run):
    assert run(MERGES, KIND="standard") == "50"


IN_FLIGHT = """
    pool, in_flight, guard = pool_of(2), {}, threading.Lock()

    def settle(_):
        with guard:
            print(len(in_flight))

    with guard:
        in_flight["rows"] = pool.apply_async(list, [(it for it in "ab")], error_callback=settle)
    pool.close()
    pool.join()
"""


def test_a_call_that_cannot_be_pickled_does_not_call_back_in_the_submitting_thread(run):
    assert run(IN_FLIGHT, 20, KIND="tenure") == "1"


def test_control_the_standard_pool_does_not_call_back_in_the_submitting_thread(run):
    assert run(IN_FLIGHT, 20, KIND="standard") == "1"


# reports-6: an item that cannot be loaded stays at the head of its queue

ATTACHMENTS = """
    class Attachment:
        def __init__(self, path):
            self.path, self.text = path, path.read_text()

        def __reduce__(self):
            return Attachment, (self.path,)

    start()
    outbox, sent = Queue(), []
    for name in "abcde":
        (HERE / name).write_text(name)
        outbox.put(Attachment(HERE / name))
    if IS_REMOVED:
        (HERE / "b").unlink()
    for _ in range(50):
        try:
            sent.append(outbox.get_nowait().text)
        except FileNotFoundError:
            pass  # A consumer logs a bad item, and goes on.
        except queue.Empty:
            break
    print("".join(sent), outbox.qsize())
"""


def test_a_queue_goes_on_after_an_item_that_cannot_be_loaded(run):
    assert run(ATTACHMENTS, IS_REMOVED=True) == "acde 0"


def test_control_a_queue_whose_items_can_be_loaded(run):
    assert run(ATTACHMENTS, IS_REMOVED=False) == "abcde 0"


# reports-7: each step of an async generator is another task of asyncio

SUBSCRIPTIONS = """
    class Feeds:
        async def sample(self):
            "It yields quotes for half a second."
            try:
                async with asyncio.timeout(0.5):
                    while True:
                        yield "quote"
                        await asyncio.sleep(0.1)
            except TimeoutError:
                yield "ended"

        async def merge(self):
            "It yields what its poller finds, until that fails."
            found = asyncio.Queue()

            async def poller():
                found.put_nowait("quote")
                await asyncio.sleep(0.2)
                raise PermissionError

            try:
                async with asyncio.TaskGroup() as group:
                    group.create_task(poller())
                    while True:
                        yield await found.get()
            except* PermissionError:
                pass
            yield "ended"

    start()
    if IS_ACTOR:
        feeds = tenure.remote(Feeds).remote()
        stream = getattr(feeds, METHOD).remote()
    else:
        stream = tenure.remote(getattr(Feeds, METHOD)).remote(None)
    print([tenure.get(it) for it in stream][-1])
"""


@pytest.mark.parametrize("method", ["sample", "merge"])
def test_a_time_limit_or_a_group_spans_the_yields_of_an_async_task(run, method):
    assert run(SUBSCRIPTIONS, 20, IS_ACTOR=False, METHOD=method) == "ended"


@pytest.mark.parametrize("method", ["sample", "merge"])
def test_control_a_time_limit_or_a_group_spans_the_yields_of_an_actors_method(run, method):
    assert run(SUBSCRIPTIONS, 20, IS_ACTOR=True, METHOD=method) == "ended"


# reports-8: a dead actor gets nearly all of a pool's work

PRICERS = """
    @tenure.remote(**OPTIONS)
    class Pricer:
        def price(self, trade):
            if trade == 5:
                os._exit(1)
            time.sleep(0.05)
            return trade

    start()
    pricers = [Pricer.remote() for _ in range(3)]
    tenure.get([it.price.remote(0) for it in pricers])
    pool, failures = ActorPool(pricers), 0
    for trade in range(60):
        pool.submit(lambda pricer, it: pricer.price.remote(it), trade)
    while pool.has_next():
        try:
            getattr(pool, METHOD)()
        except tenure.exceptions.RayActorError:
            failures += 1
    print(failures)
"""


@pytest.mark.parametrize("method", ["get_next", "get_next_unordered"])
def test_a_pool_gives_no_more_calls_to_an_actor_that_has_died(run, method):
    assert run(PRICERS, METHOD=method, OPTIONS={"max_restarts": 0}) == "1"


def test_control_a_pool_whose_actor_restarts(run):
    assert run(PRICERS, METHOD="get_next_unordered", OPTIONS={"max_restarts": 1}) == "1"


# reports-10: the exit waits for a pool's calls

GIVES_UP = """
    pool = pool_of(2)
    try:
        pool.map_async(time.sleep, [0, 3600]).get(timeout=3)
    except multiprocessing.TimeoutError:
        print("gave up")
"""


def test_a_script_ends_though_its_open_pool_has_a_stuck_call(run):
    assert run(GIVES_UP, 25, KIND="tenure") == "gave up"


def test_control_a_script_ends_though_its_standard_pool_has_a_stuck_call(run):
    assert run(GIVES_UP, 25, KIND="standard") == "gave up"


# reports-11: a module that starts the session cannot be imported by workers

LIBRARY = """
import ray

if not ray.is_initialized():
    ray.init(num_cpus=1)

@ray.remote
def spread(bid, ask):
    return ask - bid
"""
USES_LIBRARY = """
    tenure.stand_in_for_ray()
    if IS_STARTED_FIRST:
        start()
    import spreads
    print(tenure.get(spreads.spread.remote(98, 101)))
"""


def test_a_module_may_start_the_session_as_it_is_imported(run, tmp_path):
    (tmp_path / "spreads.py").write_text(LIBRARY)
    assert run(USES_LIBRARY, IS_STARTED_FIRST=False) == "3"


def test_control_a_module_finds_the_session_started(run, tmp_path):
    (tmp_path / "spreads.py").write_text(LIBRARY)
    assert run(USES_LIBRARY, IS_STARTED_FIRST=True) == "3"


# reports-12: %autoreload patches a method that is on its file's second line

NOTEBOOK = """
    os.environ["IPYTHONDIR"] = str(HERE)
    from IPython.core.interactiveshell import InteractiveShell
    shell = InteractiveShell.instance(user_ns={"tenure": tenure})

    def cell(code):
        shell.run_cell(code).raise_error()

    def save(days):
        text = f"class Year:\\n    def __init__(self):\\n        self.days = {days}\\n"
        (file := HERE / "calendars.py").write_text(TOP + text)
        os.utime(file, (0, time.time() + (days == 365) * 5))

    save(360)
    start()
    cell("%load_ext autoreload\\n%autoreload 2")
    cell("import calendars; days = tenure.remote(lambda: calendars.Year().days)")
    cell("print(tenure.get(days.remote()))")
    save(365)
    cell("print(tenure.get(days.remote()))")
"""


def test_tasks_follow_autoreload_of_a_class_that_begins_its_file(run):
    assert run(NOTEBOOK, TOP="").split() == ["360", "365"]


def test_control_tasks_follow_autoreload_of_a_class_below_an_import(run):
    assert run(NOTEBOOK, TOP="import math\n").split() == ["360", "365"]


# reports-13 and reports-14: two places that do not ask for a serializer

RATES = """
import QuantLib

FUNDING = QuantLib.InterestRate(0.25, QuantLib.Actual360(), QuantLib.Simple, QuantLib.Annual)

def rate():
    return FUNDING.rate()
"""
SENT_RATE = """
    import QuantLib

    def load(rate):
        return QuantLib.InterestRate(rate, QuantLib.Actual360(), QuantLib.Simple, QuantLib.Annual)

    start()
    register_serializer(QuantLib.InterestRate, serializer=lambda it: it.rate(), deserializer=load)
    if IS_IN_A_MODULE:
        import funding
        tenure.send("funding.FUNDING")
        funding.FUNDING, rate = load(0.5), funding.rate
    else:
        FUNDING = load(0.5)
        rate = lambda: FUNDING.rate()
    print(tenure.get(tenure.remote(rate).remote()))
"""


def test_a_modules_variable_can_be_sent_with_a_serializer(run, tmp_path):
    (tmp_path / "funding.py").write_text(RATES)
    assert run(SENT_RATE, IS_IN_A_MODULE=True) == "0.5"


def test_control_a_scripts_variable_is_sent_with_a_serializer(run):
    assert run(SENT_RATE, IS_IN_A_MODULE=False) == "0.5"


ARRAYS = """
    import numpy as np
    start()
    register_serializer(np.ndarray, serializer=lambda it: it.tolist(), deserializer=lambda it: np.array(it, "f4"))
    wrap, unwrap = (lambda it: [it], lambda it: it[0]) if IS_WRAPPED else (lambda it: it,) * 2
    handles = [tenure.put(wrap(np.ones(9))), tenure.remote(lambda: wrap(np.ones(9))).remote()]
    print(*(unwrap(it).dtype for it in tenure.get(handles)))
"""


def test_a_serializer_holds_for_a_bare_array(run):
    assert run(ARRAYS, IS_WRAPPED=False) == "float32 float32"


def test_control_a_serializer_holds_for_an_array_in_a_list(run):
    assert run(ARRAYS, IS_WRAPPED=True) == "float32 float32"


# reports-15: each change of a queue wakes every call that waits

WAITING_READERS = """
    async def seconds_to_pass_items(readers):
        orders, filled = Queue(), asyncio.Queue()

        async def read():
            while True:
                filled.put_nowait(await orders.get_async())

        waiting = [asyncio.create_task(read()) for _ in range(readers)]
        await asyncio.sleep(3)
        began = time.monotonic()
        for order in range(300):
            await orders.put_async(order)
            await filled.get()
        seconds = time.monotonic() - began
        orders.shutdown(force=True)
        await asyncio.gather(*waiting, return_exceptions=True)
        return seconds

    start()
    print(asyncio.run(seconds_to_pass_items(READERS)) / asyncio.run(seconds_to_pass_items(10)))
"""


def test_a_queue_is_as_quick_with_thousands_of_readers_waiting(run):
    assert float(run(WAITING_READERS, 90, READERS=4000)) < 5


def test_control_a_queue_is_as_quick_with_dozens_of_readers_waiting(run):
    assert float(run(WAITING_READERS, READERS=40)) < 5


# reports-16: registrations pile up

REGISTRATIONS = """
    def seconds_of_a_call():
        times = []
        for _ in range(7):
            began = time.monotonic()
            register(2)
            tenure.get(tenure.remote(lambda it: it.amount).remote(Price(1.5)))
            deregister_serializer(Price)
            times.append(time.monotonic() - began)
        return sorted(times)[3]

    start()
    first = seconds_of_a_call()
    for _ in range(EARLIER_CALLS):
        register(2)
        deregister_serializer(Price)
    print(seconds_of_a_call() / first)
"""


def test_serializers_that_have_been_removed_cost_later_calls_nothing(run):
    assert float(run(PRICE + REGISTRATIONS, 90, EARLIER_CALLS=1000)) < 4


def test_control_a_few_serializers_have_been_removed(run):
    assert float(run(PRICE + REGISTRATIONS, EARLIER_CALLS=1)) < 4


OPEN_CASES = {
    "test_a_module_may_start_the_session_as_it_is_imported": "reports-11",
    "test_tasks_follow_autoreload_of_a_class_that_begins_its_file": "reports-12",
}

EXPECTED_ERRORS = {
    "test_a_module_may_start_the_session_as_it_is_imported": "would write a file in native code",
    "test_tasks_follow_autoreload_of_a_class_that_begins_its_file": "StateError",
}
