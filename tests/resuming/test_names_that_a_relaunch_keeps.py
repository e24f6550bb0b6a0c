"""A sound script that is launched again keeps its saved names, and pays little for them."""

import os
import signal
from pathlib import Path

import pytest

from support.processes import command
from support.scenes.nights import answer, computed
from support.scenes.nights import desk as desk
from support.trace import eventually

COUNTING = """
        import cProfile, pstats
        def calls_of(function):
            (profile := cProfile.Profile()).runcall(function)
            return pstats.Stats(profile).total_calls
"""


def answer_of(job):
    command("wait", job).check_returncode()
    lines = command("logs", "-f", job).stdout.splitlines()
    [found] = (it.removeprefix("answer ") for it in lines if it.startswith("answer "))
    return found


def answer_after_a_relaunch(desk, night):
    desk.start()
    job = desk.submit()
    night.wait_until_saved(1)
    os.kill(night.trace.wait_for("gate").pid, signal.SIGKILL)
    night.trace.open("gate")
    return answer_of(job)


@pytest.mark.parametrize("kind", ["set", pytest.param("sorted", id="control")])
def test_a_run_resumes_with_the_market_that_it_saved(night, kind):
    """The two ids want the last place of a small set, so each copy has them the other way round."""
    night.write(f"""
        def download():
            return tenure.put((int(os.environ["SPOT"]), {kind}([7, 15])))
        init()
        spot, _ = tenure.get(tenure.checkpoint("market", download))
        print(tenure.get(tenure.checkpoint("price", square.remote, spot)))
    """)
    night.succeed(SPOT="2")
    assert answer(night, SPOT="3") == "4"


@pytest.mark.parametrize("seeding", ["", "random.seed(1)"], ids=["unseeded", "control"])
def test_an_outer_name_goes_on_after_its_saved_draws_if_they_have_a_seed(night, seeding):
    night.write(f"""
        import random
        {seeding}
        def scenario():
            return square.remote(random.random())
        def book():
            first = tenure.get(tenure.checkpoint("book/1", scenario))
            if "FAILS" in os.environ:
                print(first)
                sys.exit()
            tenure.get(tenure.checkpoint("book/2", scenario))
            return tenure.put(first)
        init()
        print(tenure.get(tenure.checkpoint("book", book)))
    """)
    first = night.succeed(FAILS="1")
    assert (answer(night) == first) == bool(seeding)
    assert computed(night.address) == ["book", *["book/1"] * (not seeding), "book/2"]


@pytest.mark.parametrize("pair", ["EUR/USD", "EURUSD"], ids=["slashes", "control"])
def test_a_new_name_does_not_look_for_a_file_under_each_id(night, pair):
    night.write(f"""{COUNTING}
        SIZES = {{f"{pair} {{it}}": it for it in range(10_000)}}
        def price(number):
            (trace.folder / "progress").write_text(str(number))
            return square.remote(SIZES[f"{pair} {{number}}"])
        init()
        tenure.get([tenure.checkpoint(str(it), price, it) for it in range(int(env("NAMES")))])
        if env("NAMES") == "3":
            print(calls_of(lambda: tenure.checkpoint("3", price, 3)))
    """)
    night.succeed(NAMES="1")
    assert int(night.succeed(NAMES="3")) < 10_000


@pytest.mark.parametrize("stamp", ["time.time()", "0"], ids=["differing", "control"])
def test_a_job_that_writes_its_own_log_keeps_its_day(desk, night, stamp):
    night.write(f"""
        def log(text):
            with open("night.log", "a") as file:
                print({stamp}, text, file=file)
        def fetch_the_day():
            log("fetching")
            trace.note("fetched")
            return tenure.put(trace.count("fetched"))
        tenure.init(resume=True)
        log("started")
        day = tenure.get(tenure.checkpoint("day", fetch_the_day))
        trace.stop_at("gate")
        print("answer", day)
    """)
    assert answer_after_a_relaunch(desk, night) == "1"


@pytest.mark.parametrize("is_during", [True, False], ids=["during_a_call", "control"])
def test_another_process_appends_its_row_once(desk, night, is_during):
    """The file `go` stands for chance: it only decides when the other process writes."""
    night.write(f"""
        import subprocess
        go = trace.folder / "go"
        steps = f"until [ -e {{go}} ]; do sleep 0.05; done; echo 5 >> rows; rm -f {{go}}"
        feed = subprocess.Popen(steps, shell=True)
        def price():
            if {is_during}:
                go.touch()
            while go.exists() and not trace.count("priced"):
                time.sleep(0.05)
            trace.note("priced")
            return square.remote(1)
        tenure.init(resume=True)
        tenure.get(tenure.checkpoint("price", price))
        go.touch(), feed.wait(), go.unlink(missing_ok=True)
        trace.stop_at("gate")
        print("answer", sum(map(int, open("rows"))))
    """)
    assert answer_after_a_relaunch(desk, night) == "5"


@pytest.mark.parametrize("pair", ["EUR/USD", "EURUSD"], ids=["slash", "control"])
def test_a_name_that_writes_nothing_does_not_walk_the_folder(desk, night, pair):
    night.write(f"""{COUNTING}
        for it in range(500):
            os.mkdir(str(it))
        length = tenure.remote(lambda it: len(it))
        def price():
            return length.remote("{pair}")
        tenure.init(resume=True)
        tenure.checkpoint("first", price)
        print("answer", calls_of(lambda: tenure.checkpoint("second", price)))
    """)
    desk.start()
    assert int(answer_of(desk.submit())) < 3000


@pytest.mark.parametrize(
    "ending",
    [
        pytest.param("write_text('final')", id="replaces"),
        pytest.param(
            "open('a').write(' and more')", id="appends", marks=pytest.mark.xfail(reason="sequel-1")
        ),
    ],
)
def test_a_name_of_two_launches_is_judged_by_how_the_later_one_left_its_file(night, ending):
    night.write(f"""
        report = pathlib.Path(os.environ["RUN"] + "-report")
        @tenure.remote
        def draft():
            return report.write_text("draft")
        @tenure.remote
        def finish(length):
            if os.environ["HANGING"]:
                trace.stop_at("gate")
            report.{ending}
            return os.urandom(8).hex()
        def write():
            lengths.append(tenure.get(draft.remote()))
            return finish.remote(lengths[0])
        lengths = []
        init()
        print(tenure.get(tenure.checkpoint("report", write)))
    """)
    first = night.start(HANGING="1")
    night.trace.wait_for("gate")
    eventually(lambda: computed(night.address), "the draft to be saved")
    first.process.kill()
    first.process.wait()
    finished = night.succeed(HANGING="")
    assert (night.succeed(HANGING=""), computed(night.address)) == (finished, [])
    Path(f"{night.address}-report").write_text("")
    assert night.succeed(HANGING="") != finished
