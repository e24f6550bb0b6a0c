"""Pages and commands show no user's values or control characters."""

import json
import os

import pytest

from support.processes import command
from support.scenes.operators import MARK
from support.scenes.operators import office as office

# The viewing key reads more than an exception's first line

FAILURES = {
    "later_line": "def task(): raise ValueError('the insert failed\\n[parameters: ' + os.environ['PRIVATE'] + ']')",
    "state_error": "import settings\nsettings.DATABASE.url = os.environ['PRIVATE']\n"
    "def task(): return settings.DATABASE.url",
    "control_of_an_argument": "def task(it=None): raise ValueError('the insert failed')",
}


@pytest.mark.parametrize("case", FAILURES)
def test_the_viewing_key_reads_no_value_in_the_list_of_failed_tasks(office, case):
    os.environ["PRIVATE"] = MARK
    office.head()
    office.node()
    office.write(
        "job/settings.py", "class Database:\n    url = None\nDATABASE = Database()\nDATABASE.url = ''"
    )
    arguments = "os.environ['PRIVATE']" if "argument" in case else ""
    lines = "tenure.init()", FAILURES[case], f"result = tenure.remote(task).remote({arguments})"
    office.run("\n".join([*lines, "tenure.wait([result])", "print('ended')", "pause()"])).wait_for_output(
        "ended"
    )
    (failed,) = json.loads(office.page("api/tasks?list=failed"))["failed"]
    print(failed["reason"])
    assert MARK not in failed["reason"] + office.page(f"api/explain?handle={failed['id']}")


# Users' text acts on the operator's terminal


@pytest.mark.parametrize("name", ["explain", "memory", "control_tasks", "control_jobs"])
def test_a_command_prints_no_escape_sequence_of_a_users_name_or_error(office, name):
    office.head()
    office.node()
    driver = office.run("""
        tenure.init()
        def price(trade):
            raise ValueError(f"unknown book {trade}")
        result = tenure.remote(price).remote("\\x1b[2J")
        tenure.wait([result])
        print(result.hex(), "has failed")
        pause()
        """, TENURE_JOB_NAME="nightly\x1b[2J")  # fmt: skip
    driver.wait_for_output("has failed")
    shown = command(name.removeprefix("control_"), *driver.stdout.split()[:1] * (name == "explain"))
    assert shown.returncode == 0 and "\x1b" not in shown.stdout
