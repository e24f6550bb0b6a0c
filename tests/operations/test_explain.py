"""`tenure.explain` and `tenure explain`: who is responsible for a result, in each of its states."""

import os
import pickle
import signal

import pytest

import tenure
from support import MIB
from support.clusters import ON_MODEL
from support.looking import ask, next_line, say
from support.processes import command
from support.tasks import add, digest_of, echo, fail, finish, gated, get, lend, make, noise
from support.trace import eventually


def reasons(ref) -> dict[str, int]:
    return {holder["reason"]: holder["count"] for holder in tenure.explain(ref)["holders"]}


def kinds(ref) -> list[str]:
    return [event["kind"] for event in tenure.explain(ref)["history"]]


def test_a_result_is_traced_to_its_line_its_owner_and_its_copy(cluster, trace):
    cluster.start()
    line = next_line()
    ref = make.remote(trace, 1)
    finish(ref)
    told = ask(cluster, "explain", ref.hex())
    assert (told["state"], told["maker"], told["file"], told["line"]) == ("ready", "make", __file__, line)
    assert told["owner"]["pid"] == os.getpid()
    assert told["size_bytes"] >= MIB
    [runner] = [node["id"] for node in cluster.members() if node["cpus"]]
    assert [(copy["node"], copy["on_disk"]) for copy in told["copies"]] == [(runner, False)]
    assert kinds(ref) == ["submitted", "sent", "returned"]
    assert f"make, at {__file__}:{line}" in say(cluster, "explain", repr(ref))
    assert "1 handle in its owner" in str(tenure.explain(ref))


def test_each_reason_for_holding_is_told_apart(local, trace):
    ref = tenure.put(noise(0))
    assert reasons(ref) == {"handle": 1}
    gate = gated.remote(trace, "gate")
    waiting = [add.remote(gate, ref) for _ in range(3)]
    box = tenure.put([ref])
    assert reasons(ref) == {"handle": 1, "pending_task": 3, "held_value": 1}
    name = ref.hex()
    del ref
    assert reasons(name) == {"pending_task": 3, "held_value": 1}
    [inside] = [holder for holder in tenure.explain(name)["holders"] if holder["reason"] == "held_value"]
    assert inside["example"] == box.hex()
    del waiting


def test_a_large_table_is_searched_to_its_end_and_its_history_is_bounded(local, trace):
    ref, gate = tenure.put(0), gated.remote(trace, "gate")
    waiting = [add.remote(gate, ref) for _ in range(30_000)]
    assert reasons(ref) == {"handle": 1, "pending_task": len(waiting)}
    assert not tenure.explain(ref)["is_history_partial"]
    waiting += [add.remote(gate, ref) for _ in range(40_000)]
    assert tenure.explain(ref)["is_history_partial"]


def test_a_handle_that_a_worker_has_stashed_is_found(cluster):
    cluster.start()

    @tenure.remote
    def stash(handles):
        os.stashed = handles
        return os.getpid()

    ref = tenure.put(noise(0))
    pid, name = get(stash.remote([ref])), ref.hex()
    del ref
    eventually(lambda: reasons(name) == {"handle": 1}, "only the worker to hold it")
    [holder] = tenure.explain(name)["holders"]
    assert holder["pid"] == pid
    assert "idle" in holder["text"]


def test_a_pending_result_names_the_running_task_at_the_root(pair, trace):
    root = gated.remote(trace, "gate")
    last = add.remote(echo.remote(root), echo.remote(root))
    pid = trace.wait_for("gate").pid
    told = tenure.explain(last)
    assert told["state"] == "pending"
    assert told["waits_for"][0].startswith("its input")
    assert root.hex() in told["waits_for"][1]
    assert f"(pid {pid})" in told["waits_for"][1]
    assert [ancestor["maker"] for ancestor in told["lineage"]] == ["<lambda>"] * 3 + ["gated"]


def test_a_task_that_no_node_can_fit_says_what_it_needs(local):
    [obstacle] = tenure.explain(echo.options(resources={"licence": 2}).remote())["waits_for"]
    assert "licence=2" in obstacle
    assert "No live node" in obstacle


def test_a_failure_names_the_exception_and_the_task_where_it_began(local):
    origin = fail.remote(ValueError("no such\ncurve"))
    ref = echo.remote(origin)
    finish(ref)
    told = tenure.explain(ref)
    assert told["state"] == "failed"
    assert f"task fail (result {origin.hex()}) raised ValueError: no such on node" in told["summary"]


def test_a_loss_and_its_rebuild_are_in_the_history(cluster, trace):
    node = cluster.start_model()
    ref = make.options(**ON_MODEL).remote(trace, 1)
    finish(ref)
    cluster.replace_model(node)
    eventually(lambda: tenure.explain(ref)["state"] == "lost", "the verdict")
    assert trace.count("make") == 1, "explaining must rebuild nothing"
    get(digest_of.remote(ref))
    assert kinds(ref)[3:] == ["copy_lost", "rebuilding", "sent", "returned"]


def test_a_released_input_is_still_in_the_lineage_and_a_freed_result_still_has_a_line(local, trace):
    first = make.remote(trace, 1)
    second, names = echo.remote(first), [first.hex()]
    finish(second)
    del first
    eventually(lambda: tenure.explain(names[0])["state"] == "released", "the input to be released")
    assert reasons(names[0]) == {"recipe": 1}
    del second
    eventually(lambda: tenure.explain(names[0])["state"] == "freed", "the input to be freed")
    assert tenure.explain(names[0])["maker"] == "make"


def test_a_worker_is_named_as_owner_until_it_dies(pair):
    pid, ref = get(lend.remote())
    told = tenure.explain(ref)
    assert (told["owner"]["pid"], told["maker"]) == (pid, "put")
    assert told["file"].endswith("support/tasks.py")
    os.kill(pid, signal.SIGKILL)
    eventually(lambda: tenure.explain(ref)["state"] == "owner_lost", "the owner's death")


def test_a_task_can_ask_too(pair):
    ref = tenure.put(noise(0))
    told = get(tenure.remote(lambda handles: tenure.explain(handles[0])).remote([ref]))
    assert told["owner"]["pid"] == os.getpid()
    assert str(pickle.loads(pickle.dumps(told))) == str(told)


def test_a_paused_node_is_named_and_the_rest_is_still_told(cluster, trace):
    [node] = cluster.start()
    ref = make.remote(trace, 1)
    finish(ref)
    node.pause()
    told = tenure.explain(ref)
    assert told["maker"] == "make"
    assert [silence["node"] for silence in told["unanswered"]] == [told["copies"][0]["node"]]


def test_what_is_not_a_handle_is_refused_with_a_remedy(local):
    with pytest.raises(ValueError, match="40 hex digits"):
        tenure.explain("é" * 20)
    assert "40 hex digits" in command("explain", "abc").stderr
    assert tenure.explain("0" * 40)["state"] == "owner_lost"
