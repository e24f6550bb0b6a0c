"""One process imports a module once. Workers that import it under other settings agree with that, or raise."""

import pytest

PROGRAM = """
    import decimal, importlib, os, sys, tenure, config

    def read(scenario=None):
        if scenario:
            os.environ["SCENARIO"] = scenario
        {before}
        import late
        return {value}

    def call(*args, **options):
        try:
            print(tenure.get(tenure.remote(read).options(**options).remote(*args)))
        except tenure.exceptions.StateError as error:
            print(*error.variables)

    tenure.init(num_cpus=1)
    {calls}
"""

OF_THE_ENVIRONMENT = "import os\nSEEN = os.environ.get('SCENARIO', 'base')"
NEW_VARIABLE = "call(); os.environ['SCENARIO'] = 'up'; call()"
NEW_RATE = "call(); config.RATE = 2; call()"


@pytest.fixture
def printed(script, tmp_path):
    def run(module, calls, before="", value="late.SEEN"):
        (tmp_path / "config.py").write_text("RATE, TABLE = 1, [1]")
        (tmp_path / "inner.py").write_text(OF_THE_ENVIRONMENT)
        (tmp_path / "late.py").write_text(module)
        return script(PROGRAM.format(before=before, value=value, calls=calls)).succeed().split()

    return run


@pytest.mark.parametrize("module", [OF_THE_ENVIRONMENT, "from inner import SEEN"], ids=["outer", "inner"])
@pytest.mark.parametrize("first", ["up", None])
def test_later_tasks_have_the_import_of_the_first_whatever_variables_they_set(printed, module, first):
    assert printed(module, f"call({first!r}); call('down'); call('flat'); call()") == [first or "base"] * 4


CHANGES = {
    "variable": (OF_THE_ENVIRONMENT, NEW_VARIABLE, "base"),
    "assignment": ("from config import RATE as SEEN", NEW_RATE, "1"),
    "command line": ("import sys\nSEEN = len(sys.argv)", "call(); sys.argv.append('-v'); call()", "1"),
    "precision": (
        "import decimal\nSEEN = decimal.Decimal(1) / 8",
        "call(); decimal.getcontext().prec = 1; call()",
        "0.125",
    ),
}


@pytest.mark.parametrize("change", CHANGES)
def test_an_import_that_differs_under_the_drivers_new_setting_is_refused(printed, change):
    module, calls, first = CHANGES[change]
    assert printed(module, calls) == [first, "late.SEEN"]


def test_a_local_module_is_imported_under_each_setting(printed):
    assert printed(OF_THE_ENVIRONMENT, f"tenure.local('late'); {NEW_VARIABLE}") == ["base", "up"]


def test_a_task_that_asks_for_its_own_process_has_its_own_import(printed):
    assert printed(OF_THE_ENVIRONMENT, "call('up', max_calls=1); call('down', max_calls=1)") == ["up", "down"]


@pytest.mark.parametrize("line", ["sys.modules.pop('late', None)", "importlib.reload(__import__('late'))"])
def test_a_task_that_imports_the_module_anew_has_its_own_setting(printed, line):
    assert printed(OF_THE_ENVIRONMENT, "call('up'); call('down')", before=line) == ["up", "down"]


def test_a_module_may_note_its_process_and_read_a_setting_at_each_use(printed):
    module = "import config, os, time\nBEGAN = time.time()\nPID = os.getpid()\ndef rate(): return config.RATE"
    assert printed(module, NEW_RATE, value="late.rate()") == ["1", "2"]


def test_a_module_may_hold_an_object_that_the_driver_changes(printed):
    calls = "tenure.send('config.TABLE'); call(); config.TABLE[0] = 2; call()"
    assert printed("from config import TABLE", calls, value="late.TABLE[0]") == ["1", "2"]


def test_the_drivers_later_import_agrees_with_a_tasks(printed):
    first, second = printed("from config import RATE as SEEN", "call(); config.RATE = 2; import late; call()")
    assert second in (first, "late.SEEN")


OPEN_CASES = {"test_the_drivers_later_import_agrees_with_a_tasks": "known-27"}
