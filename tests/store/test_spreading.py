"""A large result that every machine wants at once. acceptance/spreading.py checks what each of them reads."""

import json
import subprocess
import sys

import pytest
import spreading

pytestmark = [pytest.mark.privileged, pytest.mark.timeout(300)]


def spread(*flags: str) -> dict:
    size = ["--machines=8", "--nodes-each=2", "--size-mb=64", "--link-mb-s=40"]
    return json.loads(subprocess.check_output([sys.executable, spreading.__file__, *size, *flags]))


def test_each_machine_receives_it_once_and_sends_it_at_most_twice():
    figures = spread()
    assert figures["most_copies_received"] < 1.5
    assert figures["most_copies_sent"] < 2.5


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_machine_that_fails_while_it_forwards_costs_its_source_only_its_own_readers(fault):
    assert spread(f"--fault={fault}")["most_copies_sent"] < 4.5
