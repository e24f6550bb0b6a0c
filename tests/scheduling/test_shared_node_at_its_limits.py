"""A shared node at its limits: little memory, slow links, many actors and two priorities.

Each test asserts the right behaviour, and has a control that leaves its trigger out.
The tests with `container` need root and a memory controller of version 1. The two with 1,300 actors need
17 GB. The tests of pre-emption pin their node to one core, which nothing else should be using.
"""

import asyncio
import contextlib
import os
import re
import subprocess
import sys
import textwrap
import time
from pathlib import Path

import pytest

import tenure
from support import MIB
from support.clusters import Cluster
from support.privileges import with_mount
from support.processes import command, memory_mib
from support.trace import eventually
from tenure.exceptions import ActorUnavailableError, ObjectStoreFullError
from tenure.util.queue import Queue


class Container:
    def __init__(self, group: Path):
        self.group = group
        self.prefix = ["sh", "-c", f'echo $$ > {group}/cgroup.procs && exec "$@"', "sh"]

    def kernel_kills(self) -> int:
        return int((self.group / "memory.oom_control").read_text().split()[-1])


@pytest.fixture
def container():
    """A control group of 2,000 MiB, beneath this process's own."""
    own = re.search(r":memory:/(.*)", Path("/proc/self/cgroup").read_text())
    if own is None or os.geteuid() or not os.access(parent := Path("/sys/fs/cgroup/memory", own[1]), os.W_OK):
        pytest.skip("it needs root, and a writable memory controller of version 1")
    (group := parent / f"tenure-test-{os.getpid()}").mkdir()
    (group / "memory.limit_in_bytes").write_text(str(2000 * MIB))
    yield Container(group)
    eventually(lambda: not (group / "cgroup.procs").read_text(), "the group to empty")
    group.rmdir()


def on_cores(count: int) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[-count:]))]


def join(cluster, priority=0, **node):
    """Starts one node, and makes this process a driver."""
    machine = cluster.add_node(**node)
    tenure.init(address=cluster.address, priority=priority)
    cluster.rt = tenure
    cluster.wait_for_nodes()
    os.environ["TENURE_ADDRESS"] = cluster.address
    return machine


class Book:
    """An actor whose state is worth keeping."""

    def __init__(self, size=0):
        self.rows = b"x" * size

    def size(self):
        return len(self.rows)


# squeeze-1: a node keeps every byte that it has sent to a busy actor.

STREAM = """
    import collections, os, tenure

    def write(block):
        for _ in range(5000):  # About a tenth of a millisecond.
            pass
        return len(block)

    class Sink:
        def write(self, block):
            return write(block)

    tenure.init()
    sink = tenure.remote(Sink).remote()
    target = sink.write if os.environ["TARGET"] == "actor" else tenure.remote(write)
    block, unfinished = os.urandom(50_000), collections.deque()
    for _ in range(100_000):
        unfinished.append(target.remote(block))
        if len(unfinished) > 1000:  # At most 50 MB is ever under way.
            assert tenure.get(unfinished.popleft()) == len(block)
    tenure.get(list(unfinished))
    """


def stream_blocks(container, cluster, script, target):
    node = join(cluster, cpus=1, store_bytes=64 * MIB, prefix=container.prefix)
    script(STREAM, TARGET=target).succeed(120)
    assert memory_mib(node.process.pid, "VmHWM") < 500


def test_a_stream_of_calls_to_an_actor_does_not_fill_its_nodes_memory(container, cluster, script):
    stream_blocks(container, cluster, script, "actor")


def test_control_the_same_stream_of_tasks_does_not(container, cluster, script):
    stream_blocks(container, cluster, script, "tasks")


# squeeze-2 and squeeze-3: a lease's messages wait behind calls, or behind printed lines, on a driver's link.

CALLS = """
    import os, sys, tenure

    @tenure.remote
    class Sink:
        count = 0

        def write(self, block):
            self.count += 1
            return self.count

    tenure.init()
    sink, size = Sink.remote(), int(sys.argv[1])
    handles = [sink.write.remote(os.urandom(size)) for _ in range(250_000_000 // size)]
    assert tenure.get(handles) == list(range(1, len(handles) + 1))
    """

PRINTS = """
    import os, sys, time, tenure

    @tenure.remote
    def simulate(path, notes):
        until, step = time.monotonic() + 45, 0
        while time.monotonic() < until:
            for step in range(step + 1, step + 6):
                print(f"path {path} step {step} " + "1.234567 " * 100)
            time.sleep(0.001)
        with open(notes, "a") as file:
            print("finished", file=file)

    tenure.init(log_to_driver=sys.argv[1] == "True")
    tenure.get([simulate.remote(path, os.path.abspath("notes")) for path in range(4)])
    """


@contextlib.contextmanager
def driver_behind_a_link(rate, nodes, source, argument):
    """The head and the nodes share one network, and the driver has another. No packet waits for over 50 ms."""
    holder = subprocess.Popen(["unshare", "--net", "sleep", "170"])
    eventually(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), "it")
    there = ["nsenter", f"--target={holder.pid}", "--net"]
    subprocess.run(f"ip link add name near type veth peer name far netns {holder.pid}".split(), check=True)
    for prefix, device, number in ([], "near", 1), (there, "far", 2):
        steps = f"""ip link set lo up; ip addr add 10.9.0.{number}/24 dev {device}; ip link set {device} up
            tc qdisc add dev {device} root tbf rate {rate} burst 128k latency 50ms"""
        subprocess.run([*prefix, "sh", "-ec", steps], check=True)
    with Cluster("10.9.0.1") as cluster:
        cluster.add_nodes(nodes, cpus=2, store_bytes=100 * MIB)
        eventually(lambda: sum(it["cpus"] > 0 for it in cluster.members()) == nodes, "the nodes")
        (folder := cluster.folder / "job").mkdir()
        (folder / "job.py").write_text(textwrap.dedent(source))
        with open(folder / "errors", "w") as errors:
            driver = subprocess.Popen(
                [*there, sys.executable, "job.py", str(argument)],
                cwd=folder,
                env=os.environ | {"TENURE_ADDRESS": cluster.address},
                stdout=subprocess.DEVNULL,
                stderr=errors,
            )
        try:
            yield driver, folder
        finally:
            driver.kill()
            holder.kill()


def send_250_mb_in_calls(size):
    with driver_behind_a_link("50mbit", 1, CALLS, size) as (driver, folder):
        assert driver.wait(120) == 0, (folder / "errors").read_text()[-600:]


@pytest.mark.privileged
def test_an_actor_outlasts_a_backlog_of_calls_on_its_drivers_link(sandboxed):
    sandboxed(send_250_mb_in_calls, 50_000)


@pytest.mark.privileged
def test_control_it_outlasts_the_same_bytes_in_larger_arguments(sandboxed):
    sandboxed(send_250_mb_in_calls, 100_000)


def print_for_45_s(log_to_driver):
    with driver_behind_a_link("20mbit", 2, PRINTS, log_to_driver) as (_, folder):
        (notes := folder / "notes").touch()
        eventually(lambda: notes.read_text().count("finished") == 4, "four tasks of 45 s to finish", 70)


@pytest.mark.privileged
def test_tasks_finish_though_they_print_faster_than_their_drivers_link(sandboxed):
    sandboxed(print_for_45_s, True)


@pytest.mark.privileged
def test_control_they_finish_if_their_lines_are_not_sent_to_the_driver(sandboxed):
    sandboxed(print_for_45_s, False)


# squeeze-4: the end of a job with many actors silences the node, and other jobs' actors die.

MANY_ACTORS = """
    import os, time, tenure

    @tenure.remote
    class Agent:
        def step(self):
            return 1

    tenure.init()
    agents = [Agent.remote() for _ in range(1300)]
    tenure.get([it.step.remote() for it in agents])
    while os.environ["ENDING"] == "gradually" and agents:
        del agents[-25:]
        time.sleep(0.7)
    """


def outlast_many_actors(cluster, script, ending):
    join(cluster, cpus=2, store_bytes=64 * MIB, prefix=on_cores(2))
    book = tenure.remote(Book).remote(1000)
    assert tenure.get(book.size.remote(), timeout=60) == 1000
    script(MANY_ACTORS, ENDING=ending).succeed(150)
    until = time.monotonic() + (45 if ending == "at once" else 10)
    while time.monotonic() < until:
        with contextlib.suppress(ActorUnavailableError):
            assert tenure.get(book.size.remote(), timeout=60) == 1000
        time.sleep(0.2)
    assert [it for it in cluster.members() if it["cpus"] and not it["alive"]] == []
    assert tenure.get(book.size.remote(), timeout=60) == 1000


@pytest.mark.timeout(300)
@pytest.mark.alone
def test_an_actor_outlasts_the_end_of_another_job_with_many_actors(cluster, script):
    outlast_many_actors(cluster, script, "at once")


@pytest.mark.timeout(300)
@pytest.mark.alone
def test_control_it_outlasts_them_if_they_end_a_few_at_a_time(cluster, script):
    outlast_many_actors(cluster, script, "gradually")


# squeeze-5 and squeeze-10: time limits that go on counting while a worker is pre-empted.

URGENT = """
    import os, time, tenure

    @tenure.remote
    def work(folder, seconds, computes):
        open(f"{folder}/urgent", "w").close()
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            if not computes:
                time.sleep(0.1)

    tenure.init(priority=10)
    tenure.get(work.remote(os.environ["FOLDER"], int(os.environ["SECONDS_"]), os.environ["COMPUTES"] == "True"))
    """


def compute(seconds):
    until = time.thread_time() + seconds
    while time.thread_time() < until:
        sum(range(1000))


def compute_and_save(seconds, folder):
    compute(seconds)
    Path(folder, "saved").write_text("rows")


class Writer:
    def __init__(self, folder):
        self.folder = folder

    def ping(self):
        pass

    def __ray_shutdown__(self):
        compute_and_save(0.5, self.folder)


def end_an_actor_beside_urgent_work(cluster, script, folder, computes, restrictions=()):
    join(cluster, cpus=1, store_bytes=64 * MIB, prefix=[*on_cores(1), *restrictions])
    writer = tenure.remote(num_cpus=1)(Writer).remote(str(folder))
    tenure.get(writer.ping.remote(), timeout=60)
    urgent = script(URGENT, FOLDER=str(folder), SECONDS_="12", COMPUTES=str(computes))
    eventually((folder / "urgent").exists, "the urgent task")
    time.sleep(1)
    del writer
    urgent.succeed()
    eventually((folder / "saved").exists, "the actor's clean-up to save its rows", 10)


@pytest.mark.alone
def test_a_preempted_actor_finishes_its_clean_up(cluster, script, tmp_path):
    end_an_actor_beside_urgent_work(cluster, script, tmp_path, computes=True)


@pytest.mark.alone
@pytest.mark.privileged
def test_it_finishes_on_a_node_that_cannot_undo_preemption(cluster, script, tmp_path):
    restrictions = ["prlimit", "--nice=0", "setpriv", "--bounding-set=-sys_nice", "--inh-caps=-sys_nice"]
    end_an_actor_beside_urgent_work(cluster, script, tmp_path, True, restrictions)


def test_control_it_finishes_if_the_urgent_task_only_sleeps(cluster, script, tmp_path):
    end_an_actor_beside_urgent_work(cluster, script, tmp_path, computes=False)


def save_in_a_thread(folder, joins):
    import threading

    Path(folder, "began").touch()
    while not Path(folder, "urgent").exists():
        time.sleep(0.1)
    (thread := threading.Thread(target=compute_and_save, args=(3, folder))).start()
    if joins:
        thread.join()


def leave_a_thread_beside_urgent_work(cluster, script, folder, joins):
    join(cluster, cpus=1, store_bytes=64 * MIB, prefix=on_cores(1))
    handle = tenure.remote(save_in_a_thread).remote(str(folder), joins)
    eventually((folder / "began").exists, "the task")
    script(URGENT, FOLDER=str(folder), SECONDS_="66", COMPUTES="True")
    tenure.get(handle, timeout=120)
    assert (folder / "saved").exists()


@pytest.mark.alone
def test_a_preempted_task_waits_for_its_thread(cluster, script, tmp_path):
    leave_a_thread_beside_urgent_work(cluster, script, tmp_path, joins=False)


@pytest.mark.alone
def test_control_a_preempted_task_that_joins_its_thread_finishes(cluster, script, tmp_path):
    leave_a_thread_beside_urgent_work(cluster, script, tmp_path, joins=True)


# squeeze-6: a queue loses an item while another job has filled its node.

FILLER = """
    import os, time, tenure

    @tenure.remote
    def fill(number):
        return bytes([number]) * 4_000_000

    tenure.init()
    held = []
    while len(held) < int(os.environ["COUNT"]):
        held.append(fill.remote(len(held)))
        if not tenure.wait(held[-1:], timeout=5, fetch_local=False)[0]:
            break
    print("filled")
    time.sleep(170)
    """


def read_a_queue_beside(cluster, script, count):
    small_disk = with_mount("-t", "tmpfs", "-o", "size=100m", "small", cluster.folder / "n0")
    join(cluster, cpus=2, store_bytes=100 * MIB, prefix=small_disk)
    queue, read = Queue(), []
    for number in range(5):
        queue.put(bytes([number]) * 8_000_000)
    filler = script(FILLER, COUNT=str(count))
    filler.wait_for_output("filled")
    with contextlib.suppress(ObjectStoreFullError):  # The reader will try again when there is room.
        read.append(queue.get()[0])
    filler.process.kill()
    time.sleep(3)
    read += [queue.get()[0] for _ in range(len(queue))]
    assert read == [0, 1, 2, 3, 4]


@pytest.mark.privileged
def test_a_queue_keeps_an_item_that_it_had_no_room_to_return(cluster, script):
    read_a_queue_beside(cluster, script, 200)


@pytest.mark.privileged
def test_control_a_queue_gives_every_item_if_its_node_has_room(cluster, script):
    read_a_queue_beside(cluster, script, 30)


# squeeze-7: a node kills a high priority's actor for the memory of a low priority's tasks.

GREEDY = """
    import os, time, tenure

    @tenure.remote
    def grow(holds_s):
        blocks = []
        for _ in range(100):  # It is slow enough for the node to act before the kernel does.
            blocks.append(b"x" * 4_000_000)
            time.sleep(0.04)
        time.sleep(holds_s)

    tenure.init(priority=0)
    handles = [grow.remote(int(os.environ["HOLDS_S"])) for _ in range(4)]
    tenure.wait(handles, num_returns=4, timeout=60)
    """


def keep_a_book_beside_greedy_tasks(container, cluster, script, holds_s):
    join(cluster, priority=10, cpus=4, store_bytes=64 * MIB, prefix=container.prefix)
    book = tenure.remote(memory=600_000_000)(Book).remote(450_000_000)
    assert tenure.get(book.size.remote(), timeout=60) == 450_000_000
    script(GREEDY, HOLDS_S=str(holds_s)).succeed(90)
    assert container.kernel_kills() == 0
    assert tenure.get(book.size.remote(), timeout=60) == 450_000_000


def test_a_high_prioritys_actor_outlasts_a_low_prioritys_greedy_tasks(container, cluster, script):
    keep_a_book_beside_greedy_tasks(container, cluster, script, 60)


def test_control_it_outlasts_them_if_each_is_killed_at_most_three_times(container, cluster, script):
    keep_a_book_beside_greedy_tasks(container, cluster, script, 2)


# squeeze-8: the node's own memory for one job's nested calls costs another job its actor.

PARENT = """
    import os, tenure

    @tenure.remote
    def price(trade):
        return len(trade)

    def submit_all():
        return sum(tenure.get([price.remote(os.urandom(50_000)) for _ in range(45_000)]))

    tenure.init()
    print(tenure.get(tenure.remote(submit_all).remote()) if os.environ["CALLER"] == "task" else submit_all())
    """


def keep_a_book_beside_many_calls(container, cluster, script, caller):
    join(cluster, cpus=1, store_bytes=64 * MIB, prefix=container.prefix)
    book = tenure.remote(memory=200_000_000)(Book).remote(100_000_000)
    assert tenure.get(book.size.remote(), timeout=60) == 100_000_000
    script(PARENT, CALLER=caller).exit_code(120)
    assert tenure.get(book.size.remote(), timeout=60) == 100_000_000


def test_an_actor_outlasts_another_jobs_task_that_submits_many_calls(container, cluster, script):
    keep_a_book_beside_many_calls(container, cluster, script, "task")


def test_control_it_outlasts_those_calls_if_their_driver_submits_them(container, cluster, script):
    keep_a_book_beside_many_calls(container, cluster, script, "driver")


# squeeze-9: another job's idle workers keep the memory that a task has declared.

CACHING = """
    import functools, time, tenure

    @functools.cache
    def table():
        return b"x" * 80_000_000

    @tenure.remote(memory=120_000_000)
    def look_up(row):
        time.sleep(2)
        return table()[row]

    tenure.init()
    tenure.get([look_up.remote(row) for row in range(64)])
    print("finished")
    time.sleep(170)
    """


def use_600_mb():
    blocks = []
    for _ in range(12):
        blocks.append(b"x" * 50_000_000)
        time.sleep(0.2)
    return len(blocks)


def run_after_a_caching_job(container, cluster, script, has_ended):
    join(cluster, cpus=16, store_bytes=64 * MIB, prefix=container.prefix)
    caching = script(CACHING)
    caching.wait_for_output("finished")
    if has_ended:
        caching.process.kill()
    time.sleep(12)
    assert tenure.get(tenure.remote(memory=700_000_000)(use_600_mb).remote(), timeout=60) == 12


def test_a_task_gets_the_memory_that_it_has_declared_beside_idle_workers(container, cluster, script):
    run_after_a_caching_job(container, cluster, script, has_ended=False)


def test_control_it_gets_that_memory_once_their_job_has_ended(container, cluster, script):
    run_after_a_caching_job(container, cluster, script, has_ended=True)


# squeeze-11: one job's flood costs another job lines of its log.

LOUD = """
    import os, time, tenure

    @tenure.remote
    def flood(pause_s):
        table, until = "\\n".join(f"row {row} " + "1.2345 " * 12 for row in range(1000)), time.monotonic() + 15
        while time.monotonic() < until:
            print(table)
            time.sleep(pause_s)

    tenure.init(log_to_driver=False)
    handles = [flood.remote(float(os.environ["PAUSE_S"])) for _ in range(3)]
    print("flooding")
    tenure.get(handles)
    """

QUIET = """
    import time, tenure

    tenure.init(name="quiet", log_to_driver=False)
    say = tenure.remote(lambda number: print("quiet line", number))
    for number in range(400):
        tenure.get(say.remote(number))
        time.sleep(0.025)
    """


def print_beside_a_flood(cluster, script, pause_s):
    join(cluster, cpus=4, store_bytes=64 * MIB, prefix=on_cores(4))
    loud = script(LOUD, PAUSE_S=str(pause_s))
    loud.wait_for_output("flooding")
    script(QUIET).succeed()
    loud.succeed()
    assert command("logs", "--job=quiet", "-n", "1000").stdout.count("quiet line") == 400


@pytest.mark.alone
def test_a_jobs_log_has_every_line_beside_another_jobs_flood(cluster, script):
    print_beside_a_flood(cluster, script, 0)


@pytest.mark.alone
def test_control_it_has_every_line_beside_a_slower_job(cluster, script):
    print_beside_a_flood(cluster, script, 0.1)


# squeeze-12: each item of a queue costs time for every reader that waits.


async def pass_items(readers, items):
    queue, read = Queue(), []

    async def reader():
        while (item := await queue.get_async()) is not None:
            read.append(item)

    tasks = [asyncio.create_task(reader()) for _ in range(readers)]
    await asyncio.sleep(2)
    began = time.monotonic()
    for item in range(items):
        await queue.put_async(item)
    took_s = time.monotonic() - began
    for _ in tasks:
        await queue.put_async(None)
    await asyncio.gather(*tasks)
    assert sorted(read) == list(range(items))
    return took_s


def compare_queues(cluster, readers):
    join(cluster, cpus=1, store_bytes=64 * MIB)
    few_s, many_s = (asyncio.run(pass_items(it, 1000)) for it in (10, readers))
    assert many_s < 5 * few_s + 1


def test_a_queue_is_not_much_slower_with_two_thousand_readers(cluster):
    compare_queues(cluster, 2000)


def test_control_a_queue_is_not_much_slower_with_twenty_readers(cluster):
    compare_queues(cluster, 20)


OPEN_CASES = {"test_it_finishes_on_a_node_that_cannot_undo_preemption": "squeeze-5"}

EXPECTED_ERRORS = {"test_it_finishes_on_a_node_that_cannot_undo_preemption": "clean-up to save its rows"}
