"""Random programs, each call of which is compared with a real fork of its caller.

This is the second part of a script. The first defines the names of steps.py, or imports them.
Its arguments are an interface, a seed and a count of calls.
It prints its findings as JSON.
"""

# A call is made before its loop goes on, so the lambdas may use the loop's variables.
# ruff: noqa: B023, F821

import collections
import contextlib
import copy
import json
import multiprocessing
import os
import random
import sys
import warnings

import tenure
from tenure.exceptions import StateError

KINDS = Reader, Reader, Reader, Hike, Alias, Shift, Holder, Row, Memo, Logger, Lazy, Counted, Seeded
STATELESS_KINDS = [kind for kind in KINDS if kind not in (Holder, Row)]
"""A pipe would give those a copy of what they hold, so the forks that outlive a call get none."""
CHANGES = raise_rate, raise_fx, shift_market
IS_IN_A_MODULE = Reader.__module__ != "__main__"
TIMEOUT_S = 120


class Fork:
    """A fork of this process, which applies `serve` to each request and keeps its changes."""

    def __init__(self, serve):
        self._pipe, childs_pipe = multiprocessing.Pipe()
        self._pid = os.fork()
        if not self._pid:
            try:
                while (request := childs_pipe.recv()) is not None:
                    childs_pipe.send(serve(*request))
            finally:
                os._exit(0)
        childs_pipe.close()

    def ask(self, *request):
        self._pipe.send(request)
        return self._pipe.recv()

    def __enter__(self):
        return self

    def __exit__(self, *error):
        self._pipe.send(None)
        os.waitpid(self._pid, 0)


def in_a_fork(function, *args):
    with Fork(lambda: function(*args)) as fork:
        return fork.ask()


class Oracle:
    def __init__(self, seed):
        self.draw = random.Random(seed)
        self.verdicts = collections.Counter()
        self.differences = []

    def judge(self, description, expected, call):
        """Make the call, and return whether it gave the expected value."""
        try:
            actual = call()
            verdict = "right" if actual == expected else "wrong"
        except StateError:
            verdict = "raises"
        except Exception as error:
            verdict, actual = "other error", repr(error)[-600:]
        if verdict in ("wrong", "other error"):
            number = self.verdicts.total()
            self.differences.append(f"call {number}, {description}: {actual}, and {expected} in a fork")
        self.verdicts[verdict] += 1
        return verdict == "right"

    def change_sometimes(self):
        """Change one of the driver's variables in a quarter of the calls. Return the changes made."""
        changes = [self.draw.choice(CHANGES)] if self.draw.random() < 0.25 else []
        run_steps(*changes)
        return changes

    def new_steps(self):
        return [kind() for kind in self.draw.choices(KINDS, k=self.draw.randint(1, 3))]

    def runner(self):
        return self.draw.choice([run_steps, run_and_read])


def describe(function, steps):
    return f"{function.__name__}({', '.join(type(step).__name__ for step in steps)})"


def fetch_and_run(steps):
    return [(tenure.get(step) if type(step) is tenure.ObjectRef else step)() for step in steps]


def run_last_in_a_child(steps):
    return fetch_and_run(steps[:-1]) + tenure.get(tenure.remote(run_steps).remote(steps[-1]))


def tasks(oracle):
    """A step comes as an argument, a `put` value or a result. The task may fetch it, or pass it to a child."""
    functions = run_steps, run_and_read, fetch_and_run, run_last_in_a_child
    remotes = {function: tenure.remote(function) for function in functions}
    make = tenure.remote(lambda kind: kind())
    stored = collections.deque(maxlen=6)
    while True:
        oracle.change_sometimes()
        step = oracle.draw.choice(KINDS)()
        is_put = oracle.draw.random() < 0.5
        handle = tenure.put(step) if is_put else make.remote(type(step))
        stored.append((step, handle, "put" if is_put else "result"))
        choices = [*stored, *((step, step, "argument") for step in oracle.new_steps())]
        steps, sent, ways = zip(*oracle.draw.choices(choices, k=oracle.draw.randint(1, 3)), strict=True)
        function = oracle.draw.choice(functions)
        expected = in_a_fork(run_and_read if function is run_and_read else run_steps, *steps)
        arguments = sent if function in (run_steps, run_and_read) else [sent]
        yield (
            f"{describe(function, steps)} as {ways}",
            expected,
            lambda: tenure.get(remotes[function].remote(*arguments), timeout=TIMEOUT_S),
        )


def tasks_with_caches(oracle):
    """The driver fills no cache, so each fork computes every entry for itself."""
    kinds = (
        Reader,
        Hike,
        Shift,
        Lazy,
        Seeded,
        Scaled,
        Cleared,
        Numbered,
        Relinked,
        Edited,
        lambda: Bond(MARKET),
    )
    remotes = {function: tenure.remote(function) for function in (run_steps, bump_and_run)}
    random.seed(oracle.draw.random())
    while True:
        oracle.change_sometimes() if oracle.draw.random() < 0.2 else None
        function = oracle.draw.choice([*remotes])
        steps = [kind() for kind in oracle.draw.choices(kinds, k=oracle.draw.randint(1, 3))]
        yield (
            describe(function, steps),
            in_a_fork(function, *steps),
            lambda: tenure.get(remotes[function].remote(*steps), timeout=TIMEOUT_S),
        )


def run_item(steps, *, function):
    return function(*steps)


def batches(oracle):
    """Each item is a call of its own, whatever part it falls into."""
    remote = tenure.remote(run_item)
    while True:
        oracle.change_sometimes()
        function, items = oracle.runner(), [oracle.new_steps() for _ in range(3)]
        chunksize = oracle.draw.choice([1, 3])
        yield (
            f"{[describe(function, steps) for steps in items]} in parts of {chunksize}",
            [in_a_fork(function, *steps) for steps in items],
            lambda: tenure.get(remote.map(items, function=function, chunksize=chunksize), timeout=TIMEOUT_S),
        )


class Model:
    """A per-worker object. Its builder may run steps, and each use changes it."""

    def __init__(self, kind, builders_kinds):
        self.found = run_steps(*(builders_kind() for builders_kind in builders_kinds))
        self.step, self.use_count = kind(), 0

    def __call__(self):
        self.use_count += 1
        return self.found, self.use_count, self.step()


def per_worker_objects(oracle):
    """The reference builds the task's object anew in the fork."""
    remotes = {function: tenure.remote(function) for function in (run_steps, run_and_read)}
    stored = collections.deque(maxlen=3)
    while True:
        oracle.change_sometimes()
        if not stored or oracle.draw.random() < 0.25:
            recipe = oracle.draw.choice(KINDS), oracle.draw.choices(KINDS, k=oracle.draw.randrange(2))
            stored.append((recipe, tenure.per_worker(Model, *recipe)))
        (recipe, handle), function, steps = oracle.draw.choice(stored), oracle.runner(), oracle.new_steps()
        yield (
            f"Model{recipe} before {describe(function, steps)}",
            in_a_fork(lambda: function(Model(*recipe), *steps)),
            lambda: tenure.get(remotes[function].remote(handle, *steps), timeout=TIMEOUT_S),
        )


class Desk:
    def __init__(self, steps):
        self.steps = steps

    def run_own(self, index):
        return self.steps[index]()

    def run_given(self, step):
        return step()


def actors(oracle):
    """An actor is a fork at its creation, and its own code sees none of the driver's later changes.

    A later argument brings the script's variables with it, so a second fork also has those changes.
    """
    remote = tenure.remote(num_cpus=0)(Desk)

    def serve(method, argument):
        return desk.run_own(argument) if method == "run_own" else argument()

    def send(method, argument):
        return tenure.get(getattr(actor, method).remote(argument), timeout=TIMEOUT_S)

    while True:
        desk = Desk(oracle.new_steps())
        try:
            actor = remote.remote(desk.steps)
        except StateError:
            continue
        history = [describe(Desk, desk.steps)]
        with Fork(serve) as unchanged, Fork(serve) as changed:
            for _ in range(6):
                for change in oracle.change_sometimes():
                    history.append(f"the driver's {change.__name__}")
                    if not IS_IN_A_MODULE:
                        changed.ask("run_given", change)
                if oracle.draw.random() < 0.5:
                    method, argument = "run_own", oracle.draw.randrange(len(desk.steps))
                    expected, _ = unchanged.ask(method, argument), changed.ask(method, argument)
                    history.append(f"{method}({argument})")
                else:
                    method, argument = "run_given", oracle.draw.choice(STATELESS_KINDS)()
                    _, expected = unchanged.ask(method, argument), changed.ask(method, argument)
                    history.append(f"{method}({type(argument).__name__})")
                if not (yield ", ".join(history), expected, lambda: send(method, argument)):
                    break  # The actor may have run a part of that call.
        tenure.kill(actor)


def set_variables(changed):
    """Gives a fork the driver's values of those that the driver has changed."""
    global RATE
    RATE = changed.get("raise_rate", RATE)
    FX["EUR"] = changed.get("raise_fx", FX["EUR"])
    MARKET.spot = changed.get("shift_market", MARKET.spot)


def run_call(call):
    return os.getpid(), call[0](*call[1])


class Workers(contextlib.ExitStack):
    """The reference for an `Executor`. As in the standard pool, an argument is a private copy.

    If the variables are the script's, each worker is a fork that lasts, and is sent the driver's changes.
    A module's variables are as in a fork at each call.
    """

    def __init__(self):
        super().__init__()
        self._forks = {}

    def follow(self, changes):
        now = {"raise_rate": RATE, "raise_fx": FX["EUR"], "shift_market": MARKET.spot}
        for fork in self._forks.values():
            fork.ask(set_variables, [{it.__name__: now[it.__name__] for it in changes}])

    def expect(self, worker, function, steps):
        if IS_IN_A_MODULE:
            return in_a_fork(function, *copy.deepcopy(steps))
        if worker not in self._forks:
            self._forks[worker] = self.enter_context(Fork(lambda function, args: function(*args)))
        return self._forks[worker].ask(function, steps)


def executors_calls(oracle, length, run_all):
    """The reference depends on which worker has run each call, so it is worked out afterwards."""

    def compare():
        outcomes = list(run_all(executor, calls))
        expected.extend(workers.expect(pid, *call) for (pid, _), call in zip(outcomes, calls, strict=True))
        return [value for _, value in outcomes]

    while True:
        with Workers() as workers, tenure.Executor(2) as executor:
            for _ in range(20):
                workers.follow(oracle.change_sometimes())
                calls = [copy.deepcopy((oracle.runner(), oracle.new_steps())) for _ in range(length)]
                if not (yield str([describe(*it) for it in calls]), (expected := []), compare):
                    break  # A worker may have run a part of that call.


def executors(oracle):
    return executors_calls(
        oracle, 1, lambda executor, calls: [executor.submit(run_call, *calls).result(TIMEOUT_S)]
    )


def executors_maps(oracle):
    """The calls of a chunk share a task. One chunk has them all, so their order in the worker is known."""
    return executors_calls(
        oracle, 4, lambda executor, calls: executor.map(run_call, calls, chunksize=4, timeout=TIMEOUT_S)
    )


def executors_of_one_process(oracle):
    """An `Executor(1)` is one fork for all its calls. The driver's changes come before it."""
    while True:
        oracle.change_sometimes()
        history = []
        with Fork(lambda function, steps: function(*steps)) as fork, tenure.Executor(1) as executor:
            for _ in range(6):
                function = oracle.runner()
                steps = [kind() for kind in oracle.draw.choices(STATELESS_KINDS, k=2)]
                history.append(describe(function, steps))
                expected = fork.ask(function, steps)
                if not (
                    yield (
                        ", ".join(history),
                        expected,
                        lambda: executor.submit(function, *steps).result(TIMEOUT_S),
                    )
                ):
                    break


def pool_calls(oracle, run_all, length=3):
    """As in the pools that are replaced, a pickle parts an argument from a module, and a view from its array."""
    while True:
        oracle.change_sometimes()
        calls = [(oracle.runner(), oracle.new_steps()) for _ in range(length)]
        calls = [copy.deepcopy(it, {} if IS_IN_A_MODULE else {id(FX): FX}) for it in calls]
        yield (
            str([describe(*call) for call in calls]),
            [in_a_fork(function, *steps) for function, steps in calls],
            lambda: list(run_all(calls)),
        )


def joblib_calls(oracle):
    import joblib

    def run_all(calls):
        parallel = joblib.Parallel(2, backend="tenure", batch_size=oracle.draw.choice([1, 3]))
        return parallel(joblib.delayed(function)(*steps) for function, steps in calls)

    return pool_calls(oracle, run_all, length=6)  # With fewer, joblib would not fill its batches.


def dask_graphs(oracle):
    import dask

    import tenure.dask

    def run_all(calls):
        graphs = [dask.delayed(function)(*steps) for function, steps in calls]
        return dask.compute(*graphs, scheduler=tenure.dask.get)

    return pool_calls(oracle, run_all)


def main(interface, seed, count):
    warnings.simplefilter("ignore")
    if IS_IN_A_MODULE:
        tenure.send("steps.RATE", "steps.FX", "steps.MARKET")
    tenure.init(num_cpus=1, object_store_memory=128 << 20)
    oracle = Oracle(seed)
    calls, was_right = globals()[interface](oracle), None
    for _ in range(count):
        was_right = oracle.judge(*calls.send(was_right))
    calls.close()
    print(json.dumps({"verdicts": oracle.verdicts, "differences": oracle.differences}))


main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
