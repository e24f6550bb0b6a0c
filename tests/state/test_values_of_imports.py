"""Values that each import makes anew need no declaration, unless a task could then get a wrong answer."""

import textwrap

import pytest

START = """
import tenure, desk
tenure.init(num_cpus=1)

def outcome(function, *args):
    try:
        return tenure.get(tenure.remote(function).remote(*args))
    except tenure.exceptions.StateError as error:
        return error.variables
"""


@pytest.fixture
def run(script, tmp_path):
    def run(desk, source):
        (tmp_path / "desk.py").write_text(textwrap.dedent(desk))
        script(START + textwrap.dedent(source)).succeed()

    return run


RUN_INFO = """
import datetime, time, uuid
RUN_ID, TOKEN, STARTED, BEGAN = uuid.uuid4().hex, uuid.uuid4(), datetime.datetime.now(), time.time()
RATE = 0.03
"""


@pytest.mark.by_version
def test_a_task_has_the_drivers_id_and_time_if_no_function_mentions_them(run):
    source = """
        def read(): return [getattr(desk, it) for it in ("RUN_ID", "TOKEN", "STARTED", "BEGAN", "RATE")]
        def read_late(): return vars(__import__("de" + "sk".lower()))["RUN_ID"]
        def main():
            assert tenure.get(tenure.remote(max_calls=1)(read_late).remote()) == desk.RUN_ID
            assert outcome(read) == outcome(lambda: outcome(read)) == read()
        main()
        """
    run(RUN_INFO, source)


def test_a_worker_that_has_taken_the_drivers_id_goes_on(run):
    source = """
        import os
        def late(): return __import__("de" + "sk".lower()).RATE and os.getpid()
        assert len({outcome(late) for _ in range(3)}) == 1
        """
    run(RUN_INFO, source)


USES_OF_AN_ID = {
    "a function of the module": ("def scratch(): return f'/tmp/{RUN_ID}'", "desk.RATE"),
    "a method": ("class Log:\n def path(self): return RUN_ID", "desk.RATE"),
    "the task": ("", "desk.RUN_ID"),
    "the import": ("len(RUN_ID)", "desk.RATE"),
    "the body of a class": ("class Log: size = len(RUN_ID)", "desk.RATE"),
}


@pytest.mark.by_version
@pytest.mark.parametrize("use", USES_OF_AN_ID)
def test_an_id_that_code_uses_may_be_meant_for_one_process(run, use):
    more, value = USES_OF_AN_ID[use]
    run(RUN_INFO + more, f"assert outcome(lambda: {value}) == ['desk.RUN_ID']")


CURRENCIES = "NAMES = list({f'C{it}' for it in range(40)})\ndef first(): return NAMES[:5]\n"


def test_a_list_from_a_set_has_the_drivers_order(run):
    run(
        CURRENCIES + "PAIR = tuple({'a' * it for it in range(40)})",
        "assert outcome(desk.first) == desk.first()",
    )


def test_a_list_keeps_its_own_order_if_the_import_has_used_that(run):
    run(CURRENCIES + "len(NAMES)", "assert outcome(desk.first) == ['desk.NAMES']")


def test_a_list_that_a_set_up_has_filled_is_not_taken(run):
    desk = "DONE = []\ndef prepare(): DONE.append('library')"
    run(desk, "desk.prepare(); assert outcome(lambda: desk.DONE) == ['desk.DONE']")


TRADES = """
import copy, dataclasses, itertools
_ids = itertools.count(1)
@dataclasses.dataclass
class Trade:
    notional: float
    id: int = dataclasses.field(default_factory=lambda: next(_ids))
"""


@pytest.mark.by_version
def test_the_driver_may_count_out_ids_between_calls_and_a_task_may_not(run):
    source = """
        import os
        seen = [outcome(lambda trade: (trade.id, os.getpid()), desk.Trade(100)) for _ in range(4)]
        assert seen == [(it, seen[0][1]) for it in (1, 2, 3, 4)]
        assert outcome(lambda: desk.Trade(100).id) == ["desk._ids"]
        """
    run(TRADES, source)


def test_an_actor_does_not_repeat_the_drivers_ids(run):
    source = """
        import pytest
        @tenure.remote
        class Blotter:
            def book(self): return desk.Trade(100).id
        desk.Trade(100)
        with pytest.raises(tenure.exceptions.StateError, match="desk._ids"):
            tenure.get(Blotter.remote().book.remote())
        """
    run(TRADES, source)


@pytest.mark.by_version
def test_a_counter_is_compared_if_code_can_look_at_it(run):
    run(TRADES + "def peek(): return repr(_ids)", "desk.Trade(1); assert outcome(desk.peek) == ['desk._ids']")


CONVENTIONS = """
import QuantLib as ql
CALENDAR, DAY_COUNT, TENOR = {}, ql.Actual360(), ql.Period("6M")
def accrual(days):
    start = ql.Date(8, 1, 2027) + days
    return DAY_COUNT.yearFraction(start, CALENDAR.advance(start, TENOR))
def close(): CALENDAR.addHoliday(ql.Date(8, 7, 2027))
def move(): global CALENDAR; CALENDAR = ql.UnitedStates(ql.UnitedStates.NYSE)
"""
CALENDARS = {
    "market": ("ql.UnitedStates(ql.UnitedStates.Settlement)", "QuantLib.holidays"),
    "joint": ("ql.JointCalendar(ql.TARGET(), ql.UnitedKingdom())", "desk.CALENDAR"),
    "of an index": ("ql.Euribor6M().fixingCalendar()", "QuantLib.holidays"),
}


@pytest.mark.parametrize("case", CALENDARS)
def test_a_module_may_keep_a_calendar_that_the_driver_has_not_changed(run, case):
    calendar, changed = CALENDARS[case]
    source = f"""
        assert [outcome(desk.accrual, it) for it in range(4)] == [*map(desk.accrual, range(4))]
        desk.close()
        assert {changed!r} in outcome(desk.accrual, 0)
        """
    run(CONVENTIONS.format(calendar), source)


@pytest.mark.parametrize("case", CALENDARS)
def test_another_markets_calendar_is_a_difference(run, case):
    run(
        CONVENTIONS.format(CALENDARS[case][0]),
        "desk.move(); assert outcome(desk.accrual, 0) == ['desk.CALENDAR']",
    )


@pytest.mark.parametrize(
    "calendar", ["ql.BespokeCalendar('x')", "ql.JointCalendar(ql.TARGET(), ql.BespokeCalendar('x'))"]
)
def test_a_bespoke_calendar_is_not_known_by_its_name(run, calendar):
    run(CONVENTIONS.format(calendar), "assert outcome(desk.accrual, 0) == ['desk.CALENDAR']")


def test_a_module_may_keep_the_path_of_its_own_data(script, tmp_path):
    (tmp_path / "firm").mkdir()
    (tmp_path / "firm/limits.json").write_text('{"fx": 30}')
    (tmp_path / "firm/__init__.py").write_text(
        "import importlib.resources, json\nFILE = importlib.resources.files('firm') / 'limits.json'\n"
        "def limit(desk): return json.loads(FILE.read_text())[desk]"
    )
    script("""
        import tenure, firm
        parent = tenure.remote(lambda: firm.limit("fx") + tenure.get(tenure.remote(firm.limit).remote("fx")))
        assert tenure.get(parent.remote()) == 60
        """).succeed()


OBSERVED = {
    "loguru": """
        import os, sys
        from loguru import logger
        def prepare(): logger.remove(); logger.add(sys.stderr, level="ERROR")
        def price(years): logger.bind(years=years).trace("pricing"); return 100 / 1.03 ** years, os.getpid()
        """,
    "prometheus_client": """
        import os
        from prometheus_client import Counter, Histogram
        PRICED, LATENCY = Counter("priced", "Trades priced"), Histogram("latency", "Seconds")
        def prepare(): price(0)
        @LATENCY.time()
        def price(years): PRICED.inc(); return 100 / 1.03 ** years, os.getpid()
        """,
}


@pytest.mark.parametrize("library", OBSERVED)
def test_each_process_has_its_own_logs_and_metrics(run, library):
    pytest.importorskip(library)
    source = """
        desk.prepare()
        prices, workers = zip(*(outcome(desk.price, it) for it in range(4)))
        assert prices == tuple(desk.price(it)[0] for it in range(4)) and len(set(workers)) == 1
        """
    run(OBSERVED[library], source)
