"""When it cannot fit: a clear error or a right answer, and never a hang."""

from __future__ import annotations

import time
from collections import Counter

import numpy as np
import tenure
from tenure.exceptions import ObjectStoreFullError, OutOfMemoryError

from loads.case import Figures, Options, case
from loads.confines import small_disk, small_machine
from loads.rig import MIB, Ledger, Rig, finish, get, identify, make, number_of, timed


def error_of(handle, kind: type[Exception]) -> Exception:
    try:
        get(handle)
    except kind as error:
        return error
    raise AssertionError(f"no {kind.__name__}")


@case(at_least={"names_largest_holder": 1})
def full_disk(options: Options) -> Figures:
    """Held results fill the store and its disk. The error names who holds most, and all stay readable."""
    size = MIB
    store_bytes = disk_bytes = options.scaled(512, least=32) * size
    with Rig(options) as rig:
        rig.start(1, store_bytes=store_bytes, prefix=small_disk(rig.folder / "n0", disk_bytes))
        [driver] = [member["id"] for member in rig.members() if not member["cpus"]]
        held, error = [], None
        while error is None:
            assert len(held) * size < 2 * (store_bytes + disk_bytes), "it never ran out"
            handle, start = make.remote(len(held), size), time.perf_counter()
            try:
                assert get(identify.remote(handle)) == len(held), "wrong answer"
                held.append(handle)
            except ObjectStoreFullError as full:
                error = str(full)
        figures = {"error_after_s": time.perf_counter() - start, "names_largest_holder": int(driver in error.partition("holders")[2])}
        figures["share_filled"] = len(held) * size / (store_bytes + disk_bytes)
        assert get([identify.remote(each) for each in held]) == list(range(len(held))), "wrong answer"
        assert all(number_of(get(each)) == number for number, each in enumerate(held)), "wrong answer"
        assert rig.total("tasks_rebuilt_total") == 0
        held.clear()
        rig.wait_until_empty()
        assert get(identify.remote(make.remote(7, size))) == 7, "wrong answer"
        return figures | rig.recorder.peaks()


@case()
def glutton(options: Options) -> Figures:
    """A task eats its machine's memory as fast as it can. It is killed and retried, and nothing else suffers."""
    machine_bytes, retries = options.scaled(4096, least=512) * MIB, 2
    with small_machine(machine_bytes) as prefix, Rig(options) as rig:
        [node] = rig.start(1, cpus=2, store_bytes=machine_bytes // 8, prefix=prefix)
        runs, gate = rig.ledger("runs"), rig.gate("bystander")
        finish([held := make.remote(options.seed, machine_bytes // 16)])
        bystander = tenure.remote(lambda: runs.note("bystander") or gate.wait()).remote()
        start = time.perf_counter()
        error_of(eat.options(max_retries=retries).remote(runs, 2 * machine_bytes), OutOfMemoryError)
        figures = {"error_after_s": time.perf_counter() - start}
        gate.open()
        get(bystander)
        node.check_running()
        assert (ran := runs.take()) == {"glutton": 1 + retries, "bystander": 1}, ran
        assert get(identify.remote(held)) == options.seed and rig.total("tasks_rebuilt_total") == 0
        return figures | rig.recorder.peaks()


@tenure.remote
def eat(runs: Ledger, size: int) -> int:
    runs.note("glutton")
    return len([np.ones(16 * MIB, np.uint8) for _ in range(size // (16 * MIB))])


@case()
def wide(options: Options) -> Figures:
    """Tasks whose inputs are 3 times their node's store run if it has a disk, and fail clearly if not."""
    store_bytes, count = options.scaled(512, least=32) * MIB, 24
    size, expected = 3 * store_bytes // count, list(range(count))
    read_all = tenure.remote(lambda *values: list(map(number_of, values)))
    with Rig(options) as rig:
        [cramped] = rig.start(1, store_bytes=store_bytes, prefix=small_disk(rig.folder / "n0", MIB))
        near, far = rig.start(2, store_bytes=store_bytes)
        sets = [[make.options(**near.pin).remote(number, size) for number in expected] for _ in range(2)]
        finish(sets[0] + sets[1])
        figures = {}
        for name, node in {"local": near, "remote": far}.items():
            read = read_all.options(**node.pin)
            figures[f"{name}_s"] = timed(lambda: get([read.remote(*inputs) for inputs in sets]), [expected] * 2)
        start = time.perf_counter()
        for handle in [read_all.options(**cramped.pin).remote(*inputs) for inputs in sets]:
            error_of(handle, ObjectStoreFullError)
        figures["error_after_s"] = time.perf_counter() - start
        assert get(read_all.options(**cramped.pin).remote(*sets[0][:2])) == expected[:2], "wrong answer"
        return figures | rig.recorder.peaks()


@case(at_most={"peak_workers_per_node": 128})
def blocked(options: Options) -> Figures:
    """5,000 tasks block in `get`: on a child each, on one slow task, on each other, and in a tree."""
    count, slow_s = options.scaled(5000), max(1.0, 30 * options.scale)
    with Rig(options) as rig:
        rig.start()
        figures = {"children_s": timed(lambda: get([parent.remote(n) for n in range(count)]), list(range(count)))}

        slow = tenure.remote(lambda: time.sleep(slow_s) or 0).remote()
        figures["slow_task_s"] = timed(lambda: get([successor.remote([slow]) for _ in range(count)]), [1] * count)

        # Each waits for the one before, and the first cannot start until all have been submitted.
        gate = rig.gate("first")
        last = tenure.remote(lambda _: 0).remote(gate.opening())
        for _ in range(count):
            last = successor.remote([last])
        time.sleep(slow_s / 10)
        gate.open()
        figures["queue_s"] = timed(lambda: get(last), count)

        figures["tree_s"] = timed(lambda: get(tree.remote(count + 1)), count + 1)
        samples = rig.recorder.samples()
        workers = max(Counter(each.role for each in readings)["worker"] for readings in samples)
        return figures | {"peak_workers_per_node": workers / options.nodes} | rig.recorder.peaks()


@tenure.remote
def parent(number: int) -> int:
    return tenure.get(child.remote(number))


@tenure.remote
def child(number: int) -> int:
    time.sleep(0.005)
    return number


@tenure.remote
def successor(borrowed: list) -> int:
    return tenure.get(borrowed[0]) + 1


@tenure.remote
def tree(leaves: int) -> int:
    return 1 if leaves == 1 else sum(tenure.get([tree.remote(leaves // 2), tree.remote(leaves - leaves // 2)]))
