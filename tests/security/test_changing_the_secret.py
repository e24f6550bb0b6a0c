"""The shared secret is changed under a running job, by way of a token file with two lines."""

import os
import secrets
import time
from pathlib import Path

from support.firms import Firm
from support.processes import command
from support.scenes.certified import ends_with_no_repeat, goes_on, steady, wait_for_line


def test_the_secret_is_changed_under_a_job(cluster, script, trace):
    old, new = os.environ.pop("TENURE_TOKEN"), secrets.token_hex(32)
    (file := Path.home() / ".config/tenure/token").parent.mkdir(parents=True)
    file.touch(0o600)
    file.write_text(old)
    firm = Firm(cluster, script, trace)
    firm.start("[accounts.default]", nodes=2)
    job = firm.job(steady(trace))

    def write(text: str, answer: str, count: int = 1) -> list[bool]:
        """Returns which of the two secrets let a command in."""
        goes_on(trace)
        file.write_text(text)
        for machine in [cluster.head, *cluster.nodes]:
            wait_for_line(machine, answer, count)
        time.sleep(1)  # The driver has no log, and reads the file as often.
        return [
            command("status", f"--address={cluster.address}", TENURE_TOKEN=it).returncode == 0
            for it in (old, new)
        ]

    assert write(f"{old}\nhunter2\n", "is easy to guess") == [True, False]
    assert write(f"{old}\n{new}\n{new}\n", "has 3 lines") == [True, False]
    assert write(f"{old}\r\n{new}\r\n", "new keys are in use") == [True, True]
    assert write(f"{new}\n", "new keys are in use", 2) == [False, True]
    ends_with_no_repeat(job, trace)


def test_a_driver_that_has_only_the_removed_secret_is_cut_off_until_it_is_back(cluster, script, trace):
    old, new = os.environ.pop("TENURE_TOKEN"), secrets.token_hex(32)
    (file := Path.home() / ".config/tenure/token").parent.mkdir(parents=True)
    file.touch(0o600)
    file.write_text(f"{new}\n{old}")
    firm = Firm(cluster, script, trace)
    firm.start("[accounts.default]")
    os.environ["TENURE_TOKEN"] = old
    job = firm.job(steady(trace))
    goes_on(trace)
    file.write_text(new)
    job.wait_for_output("it has a different secret")
    file.write_text(f"{new}\n{old}")
    goes_on(trace)
    trace.open("end")
    job.succeed()
