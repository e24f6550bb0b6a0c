"""Nothing of an attempt is left when the next one starts."""

import fcntl
import multiprocessing
import sqlite3
import time

import tenure
from support import MIB
from support.processes import is_running
from support.tasks import get
from support.trace import eventually

# A retry that starts while the last attempt is still dying


def fit(trace, size):
    _model = b"x" * size
    trace.note("fitting")
    time.sleep(100)


def fit_under_a_lock(trace, path, size, in_subprocess):
    with open(path, "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if not size or trace.count("fitting"):
            time.sleep(0.3)
        elif in_subprocess:
            (process := multiprocessing.Process(target=fit, args=(trace, size))).start()
            process.join()
        else:
            fit(trace, size)
    return "done"


def time_out_under_a_lock(trace, folder, in_subprocess):
    task = tenure.remote(timeout=5)(fit_under_a_lock)
    get([task.remote(trace, folder / f"warm{it}", 0, False) for it in range(4)])
    assert get(task.remote(trace, folder / "lock", 500 * MIB, in_subprocess)) == "done"


def test_a_retry_does_not_meet_the_lock_of_its_last_attempts_subprocess(local, trace, tmp_path):
    time_out_under_a_lock(trace, tmp_path, in_subprocess=True)


def test_control_a_retry_does_not_meet_the_lock_of_its_last_attempts_worker(local, trace, tmp_path):
    time_out_under_a_lock(trace, tmp_path, in_subprocess=False)


def kill_the_node_under_a_lock(nodes, trace, folder, size):
    task = tenure.remote(fit_under_a_lock)
    get([task.options(**node.pin).remote(trace, folder / node.name, 0, False) for node in nodes])
    handle = task.remote(trace, folder / "lock", size, False)
    name = trace.wait_for("fitting").node
    next(node for node in nodes if node.name == name).process.kill()
    assert get(handle) == "done"


def test_a_retry_does_not_meet_the_lock_of_a_killed_nodes_large_worker(pair, trace, tmp_path):
    kill_the_node_under_a_lock(pair, trace, tmp_path, 2000 * MIB)


def test_control_a_retry_does_not_meet_the_lock_of_a_killed_nodes_small_worker(pair, trace, tmp_path):
    kill_the_node_under_a_lock(pair, trace, tmp_path, 1)


# Children that a pool's older thread submits

PARENT_WITH_A_POOL = """
    import fcntl, os, time
    import dask, tenure

    @tenure.remote(num_cpus=0)
    def child():
        with open({folder!r} + "/lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if not os.path.exists({folder!r} + "/once"):
                open({folder!r} + "/once", "w").close()
                time.sleep(30)
        return "done"

    @tenure.remote(timeout=8)
    def parent(has_child):
        return dask.delayed(lambda: has_child and tenure.get(child.remote()))().compute()

    tenure.init(num_cpus=1)
    if {is_pool_older}:
        tenure.get(parent.remote(False))
    print(tenure.get(parent.remote(True)))
    """


def test_a_child_from_an_older_thread_is_dead_before_its_parent_runs_again(script, tmp_path):
    assert script(PARENT_WITH_A_POOL.format(folder=str(tmp_path), is_pool_older=True)).succeed() == "done\n"


def test_control_a_child_from_a_new_thread_is_dead_before_its_parent_runs_again(script, tmp_path):
    assert script(PARENT_WITH_A_POOL.format(folder=str(tmp_path), is_pool_older=False)).succeed() == "done\n"


# A forced cancel after a plain one


@tenure.remote
def endless_query(trace):
    trace.note("query")
    counting = "with recursive c(x) as (select 1 union all select x + 1 from c) select count(*) from c"
    return sqlite3.connect(":memory:").execute(counting).fetchall()


def cancel_a_parent(trace, is_asked_first):
    parent = tenure.remote(lambda: tenure.get(endless_query.remote(trace))).remote()
    pid = trace.wait_for("query").pid
    time.sleep(0.5)
    if is_asked_first:
        tenure.cancel(parent)
        time.sleep(2)
    tenure.cancel(parent, force=True)
    eventually(lambda: not is_running(pid), "the child to be killed", 15)


def test_a_forced_cancel_kills_a_child_that_a_plain_one_has_not_stopped(pair, trace):
    cancel_a_parent(trace, is_asked_first=True)


def test_control_a_forced_cancel_kills_a_child_if_it_comes_first(pair, trace):
    cancel_a_parent(trace, is_asked_first=False)
