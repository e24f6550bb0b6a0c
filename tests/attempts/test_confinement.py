"""A task on a silent node runs again at once, under a filter that ends it before it could spoil anything."""

import functools
import os
import sys

import pytest

import tenure
from support.processes import is_running
from support.scenes import confined
from support.scenes.confined import FINISHED, WITHOUT_SECCOMP, Prepared, is_confined
from support.tasks import get
from support.trace import eventually


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "files").mkdir()
    (tmp_path / "files" / "file").write_bytes(FINISHED)
    return tmp_path / "files"


def attempt(trace, name, action):
    """Only a confined attempt acts, and it goes on whatever the action raises."""
    if not is_confined():
        trace.stop_at("ordinary")
        return "ordinary"
    trace.note(name)
    try:
        action()
    except OSError as error:
        print(error)
    trace.note("survived")
    return "confined"


def start_and_pause(cluster, trace, actions, **second_node):
    """Returns the tasks' handles, and the paused node on which their first attempts wait."""
    (first,) = cluster.start(cpus=4)
    tasks = [functools.partial(attempt, trace, name, action) for name, action in actions.items()]
    handles = [tenure.remote(num_cpus=0.25, max_retries=0)(task).remote() for task in tasks]
    trace.wait_for("ordinary", times=len(handles))
    cluster.start(cpus=4, **second_node)
    first.pause()
    return handles, first


def finish_ordinarily(trace, handles, first, folder):
    first.resume()
    trace.open("ordinary")
    assert set(get(handles)) == {"ordinary"}
    assert trace.count("survived") == 0
    assert (os.listdir(folder), (folder / "file").read_bytes()) == (["file"], FINISHED)


def do_all_that_is_harmless(trace, folder, append):
    for action in confined.HARMLESS:
        action(folder)
        trace.note(action.__name__)
    append()


def test_a_task_that_spoils_nothing_finishes_while_its_first_attempt_is_paused(cluster, trace, folder):
    action = functools.partial(
        do_all_that_is_harmless, trace, folder, Prepared(confined.open_a_log_earlier, folder)
    )
    handles, _ = start_and_pause(cluster, trace, {"all": action})
    outcome = get(handles)
    assert [it.__name__ for it in confined.HARMLESS if not trace.count(it.__name__)] == []
    assert (outcome, (folder / "log").read_text()) == (["confined"], "row\nrow\n")
    assert (folder / "table.csv").read_text() == "desk,risk\na,4\nb,2\n"


@pytest.mark.parametrize("part", range(3))
def test_a_confined_attempt_is_ended_before_it_does_harm_and_uses_no_retry(cluster, trace, folder, part):
    actions = {name: functools.partial(action, folder) for name, action in confined.HARMFUL.items()}
    actions |= {it.__name__: Prepared(it, folder) for it in confined.HARMFUL_IF_PREPARED}
    actions = dict(list(actions.items())[part::3])
    handles, first = start_and_pause(cluster, trace, actions)
    for name in actions:
        pid = eventually(functools.partial(trace.notes, name), f"the confined attempt of {name!r}")[0].pid
        eventually(lambda pid=pid: not is_running(pid), f"the end of {name!r}")
    finish_ordinarily(trace, handles, first, folder)


def remove_through_a_child(trace, folder):
    tenure.get(tenure.remote(num_cpus=0)(attempt).remote(trace, "child", (folder / "file").unlink))


def test_the_child_of_a_confined_attempt_is_confined_too(cluster, trace, folder):
    action = functools.partial(remove_through_a_child, trace, folder)
    handles, first = start_and_pause(cluster, trace, {"parent": action})
    child = eventually(lambda: trace.notes("child"), "the child")[0]
    eventually(lambda: not is_running(child.pid), "the child's end")
    assert not tenure.wait(handles, timeout=2)[0]
    assert trace.count("ordinary") == 1, "the child ran again without the filter"
    first.resume()
    trace.open("ordinary")
    get(handles)  # Either parent may finish, since the child is set free once the first has ended.
    assert (trace.count("child"), (folder / "file").read_bytes()) == (1, FINISHED)


def note_loading(trace, prepare, folder):
    trace.note("loaded")
    return prepare(folder)


@pytest.mark.parametrize("obstacle", ["shared mapping", "no seccomp"])
def test_a_task_waits_if_its_worker_cannot_be_confined(cluster, trace, folder, obstacle):
    prepare, prefix = confined.map_earlier, []
    if obstacle == "no seccomp":
        prepare, prefix = confined.open_earlier, [sys.executable, "-c", WITHOUT_SECCOMP]
    action = Prepared(functools.partial(note_loading, trace, prepare), folder)
    handles, first = start_and_pause(cluster, trace, {"called": action}, prefix=prefix)
    second = eventually(lambda: [it for it in trace.notes("loaded") if it.node == "n1"], "the second worker")
    eventually(lambda: not is_running(second[0].pid), "its end")
    assert (trace.count("called"), trace.count("ordinary")) == (0, 1)
    finish_ordinarily(trace, handles, first, folder)


@pytest.mark.privileged
def test_a_confined_attempt_fetches_a_module_of_the_job_that_it_imports_late(site):
    (first,) = site.add_nodes(1)
    site.write("home/job/curves.py", "RATE = 3")
    driver = site.start("""
        import pathlib

        FOLDER = pathlib.Path(sys.argv[1])

        def price():
            if os.environ["ACCEPTANCE_NODE"] == "n0":
                (FOLDER / "begun").touch()
                time.sleep(600)
            import curves
            return [curves.RATE, sys.dont_write_bytecode]  # A confined worker writes none.

        report(run(price, timeout=60))
        """)
    eventually((driver.folder / "begun").exists, "the first attempt")
    site.add_nodes(1)
    first.pause()
    assert driver.read() == [3, True]
