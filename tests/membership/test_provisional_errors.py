"""A provisional `OwnerLostError` ends with its cause.

In each scene this process is the driver, and its task reads a handle that another driver has lent it.
"""

import pickle
import time

from cluster import wait_until
from harness import puppet
from harness.calls import submit
from harness.stage import Stage

import tenure
from support.marks import REPRODUCTION
from support.scenes.loans import expect, flag

pytestmark = REPRODUCTION
__tenure_local__ = ["kept"]

WITHDRAWN_WITHIN_S = 5  # C30: no read that begins this long after the fault may fail
VALUE = bytes(100)  # small enough to need no connection of its own
kept = []


def lend():
    puppet.held["lent"] = tenure.put(VALUE)
    return pickle.dumps(puppet.held["lent"])


def outcome(handle, seconds=1):
    try:
        tenure.get(handle, timeout=seconds)
    except tenure.exceptions.GetTimeoutError:
        return "waits"
    except tenure.exceptions.OwnerLostError as error:
        return "OwnerLostError: " + " ".join(str(error).split())[-300:]
    return "value"


def wait_for_the_error(handle):
    wait_until(lambda: "cannot be read now" in outcome(handle), 15, "the provisional error")


def outcome_once_back(borrowed, own):
    """What `own` gives when its lender has been answering this driver for as long as C30 allows."""
    expect(borrowed, VALUE)
    time.sleep(WITHDRAWN_WITHIN_S)
    assert outcome(borrowed) == "value"
    return outcome(own)


def read_first(handles):
    return len(tenure.get(handles[0]))


def runner_is_late_to_reach_the_lender(is_shelved):
    """For a while the lender takes no new connection, which stands for a link that is slow to come back."""
    stage = Stage(0, networked=True)
    stage.add_node(1)
    host = stage.network.add_host()
    lender = puppet.Driver("lender", host.prefix)
    lender.call(puppet.connect, stage.cluster.address, host.address)
    borrowed = pickle.loads(lender.call(lend))
    host.nft(
        "table ip late {",
        "chain in { type filter hook input priority 0; tcp flags & (syn | ack) == syn drop; }",
        "}",
    )
    lender.machine.pause()
    if is_shelved:
        wait_for_the_error(length := submit(read_first, [borrowed]))
        lender.machine.resume()
    else:
        wait_for_the_error(borrowed)
        lender.machine.resume()
        expect(borrowed, VALUE)
        length = submit(read_first, [borrowed])
    seen = outcome_once_back(borrowed, length)
    host.nft("delete table ip late")
    expect(length, len(VALUE))
    assert seen in ("waits", "value"), f"{WITHDRAWN_WITHIN_S} s after the lender's return: {seen}"


def test_a_shelved_attempts_error_is_withdrawn_though_its_node_is_not_listed_yet(sandboxed):
    """The runner hands the attempt back, but holds that outcome until the lender has listed it."""
    sandboxed(runner_is_late_to_reach_the_lender, True)


def test_control_a_task_that_was_never_shelved_only_waits_for_that_link(sandboxed):
    """The faults are the same, but the task comes after the lender's return."""
    sandboxed(runner_is_late_to_reach_the_lender, False)


def read_first_and_keep_rest(handles, keeps):
    kept.extend(handles[1:] if keeps else [])
    return read_first(handles)


def another_lender_is_still_silent(keeps):
    """No link is at fault here. The error names a lender that answers everybody."""
    stage = Stage(0)
    stage.add_node(1)
    lender, other = stage.add_driver(), stage.add_driver()
    handles = [pickle.loads(each.call(lend)) for each in (lender, other)]
    lender.machine.pause()
    other.machine.pause()
    wait_for_the_error(length := submit(read_first_and_keep_rest, handles, keeps))
    lender.machine.resume()
    seen = outcome_once_back(handles[0], length)
    other.machine.resume()
    expect(length, len(VALUE))
    assert seen in ("waits", "value"), f"{WITHDRAWN_WITHIN_S} s after the lender's return: {seen}"


def test_a_shelved_attempts_error_is_withdrawn_though_it_keeps_a_silent_owners_handle(sandboxed):
    sandboxed(another_lender_is_still_silent, True)


def test_control_a_shelved_attempts_error_is_withdrawn_if_it_keeps_no_handle(sandboxed):
    sandboxed(another_lender_is_still_silent, False)


def raise_on_cue(handles):
    try:
        return read_first(handles)
    except tenure.exceptions.OwnerLostError:
        flag("told").touch()
        wait_until(flag("raise").exists, 60, "the cue")
        raise


def error_arrives_around_the_return(is_late):
    """The task raises while its lender has a verdict. A cut of 1 s makes its driver hear of the return first."""
    stage = Stage(0, networked=True)
    node, lender = stage.add_node(1), stage.add_driver()
    borrowed = pickle.loads(lender.call(lend))
    lender.machine.pause()
    length = submit(raise_on_cue, [borrowed])
    wait_until(flag("told").exists, 15, "the error")
    wait_until(lambda: "has died or left" in outcome(borrowed), 30, "the verdict")
    time.sleep(1)
    if not is_late:
        flag("raise").touch()
        wait_for_the_error(length)
    heal, healing = stage.unplug(node), time.monotonic() + 0.8
    flag("raise").touch()
    time.sleep(0.3)
    lender.machine.resume()
    expect(borrowed, VALUE)
    time.sleep(max(0, healing - time.monotonic()))
    heal()
    seen = outcome_once_back(borrowed, length)
    expect(length, len(VALUE))
    assert seen == "value", f"{WITHDRAWN_WITHIN_S} s after the last fault: {seen}"


def test_a_task_whose_error_arrives_after_its_lenders_return_runs_again_at_once(sandboxed):
    """It stalls for 10 s, since the return that would wake it is past."""
    sandboxed(error_arrives_around_the_return, True)


def test_control_a_task_whose_error_arrives_before_its_lenders_return_runs_again_at_once(sandboxed):
    sandboxed(error_arrives_around_the_return, False)
