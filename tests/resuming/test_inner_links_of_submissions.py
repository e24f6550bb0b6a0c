"""A link within a submitted folder acts as it does where the script was submitted."""

import subprocess

import pytest

from support.processes import command
from support.scenes.operators import office as office


def outcome(office, set_up, source):
    office.head()
    office.node()
    (folder := office.root / "desk").mkdir()
    subprocess.run(["sh", "-ec", set_up], cwd=folder, check=True)
    job = office.submit("desk/risk.py", source, f"--run={office.root}/run")
    status, lines = command("wait", job).returncode, command("logs", "-f", job).stdout.splitlines()
    return status, [it for it in lines if it and not it.startswith("tenure: ")]


@pytest.mark.parametrize("name", ["curve", pytest.param("today/eur", id="control")])
def test_a_link_follows_another_that_the_script_has_moved(office, name):
    set_up = "mkdir mon tue; echo mon > mon/eur; echo tue > tue/eur; ln -s mon today; ln -s today/eur curve"
    source = f"import os\nos.remove('today')\nos.symlink('tue', 'today')\nprint(open({name!r}).read())"
    assert outcome(office, set_up, source) == (0, ["tue"])


@pytest.mark.parametrize("ignored", ["*log*", "*.tmp"], ids=["ignored", "control"])
def test_a_script_writes_through_a_link_to_a_file_that_is_not_sent(office, ignored):
    set_up = (
        f"git init -q; echo '{ignored}' > .gitignore; mkdir logs; touch logs/1.log; ln -s logs/1.log last.log"
    )
    assert outcome(office, set_up, "open('last.log', 'w').close()\nprint('priced')") == (0, ["priced"])
