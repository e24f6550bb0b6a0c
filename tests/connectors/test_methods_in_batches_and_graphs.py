"""In a call of joblib or Dask, the script's methods and keys are those of one process, or the call raises."""

import textwrap

import pytest

START = """
import tenure

RATE = 0

class Trade:
    def value(self):
        return RATE

def price(trade, rate, paths=None):
    global RATE
    RATE = rate
    return trade.value()

def show(call):
    try:
        print(call())
    except tenure.exceptions.StateError:
        print("refused")

tenure.init(num_cpus=1)
"""


def printed(script, source, **environment):
    return script(START + textwrap.dedent(source), **environment).succeed().strip()


@pytest.mark.parametrize("length", [100, 200_000])
def test_each_call_in_a_batch_of_joblib_shares_its_globals_with_methods(script, length):
    source = f"""
        import joblib, numpy

        paths, parallel = numpy.zeros({length}), joblib.Parallel(2, backend="tenure", batch_size=4)
        show(lambda: parallel(joblib.delayed(price)(Trade(), it, paths) for it in range(16)))
    """
    assert printed(script, source) == str(list(range(16)))


GRAPHS = {
    "argument": "dask.delayed(price)(Trade(), 5).compute()",
    "result": "dask.delayed(price)(dask.delayed(Trade)(), 5).compute()",
    "one_process": "dask.delayed(price)(dask.delayed(Trade)(), 5).compute(scheduler='sync')",
    "tasks": "tenure.get(tenure.remote(price).remote(tenure.remote(lambda: Trade()).remote(), 5))",
}


@pytest.mark.parametrize("graph", GRAPHS)
def test_the_methods_of_an_input_share_the_globals_of_dasks_task(script, graph):
    source = f"""
        import dask, tenure.dask

        dask.config.set(scheduler=tenure.dask.get)
        show(lambda: {GRAPHS[graph]})
    """
    assert printed(script, source) in ("5", "refused")


CALLS = {
    "task": "tenure.get(tenure.remote(limit).remote(desks.RATES))",
    "executor": "tenure.Executor(2).submit(limit, desks.RATES).result()",
    "joblib": "joblib.Parallel(2, backend='tenure')([joblib.delayed(limit)(desks.RATES)])[0]",
    "dask": "dask.delayed(limit)(desks.RATES).compute(scheduler=tenure.dask.get)",
    "builder": "tenure.get(tenure.remote(abs).remote(tenure.per_worker(limit, desks.RATES)))",
}


@pytest.mark.parametrize("call", CALLS)
def test_an_argument_that_is_a_key_in_a_module_is_found_or_refused(script, project, call):
    project.write({"desks.py": "class Desk:\n    pass\n\nRATES = Desk()\nLIMITS = {RATES: 4}\n"})
    source = f"""
        import dask, desks, joblib, tenure.dask

        def limit(desk):
            return desks.LIMITS.get(desk, 0)

        show(lambda: {CALLS[call]})
    """
    assert printed(script, source, PYTHONPATH=str(project.folder)) in ("4", "refused")


RUNS = {
    "task": "tenure.get(tenure.remote(bump).remote())",
    "executor": "tenure.Executor(2).submit(bump).result()",
    "joblib": "joblib.Parallel(2, backend='tenure')([joblib.delayed(bump)()])[0]",
    "dask": "dask.delayed(bump)().compute(scheduler=tenure.dask.get)",
    "builder": "tenure.get(tenure.remote(lambda it: it).remote(tenure.per_worker(bump)))",
}


@pytest.mark.parametrize("run", RUNS)
def test_globals_that_are_views_of_each_other_stay_so(script, run):
    source = f"""
        import dask, joblib, numpy, tenure.dask

        CURVE, QUOTES = numpy.zeros(20), {{}}
        LONG_END, NAMES = CURVE[10:], QUOTES.keys()

        def bump():
            QUOTES["EUR"] = 1
            if CURVE.flags.writeable:  # Otherwise a write would raise, which is no wrong answer.
                CURVE[10] = 1
            return len(NAMES), bool(LONG_END[0] == CURVE[10])

        show(lambda: {RUNS[run]})
    """
    assert printed(script, source) in ("(1, True)", "refused")
