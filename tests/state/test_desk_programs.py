"""Programs of a bank's risk team, written from the manual alone, print on a cluster what they print in one process.

Each file of `desk_programs/` is a script, followed by its modules under headings such as `--- desk/fx.py`.
All share the package in `_desk.txt`. If a script needs a remedy, that adds the lines which start with `#+`, and
removes those which end in `#-`. Where it calls `lose_nodes()`, the cluster's node is killed and replaced.

The node has one CPU, so a task always meets what an earlier one has left in a worker.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from support.trace import eventually

FOLDER = Path(__file__).with_name("desk_programs")
PROGRAMS = {file.stem: file.read_text() for file in sorted(FOLDER.glob("[a-z]*.txt"))}
STALL = "has failed on every live node"

# This takes the place of the package in the run that gives the expected output. It makes each call at once.
ONE_PROCESS = """
import concurrent.futures, sys, types

class Executor(concurrent.futures.Executor):
    def __init__(self, max_workers=None, initializer=lambda: None, initargs=()):
        initializer(*initargs)

    def submit(self, function, *args):
        future = concurrent.futures.Future()
        future.set_result(function(*args))
        return future

def init():
    if joblib := sys.modules.get("joblib"):
        joblib.register_parallel_backend("tenure", joblib.parallel.SequentialBackend)

def remote(function):
    return types.SimpleNamespace(remote=function, options=lambda **options: remote(function))

def setup(function, *args, **kwargs):
    return function(*args, **kwargs)

get = put = lambda value: value
send = local = constant = wait = lambda *args, **kwargs: None
"""

PRELUDE = r"""
import os

def show(*values):
    # One write, on a line of its own, cannot be split by a task's output.
    os.write(1, ("\nResult: " + " ".join(map(str, values)) + "\n").encode())

def wait_for_the_test():
    if "pause" in globals():
        report("waiting")
        pause()
        os.remove(sys.argv[1] + "/go")

lose_nodes = wait_for_the_test
"""


def with_remedy(text):
    return re.sub(r"^.*#-\n", "", text, flags=re.MULTILINE).replace("#+ ", "")


def results(output):
    return re.findall(r"^Result: (.*)", output, re.MULTILINE)


def write_modules(site, program):
    """Returns the script."""
    script, modules = re.match(r"(.*?)(^--- .*|\Z)", program, re.DOTALL | re.MULTILINE).groups()
    _, *files = re.split(r"^--- (\S+)\n", (FOLDER / "_desk.txt").read_text() + modules, flags=re.MULTILINE)
    for path, source in zip(files[::2], files[1::2], strict=True):
        site.write(f"home/job/{path}", source)
    return PRELUDE + script


def in_one_process(site, program):
    package = site.write("alone/tenure/__init__.py", ONE_PROCESS).parent
    site.write("alone/tenure/dask.py", "from dask import get")
    script = site.write("home/job/alone.py", write_modules(site, program))
    environment = os.environ | {"PYTHONPATH": str(package.parent), "PYTHONDONTWRITEBYTECODE": "1"}
    command = [sys.executable, script]
    output = subprocess.check_output(command, cwd=script.parent, env=environment, text=True, timeout=120)
    if not results(output):
        raise RuntimeError("The program prints no result.")
    return results(output)


def on_a_cluster(site, program):
    """Returns all that the driver printed, and whether it ended well."""
    (node,) = site.add_nodes()
    # Rebuilds are counted by the driver, so one that makes them has to stay until the test has seen that.
    is_kept = "tenure.setup(snapshot.load" in program  # That set-up reads a file.
    rebuilds = "tenure.wait(" in program and not is_kept
    driver = site.start(write_modules(site, program) + ("wait_for_the_test()" if rebuilds else ""))
    if "lose_nodes()" in program:
        driver.read()
        node.kill()
        site.add_nodes()
        driver.go_on()
    eventually(
        lambda: driver.has_ended() or len(driver.reports()) == 2 or STALL in driver.output(),
        "the driver",
        120,
    )
    assert STALL not in driver.output(), "The job waits for a node, and does not raise."
    if rebuilds and not driver.has_ended():
        eventually(lambda: site.cluster.total("tasks_rebuilt_total"), "a rebuild to be counted")
        driver.go_on()
    succeeded = driver.process.wait(120) == 0
    return driver.output(), succeeded


@pytest.mark.parametrize("name", PROGRAMS)
def test_a_program_is_right_or_raises_state_error(site, name):
    expected = in_one_process(site, PROGRAMS[name])
    output, succeeded = on_a_cluster(site, PROGRAMS[name])
    if succeeded:
        assert results(output) == expected
    else:
        assert name in MAY_RAISE, output
        assert MAY_RAISE[name] in "\n".join(re.findall(r"StateError: .*", output)), output
        assert results(output) == expected[: len(results(output))]


@pytest.mark.parametrize("name", [name for name, program in PROGRAMS.items() if "#+ " in program])
def test_a_program_is_right_with_the_remedy(site, name):
    expected = in_one_process(site, PROGRAMS[name])
    output, succeeded = on_a_cluster(site, with_remedy(PROGRAMS[name]))
    assert succeeded, output
    assert results(output) == expected


# What the error must name. A program that is not listed needs no remedy.
MAY_RAISE = {
    "bump_of_a_cached_curve": "desk.curves.get",
    "bump_under_the_scripts_name": "desk.market.USD",
    "cache_cleared_after_new_quotes": "desk.feed.QUOTES",
    "cached_curve_outlives_its_settings": "desk.zeros.zero",
    "cached_property_of_a_module_object": "desk.surface.SURFACE",
    "common_random_numbers": "desk.mc.RNG",
    "common_random_numbers_in_the_script": "desk.mc.RNG",
    "configured_var": "desk.config.SETTINGS",
    "constants_of_scipy_and_pandas": "desk.tables.LOADINGS",
    "currency_objects_as_keys": "desk.fx.RATES",
    "dask_over_a_book": "desk.market.USD",
    "default_argument_holds_the_settings": "desk.config.SETTINGS",
    "driver_reads_back_its_sent_curve": "desk.market.USD",
    "environment_chooses_the_market": "os.environ.DESK_REGION",
    "executor_with_an_initializer": "desk.config.SETTINGS",
    "extra_holiday_in_pandas": "USFederalHolidayCalendar.rules",
    "holidays_added_by_a_module": "QuantLib's holidays",
    "key_rate_bumps": "desk.market.USD",
    "lazy_import_of_a_configured_module": "desk.config.SETTINGS",
    "library_patched_by_a_house_module": "pandas.Series.std",
    "local_overrides_module": "desk.config.SETTINGS",
    "locked_cache_of_curves": "desk.service.SERVICE",
    "market_data_in_sqlite": "desk.store.DB",
    "method_added_to_frames": "pandas.DataFrame.average",
    "model_fitted_in_place": "desk.scoring.MODEL",
    "model_registry_with_a_script_model": "desk.models.REGISTRY",
    "models_registered_as_plain_data": "desk.weights.WEIGHTS",
    "modules_generator_reseeded": "desk.mc.RNG",
    "nested_bumps": "desk.market.USD",
    "patched_pricer_and_class_default": "desk.market.Curve.discount",
    "pricer_registered_by_the_script": "desk.products.value",
    "pydantic_settings": "desk.limits.LIMITS",
    "quantlib_exchange_rates": "QuantLib's exchange_rates",
    "quantlib_quote_in_a_module": "desk.options.SPOT",
    "quantlib_roll_of_dates": "QuantLib's fixings",
    "quotes_reloaded_from_a_file": "desk.snapshot.QUOTES",
    "regional_holidays_in_quantlib": "QuantLib's holidays",
    "scenario_in_a_thread_local": "desk.scenario._current",
    "scenarios_drawn_at_import": "desk.shocks.SHOCKS",
    "seeded_by_the_standard_library": "random",
    "seeded_module_after_another_task": "numpy.random",
    "seeded_module_draws": "numpy.random",
    "singleton_market": "desk.single.Singleton._instances",
    "stressed_enum_members": "desk.ratings.Rating.BB",
    "trade_identifiers_and_audit_trail": "desk.booking.Trade.count",
    "two_seeded_modules": "numpy.random",
    "valuation_date_in_a_context_variable": "desk.context.AS_OF",
}

FIRST_RUN = "test_a_program_is_right_or_raises_state_error"

OPEN_CASES = {
    f"{FIRST_RUN}[accessor_of_a_house_module]": "Q7",
}

EXPECTED_ERRORS = {
    f"{FIRST_RUN}[accessor_of_a_house_module]": "'Series' object has no attribute 'risk'",
}
