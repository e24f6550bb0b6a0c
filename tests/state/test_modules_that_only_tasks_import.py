"""A module that only tasks import has the settings of each task, as it would in a fork of the caller."""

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
def test_an_import_has_the_variables_that_its_own_task_has_set(printed, module, first):
    calls = f"call({first!r}); call('down'); call('flat'); call()"
    assert printed(module, calls) == [first or "base", "down", "flat", "base"]


@pytest.mark.by_version
@pytest.mark.parametrize("line", ["import late", "importlib.import_module('late')", "from late import SEEN"])
def test_a_task_that_takes_its_change_back_after_the_import_has_its_own_import(printed, line):
    before = f"{line}; os.environ.pop('SCENARIO', None)"
    calls = "call(); call('up'); call(); call('down'); call()"
    assert printed(OF_THE_ENVIRONMENT, calls, before) == ["base", "up", "base", "down", "base"]


def test_an_import_has_what_its_task_has_assigned_in_a_module(printed):
    before = "config.RATE = len(os.environ.pop('SCENARIO', '1'))"
    assert printed("from config import RATE as SEEN", "call(); call('up'); call()", before) == ["1", "2", "1"]


def test_tasks_that_change_nothing_share_one_import(printed):
    assert len(set(printed("import os\nSEEN = os.urandom(8).hex()", "call(); call(); call()"))) == 1


CHANGES = {
    "variable": (OF_THE_ENVIRONMENT, NEW_VARIABLE, ["base", "up"]),
    "assignment": ("from config import RATE as SEEN", NEW_RATE, ["1", "2"]),
    "command line": ("import sys\nSEEN = len(sys.argv)", "call(); sys.argv.append('-v'); call()", ["1", "2"]),
    "precision": (
        "import decimal\nSEEN = decimal.Decimal(1) / 8",
        "call(); decimal.getcontext().prec = 1; call()",
        ["0.125", "0.1"],
    ),
}


@pytest.mark.parametrize("change", CHANGES)
def test_an_import_has_the_drivers_settings_at_the_call(printed, change):
    module, calls, expected = CHANGES[change]
    assert printed(module, calls) == expected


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


def test_a_task_has_the_drivers_import_once_there_is_one(printed):
    calls = "call(); config.RATE = 2; import late; config.RATE = 3; call()"
    assert printed("from config import RATE as SEEN", calls) == ["1", "2"]
