"""More faults that check/check.py found, cut down. Each scene comes just before its test."""

import contextlib
import fcntl
import os
import pickle
import subprocess
import threading
import time

import pytest
from cluster import MIB, Cluster, wait_until
from harness.calls import submit
from harness.sandbox import scratch
from harness.stage import Stage
from network import Network

import tenure
from support.marks import REPRODUCTION
from support.remedies import local
from support.scenes.loans import expect, finish, flag, lend, nodes_are_taken_away
from support.scenes.other_drivers import hear, members, start_driver
from support.scenes.written_files import open_natively, write_rows

pytestmark = REPRODUCTION


def tidies_up_before_it_raises(handles):
    try:
        return len(tenure.get(handles[0]))
    except tenure.exceptions.OwnerLostError:
        flag("told").touch()
        wait_until(flag("back").exists, 60, "the lender's return")
        raise


def task_raises_after_its_lender_is_back(seconds):
    stage = Stage(0)
    stage.add_node(1)
    lender = stage.add_driver()
    borrowed = pickle.loads(lender.call(lend))
    lender.machine.pause()
    time.sleep(seconds)
    length = submit(tidies_up_before_it_raises, [borrowed])
    wait_until(flag("told").exists, 15, "the error")
    lender.machine.resume()
    expect(borrowed, bytes(MIB))
    time.sleep(1)
    flag("back").touch()
    time.sleep(5)
    assert tenure.get(length, timeout=30) == MIB


@pytest.mark.parametrize("seconds", [7, 22])
def test_a_task_that_raises_after_its_lender_is_back_runs_again_at_once(sandboxed, seconds):
    """Once the lender has had its verdict, the task stalls for 10 s, since the return that would wake it is past."""
    sandboxed(task_raises_after_its_lender_is_back, seconds)


def driver_is_cut_off_as_its_lender_returns():
    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        first, second, *others = (network.add_host() for _ in range(5))
        for host in others:
            cluster.add_node(store_bytes=64 * MIB, host=host.address, prefix=host.prefix)
        lender = start_driver(cluster, first, "lender", """
            curve = tenure.put(bytes(1_000_000))
            tell("name", pickle.dumps(curve).hex())
            time.sleep(1000)
        """)  # fmt: skip
        start_driver(cluster, second, "reader", """
            def read(seconds):
                try:
                    return str(tenure.get(length, timeout=seconds))
                except Exception as error:
                    return type(error).__name__

            curve = pickle.loads(bytes.fromhex(hear("name")))
            tell("loaded")
            hear("paused")
            length = tenure.remote(lambda handles: len(tenure.get(handles[0]))).remote([curve])
            tell("first", read(20))
            hear("cut")
            tell("second", read(1))
            hear("healed")
            tell("third", read(30))
        """)  # fmt: skip
        hear("loaded")
        lender.pause()
        (scratch() / "paused").touch()
        assert hear("first") == "OwnerLostError"
        heal = network.unplug(second)
        lender.resume()
        time.sleep(8)
        (scratch() / "cut").touch()
        assert hear("second") == "GetTimeoutError", f"8 s after the lender's return: {hear('second')}"
        heal()
        time.sleep(5)
        (scratch() / "healed").touch()
        assert hear("third") == "1000000"


def test_a_driver_that_hears_nobody_is_not_shown_its_tasks_old_provisional_error(sandboxed):
    """The lender has long been back. The driver's own handle fails all the same, for as long as its cut lasts."""
    sandboxed(driver_is_cut_off_as_its_lender_returns)


def driver_misses_its_lenders_return(fault):
    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        first, second, *others = (network.add_host() for _ in range(5))
        for host in others:
            cluster.add_node(store_bytes=64 * MIB, host=host.address, prefix=host.prefix)
        lender = start_driver(cluster, first, "lender", """
            curve = tenure.put(bytes(1_000_000))
            tell("name", pickle.dumps(curve).hex())
            time.sleep(1000)
        """)  # fmt: skip
        reader = start_driver(cluster, second, "reader", """
            curve = pickle.loads(bytes.fromhex(hear("name")))
            tell("loaded")
            is_cut = hear("read") == "cut"
            try:
                tenure.get(tenure.remote(len).remote(curve) if is_cut else curve, timeout=2)
                tell("outcome", "right")
            except Exception as error:
                tell("outcome", type(error).__name__)
        """)  # fmt: skip
        hear("loaded")
        lender.pause()
        time.sleep(21)
        network.unplug(second) if fault == "cut" else reader.pause()
        time.sleep(1)
        lender.resume()
        time.sleep(8 if fault == "cut" else 21)
        (scratch() / "read.new").write_text(fault)
        (scratch() / "read.new").rename(scratch() / "read")
        reader.resume()
        assert hear("outcome") in ("right", "GetTimeoutError"), (
            f"a live lender's value gave {hear('outcome')}"
        )


@pytest.mark.parametrize("fault", ["cut", "pause"])
def test_a_driver_that_has_been_out_of_touch_does_not_act_on_an_old_verdict(sandboxed, fault):
    """The lender has long been back. Behind a cut the driver's own task fails, and after a pause its first read does."""
    sandboxed(driver_misses_its_lenders_return, fault)


def step(state, side):
    time.sleep(0.1)
    return bytes([state[0] + side[0]]) * MIB


def side_inputs_are_rebuilt_on_many_nodes():
    stage = Stage(0)
    stage.add_nodes(6, store_bytes=64 * MIB)
    state = tenure.put(bytes(MIB))
    for _ in range(40):
        finish(state := submit(step, state, submit(lambda: b"\1" * (12 * MIB))))
    assert stage.cluster.usage().spilled_bytes_total == 0, "the first run spilled"
    for node in stage.cluster.nodes:
        node.kill()
    for node in stage.cluster.nodes:
        node.start()
    stage.cluster.wait_for_nodes()
    expect(state, bytes([40]) * MIB)
    time.sleep(1.5)  # for the next heartbeats
    assert not (spilled := stage.cluster.usage().spilled_bytes_total), f"it spilled {spilled // MIB} MiB"


def test_a_rebuild_on_many_nodes_spills_nothing_if_the_first_run_did_not(sandboxed):
    sandboxed(side_inputs_are_rebuilt_on_many_nodes)


def test_an_innocent_task_outlasts_four_nodes_that_are_killed_under_it(sandboxed):
    sandboxed(nodes_are_taken_away, "restarted")


def attempts_are_held_up_by_a_cut():
    """Each cut heals about when the kernel sends the held-up attempts again. The last outlasts the verdict."""
    stage = Stage(0, networked=True)
    stage.add_node()
    write = tenure.remote(write_rows).options(scheduling_strategy="SPREAD")
    for seconds in (3.2, 3.0, 6.6):
        node = stage.add_node()
        tenure.get([write.remote(flag(f"warm-{n}"), 20) for n in range(12)])
        heal, healing = stage.unplug(node), time.monotonic() + seconds
        paths = [flag(f"{seconds}-{n}") for n in range(4)]
        tenure.get([write.remote(path, 50) for path in paths], timeout=30)
        time.sleep(max(0, healing - time.monotonic()))
        heal()
        for _ in range(200):
            rows = [path.stat().st_size for path in paths]
            assert rows == [50] * 4, f"after a cut of {seconds} s, finished files have {rows} rows"
            time.sleep(0.01)
        node.kill()


def test_an_attempt_that_a_cut_held_up_does_not_empty_the_file_of_a_finished_task(sandboxed):
    """It begins seconds after `get` has returned. If its node then hears its own verdict, the file stays short."""
    sandboxed(attempts_are_held_up_by_a_cut)


def write_unless_held(path, held_on, _=None):
    flag("begun").touch()
    while os.environ["ACCEPTANCE_NODE"] == held_on and not flag("go on").exists():
        time.sleep(0.01)
    write_rows(path, 0 if held_on else 50)


def attempts_wait_on_a_node_that_is_cut_off(waiting):
    """The node's one CPU comes free only after every task has succeeded elsewhere."""
    stage = Stage(0, networked=True)
    node = stage.add_node(cpus=1)
    write, path = tenure.remote(write_unless_held), flag("rows")
    tenure.get([write.remote(flag("warm"), "no node") for _ in range(20)])
    flag("begun").unlink()
    first = write.remote(flag("first"), node.name)
    second = write.remote(path, None, first if waiting == "in a chain" else None)
    wait_until(flag("begun").exists, 30, "the first task")
    host = stage.network.add_host()  # A later one would be outside the cut, and would relay.
    stage.unplug(node)
    stage.cluster.add_node(2, host=host.address, prefix=host.prefix)
    tenure.get([first, second], timeout=60)
    flag("go on").touch()
    for _ in range(100):
        assert (rows := path.stat().st_size) == 50, f"a finished file has {rows} rows"
        time.sleep(0.01)


@pytest.mark.parametrize("waiting", ["in the queue", "in a chain"])
def test_an_attempt_that_waited_behind_a_cut_does_not_empty_the_file_of_a_finished_task(sandboxed, waiting):
    sandboxed(attempts_wait_on_a_node_that_is_cut_off, waiting)


def compute_and_write(path, held_on, rows=50):
    flag("begun").touch()
    is_held = os.environ["ACCEPTANCE_NODE"] == held_on
    while is_held and not flag("go on").exists():
        time.sleep(0.01)
    write_rows(open_natively(path), rows, 0.3 if is_held else 0)


def stays_whole(path, seconds):
    """An earlier attempt that was still running would reopen the file as soon as it may go on."""
    written = path.stat().st_mtime_ns
    flag("go on").touch()
    time.sleep(seconds)
    assert (path.stat().st_size, path.stat().st_mtime_ns) == (50, written)


def an_attempt_opens_its_file_behind_a_cut():
    stage = Stage(0, networked=True)
    node, path = stage.add_node(), flag("rows")
    result = submit(compute_and_write, path, node.name)
    wait_until(flag("begun").exists, 30, "the first attempt")
    host = stage.network.add_host()
    heal = stage.unplug(node)
    stage.cluster.add_node(2, host=host.address, prefix=host.prefix)
    tenure.get(result, timeout=60)
    stays_whole(path, 2)
    heal()
    stays_whole(path, 5)


def test_an_attempt_that_was_running_when_its_node_was_cut_off_leaves_its_file_whole(sandboxed):
    """It would open the file after its task has succeeded elsewhere."""
    sandboxed(an_attempt_opens_its_file_behind_a_cut)


def compute_and_append(path, held_on):
    compute_and_write(path, held_on, rows=0)
    for _ in range(50):
        with open(path, "ab") as file:
            file.write(b"\n")
        time.sleep(0.1 if os.environ["ACCEPTANCE_NODE"] == held_on else 0)


def write_in_a_subprocess(path, held_on):
    pause = 0.1 if os.environ["ACCEPTANCE_NODE"] == held_on else 0
    wait = f"until [ -e '{flag('go on')}' ]; do sleep 0.01; done;" if pause else ""
    rows = f"for row in $(seq 50); do echo; sleep {pause}; done"
    subprocess.run(f"touch '{flag('begun')}'; {wait} {rows} > '{path}'", shell=True, check=True)


def an_attempt_writes_while_its_node_is_stopped(write):
    """Only the node's own process is stopped, so its worker runs on as it would behind a cut."""
    stage = Stage(0)
    node, path = stage.add_node(), flag("rows")
    result = submit(globals()[write], path, node.name)
    wait_until(flag("begun").exists, 30, "the first attempt")
    node.process.suspend()
    stage.add_node()
    tenure.get(result, timeout=60)
    wait_until(lambda: stage.live_nodes() == 1, 30, "the verdict")
    stays_whole(path, 2)
    node.process.resume()
    stays_whole(path, 2)


def test_a_dead_nodes_attempt_whose_native_code_writes_its_file_in_parts_leaves_it_whole(sandboxed):
    sandboxed(an_attempt_writes_while_its_node_is_stopped, "compute_and_append")


def test_a_dead_nodes_attempt_whose_subprocess_would_reopen_its_file_leaves_it_whole(sandboxed):
    sandboxed(an_attempt_writes_while_its_node_is_stopped, "write_in_a_subprocess")


def write_own_name(held_on):
    name = os.environ["ACCEPTANCE_NODE"]
    with open(flag("log"), "ab", buffering=0), open(flag("rows"), "wb", buffering=0) as file:
        file.write(b"header")
        flag("begun").touch()
        while name == held_on:
            time.sleep(0.1)
        file.write(name.encode())


def an_attempt_wakes_behind_a_finished_file():
    stage = Stage(0)
    node = stage.add_node(cpus=1)
    result = submit(write_own_name, node.name)
    wait_until(flag("begun").exists, 30, "the first attempt")
    node.pause()
    stage.add_node()
    tenure.get(result, timeout=60)
    wait_until(lambda: stage.live_nodes() == 1, 30, "the verdict")
    node.resume()
    tenure.get(submit(os.getpid, **node.pin), timeout=20)


def test_a_dead_nodes_attempt_is_not_spared_for_a_log_or_a_file_that_another_has_finished(sandboxed):
    sandboxed(an_attempt_wakes_behind_a_finished_file)


def write_or_die(first_node, ending):
    with open(flag("rows"), "wb", buffering=0) as file:
        if os.environ["ACCEPTANCE_NODE"] == first_node and not flag("begun").exists():
            file.write(b"\n" * 50)
            flag("begun").touch()
            wait_until(flag("reopened").exists, 30, "the second attempt")
        elif not flag("reopened").exists():
            flag("reopened").touch()
            time.sleep(60 if "node" in ending else 3)
            if ending == "raises":
                raise OSError("the second attempt")
            os._exit(1)
        else:
            file.write(b"\n" * 50)


def a_repeat_dies_with_its_file_open(ending):
    stage = Stage(0)
    node = stage.add_node()
    result = submit(write_or_die, node.name, ending, retry_exceptions=True)
    wait_until(flag("begun").exists, 30, "the first attempt")
    node.pause()
    second = stage.add_node()
    wait_until(flag("reopened").exists, 25 + 30, "the lease's end and the second attempt")
    if ending == "node dies first":
        second.kill()
    node.resume()
    if "node" in ending and "first" not in ending:
        time.sleep(1)
        if "no head" in ending:
            stage.cluster.head.kill()
        second.kill()
    tenure.get(result, timeout=60)
    assert flag("rows").stat().st_size == 50


@pytest.mark.parametrize("ending", ["exits", "raises", "node dies", "node dies first", "node dies, no head"])
def test_a_repeat_that_dies_does_not_leave_the_file_of_a_finished_task_short(sandboxed, ending):
    """The first attempt loses its lease in a pause. The second empties the file, and never fills it."""
    sandboxed(a_repeat_dies_with_its_file_open, ending)


def write_through_a_pause(first_node):
    """An attempt on any other node would empty the file, and then hang."""
    with open(flag("attempts"), "ab", buffering=0) as log:
        log.write(b".")
    with open(flag("rows"), "wb", buffering=0) as file:
        if os.environ["ACCEPTANCE_NODE"] != first_node:
            time.sleep(600)
        flag("begun").touch()
        wait_until(flag("go on").exists, 60, "the end of the pause")
        file.write(b"\n" * 50)


def pause_until_the_second_attempt(**options):
    """Returns the node and the result. With no head, the node gets no verdict however slowly the second attempt starts."""
    stage = Stage(0)
    node = stage.add_node()
    written = submit(write_through_a_pause, node.name, **options)
    wait_until(flag("begun").exists, 30, "the first attempt")
    tenure.get(submit(os.getpid, **stage.add_node().pin), timeout=30)
    stage.cluster.head.kill()
    node.pause()
    wait_until(lambda: flag("attempts").stat().st_size == 2, 20, "the second attempt")
    return node, written


def count_rows(_written):
    return flag("rows").stat().st_size


def count_own_runs(_written):
    with open(flag("runs"), "ab") as runs:
        runs.write(b"\n")
    return flag("runs").stat().st_size


def the_next_task_of_a_chain_counts(count, expected):
    node, written = pause_until_the_second_attempt()
    counted = submit(globals()[count], written)
    time.sleep(0.2)
    node.resume()
    flag("go on").touch()
    assert (found := tenure.get(counted, timeout=60)) == expected, f"it counted {found}"


def test_the_next_task_of_a_chain_finds_the_file_whole_after_a_second_attempt(sandboxed):
    sandboxed(the_next_task_of_a_chain_counts, "count_rows", 50)


def test_the_next_task_of_a_chain_runs_once_if_it_reads_no_file(sandboxed):
    sandboxed(the_next_task_of_a_chain_counts, "count_own_runs", 1)


def a_repeat_would_hang_with_its_file_open(backup):
    node, written = pause_until_the_second_attempt(**({"backup": False} if backup else {}))
    node.resume()
    flag("go on").touch()
    tenure.get(written, timeout=60)
    assert flag("rows").read_bytes() == b"\n" * 50


@pytest.mark.parametrize("backup", ["", "never"])
def test_a_repeat_that_hangs_does_not_leave_the_file_short(sandboxed, backup):
    sandboxed(a_repeat_would_hang_with_its_file_open, backup)


def return_or_poll_under_a_lock(first_node):
    if os.environ["ACCEPTANCE_NODE"] == first_node and not flag("begun").exists():
        flag("begun").touch()
        wait_until(flag("repeated").exists, 30, "the second attempt")
        return
    open(flag("repeated"), "a").close()
    with open(flag("lock"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not flag("locked").exists():
            flag("locked").touch()
            while True:
                time.sleep(0.01)


def a_repeat_polls_under_a_lock():
    stage = Stage(0)
    node = stage.add_node()
    result = submit(return_or_poll_under_a_lock, node.name)
    wait_until(flag("begun").exists, 30, "the first attempt")
    node.pause()
    stage.add_node()
    wait_until(flag("repeated").exists, 30, "the second attempt")
    node.resume()
    tenure.get(result, timeout=40)


def test_a_repeat_that_polls_under_a_lock_does_not_keep_the_result_back(sandboxed):
    sandboxed(a_repeat_polls_under_a_lock)


def leaves_a_reader(handles):
    def read():
        wait_until(flag("begun").exists, 60, "the next task")
        with contextlib.suppress(tenure.exceptions.OwnerLostError):
            tenure.get(handles[0])
        flag("told").touch()

    threading.Thread(target=read, daemon=True).start()


def needs_nothing():
    flag("begun").touch()
    wait_until(flag("told").exists, 30, "the thread's error")
    return "right"


def thread_of_an_earlier_task_reads_from_a_paused_lender():
    stage = Stage(0)
    stage.add_node(1)
    lender = stage.add_driver()
    tenure.get(submit(leaves_a_reader, [pickle.loads(lender.call(lend))]))
    time.sleep(1)
    lender.machine.pause()
    assert tenure.get(submit(needs_nothing), timeout=15) == "right"


def test_a_task_is_not_failed_by_the_read_of_an_earlier_tasks_thread(sandboxed):
    """It needs nothing of the silent driver's. Its attempt is void, but its reader must not be shown the thread's error."""
    sandboxed(thread_of_an_earlier_task_reads_from_a_paused_lender)


def leaves_a_waiter(handles):
    def wait():
        wait_until(flag("begun").exists, 60, "the next task")
        tenure.wait(handles)
        flag("told").touch()

    threading.Thread(target=wait, daemon=True).start()


def thread_of_an_earlier_task_waits_for_a_paused_lender():
    stage = Stage(0)
    stage.add_node(1)
    lender = stage.add_driver()
    tenure.get(submit(leaves_a_waiter, [pickle.loads(lender.call(lend))]))
    time.sleep(1)
    lender.machine.pause()
    assert tenure.get(submit(needs_nothing), timeout=15) == "right"


def test_a_task_is_not_failed_by_the_wait_of_an_earlier_tasks_thread(sandboxed):
    sandboxed(thread_of_an_earlier_task_waits_for_a_paused_lender)


def task_polls_with_no_head():
    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        first, second, third = (network.add_host() for _ in range(3))
        cluster.add_node(store_bytes=64 * MIB, host=third.address, prefix=third.prefix)
        lender = start_driver(cluster, first, "lender", """
            curve = tenure.put(bytes(1_000_000))
            tell("name", pickle.dumps(curve).hex())
            time.sleep(1000)
        """)  # fmt: skip
        start_driver(cluster, second, "reader", """
            def poll(handles):
                tell("begun")
                hear("headless")
                began = time.monotonic()
                while not tenure.wait(handles, timeout=0)[0]:
                    time.sleep(0.5)
                tell("seconds", str(time.monotonic() - began))
                time.sleep(1000)

            polling = tenure.remote(poll).remote([pickle.loads(bytes.fromhex(hear("name")))])
            time.sleep(1000)
        """)  # fmt: skip
        hear("begun")
        lender.pause()
        network.unplug(network.hub)
        (scratch() / "headless").touch()
        assert float(hear("seconds")) < 10, f"it was told after {hear('seconds')} s"


def test_a_task_that_polls_with_no_head_is_told_of_an_owners_loss_within_10_s(sandboxed):
    sandboxed(task_polls_with_no_head)


def driver_polls_with_no_head(has_verdict):
    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        first, second, third = (network.add_host() for _ in range(3))
        cluster.add_node(store_bytes=64 * MIB, host=third.address, prefix=third.prefix)
        lender = start_driver(cluster, first, "lender", """
            curve = tenure.put(bytes(1_000_000))
            tell("name", pickle.dumps(curve).hex())
            time.sleep(1000)
        """)  # fmt: skip
        start_driver(cluster, second, "reader", """
            curve = pickle.loads(bytes.fromhex(hear("name")))
            tell("loaded")
            hear("headless")
            deadline = time.monotonic() + 15
            while not (ready := tenure.wait([curve], timeout=0)[0]) and time.monotonic() < deadline:
                time.sleep(1)
            tell("outcome", "told" if ready else "not told")
        """)  # fmt: skip
        hear("loaded")
        lender.pause()
        time.sleep(22 if has_verdict else 0)
        network.unplug(network.hub)
        time.sleep(8 if has_verdict else 0)
        (scratch() / "headless").touch()
        assert hear("outcome") == "told"


@pytest.mark.parametrize("has_verdict", [True, False])
def test_a_driver_that_polls_with_no_head_is_told_of_an_owners_loss(sandboxed, has_verdict):
    """Each poll is too short to bring the driver up to date, or to be open at the tick that gives up."""
    sandboxed(driver_polls_with_no_head, has_verdict)


def task_returns_handles_while_its_driver_is_muted():
    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        home, *others = (network.add_host() for _ in range(4))
        for host in others:
            cluster.add_node(cpus=2, store_bytes=64 * MIB, host=host.address, prefix=host.prefix)
        start_driver(cluster, home, "driver", """
            @tenure.remote
            def carry(number, handles):
                with open(folder / "runs", "a") as runs:
                    print(number, file=runs)
                tell(f"begun-{number}")
                hear("cut")
                return bytes(1600), handles

            tenure.get([carry.remote(number, [tenure.put(bytes(1600))]) for number in range(4)])
            tell("done")
        """)  # fmt: skip
        for number in range(4):
            hear(f"begun-{number}")
        listeners = [network.hub, *others]
        for host in listeners:
            host.nft(f"add element ip cuts blocked {{ {home.address} }}")
        (scratch() / "cut").touch()
        time.sleep(14)
        for host in listeners:
            host.nft("flush set ip cuts blocked")
        hear("done")
        assert len(runs := (scratch() / "runs").read_text().split()) == 4, f"the runs were {runs}"


def test_a_task_that_returns_handles_runs_once_though_its_driver_is_muted(sandboxed):
    sandboxed(task_returns_handles_while_its_driver_is_muted)


def test_a_worker_does_not_skip_a_set_up_that_only_its_driver_has_done(site):
    """The module's set says what this process has done. Its effect, here on a thread, does not travel."""
    source = """
        import threading
        started = set()
        def start_once(name):
            if name not in started:
                started.add(name)
                threading.Thread(target=threading.Event().wait, name=name, daemon=True).start()
            return any(thread.name == name for thread in threading.enumerate())
        """
    site.write("home/job/feeds.py", source)
    site.add_nodes()
    driver = site.start("""
        import feeds
        report([feeds.start_once("rates"), run(feeds.start_once, "rates")])
        """)
    assert driver.read() == [True, True]


def node_is_cut_off_just_after_a_partition():
    stage = Stage(0, networked=True)
    nodes = stage.add_nodes(6, cpus=1)
    nap = tenure.remote(lambda: time.sleep(0.2)).options(scheduling_strategy="SPREAD")
    heal = stage.unplug(*nodes[1:])
    time.sleep(4)
    heal()
    tenure.get([submit(os.getpid, **node.pin) for node in nodes], timeout=30)
    tenure.get([nap.remote() for _ in range(12)], timeout=30)
    stage.unplug(nodes[0])
    began = time.monotonic()
    tenure.get([nap.remote() for _ in range(12)], timeout=60)
    assert (seconds := time.monotonic() - began) < 5, f"tasks waited {seconds:.1f} s beside five idle nodes"


def test_a_task_does_not_wait_on_a_silent_node_because_a_partition_has_just_healed(sandboxed):
    sandboxed(node_is_cut_off_just_after_a_partition)


def driver_loses_power_with_most_nodes():
    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        home, spared, *others = (network.add_host() for _ in range(4))
        cluster.add_node(cpus=1, host=spared.address, prefix=spared.prefix)
        driver = start_driver(cluster, home, "driver", """
            import os
            tell("worker", str(tenure.get(tenure.remote(lambda: os.getpid()).remote())))
            napping = tenure.remote(time.sleep).remote(1000)
            time.sleep(1000)
        """)  # fmt: skip
        worker = hear("worker")
        nodes = [cluster.add_node(cpus=1, host=host.address, prefix=host.prefix) for host in others]
        cluster.wait_for_nodes()
        network.unplug(home, *others)
        for machine in (driver, *nodes):
            machine.kill()
        wait_until(lambda: not os.path.exists(f"/proc/{worker}"), 30, "the end of the dead driver's worker")


def test_a_driver_that_loses_power_with_most_nodes_leaves_no_worker(sandboxed):
    sandboxed(driver_loses_power_with_most_nodes)


def name_is_loaded_behind_a_cut_and_then_dropped():
    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        first, second, third = (network.add_host() for _ in range(3))
        cluster.add_node(store_bytes=64 * MIB, host=third.address, prefix=third.prefix)
        start_driver(cluster, first, "lender", """
            curve = tenure.put(bytes(1_000_000))
            tell("name", pickle.dumps(curve).hex())
            hear("loaded")
            del curve
            time.sleep(1000)
        """)  # fmt: skip
        start_driver(cluster, second, "reader", """
            name = bytes.fromhex(hear("name"))
            tell("ready")
            hear("cut")
            curve = pickle.loads(name)
            tell("loaded")
            hear("healed")
            try:
                tell("outcome", str(len(tenure.get(curve, timeout=30))))
            except Exception as error:
                tell("outcome", type(error).__name__)
        """)  # fmt: skip
        hear("ready")
        heal = network.unplug(second)
        (scratch() / "cut").touch()
        time.sleep(11)
        heal()
        time.sleep(5)
        (scratch() / "healed").touch()
        assert hear("outcome") == "1000000", f"a loaded name gave {hear('outcome')}"


def test_a_value_that_is_kept_until_its_name_is_loaded_outlasts_a_cut(sandboxed):
    sandboxed(name_is_loaded_behind_a_cut_and_then_dropped)


def head_is_cut_off_just_before_a_verdict():
    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        home, away, *others = (network.add_host() for _ in range(4))
        cluster.add_node(cpus=1, host=away.address, prefix=away.prefix)
        for host in others:
            cluster.add_node(cpus=0, host=host.address, prefix=host.prefix)
        start_driver(cluster, home, "driver", """
            lend = tenure.remote(lambda: [tenure.put(bytes(1000))])
            tenure.get(lend.remote())
            tell("ready")
            hear("node is back")
            (handle,) = tenure.get(lend.remote())
            tell("made")
            hear("head is back")
            try:
                tell("outcome", str(len(tenure.get(handle, timeout=10))))
            except Exception as error:
                tell("outcome", type(error).__name__)
        """)  # fmt: skip
        hear("ready")
        heal_node = network.unplug(away)
        time.sleep(4.5)
        heal_head = network.unplug(network.hub)
        time.sleep(3)
        heal_node()
        time.sleep(6)
        (scratch() / "node is back").touch()
        hear("made", 20)
        heal_head()
        time.sleep(5)
        (scratch() / "head is back").touch()
        assert hear("outcome") == "1000", f"a value that was made after the cut gave {hear('outcome')}"


def test_a_verdict_that_nobody_heard_does_not_take_what_was_made_long_after_it(sandboxed):
    sandboxed(head_is_cut_off_just_before_a_verdict)


def task_returns_a_silent_lenders_handle(is_lender_paused):
    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        first, second, *others = (network.add_host() for _ in range(5))
        for host in others:
            cluster.add_node(store_bytes=64 * MIB, host=host.address, prefix=host.prefix)
        lender = start_driver(cluster, first, "lender", """
            curve = tenure.put("curve")
            tell("name", pickle.dumps(curve).hex())
            time.sleep(1000)
        """)  # fmt: skip
        reader = start_driver(cluster, second, "reader", """
            @tenure.remote
            def carry(handles):
                with open(folder / "runs", "a") as runs:
                    print(os.getpid(), file=runs)
                return handles

            curve = pickle.loads(bytes.fromhex(hear("name")))
            tell("loaded")
            hear("call")
            result = carry.remote([curve])
            hear("back")
            tell("outcome", tenure.get(tenure.get(result)[0]))
        """)  # fmt: skip
        hear("loaded")
        if is_lender_paused:
            lender.pause()
        (scratch() / "call").touch()
        hear("runs")
        time.sleep(3)
        reader.pause()
        time.sleep(22)  # for its verdict
        lender.resume()
        time.sleep(3)
        reader.resume()
        time.sleep(3)
        (scratch() / "back").touch()
        assert hear("outcome") == "curve"
        assert len(runs := hear("runs").split()) == 1, f"it ran in the workers {runs}"


def test_a_task_that_has_returned_a_silent_lenders_handle_outlasts_its_drivers_absence(sandboxed):
    sandboxed(task_returns_a_silent_lenders_handle, True)


def driver_dies_while_the_head_is_cut_off():
    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        home, *others = (network.add_host() for _ in range(5))
        for host in others:
            cluster.add_node(cpus=1, host=host.address, prefix=host.prefix)
        driver = start_driver(cluster, home, "driver", """
            napping = tenure.remote(lambda: (tell("worker", str(os.getpid())), time.sleep(1000))).remote()
            time.sleep(1000)
        """)  # fmt: skip
        worker = hear("worker")
        time.sleep(5)  # A head that has only just started does not take itself for cut off.
        heal = network.unplug(network.hub)
        time.sleep(3)
        driver.kill()
        time.sleep(15)
        heal()
        wait_until(lambda: not os.path.exists(f"/proc/{worker}"), 15, "the end of the dead driver's worker")


def test_a_driver_that_is_killed_while_the_head_is_cut_off_leaves_no_worker(sandboxed):
    sandboxed(driver_dies_while_the_head_is_cut_off)


def owner_is_paused_again_after_its_verdict():
    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        first, second, *others = (network.add_host() for _ in range(5))
        for host in others:
            cluster.add_node(store_bytes=64 * MIB, host=host.address, prefix=host.prefix)
        owner = start_driver(cluster, first, "owner", """
            curve = tenure.put(bytes(24_000_000))
            tell("name", pickle.dumps(curve).hex())
            hear("loaded")
            del curve
            time.sleep(1000)
        """)  # fmt: skip
        start_driver(cluster, second, "borrower", """
            curve = pickle.loads(bytes.fromhex(hear("name")))
            tell("loaded")
            hear("drop")
            del curve
            tell("dropped")
            time.sleep(1000)
        """)  # fmt: skip

        def stored():
            return sum(row["store_bytes"] for row in members(cluster))

        hear("loaded")
        wait_until(lambda: stored() >= 24_000_000, 10, "the value to be shown")
        count = len(members(cluster))
        owner.pause()
        time.sleep(22)  # for its verdict
        owner.resume()
        time.sleep(1)
        (scratch() / "drop").touch()
        hear("dropped")
        dropped = time.monotonic()
        time.sleep(3)
        owner.pause()
        time.sleep(26)
        owner.resume()
        # One second is for the figure to reach the head.
        time.sleep(max(0, dropped + 31 - time.monotonic()))
        assert len(members(cluster)) == count, "the owner is not back"
        assert (left := stored()) < MIB, f"{left:,} bytes are in memory 31 s after the last handle has gone"


def test_a_lent_value_leaves_memory_in_time_though_its_owner_is_paused_again(sandboxed):
    sandboxed(owner_is_paused_again_after_its_verdict)


def two_drivers_are_cut_off_together():
    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        first, second, *others = (network.add_host() for _ in range(6))
        for host in others:
            cluster.add_node(cpus=2, store_bytes=512 * MIB, host=host.address, prefix=host.prefix)
        for host, me, other in (first, "a", "b"), (second, "b", "a"):
            start_driver(cluster, host, me, f"""
                import contextlib, threading

                @tenure.remote
                def step(number, _):
                    with open(folder / "runs {me}", "a") as runs:
                        print(number, file=runs)
                    time.sleep(0.05)
                    return bytes(400_000)

                def keep_in_touch():
                    while True:
                        with contextlib.suppress(Exception):
                            tenure.get(pickle.loads(bytes.fromhex(hear("{other}"))), timeout=1)
                        time.sleep(0.2)

                mine = tenure.put(bytes(1_000_000))
                tell("{me}", pickle.dumps(mine).hex())
                tenure.get(theirs := pickle.loads(bytes.fromhex(hear("{other}"))))
                tenure.get([step.remote(-1 - number, None) for number in range(16)])
                tell("ready {me}")
                hear("go")
                threading.Thread(target=keep_in_touch, daemon=True).start()
                steps = []
                for number in range(120):
                    steps.append(step.remote(number, steps[-1] if number % 40 else None))
                hear("cut")
                tenure.get(steps, timeout=60)
                tell("done {me}")
                time.sleep(1000)
            """)  # fmt: skip
        hear("ready a"), hear("ready b")
        (scratch() / "go").touch()
        time.sleep(1)
        heal = network.cut([first, second], [network.hub, *others])
        (scratch() / "cut").touch()
        time.sleep(7)
        heal()
        hear("done a"), hear("done b")
        repeats = [len(runs := hear(f"runs {name}").split()) - len(set(runs)) for name in "ab"]
        assert repeats == [0, 0], f"{repeats} of their tasks ran again"


def test_two_drivers_that_are_cut_off_together_repeat_no_work(sandboxed):
    sandboxed(two_drivers_are_cut_off_together)


def driver_and_head_are_cut_off_together(rejects=False):
    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        first, *others = (network.add_host() for _ in range(5))
        for host in others:
            cluster.add_node(cpus=2, store_bytes=512 * MIB, host=host.address, prefix=host.prefix)
        start_driver(cluster, first, "a", """
            @tenure.remote
            def step(number, _):
                with open(folder / "runs", "a") as runs:
                    print(number, file=runs)
                time.sleep(0.05)
                return bytes(400_000)

            tenure.get([step.remote(-1 - number, None) for number in range(16)])
            tell("ready")
            hear("go")
            steps = []
            for number in range(120):
                steps.append(step.remote(number, steps[-1] if number % 40 else None))
            hear("cut")
            tenure.get(steps, timeout=60)
            tell("done")
            time.sleep(1000)
        """)  # fmt: skip
        hear("ready")
        (scratch() / "go").touch()
        time.sleep(1)
        for host in network.hosts if rejects else ():
            host.nft("insert rule ip cuts input ip saddr @blocked meta l4proto tcp reject with tcp reset",
                     "insert rule ip cuts input tcp flags & rst == rst accept")  # fmt: skip
        heal = network.cut([first, network.hub], others)
        (scratch() / "cut").touch()
        time.sleep(7)
        heal()
        hear("done")
        repeats = len(runs := hear("runs").split()) - len(set(runs))
        assert not repeats, f"{repeats} of its tasks ran again"


def test_a_driver_that_is_cut_off_with_the_head_repeats_no_work(sandboxed):
    sandboxed(driver_and_head_are_cut_off_together)


@pytest.mark.xfail(reason="K93", strict=True)
def test_a_firewall_that_rejects_round_the_head_and_a_driver_repeats_no_work(sandboxed):
    sandboxed(driver_and_head_are_cut_off_together, True)


def test_a_read_in_a_background_thread_does_not_lend_a_running_tasks_cpu(site):
    site.add_nodes(cpus=1)
    driver = site.start("""
        import threading

        @tenure.remote
        def work():
            began, nap = time.monotonic(), tenure.remote(num_cpus=0)(lambda: time.sleep(1))
            threading.Thread(target=lambda: tenure.get(nap.remote()), daemon=True).start()
            time.sleep(3)
            return began, time.monotonic()

        working = work.remote()
        time.sleep(0.1)
        (began, ended), other = tenure.get([working, tenure.remote(lambda: time.monotonic()).remote()])
        report(began < other < ended)
        """)
    assert driver.read() is False, "two tasks ran at once on one CPU"


def test_an_earlier_tasks_long_read_does_not_lend_a_sleeping_tasks_cpu(site):
    site.add_nodes(cpus=1)
    driver = site.start("""
        import threading

        @tenure.remote
        def leave_thread():
            nap = tenure.remote(num_cpus=0)(lambda: time.sleep(8))
            threading.Timer(1, lambda: tenure.get(nap.remote())).start()
            return os.getpid()

        first = tenure.get(leave_thread.remote())
        working = tenure.remote(lambda: time.sleep(6.5) or (time.monotonic(), os.getpid())).remote()
        time.sleep(0.1)
        (ended, worker), other = tenure.get([working, tenure.remote(lambda: time.monotonic()).remote()])
        report([worker == first, other > ended])
        """)
    assert driver.read() == [True, True], driver.output()


# How a thread reads the child's value, and how the task's own thread waits for that thread.
READS_AND_WAITS = {
    "get": ("tenure.get(ref)", "future.result()"),
    "poll": ("poll(ref)", "future.result()"),
    "future": ("ref.future().result()", "pool.shutdown()"),
    "sleep": ("tenure.get(ref)", "while not future.done(): time.sleep(0.05)"),
    "asyncio": ("tenure.get(ref)", "asyncio.run(awaited(future))"),
    "spin": ("tenure.get(ref)", "while not future.done(): pass"),
    "pipe": ("tenure.get(ref) and os.write(writer, b'x')", "os.read(reader, 1)"),
    "poll and spin": ("poll(ref)", "while not future.done(): pass"),
}


@pytest.mark.parametrize("way", READS_AND_WAITS)
def test_a_task_that_waits_for_its_reading_thread_lends_what_it_holds(site, way):
    read, wait = READS_AND_WAITS[way]
    site.add_nodes(cpus=1)
    driver = site.start(f"""
        import asyncio, concurrent.futures

        def poll(ref):
            while not tenure.wait([ref], timeout=0)[0]: time.sleep(0.02)
            return 1

        async def awaited(future): return await asyncio.wrap_future(future)

        def parent():
            ref, (reader, writer) = tenure.remote(lambda: 1).remote(), os.pipe()
            pool = concurrent.futures.ThreadPoolExecutor()
            future = pool.submit(lambda: {read})
            {wait}
            return future.result()

        report(run(parent))
        """)
    assert driver.read() == 1, driver.output()


def test_a_reading_thread_does_not_go_on_beside_a_borrower_because_another_thread_has_computed(site):
    site.add_nodes(cpus=3, resources={"licence": 1})
    driver = site.start("""
        import concurrent.futures
        began, computed = sys.argv[1] + "/began", sys.argv[1] + "/computed"

        def await_file(path):
            while not os.path.exists(path): time.sleep(0.05)

        @tenure.remote(resources={"licence": 1})
        def borrower():
            open(began, "w").close()
            await_file(computed)
            time.sleep(1)
            return time.monotonic()

        def compute(end):
            while time.monotonic() < end: pass

        def parent():
            other = tenure.remote(num_cpus=0)(await_file).remote(computed)
            with concurrent.futures.ThreadPoolExecutor() as pool:
                ended = pool.submit(tenure.get, borrower.remote())
                went_on = pool.submit(lambda: tenure.get(other) or time.monotonic())
                await_file(began)
                compute(time.monotonic() + 0.3)
                open(computed, "w").close()
                compute(time.monotonic() + 0.3)
            return went_on.result() > ended.result()

        report(run(parent, resources={"licence": 1}))
        """)
    assert driver.read() is True, driver.output()


def test_a_threads_get_that_times_out_does_not_lend_a_licence_that_is_in_use(site):
    site.add_nodes(cpus=2, resources={"licence": 1})
    driver = site.start("""
        import concurrent.futures, subprocess

        def parent():
            child = tenure.remote(resources={"licence": 1})(lambda: time.monotonic()).remote()
            with concurrent.futures.ThreadPoolExecutor() as pool:
                pool.submit(tenure.get, child, timeout=2)
                subprocess.run(["sleep", "2.2"])
                ended = time.monotonic()
            return ended < tenure.get(child)

        report(run(parent, resources={"licence": 1}))
        """)
    assert driver.read() is True, "two tasks held one licence"


@pytest.mark.xfail(reason="K24", raises=AssertionError, strict=True)
def test_a_long_read_in_a_background_thread_does_not_lend_a_computing_tasks_cpu(site):
    site.add_nodes(cpus=1)
    driver = site.start("""
        import threading

        def parent():
            began, child = time.monotonic(), tenure.remote(lambda: time.monotonic()).remote()
            reader = threading.Thread(target=tenure.get, args=[child])
            reader.start()
            while reader.is_alive() and time.monotonic() < began + 30: pass
            return time.monotonic() < tenure.get(child)

        report(run(parent, timeout=60))
        """)
    assert driver.read() is True, "two tasks ran at once on one CPU"


TIMES_OUT = pytest.mark.xfail(reason="K24", raises=AssertionError, strict=True)


@pytest.mark.parametrize(
    ("wait", "timeout", "held"),
    [
        ("time.sleep(5)", 3, {}),
        ("os.read(reader, 1)", 3, {}),
        pytest.param("time.sleep(1)", 0.3, {}, marks=TIMES_OUT),
        pytest.param("time.sleep(5)", 3, {"licence": 1}, marks=TIMES_OUT),
    ],
)
def test_a_threads_short_read_does_not_time_out_because_its_task_keeps_the_only_cpu(
    site, wait, timeout, held
):
    site.add_nodes(cpus=1, resources={"licence": 1})
    driver = site.start(f"""
        import concurrent.futures

        def parent():
            ref, (reader, writer) = tenure.remote(lambda: 1).remote(), os.pipe()
            future = concurrent.futures.ThreadPoolExecutor().submit(tenure.get, ref, timeout={timeout})
            future.add_done_callback(lambda _: os.write(writer, b"x"))
            {wait}
            return future.result()

        report(run(parent, resources={held}))
        """)
    assert driver.read() == 1, driver.output()


EXPECTED_ERRORS = {
    "test_a_dead_nodes_attempt_whose_native_code_writes_its_file_in_parts_leaves_it_whole": "for the file to be whole",
    "test_a_driver_that_is_killed_while_the_head_is_cut_off_leaves_no_worker": "for the end of the dead driver's worker",
    "test_a_firewall_that_rejects_round_the_head_and_a_driver_repeats_no_work": "of its tasks ran again",
}

REMEDIES = {"test_a_worker_does_not_skip_a_set_up_that_only_its_driver_has_done": local("feeds.started")}
