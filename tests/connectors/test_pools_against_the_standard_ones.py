"""CPython's tests of `multiprocessing.Pool`, and generated programs that the standard pools run too."""

import json
import re

import pytest

from support import cpython

CANNOT_APPLY = {
    "test_traceback": "The remote traceback is tenure's, which also names the task and the node.",
    "test_unpickleable_result": "Its result is a lambda, which tenure can pickle. Ours returns a lock.",
    "test_pool_worker_lifetime": "It reads the pool's own `Process` objects, and nodes start the workers.",
    "test_worker_finalization_via_atexit_handler_of_multiprocessing": "It starts the standard pool.",
}

RUN_CPYTHON_TESTS = """
    import multiprocessing, types, unittest, tenure
    from test import _test_multiprocessing as cpython
    from tenure.util.multiprocessing import Pool

    tenure.init(num_cpus=4)
    tenure.local("test._test_multiprocessing")  # It has objects of ctypes, and counts instances.
    cpython.multiprocessing = types.SimpleNamespace(**vars(multiprocessing) | dict(Pool=Pool))
    kinds = cpython._TestPool, cpython._TestPoolWorkerErrors, cpython._TestPoolWorkerLifetime
    base = type("Base", (unittest.TestCase,), dict(TYPE="processes", Pool=staticmethod(Pool)))
    cases = [type(it.__name__, (it, base), dict()) for it in kinds]
    tests = [test for case in cases for test in unittest.defaultTestLoader.loadTestsFromTestCase(case)]
    suite = unittest.TestSuite(it for it in tests if it.id().rpartition(".")[2] not in {left_out})
    outcome = unittest.TextTestRunner(verbosity=2).run(suite)
    assert outcome.wasSuccessful() and not outcome.skipped
    print("passed", outcome.testsRun)
"""


def test_cpythons_own_tests_of_the_pool_pass(script, tmp_path):
    cpython.borrow("_test_multiprocessing.py", tmp_path)
    output = script(RUN_CPYTHON_TESTS.format(left_out=[*CANNOT_APPLY])).succeed(within_s=170)
    assert int(re.search(r"passed (\d+)", output)[1]) >= 27


GENERATED = """
import concurrent.futures, fractions, json, multiprocessing, os, pathlib, random, threading
import tenure

KIND, SIZE, draws = os.environ["KIND"], int(os.environ["SIZE"]), random.Random(os.environ["SEED"])
EFFECTS = pathlib.Path(__file__).with_name(KIND)
if KIND == "tenure":
    from tenure.util.multiprocessing import Pool
    tenure.init(num_cpus=2)
    Executor = tenure.Executor
else:
    import functools
    fork = multiprocessing.get_context("fork")
    Pool, Executor = fork.Pool, functools.partial(concurrent.futures.ProcessPoolExecutor, mp_context=fork)
TOTAL = 0

def work(item, factor=1):
    global TOTAL
    number = int(item["number"] if type(item) is dict else item)
    with open(EFFECTS, "a") as file:
        print(number, file=file)
    if number < 0:
        raise KeyError(number)
    TOTAL += number
    return [number * factor, TOTAL if SIZE == 1 else None]

def items(step, may_fail_early=True):
    numbers = [100 * step + it for it in range(1, draws.choice([1, 2, 3, 9, 24]))]
    if numbers and draws.random() < 0.4:
        numbers[draws.randrange(len(numbers)) if may_fail_early else -1] *= -1
    return [*map(draws.choice([int, fractions.Fraction, lambda it: {"number": it}]), numbers)]

def outcome(read):
    try:
        return read()
    except Exception as error:
        return repr(error)

def read_all(values, is_ordered):
    found = [*iter(lambda: outcome(lambda: next(values)), "StopIteration()")]
    return found if is_ordered else sorted(found, key=str)

def use_pool(step):
    def note(value):
        called.append([step, repr(value)]), threads.add(threading.get_ident())

    given, size = items(step), draws.choice([None, 1, 2, 5])
    shaped = draws.choice([list, tuple, iter])(given)
    match method := draws.choice(["apply_async", "map_async", "starmap_async", "imap", "imap_unordered"]):
        case "apply_async":
            return pool.apply_async(work, given[:1], {"factor": 2}, note, note).get
        case "map_async":
            return pool.map_async(work, shaped, size, note, note).get
        case "starmap_async":
            return pool.starmap_async(work, [(it, 3) for it in given], size, note, note).get
    # An error ends the iterator of chunks, so what comes before that depends on their order.
    is_ordered = method == "imap" or SIZE == 1
    values = getattr(pool, method)(work, shaped, (size or 1) if is_ordered else 1)
    return lambda: read_all(values, is_ordered)

def use_executor(step):
    # After an error, `map` cancels whichever calls have not started.
    given = items(step, may_fail_early=False)
    if draws.random() < 0.5:
        return executor.submit(work, *given[-1:], factor=2).result
    values = executor.map(work, draws.choice([list, iter])(given), chunksize=draws.choice([1, 2, 5]))
    return lambda: read_all(values, True)

def run(use):
    reads, values = [], []
    for step in range(1, 40):
        reads.append(use(step))
        if draws.random() < 0.2:
            values.append(outcome(reads.pop(draws.randrange(len(reads)))))
    return values + [*map(outcome, reads)]

called, threads = [], set()
pool = Pool(SIZE)
values = run(use_pool)
pool.close()
pool.join()
with Executor(SIZE) as executor:
    values += run(use_executor)
arrange = list if SIZE == 1 else sorted
print(json.dumps([values, arrange(EFFECTS.read_text().split()), arrange(called), len(threads)]))
"""


@pytest.mark.parametrize("size", [1, 3])
@pytest.mark.parametrize("seed", range(6))
def test_a_generated_program_has_the_same_values_effects_and_callbacks(script, seed, size):
    runs = [script(GENERATED, KIND=it, SIZE=str(size), SEED=str(seed)) for it in ("standard", "tenure")]
    standard, ours = (json.loads(it.succeed()) for it in runs)
    assert ours == standard and len(ours[1]) > 100
