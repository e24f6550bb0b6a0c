"""The history's shared folder is away."""

import time

import pytest
from test_absent_storage import Mount

from support.processes import command
from support.scenes.operators import ask
from support.scenes.operators import office as office

JOB = "tenure.init()\ntenure.get(tenure.remote(lambda: print('priced')).remote())"


@pytest.mark.parametrize("away", [True, pytest.param(False, id="control")])
def test_a_head_that_starts_before_its_mount_keeps_the_first_jobs_and_their_lines(office, away):
    mount = Mount(office.root)
    flags = f"--history={mount.path}/history", f"--dir={office.root}/state"
    head = office.head(*flags)
    office.run("tenure.init(name='monday')").succeed()
    time.sleep(2)
    head.kill()
    mount.set(is_there=not away)
    head, node = office.head(*flags), office.node()
    office.run(JOB).succeed()
    time.sleep(8)
    mount.set(is_there=True)
    office.run("tenure.init(name='later')").succeed()
    time.sleep(8)
    office.drain(node)
    head.kill()
    office.head(*flags)
    names = sorted(it["name"] for it in ask("jobs", "--past")["jobs"])
    assert (names, "priced" in command("logs", "--job=job.py").stdout) == (
        ["job.py", "later", "monday"],
        True,
    )
