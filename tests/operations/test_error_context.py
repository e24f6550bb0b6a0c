"""What errors and `explain` say about the call behind a result."""

import math
import os
import pickle
import socket

import numpy as np
import pytest

import tenure
from support.looking import fetch, next_line, say
from support.scenes.histories import past_job, run_job
from support.tasks import echo, finish, gated, get
from tenure.exceptions import GetTimeoutError, WorkerCrashedError


@pytest.mark.parametrize("kind", [ZeroDivisionError, WorkerCrashedError])
def test_an_error_names_the_host_the_line_and_the_arguments_of_the_task_that_failed(local, kind):
    price = tenure.remote(lambda trade, crashes: os._exit(1) if crashes else 1 / 0).options(max_retries=0)
    line = next_line()
    bad = price.remote({"id": "T-17"}, crashes=kind is WorkerCrashedError)
    with pytest.raises(kind) as raised:
        get(echo.remote(bad))
    for message in (str(raised.value), str(pickle.loads(pickle.dumps(raised.value)))):
        assert f"({socket.gethostname()})" in message and f"submitted at {__file__}:{line}." in message
        assert f"Its arguments: {{'id': 'T-17'}}, crashes={kind is WorkerCrashedError}" in message


def test_the_dashboard_shows_no_argument_even_inside_an_error(cluster, script):
    cluster.start()
    job = run_job(
        cluster, script, "trade = 'SECRET'\ntenure.get(tenure.remote(lambda it: 1 / 0).remote(trade))"
    )
    assert "ZeroDivisionError" in past_job(cluster, job)["reason"]
    child = tenure.remote(lambda trade: 1 / 0)

    @tenure.remote
    def parent(trade):
        try:
            get(child.remote(trade))
        except ZeroDivisionError as error:
            raise RuntimeError(str(error).partition("It was submitted")[2]) from None

    finish(failed := parent.remote("SECRET"), made := echo.remote("SECRET"))
    for page in ["past", "jobs", "tasks", *(f"explain?handle={it.hex()}" for it in (failed, made))]:
        status, text = fetch(f"{tenure.dashboard_url()}api/{page}")
        assert status == 200 and "SECRET" not in text, page
    assert "('SECRET')" in say(cluster, "explain", made.hex())


def test_a_timeout_says_what_the_result_is_waiting_for(local, trace):
    finish(done := echo.remote())
    line = next_line()
    root = gated.remote(trace, "gate")
    trace.wait_for("gate")
    with pytest.raises(GetTimeoutError) as raised:
        tenure.get([done, echo.remote(echo.remote(root))], timeout=0.1)
    assert f"task gated (result {root.hex()}, submitted at {__file__}:{line}), which is running" in str(
        raised.value
    )
    with pytest.raises(
        GetTimeoutError, match=r"Task price .* waits for a node that has CPU=1, licence=1 free"
    ):
        tenure.get(echo.options(name="price", resources={"licence": 1}).remote(), timeout=0.1)


@pytest.mark.usefixtures("only_own_module_checked")
@pytest.mark.parametrize("number", [float, np.float64])
def test_a_nan_in_a_total_is_followed_to_its_trade(local, number):
    price = tenure.remote(lambda trade: number(math.nan if trade == 77 else 1)).options(name="price")
    add = tenure.remote(lambda *parts: sum(parts)).options(name="add")
    books = [add.remote(*(price.remote(100 * book + n) for n in range(100))) for book in range(150)]
    total, sound = add.remote(*books), books[-1]
    del books
    assert math.isnan(get(total))
    told = tenure.explain(total)
    assert (told["source_of_nan"]["maker"], told["source_of_nan"]["arguments"]) == ("price", "77")
    assert [call["maker"] for call in told["calls"] if call["has_nan"]] == ["add", "add", "price"]
    assert "    [NaN] price(77), at " in str(told)
    assert tenure.explain(sound)["source_of_nan"] is None
    finish(fresh := add.remote(price.remote(1), 2.5))
    assert [call["arguments"] for call in tenure.explain(fresh)["calls"]] == ["<handle>, 2.5", "1"]
