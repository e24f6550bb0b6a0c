"""A change is seen by every later call, from any thread and after any interruption."""

import pytest

from support.scenes.one_process_values import check as check

# Threads

SHARED_EXECUTOR = """
    import contextlib, decimal, threading

    def digits():
        return len(str(decimal.Decimal(1) / 3)) - 2

    def desk(precision):
        decimal.getcontext().prec = precision
        for _ in range(300):
            with turn:
                futures.append((precision, pool.submit(digits)))

    for _ in range({rounds}):
        futures, turn = [], {turn}
        with tenure.Executor(2) as pool:
            threads = [threading.Thread(target=desk, args=(it,)) for it in (6, 12)]
            [it.start() for it in threads]
            [it.join() for it in threads]
            seen = [(precision, outcome(future.result)) for precision, future in futures]
        wrong = [it for it in seen if it[0] != it[1]]
        report([], lambda: wrong[:5])
        report([300, 300], lambda: [seen.count((it, it)) for it in (6, 12)])
        if wrong:
            break
"""


@pytest.mark.alone  # Each change of context starts a worker, which makes about a thousand.
def test_an_executors_call_has_the_decimal_context_of_its_own_thread(check):
    check(SHARED_EXECUTOR.format(rounds=12, turn="contextlib.nullcontext()"), may_refuse=False)


def test_control_an_executors_call_has_its_context_if_threads_take_turns(check):
    check(SHARED_EXECUTOR.format(rounds=4, turn="threading.Lock()"), may_refuse=False)


SCENARIOS = """
    import contextvars

    current = contextvars.ContextVar("current", default="base")

    def name():
        return current.get()
"""
SHARED_FUNCTION = """
    import sys, threading, time

    import scenarios

    # This makes it quick. With the default, it takes modules with a few hundred variables, and half a minute.
    sys.setswitchinterval(0.0002)
    tenure.send("scenarios.current")
    shared, wrong, end = tenure.remote(scenarios.name), [], time.monotonic() + {seconds}
    right = dict.fromkeys(["up", "down", "flat", "steep"], 0)

    def desk(own):
        scenarios.current.set(own)
        task, count = {task}, 0
        while not wrong and time.monotonic() < end:
            handles = [task.remote() for _ in range(100)]
            seen = [outcome(lambda: tenure.get(it)) for it in handles]
            wrong.extend((own, it) for it in seen if it != own)
            count += seen.count(own)
        right[own] = count  # A thread that has died counts none.

    threads = [threading.Thread(target=desk, args=(it,)) for it in right]
    [it.start() for it in threads]
    [it.join() for it in threads]
    report([], lambda: wrong)
    report(list(right), lambda: [own for own, count in right.items() if count >= 100])
"""


def test_a_task_has_the_sent_context_variable_of_its_own_thread(check):
    check(SHARED_FUNCTION.format(seconds=40, task="shared"), scenarios=SCENARIOS, may_refuse=False)


def test_control_a_task_has_its_context_variable_if_each_thread_has_its_own_function(check):
    source = SHARED_FUNCTION.format(seconds=10, task="tenure.remote(scenarios.name)")
    check(source, scenarios=SCENARIOS, may_refuse=False)


# The wrappers of `functools`

CACHED_SETTINGS = """
    import functools

    @functools.cache
    def settings():
        return {{"paths": 100}}

    @tenure.remote
    def paths():
        return settings()["paths"]

    settings()
    tenure.get([paths.remote() for _ in range({earlier_calls})])
    settings()["paths"] = 500
    report(500, lambda: tenure.get(paths.remote()))
"""


def test_a_change_to_a_cached_result_is_seen_after_several_calls(check):
    check(CACHED_SETTINGS.format(earlier_calls=3))


def test_control_a_change_to_a_cached_result_is_seen_after_one_call(check):
    check(CACHED_SETTINGS.format(earlier_calls=1))


WRAPPERS = {
    "cached result": """
        @functools.cache
        def settings():
            return {"paths": 100}

        def read():
            return settings()["paths"]

        def change():
            settings()["paths"] = 500
    """,
    "registered type": """
        @functools.singledispatch
        def paths(kind):
            return 100

        def read():
            return paths("bond")

        def change():
            paths.register(str, lambda kind: 500)
    """,
}
USE_OF_A_WRAPPER = """
    read()
    with tenure.Executor(2) as pool:
        {earlier_call}
        change()
        report(read(), lambda: pool.submit(read).result())
"""


@pytest.mark.parametrize("wrapper", WRAPPERS)
def test_an_executor_sees_a_change_to_a_wrapper_after_its_first_call(check, wrapper):
    use = USE_OF_A_WRAPPER.format(earlier_call="pool.submit(read).result()")
    check("import functools", WRAPPERS[wrapper], use)


@pytest.mark.parametrize("wrapper", WRAPPERS)
def test_control_an_executor_sees_a_change_to_a_wrapper_before_its_first_call(check, wrapper):
    check("import functools", WRAPPERS[wrapper], USE_OF_A_WRAPPER.format(earlier_call=""))


# Ctrl-C

INTERRUPTED_SUBMIT = """
    import os, signal, subprocess

    import numpy as np

    MARKET = {{"rate": 1, "history": [{{"day": day}} for day in range(50_000)], "curve": np.zeros(9)}}

    def rate():
        return MARKET["rate"]

    with tenure.Executor(2) as pool:
        for delay_s in (0.01, 0.02, 0.04, 0.08):
            pool.submit(rate).result()
            MARKET["rate"] += 1
            try:
                keyboard = subprocess.Popen(["sh", "-c", f"sleep {{delay_s}}; kill -{signal} {{os.getpid()}}"])
                pool.submit(rate)
                keyboard.wait()
            except KeyboardInterrupt:
                pass
            report(rate(), lambda: pool.submit(rate).result())
"""


def test_an_executors_call_has_the_globals_after_ctrl_c_in_an_earlier_submit(check):
    check(INTERRUPTED_SUBMIT.format(signal="INT"))


def test_control_an_executors_call_has_the_globals_after_a_harmless_signal(check):
    check(INTERRUPTED_SUBMIT.format(signal="CONT"), may_refuse=False)
