"""However large or wide a call is, it costs its node linear time, and memory that a budget limits."""

import numpy as np
import pytest

import tenure
from support import KIB, MIB
from support.clusters import ON_MODEL
from support.processes import memory_mib
from support.tasks import digest, finish, get, noise
from support.trace import eventually


def test_get_of_one_handle_repeated_many_times_does_not_get_its_node_declared_dead(site):
    site.add_nodes(cpus=2)
    driver = site.start("""
        (bystander,) = run(lambda: [tenure.put("kept")])
        pending = tenure.remote(time.sleep).remote(600)
        def careless(box):
            try: tenure.get(box * 400_000, timeout=1)
            except TimeoutError: return "late"
        late = run(careless, [pending], timeout=25)
        report([late, outcome(lambda: tenure.get(bystander, timeout=15))])
        """)
    assert driver.read() == ["late", "kept"], driver.output()


def test_function_with_a_large_global_is_not_copied_in_the_node_for_each_worker(site):
    (node,) = site.add_nodes(cpus=8)
    driver = site.start("""
        import numpy as np
        history = np.ones(12_500_000)
        tenure.get([tenure.remote(time.sleep).remote(2) for _ in range(8)])  # start the workers
        price = tenure.remote(lambda i: (time.sleep(3), history[i])[1])
        report(outcome(lambda: sum(tenure.get([price.remote(i) for i in range(8)], timeout=60))))
        """)
    assert driver.read() == 8
    assert memory_mib(node.process.pid, "VmHWM") < 450


def test_get_of_a_small_value_repeated_many_times_does_not_fill_its_nodes_memory(site):
    (node,) = site.add_nodes()
    driver = site.start("""
        def careless():
            values = tenure.get([tenure.put(bytes(900)), tenure.put([])] * 500_000)
            return len(values), values[-2:] == [bytes(900), []], values[1] is values[3]
        report(run(careless, timeout=60))
        """)
    assert driver.read() == [1_000_000, True, False], driver.output()
    assert memory_mib(node.process.pid, "VmHWM") < 200


def test_a_task_that_takes_all_of_anothers_many_results_does_not_get_its_node_declared_dead(site):
    site.add_nodes(cpus=2)
    driver = site.start("""
        (bystander,) = run(lambda: [tenure.put("kept")])
        def wide():
            delay = tenure.remote(num_cpus=0)(time.sleep).remote(3)  # until nothing else holds the parts
            parts = tenure.remote(num_returns=300_000)(lambda _: range(300_000)).remote(delay)
            count = tenure.remote(lambda *parts: len(parts)).remote(*parts)
            del parts
            return tenure.get(count)
        report([run(wide, timeout=60), outcome(lambda: tenure.get(bystander, timeout=15))])
        """)
    assert driver.read() == [300_000, "kept"], driver.output()


def test_a_large_function_is_stored_once_however_often_it_is_made_remote(cluster, trace):
    cluster.start()
    table = noise(1, 8 * MIB)

    def look_up(index):
        trace.stop_at("gate")
        table[0] += 0  # What a function closes over is its own to write.
        return table[index]

    handles = [tenure.remote(look_up).options(name=f"call{i}").remote(i) for i in range(20)]
    trace.wait_for("gate")
    cluster.wait_until_stored(16 * MIB)
    assert cluster.total("store_bytes") < 32 * MIB
    trace.open("gate")
    assert get(handles) == table[:20].tolist()
    cluster.wait_until_empty()


def test_a_result_of_a_large_function_is_rebuilt_after_the_function_has_gone(cluster, trace):
    model = cluster.start_model()
    table, extra = noise(1), tenure.put(noise(2))

    def mix(more, table=table, extra=extra):
        trace.note("mix")
        return table ^ tenure.get(extra) ^ more

    mixed = tenure.remote(**ON_MODEL)(mix).remote(noise(3))
    finish(mixed)
    del mix, extra
    cluster.replace_model(model)
    assert digest(get(mixed)) == digest(noise(1) ^ noise(2) ^ noise(3))
    assert trace.count("mix") == 2


def test_a_worker_does_not_keep_every_large_function_that_it_has_run(local):
    def private_mib(table):
        return tenure.remote(num_cpus=2)(lambda: (len(table), memory_mib("self", "RssAnon"))[1]).remote()

    used = [get(private_mib(noise(seed, 10 * MIB))) for seed in range(40)]
    assert used[-1] < used[0] + 200


@tenure.remote(**ON_MODEL)
def accumulate(total, part):
    if isinstance(part, list):
        part = tenure.get(tenure.get(part[0])[0])
    return total + part[: len(total)]


def by_value(total, part):
    return accumulate.remote(total, part)


def by_put_that_is_dropped_after_the_call(total, part):
    handle = tenure.put(part)
    total = accumulate.remote(total, handle)
    finish(total)
    return total


def by_put_inside_a_put(total, part):
    return accumulate.remote(total, [tenure.put([tenure.put(part)])])


def by_closure(total, part):
    return tenure.remote(**ON_MODEL)(lambda total: total + part[: len(total)]).remote(total)


def kept_bytes(cluster) -> int:
    [driver] = [member for member in cluster.members() if member["alive"] and not member["cpus"]]
    return driver["store_bytes"] + driver["disk_bytes"]


@pytest.mark.parametrize(
    "add", [by_value, by_put_that_is_dropped_after_the_call, by_put_inside_a_put, by_closure]
)
def test_a_small_running_total_does_not_keep_all_that_was_added_to_it(cluster, add):
    model = cluster.start_model()
    total = np.zeros(256)
    for step in range(600):
        total = add(total, np.full(64 * KIB, float(step)))
    finish(total)
    eventually(lambda: 0 < kept_bytes(cluster) < 64 * MIB, "300 MiB of arguments to go")
    cluster.replace_model(model)
    assert get(total).tolist() == [sum(range(600))] * 256


def test_small_results_that_are_all_held_do_not_keep_their_large_arguments(cluster):
    model = cluster.start_model()
    parts = [tenure.put(np.full(64 * KIB, float(step))) for step in range(400)]
    totals = [accumulate.remote(np.zeros(256), part) for part in parts]
    finish(*totals)
    cluster.wait_until_stored(200 * MIB)
    del parts
    eventually(lambda: kept_bytes(cluster) < 64 * MIB, "200 MiB of arguments to go")
    cluster.replace_model(model)
    assert [total[0] for total in get(totals)] == list(range(400))


def test_a_small_running_total_does_not_keep_the_closures_that_made_it(site):
    site.add_nodes()
    driver = site.start("""
        import numpy as np
        total = np.zeros(256)
        for step in range(4000):
            part = np.full(16_384, float(step))
            total = tenure.remote(lambda total: total + part[:256]).remote(total)
            if step % 100 == 0: tenure.wait([total], fetch_local=False)
        report(tenure.get(total)[0])
        pause()
        """)
    assert driver.read() == sum(range(4000))
    assert memory_mib(driver.process.pid, "RssAnon") < 300
