"""The runtime's caches hold no result that the program has dropped, and every wait hears of a dead owner.

Each test runs a whole table at once, since each row would otherwise wait for the same timers.
"""

import itertools
import json
import textwrap

import psutil
import pytest

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

RECLAIM_LIMIT_S = 30 + 8  # Promise 3, and time for a busy machine.
OWNER_LOST_LIMIT_S = 10 + 2

MODULE = """
    import functools
    import tenure

    HANDLE, TABLE, KEPT = None, {}, []
    __tenure_send__ = ["TABLE", "Settings.handle"]

    class Settings:
        handle = None

    @functools.cache
    def loaded():
        return tenure.get(HANDLE)

    @tenure.remote
    def decorated():
        return len(tenure.get(HANDLE))
"""

# Each program uses `handle` in a function, so that its own variables have gone when it returns.
HOLDERS = {
    "a global": """
        global DATA
        DATA = handle
        tenure.get(of_global.remote())
        DATA = None
    """,
    "a function's other options": """
        global DATA, named
        DATA, named = handle, of_global.options(name="other")
        tenure.get(named.remote())
        DATA = tenure.put(b"")
        tenure.get(of_global.remote())
    """,
    "a closure": """
        tenure.get(tenure.remote(lambda it=handle: len(tenure.get(it))).remote())
    """,
    "a script's class": """
        Book.handle = handle
        tenure.get(of_class.remote())
        Book.handle = None
    """,
    "an array of objects": """
        global DATA
        DATA = numpy.array([handle, None])
        tenure.get(of_array.remote())
        DATA[0] = None
    """,
    "a module's variable": """
        market.HANDLE = handle
        tenure.get(of_module.remote())
        market.HANDLE = None
    """,
    "a module's table": """
        market.TABLE["curve"] = handle
        tenure.get(tenure.remote(lambda: len(tenure.get(market.TABLE["curve"]))).remote())
        market.TABLE.clear()
    """,
    "a module's class": """
        market.Settings.handle = handle
        tenure.get(tenure.remote(lambda: len(tenure.get(market.Settings.handle))).remote())
        market.Settings.handle = None
    """,
    "a module's remote function": """
        market.HANDLE = handle
        tenure.get(market.decorated.remote())
        market.HANDLE = None
    """,
    "a cache in an old group's worker": """
        market.HANDLE = tenure.put([handle])
        tenure.get(tenure.remote(lambda: len(market.loaded())).remote())
        market.HANDLE = None
    """,
    "an old group's worker that has pickled it": """
        market.HANDLE = handle
        tenure.get(tenure.remote(lambda: len(pickle.dumps(market.HANDLE))).remote())
        market.HANDLE = None
    """,
    "a parent in an old group": """
        market.HANDLE = handle
        tenure.get(tenure.remote(lambda: tenure.get(market.decorated.remote())).remote())
        market.HANDLE = None
    """,
    "a task's own change": """
        def parent(handles):
            market.HANDLE = handles[0]
            tenure.get(market.decorated.remote())
            market.HANDLE = None

        tenure.get(tenure.remote(parent).remote([handle]))
    """,
    "a caught error": """
        with contextlib.suppress(ZeroDivisionError):
            tenure.get(fail.remote(handle))
    """,
    "a future's error": """
        with contextlib.suppress(ZeroDivisionError):
            fail.remote(handle).future().result()
    """,
    "an awaited error": """
        async def main(handle):
            with contextlib.suppress(ZeroDivisionError):
                await fail.remote(handle)

        asyncio.run(main(handle))
    """,
    "an abandoned as_completed": """
        next(tenure.as_completed([fail.remote(0), handle, fail.options(resources={"nowhere": 1}).remote(0)]))
    """,
    "an interrupted future": """
        def interrupt(thread):
            threading.Thread.start = start
            raise KeyboardInterrupt

        start, threading.Thread.start = threading.Thread.start, interrupt
        with contextlib.suppress(KeyboardInterrupt):
            handle.future()
    """,
}

PROGRAM = """
import asyncio, contextlib, gc, pickle, threading
import numpy
import market

class Book:
    handle = None

of_global = tenure.remote(lambda: len(tenure.get(DATA)))
of_array = tenure.remote(lambda: len(tenure.get(DATA[0])))
of_class = tenure.remote(lambda: len(tenure.get(Book.handle)))
of_module = tenure.remote(lambda: len(tenure.get(market.HANDLE)))
fail = tenure.remote(lambda _: 1 / 0)

def use(handle):
{body}

def use_a_new_value():
    handle = tenure.put(bytes(4 << 20))
    use(handle)

tenure.init()
gc.disable()  # It does not run in an idle program, and must not by chance in this one.
use_a_new_value()
report(tenure.get_runtime_context().get_node_id())
pause()
"""


def stored_by_node(site):
    nodes = json.loads(site.tenure("status", "--json").stdout)["nodes"]
    return {node["id"]: node["store_bytes"] for node in nodes if node["alive"]}


def test_no_cache_of_the_runtime_keeps_a_value_that_the_program_has_dropped(site):
    site.write("home/job/market.py", MODULE)
    site.add_nodes(cpus=32)  # With so many, no worker goes for being one too many.
    bodies = {name: textwrap.indent(textwrap.dedent(it), "    ") for name, it in HOLDERS.items()}
    drivers = {name: site.start(PROGRAM.format(body=body)) for name, body in bodies.items()}
    nodes = {name: driver.read() for name, driver in drivers.items()}

    def holders():
        stored = stored_by_node(site)
        return [name for name, node in nodes.items() if stored.get(node, 1 << 30) >= 1 << 20]

    # The first reports may be from before the values were stored.
    site.watch(lambda: "a module's variable" in holders(), 5)
    assert site.watch(lambda: not holders(), RECLAIM_LIMIT_S), holders()


def test_what_a_program_or_a_rebuild_can_reach_outlasts_the_workers_of_its_group(site):
    site.write("home/job/market.py", MODULE)
    (node,) = site.add_nodes()
    keeper = site.start("""
        import market

        @tenure.remote
        def keep(handles):
            market.KEPT += handles

        tenure.local("market.KEPT")
        os.environ["DESK"] = "rates"  # So its worker is in a group.
        tenure.get(keep.remote([tenure.put(bytes(1 << 20))]))
        report("kept")
        pause()
        report(run(lambda: len(tenure.get(market.KEPT[0]))))
    """)
    keeper.read()
    driver = site.start("""
        import market

        @tenure.remote
        def doubled():
            return tenure.get(market.HANDLE) * 2

        results = []
        for day in (1, 2):
            market.HANDLE = tenure.put(bytes([day]) * (1 << 20))
            results.append(doubled.remote())
            tenure.wait(results, num_returns=day, fetch_local=False)
        report(run(lambda: [os.getpid(), len(tenure.get(market.HANDLE))])[0])
        pause()
        report([list(set(it)) for it in tenure.get([*results, doubled.remote()], timeout=60)])
    """)
    worker = driver.read()
    assert site.watch(lambda: not psutil.pid_exists(worker), RECLAIM_LIMIT_S)
    keeper.go_on()
    assert keeper.read() == 1 << 20
    node.kill()
    node.start()
    site.cluster.wait_for_nodes()
    driver.go_on()
    assert driver.read() == [[1], [2], [2]]


def test_a_crowded_node_retires_the_workers_of_old_groups_though_they_borrow(site):
    site.write("home/job/market.py", MODULE)
    (node,) = site.add_nodes()
    driver = site.start("""
        import market

        @tenure.remote
        def keep(handles):
            market.KEPT += handles
            return market.HANDLE

        for market.HANDLE in range(40):
            assert tenure.get(keep.remote([tenure.put(0)])) == market.HANDLE
        report("done")
        pause()
    """)
    driver.read()
    assert site.watch(lambda: len(node.processes()) < 25, RECLAIM_LIMIT_S), len(node.processes())


def test_a_forked_child_keeps_the_store_only_if_it_has_a_view(site):
    site.add_nodes()
    driver = site.start("""
        import numpy as np

        def in_a_child(call):
            reader, writer = os.pipe()
            if (child := os.fork()) == 0:
                os.write(writer, json.dumps(call()).encode())
                os._exit(0)
            os.close(writer)
            os.waitpid(child, 0)
            return json.loads(os.read(reader, 1000))

        def has_store():
            files = [os.path.realpath(it.path) for it in os.scandir("/proc/self/fd")]
            return "tenure-store" in " ".join([*files, open("/proc/self/maps").read()])

        def fork_twice(handles):
            view = tenure.get(handles[0])
            with_view = in_a_child(lambda: [has_store(), float(view.sum())])
            del view
            return with_view, in_a_child(has_store), float(tenure.get(handles[0]).sum())

        handles = [tenure.put(np.ones(1 << 20))]
        report([fork_twice(handles), run(fork_twice, handles)])
    """)
    assert driver.read() == [[[True, 1 << 20], False, 1 << 20]] * 2


@pytest.mark.parametrize("place", ["finalizer", "start_of_a_thread"])
def test_a_task_is_cancelled_though_its_interrupt_comes_at_a_bad_moment(site, place):
    """It would otherwise run on, and hold its arguments."""
    site.add_nodes()
    sign = site.root / "waiting"
    driver = site.start(f"""
        import pathlib, threading

        def wait_for_the_interrupt(_):
            pathlib.Path({str(sign)!r}).touch()
            for _ in range(900):
                time.sleep(0.1)

        def start_with_a_lock_released(thread):
            threading.Thread.start = real_start
            thread.start()
            with (lock := threading.Lock()):
                lock.release()
                wait_for_the_interrupt(thread)

        @tenure.remote
        def work(handles):
            global real_start
            if {place == "finalizer"}:
                type("Slow", (), {{"__del__": wait_for_the_interrupt}})()
            else:
                real_start, threading.Thread.start = threading.Thread.start, start_with_a_lock_released
                handles[0].future()
            for _ in range(900):
                time.sleep(0.1)

        task = work.remote([tenure.put(0)])
        while not os.path.exists({str(sign)!r}):
            time.sleep(0.05)
        tenure.cancel(task)
        report(run(abs, -1))  # The node has one CPU.
    """)
    assert driver.read() == 1


WAYS = ["get", "wait", "as_completed", "await", "future", "futures.wait", "callback", "pickle.loads"]


@pytest.mark.alone
@pytest.mark.parametrize("fault", ["silent", "killed_with_no_head"])
def test_every_way_to_wait_hears_of_a_dead_owner_in_time(site, fault):
    """Each reader waits twice, so that it also meets an owner that is known to be lost already."""
    rows = list(itertools.product(WAYS, [1, 1000], ["driver", "task", "lender"]))
    licences = {f"licence{index}": 1 for index, row in enumerate(rows) if row[2] == "lender"}
    (readers_node,) = site.add_nodes(cpus=64, resources=licences)
    (owners_node,) = site.add_nodes()
    site.add_nodes()
    folder = site.write("signs/empty").parent
    driver = site.start(f"""
        import asyncio, concurrent.futures, contextlib, pathlib, pickle, threading

        SIGNS = pathlib.Path({str(folder)!r})

        def await_sign(name):
            while not (SIGNS / name).exists():
                time.sleep(0.1)

        @tenure.remote(resources={{"nowhere": 1}})
        def never():
            pass

        @tenure.remote(resources={{"{owners_node.name}": 1}})
        def make_handles():
            global UNSHARED  # No other node has borrowed these.
            UNSHARED = [never.remote() for _ in range(1000)]
            names = {{count: pickle.dumps(UNSHARED[:count]) for count in (1, 1000)}}
            return [never.remote() for _ in range(1000)], names

        @tenure.remote(num_cpus=0)
        def borrow(index):
            (SIGNS / f"ready{{index}}").touch()
            await_sign("end")

        async def gather(handles):
            await asyncio.gather(*handles)

        def wait_for(way, handles, names):
            if way == "get":
                tenure.get(handles)
            elif way == "wait":
                tenure.get(tenure.wait(handles)[0])
            elif way == "as_completed":
                tenure.get(next(tenure.as_completed(handles)))
            elif way == "await":
                asyncio.run(gather(handles))
            elif way == "future":
                [it.future() for it in handles][-1].result()
            elif way == "futures.wait":
                done, _ = concurrent.futures.wait([it.future() for it in handles], None, "FIRST_EXCEPTION")
                done.pop().result()
            elif way == "callback":
                is_done, futures = threading.Event(), [it.future() for it in handles]
                futures[0].add_done_callback(lambda _: None)
                futures[-1].add_done_callback(lambda _: is_done.set())
                is_done.wait()
                futures[-1].result()
            else:
                await_sign("dead")
                tenure.get([*handles[:-1], *pickle.loads(names)])

        def read(index, way, handles, names, place):
            if place == "lender":
                handles = [borrow.options(resources={{f"licence{{index}}": 1}}).remote(index), *handles]
            if place != "lender" or way == "pickle.loads":
                (SIGNS / f"ready{{index}}").touch()
            for _ in range(2):
                with contextlib.suppress(tenure.exceptions.OwnerLostError):
                    wait_for(way, handles, names)
            (SIGNS / f"heard{{index}}").touch()

        (handles, names), tasks = tenure.get(make_handles.remote(), timeout=60), []
        for index, (way, count, place) in enumerate({rows!r}):
            arguments = index, way, handles[: 1 if way == "pickle.loads" else count], names[count], place
            if place == "driver":
                threading.Thread(target=read, args=arguments, daemon=True).start()
            else:
                needs = {{f"licence{{index}}": 1}} if place == "lender" else {{"{readers_node.name}": 0.001}}
                tasks.append(tenure.remote(read).options(resources=needs).remote(*arguments))
        pause()
    """)  # fmt: skip

    def rows_without(sign):
        return [row for index, row in enumerate(rows) if not (folder / f"{sign}{index}").exists()]

    assert site.watch(lambda: not rows_without("ready"), 90), (rows_without("ready"), driver.output())
    if fault == "silent":
        owners_node.pause()
    else:
        site.cluster.head.kill()
        owners_node.kill()
    (folder / "dead").touch()
    assert site.watch(lambda: not rows_without("heard"), OWNER_LOST_LIMIT_S), rows_without("heard")


def test_names_of_several_dead_owners_fail_in_time(site):
    """`pickle.loads` comes to each owner in turn."""
    site.add_nodes()
    source = "import pickle\nhandle = tenure.put(1)\nreport(pickle.dumps(handle).hex())\npause()"
    owners = [site.start(source) for _ in range(3)]
    names = [owner.read() for owner in owners]
    reader = site.start(f"""
        import pickle

        class Name(str):
            def __reduce__(self):
                return pickle.loads, (bytes.fromhex(self),)

        report(run(abs, -1))
        pause()
        report(outcome(lambda: tenure.get(pickle.loads(pickle.dumps([*map(Name, {names!r})])))))
    """)
    reader.read()
    for machine in (site.cluster.head, *owners):
        machine.kill()
    reader.go_on()
    assert site.watch(lambda: reader.reports()[1:] == ["error"], OWNER_LOST_LIMIT_S)
