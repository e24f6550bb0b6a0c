"""An attempt that cannot count has no effects, and a rebuild has its first run's random numbers.

Each test asserts the right behaviour, and has a control that leaves its trigger out.
"""

import json
import os
import signal
import tempfile
import time
from pathlib import Path

import pytest
from network import Network

from support.clusters import SPOT, Cluster
from support.processes import Program
from support.trace import eventually

PRELUDE = """
    import hashlib, json, os, random, subprocess, time
    from concurrent.futures import ThreadPoolExecutor
    from pathlib import Path

    import numpy as np

    import tenure
    from tenure.exceptions import OwnerLostError

    FOLDER = Path(os.environ["FOLDER"])

    def note(event):
        with open(FOLDER / event, "a") as file:
            file.write(f"{os.environ.get('ACCEPTANCE_NODE')} {os.getpid()}\\n")

    def stop_at(gate):
        note(gate)
        while not (FOLDER / f"{gate}.open").exists():
            time.sleep(0.02)

    def outcome(handle):
        try:
            return tenure.get(handle, timeout=60)
        except Exception as error:
            return type(error).__name__

    def report(value):
        print("REPORT", json.dumps(value))
"""


class Job:
    """A driver script, and the files through which the test follows it."""

    def __init__(self, cluster: Cluster, folder: Path, source: str):
        cluster.wait_for_nodes()
        self.cluster, self.folder = cluster, folder / "job"
        self.folder.mkdir()
        self.program = Program.script(
            folder / "job.py", PRELUDE + source, FOLDER=str(self.folder), TENURE_ADDRESS=cluster.address
        )

    def notes(self, event: str) -> list[list[str]]:
        path = self.folder / event
        return [line.split() for line in path.read_text().splitlines()] if path.exists() else []

    def wait_for(self, event: str, times: int = 1):
        """Returns the node on which it first happened."""
        eventually(lambda: len(self.notes(event)) >= times or self.program.process.poll() is not None, event)
        assert len(self.notes(event)) >= times, self.program.output
        return next((node for node in self.cluster.nodes if node.name == self.notes(event)[0][0]), None)

    def open(self, gate: str) -> None:
        (self.folder / f"{gate}.open").touch()

    def report(self):
        return json.loads(self.program.succeed(90).partition("REPORT")[2].splitlines()[0])


# witness-1: the confined attempt that has lost is shown TaskCancelledError, and publishes its fallback.

REPORT_OF_A_CHILD = """
    @tenure.remote(resources={"pricer": 1})
    def price():
        note("price")
        quote = subprocess.run(["echo", "42"], capture_output=True, text=True).stdout.strip()
        time.sleep(6)
        return quote

    @tenure.remote(resources={"writer": 1})
    def write_report():
        note("report")
        try:
            line = tenure.get(price.remote())
        except Exception as error:
            line = f"no price: {type(error).__name__}"
        with tenure.output(FOLDER / "report.txt") as draft:
            draft.write_text(line)
        return line

    value = tenure.get(write_report.remote())
    time.sleep(5)
    report([value, (FOLDER / "report.txt").read_text()])
"""


def report_after_a_pause_of_its_node(cluster, tmp_path, pause_s):
    cluster.add_nodes(2, resources={"writer": 1})
    cluster.add_node(2, resources={"pricer": 2})
    job = Job(cluster, tmp_path, REPORT_OF_A_CHILD)
    node = job.wait_for("report")
    job.wait_for("price")
    node.pause()
    time.sleep(pause_s)
    node.resume()
    return job.report()


def test_a_losing_attempt_does_not_replace_the_file_of_a_finished_task(cluster, tmp_path):
    assert report_after_a_pause_of_its_node(cluster, tmp_path, 2.5) == ["42", "42"]


def test_control_a_pause_that_starts_no_second_attempt_leaves_the_file_right(cluster, tmp_path):
    assert report_after_a_pause_of_its_node(cluster, tmp_path, 0.2) == ["42", "42"]


# witness-2: an attempt that has caught a provisional error publishes its fallback.

REPORT_OF_A_HANDLE = """
    @tenure.remote
    def write_report(prices):
        stop_at("reading")
        try:
            line = str(tenure.get(prices[0])[0])
        except Exception as error:
            line = f"no price: {type(error).__name__}"
        with tenure.output(FOLDER / "report.txt") as draft:
            draft.write_text(line)
        return line

    value = tenure.get(write_report.remote([tenure.put(np.full(50_000, 42))]))
    stop_at("healed")
    report([value, (FOLDER / "report.txt").read_text()])
"""


def report_after_a_cut_of_its_node(cut_s):
    with (
        Network() as network,
        Cluster(network.hub.address) as cluster,
        tempfile.TemporaryDirectory() as folder,
    ):
        hosts = [network.add_host() for _ in range(3)]
        nodes = [cluster.add_node(host=host.address, prefix=host.prefix) for host in hosts]
        job = Job(cluster, Path(folder), REPORT_OF_A_HANDLE)
        heal = network.unplug(hosts[nodes.index(job.wait_for("reading"))])
        job.open("reading")
        time.sleep(cut_s)
        heal()
        time.sleep(8)
        job.open("healed")
        seen = job.report()
        assert seen == ["42", "42"], seen


@pytest.mark.privileged
def test_an_attempt_behind_a_cut_does_not_replace_the_file_of_a_finished_task(sandboxed):
    sandboxed(report_after_a_cut_of_its_node, 12)


@pytest.mark.privileged
def test_control_a_cut_that_gives_no_provisional_error_leaves_the_file_right(sandboxed):
    sandboxed(report_after_a_cut_of_its_node, 4)


CAREFUL_READ = """
    def price_or_zero(prices):
        stop_at("reading")
        try:
            return int(tenure.get(prices[0])[0])
        except OwnerLostError:
            return 0

    prices = [tenure.put(np.full(50_000, 42))]
"""

FILE_THAT_IS_WRITTEN_ONCE = """
    @tenure.remote
    def price_once(prices):
        path = FOLDER / "price.txt"
        if not path.exists():
            price = price_or_zero(prices)
            with tenure.output(path) as draft:
                draft.write_text(str(price))
        return int(path.read_text())

    handle = price_once.remote(prices)
    stop_at("back")
    report(outcome(handle))
"""


def run_through_a_pause_of_the_driver(cluster, tmp_path, source, pause_s):
    cluster.add_nodes(2, cpus=2)
    job = Job(cluster, tmp_path, source)
    job.wait_for("reading")
    job.wait_for("back")
    time.sleep(1)
    job.program.process.send_signal(signal.SIGSTOP)
    job.open("reading")
    time.sleep(pause_s)
    job.program.process.send_signal(signal.SIGCONT)
    time.sleep(5)
    job.open("back")
    return job.report()


def test_a_fallback_does_not_become_the_result_by_way_of_a_file(cluster, tmp_path):
    assert (
        run_through_a_pause_of_the_driver(cluster, tmp_path, CAREFUL_READ + FILE_THAT_IS_WRITTEN_ONCE, 12)
        == 42
    )


def test_control_the_file_is_right_after_a_short_pause(cluster, tmp_path):
    assert (
        run_through_a_pause_of_the_driver(cluster, tmp_path, CAREFUL_READ + FILE_THAT_IS_WRITTEN_ONCE, 3)
        == 42
    )


# witness-3: the fallback reaches an actor through a child.

BOOKING = """
    @tenure.remote
    class Book:
        def __init__(self):
            self.prices = {}

        def add(self, trade, price):
            self.prices.setdefault(trade, price)  # A repeat of the call changes nothing.
            return self.prices[trade]

    def enter(book, price):
        return tenure.get(book.add.remote("trade", price))

    @tenure.remote
    def price_and_enter(book, prices):
        price = price_or_zero(prices)
        return tenure.get(tenure.remote(enter).remote(book, price)) if BY_A_CHILD else enter(book, price)

    book = Book.remote()
    handle = price_and_enter.remote(book, prices)
    stop_at("back")
    report(outcome(handle))
"""


def booking(by_a_child):
    return f"{CAREFUL_READ}\n    BY_A_CHILD = {by_a_child}\n{BOOKING}"


def test_a_fallback_does_not_reach_an_actor_through_a_child(cluster, tmp_path):
    assert run_through_a_pause_of_the_driver(cluster, tmp_path, booking(True), 12) == 42


def test_control_a_fallback_does_not_reach_an_actor_directly(cluster, tmp_path):
    assert run_through_a_pause_of_the_driver(cluster, tmp_path, booking(False), 12) == 42


# witness-4: an attempt that has been shown a provisional error cancels other tasks for good.

FAILING_FAST = """
    @tenure.remote(backup=False)
    def slow_part():
        while not (FOLDER / "back.open").exists():
            time.sleep(0.02)
        return np.full(1, 1)

    @tenure.remote
    def total(parts):
        stop_at("reading")
        try:
            return int(sum(part[0] for part in tenure.get(parts)))
        except Exception:
            tenure.cancel(parts)  # One part has failed, so the others are of no use.
            raise

    slow = slow_part.remote()
    handle = total.remote([tenure.put(np.full(50_000, 41)), slow])
    stop_at("back")
    time.sleep(12)
    report(outcome(handle))
"""


def test_a_provisional_error_fails_no_task_for_good(cluster, tmp_path):
    assert run_through_a_pause_of_the_driver(cluster, tmp_path, FAILING_FAST, 12) == 42


def test_control_the_total_is_right_after_a_short_pause(cluster, tmp_path):
    assert run_through_a_pause_of_the_driver(cluster, tmp_path, FAILING_FAST, 3) == 42


# witness-5 and witness-6: a rebuild does not repeat the numbers of the global generators.

READ_BEFORE_AND_AFTER_A_LOSS = """
    checksum = tenure.remote(lambda *values: hashlib.sha256(np.concatenate(values)).hexdigest())
    before = outcome(checksum.remote(*handles))
    stop_at("made")
    report([len(before), outcome(checksum.remote(*handles)).replace(before, "the same")])
"""


def read_after_the_loss_of_its_node(cluster, tmp_path, source, is_kept=False):
    first = cluster.add_node(4)
    job = Job(cluster, tmp_path, source + READ_BEFORE_AND_AFTER_A_LOSS)
    job.wait_for("made")
    runs = len(job.notes("run"))
    cluster.add_node(2)
    cluster.wait_for_nodes()
    first.kill()
    job.open("made")
    length, after = job.report()
    assert length == 64, "the value was to be read"
    assert after != "the same" or is_kept in (None, len(job.notes("run")) == runs), (
        "it was to be kept, or else rebuilt"
    )
    return after


def simulation(options):
    return f"""
    @tenure.remote({options})
    def simulate():
        note("run")
        return np.random.random(100_000)

    handles = [simulate.remote()]
"""


def test_a_task_with_retry_exceptions_that_has_drawn_survives_its_node(cluster, tmp_path):
    source = simulation("retry_exceptions=[ConnectionError]")
    assert read_after_the_loss_of_its_node(cluster, tmp_path, source, is_kept=True) == "the same"


def test_one_that_has_not_drawn_is_rebuilt(cluster, tmp_path):
    source = simulation("retry_exceptions=[ConnectionError]").replace("np.random.random", "np.ones")
    assert read_after_the_loss_of_its_node(cluster, tmp_path, source) == "the same"


def test_control_a_task_without_retry_exceptions_survives_its_node(cluster, tmp_path):
    assert read_after_the_loss_of_its_node(cluster, tmp_path, simulation("max_retries=3")) == "the same"


def book_of_threads(count):
    return f"""
    load = tenure.remote(lambda trade: trade)
    simulate = tenure.remote(lambda trade: random.random())

    @tenure.remote
    def price_book():
        note("run")
        with ThreadPoolExecutor({count}) as pool:
            prices = pool.map(lambda trade: tenure.get(simulate.remote(tenure.get(load.remote(trade)))), range(40))
            return np.resize(list(prices), 100_000)

    handles = [price_book.remote()]
"""


def test_a_task_whose_threads_submit_children_that_draw_survives_its_node(cluster, tmp_path):
    assert read_after_the_loss_of_its_node(cluster, tmp_path, book_of_threads(8), is_kept=True) == "the same"


def test_control_a_task_whose_one_thread_submits_them_survives_its_node(cluster, tmp_path):
    assert read_after_the_loss_of_its_node(cluster, tmp_path, book_of_threads(1), is_kept=True) == "the same"


def test_a_task_whose_children_do_not_draw_is_rebuilt(cluster, tmp_path):
    source = book_of_threads(8).replace("random.random()", "trade / 2")
    assert read_after_the_loss_of_its_node(cluster, tmp_path, source) == "the same"


def uneven_batch(draw):
    return f"""
    simulate = tenure.remote(lambda: random.random())

    @tenure.remote
    def price(seconds):
        note("run")
        time.sleep(0 if (FOLDER / "made").exists() else seconds)  # Only its speed differs in the rebuild.
        return np.full(20_000, {draw})

    prices = price.map([0.4] * 8 + [0] * 1016)
    handles = [prices[index] for index in range(8)]
"""


def test_a_batch_whose_items_submit_children_that_draw_survives_its_node(cluster, tmp_path):
    source = uneven_batch("tenure.get(simulate.remote())")
    assert read_after_the_loss_of_its_node(cluster, tmp_path, source, is_kept=True) == "the same"


def test_control_a_batch_whose_items_draw_by_themselves_survives_its_node(cluster, tmp_path):
    assert read_after_the_loss_of_its_node(cluster, tmp_path, uneven_batch("random.random()")) == "the same"


# ledger-53: an item that follows one which drew nothing has an earlier item's stream.


def batch_with_some_draws(slow_in):
    return f"""
    @tenure.remote
    def price(index):
        note("run")
        is_slow = index < 8 and (FOLDER / "made").exists() == {slow_in == "rebuild"}
        time.sleep(0.4 * is_slow)  # A slow part is split.
        return np.full(20_000 if index < 8 else 1, random.random() if index % 2 else 0.0)

    prices = price.map(range(1024))
    handles = [prices[index] for index in range(8)]
"""


@pytest.mark.parametrize("slow_in", ["first run", "rebuild"])
def test_a_batch_in_which_only_some_items_draw_survives_its_node(cluster, tmp_path, slow_in):
    source = batch_with_some_draws(slow_in)
    assert read_after_the_loss_of_its_node(cluster, tmp_path, source, is_kept=None) == "the same"


# witness-7: a task is given a kept result before that has its second copy, and its next attempt is given another value.

READER_OF_A_SNAPSHOT = """
    @tenure.remote(keep=True)
    def take_snapshot():
        time.sleep(0.5)
        return os.urandom(300_000)

    @tenure.remote(resources={"book": 1})
    class Book:
        def __init__(self):
            self.checksums = set()

        def add(self, checksum):
            self.checksums |= {checksum} - {None}  # A repeat of the call changes nothing.
            return len(self.checksums)

    @tenure.remote
    def enter(snapshot, book):
        tenure.get(book.add.remote(hashlib.sha256(snapshot).hexdigest()))
        note("entered")
        time.sleep(2)

    book = Book.remote()
    tenure.get(book.add.remote(None))
    snapshot = take_snapshot.remote()
    if WAITS:
        tenure.wait([snapshot], fetch_local=False)
    entry = enter.remote(snapshot, book)
    del snapshot
    tenure.get(entry)
    report(tenure.get(book.add.remote(None)))
"""


def values_of_one_kept_result(cluster, tmp_path, waits):
    cluster.add_nodes(2, cpus=2)
    cluster.add_node(0.01, resources={"book": 1})
    job = Job(cluster, tmp_path, f"    WAITS = {waits}\n{READER_OF_A_SNAPSHOT}")
    job.wait_for("entered").process.kill()
    count = job.report()
    assert len(job.notes("entered")) == 2
    return count


def test_every_attempt_of_a_reader_is_given_the_same_kept_value(cluster, tmp_path):
    assert values_of_one_kept_result(cluster, tmp_path, waits=False) == 1


def test_control_a_reader_that_is_submitted_later_is_given_one_value(cluster, tmp_path):
    assert values_of_one_kept_result(cluster, tmp_path, waits=True) == 1


# witness-8: a handed-over task counts though it has met the loss of the worker that handed it over.

PLAN_OF_TWO_LEVELS = """
    @tenure.remote(resources={"pricer": 1})
    def price(curves):
        stop_at("pricing")
        try:
            return int(tenure.get(curves[0])[0])
        except OwnerLostError:
            return 0

    def plan_desk(curves):
        return [price.remote(curves)]

    @tenure.remote(hand_over=True, resources={"firm": 1})
    def plan_firm():
        note("planner")
        curves = [tenure.put(np.full(50_000, 42))]
        if LEVELS == 1:
            return plan_desk(curves)
        return tenure.get(tenure.remote(resources={"desk": 1})(plan_desk).remote(curves))

    [handle] = tenure.get(plan_firm.remote())
    note("planned")
    report(outcome(handle))
"""


def price_after_the_planners_death(cluster, tmp_path, levels):
    for resource in ("firm", "desk", "pricer"):
        cluster.add_node(resources={resource: 1})
    job = Job(cluster, tmp_path, f"    LEVELS = {levels}\n{PLAN_OF_TWO_LEVELS}")
    job.wait_for("planned")
    job.wait_for("pricing")
    os.kill(int(job.notes("planner")[0][1]), signal.SIGKILL)
    time.sleep(2)
    job.open("pricing")
    return job.report()


def test_a_task_that_was_handed_over_twice_outlives_the_outer_worker(cluster, tmp_path):
    assert price_after_the_planners_death(cluster, tmp_path, levels=2) == 42


def test_control_a_task_that_was_handed_over_once_outlives_that_worker(cluster, tmp_path):
    assert price_after_the_planners_death(cluster, tmp_path, levels=1) == 42


# witness-9: a pause of the driver discards an attempt that cannot be repeated. These programs catch nothing.

STREAM_OF_HANDLES = """
    double = tenure.remote(lambda value: 2 * int(value[0]))

    @tenure.remote(hand_over=True)
    def plan(prices):
        yield [double.remote(tenure.get(prices[0]))]
        stop_at("reading")
        yield [double.remote(tenure.get(prices[1]))]

    stream = plan.remote([tenure.put(np.full(50_000, price)) for price in (1, 2)])
    stop_at("back")
    report([it if isinstance(it, str) else outcome(it[0]) for it in map(outcome, stream)])
"""


def test_a_generator_that_yields_handles_survives_a_pause_of_its_driver(cluster, tmp_path):
    assert run_through_a_pause_of_the_driver(cluster, tmp_path, STREAM_OF_HANDLES, 12) == [2, 4]


def test_control_that_generator_survives_a_short_pause(cluster, tmp_path):
    assert run_through_a_pause_of_the_driver(cluster, tmp_path, STREAM_OF_HANDLES, 3) == [2, 4]


CONSUMER = """
    from tenure.util.queue import Queue

    @tenure.remote
    def consume(trades, prices):
        trade = tenure.get(tenure.remote(Queue.get).remote(trades)) if BY_A_CHILD else trades.get()
        stop_at("reading")
        tenure.get(prices[0])
        return trade

    trades = Queue()
    trades.put_nowait_batch(["a", "b", "c"])
    handle = consume.remote(trades, [tenure.put(np.full(50_000, 42))])
    stop_at("back")
    report([outcome(handle), *trades.get_nowait_batch(len(trades))])
"""


def test_an_item_that_a_child_has_taken_survives_a_pause_of_the_driver(cluster, tmp_path):
    source = f"    BY_A_CHILD = True\n{CONSUMER}"
    assert run_through_a_pause_of_the_driver(cluster, tmp_path, source, 12) == ["a", "b", "c"]


def test_control_an_item_that_the_task_has_taken_survives_that_pause(cluster, tmp_path):
    source = f"    BY_A_CHILD = False\n{CONSUMER}"
    assert run_through_a_pause_of_the_driver(cluster, tmp_path, source, 12) == ["a", "b", "c"]


# witness-10: the exception of a handed-over task stays its lender's if it has a handle inside.

FAILED_CHILD = """
    class BadTrade(Exception):
        def __init__(self, trade, details):
            super().__init__(trade, details)
            self.trade = trade

    @tenure.remote(resources={"pricer": 1})
    def price():
        raise BadTrade(7, tenure.put("details") if HAS_A_HANDLE else "details")

    @tenure.remote(hand_over=True, resources={"planner": 1})
    def plan():
        note("planner")
        return [price.remote()]

    [handle] = tenure.get(plan.remote())
    tenure.wait([handle])
    stop_at("failed")
    try:
        tenure.get(handle)
    except BadTrade as error:
        report(getattr(error, "trade", None))
"""


def attribute_after_the_planners_death(cluster, tmp_path, has_a_handle):
    for resource in ("planner", "pricer"):
        cluster.add_node(resources={resource: 1})
    job = Job(cluster, tmp_path, f"    HAS_A_HANDLE = {has_a_handle}\n{FAILED_CHILD}")
    job.wait_for("failed")
    job.wait_for("planner").kill()
    time.sleep(2)
    job.open("failed")
    return job.report()


def test_a_handed_over_failure_keeps_an_exception_that_has_a_handle(cluster, tmp_path):
    assert attribute_after_the_planners_death(cluster, tmp_path, has_a_handle=True) == 7


def test_control_a_handed_over_failure_keeps_a_plain_exception(cluster, tmp_path):
    assert attribute_after_the_planners_death(cluster, tmp_path, has_a_handle=False) == 7


# witness-11: an actor with default options goes to a spot node beside an idle node that lasts.


def nodes_of_actors(cluster, tmp_path, options):
    cluster.add_nodes(2, cpus=2, **SPOT)
    lasting = cluster.add_node(2)
    source = f"""
    @tenure.remote({options})
    class Counter:
        def node(self):
            return os.environ["ACCEPTANCE_NODE"]

    time.sleep(2)
    counters = [Counter.remote() for _ in range(6)]
    report(tenure.get([counter.node.remote() for counter in counters]))
"""
    return {"lasting" if node == lasting.name else "spot" for node in Job(cluster, tmp_path, source).report()}


def test_actors_with_default_options_keep_off_spot_nodes(cluster, tmp_path):
    assert nodes_of_actors(cluster, tmp_path, "max_restarts=0") == {"lasting"}


def test_control_actors_that_hold_a_little_cpu_keep_off_spot_nodes(cluster, tmp_path):
    assert nodes_of_actors(cluster, tmp_path, "num_cpus=0.01") == {"lasting"}


# Two known issues that had not been seen on real processes.

FINISHED_RESULT = """
    @tenure.remote
    def make():
        note("run")
        return np.full(50_000, 42)

    handle = make.remote()
    tenure.wait([handle], fetch_local=False)
    stop_at("made")
    report(int(tenure.get(handle)[0]))
"""


def runs_after_a_drain_beside_a_paused_driver(cluster, tmp_path, pause_s):
    first = cluster.add_node()
    job = Job(cluster, tmp_path, FINISHED_RESULT)
    job.wait_for("made")
    cluster.add_node()
    cluster.wait_for_nodes()
    job.program.process.send_signal(signal.SIGSTOP)
    time.sleep(pause_s)
    first.process.terminate()
    time.sleep(4)
    job.program.process.send_signal(signal.SIGCONT)
    assert first.process.wait(40) == 0
    job.open("made")
    assert job.report() == 42
    return len(job.notes("run"))


def test_docs_1_a_drain_rebuilds_nothing_of_a_driver_that_was_declared_dead(cluster, tmp_path):
    assert runs_after_a_drain_beside_a_paused_driver(cluster, tmp_path, 22) == 1


def test_control_a_drain_rebuilds_nothing_of_a_driver_that_is_only_late(cluster, tmp_path):
    assert runs_after_a_drain_beside_a_paused_driver(cluster, tmp_path, 1) == 1


CALL_OF_A_LICENSED_ACTOR = """
    @tenure.remote(max_restarts=1, resources={"licence": 1})
    class Pricer:
        def price(self):
            return 42

    pricer = Pricer.remote()
    tenure.get(pricer.price.remote())
    stop_at("up")
    try:
        tenure.get(pricer.price.remote(), timeout=20)
    except Exception as error:
        report(type(error).__name__)
"""


def error_of_a_call_after_a_crash(cluster, tmp_path, is_draining):
    host = cluster.add_node(resources={"licence": 1})
    cluster.add_node()
    job = Job(cluster, tmp_path, CALL_OF_A_LICENSED_ACTOR)
    job.wait_for("up")
    if is_draining:
        host.process.terminate()
        time.sleep(2)
    host.kill()
    time.sleep(1)
    job.open("up")
    return job.report()


def test_core_94_a_driver_hears_that_an_actors_node_has_crashed_in_its_drain(cluster, tmp_path):
    assert error_of_a_call_after_a_crash(cluster, tmp_path, is_draining=True) == "ActorUnavailableError"


def test_control_a_driver_hears_that_an_actors_node_has_crashed(cluster, tmp_path):
    assert error_of_a_call_after_a_crash(cluster, tmp_path, is_draining=False) == "ActorUnavailableError"


OPEN_CASES = {
    "test_docs_1_a_drain_rebuilds_nothing_of_a_driver_that_was_declared_dead": "docs-1",
}
