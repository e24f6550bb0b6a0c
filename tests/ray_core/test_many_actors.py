"""Actors that hold nothing all start, and one that cannot start says why."""

import pytest

from support import OWNER_LOST_LIMIT_S
from support.actors import Log, start
from support.tasks import echo, get


def test_many_more_actors_than_cpus_start_and_tasks_run_beside_them(cluster):
    cluster.start(cpus=1)
    logs = [start(Log) for _ in range(45)]
    assert len(set(get([log.pid.remote() for log in logs]))) == 45
    assert get([echo.remote(number) for number in range(20)]) == list(range(20))


@pytest.mark.parametrize("needs", [{"num_cpus": 1}, {"resources": {"licence": 1}}], ids=["cpu", "licence"])
@pytest.mark.parametrize("count", [2, 3, 12])
def test_an_actor_for_which_others_leave_no_room_says_so(cluster, script, needs, count):
    cluster.start(cpus=2, resources={"licence": 2})
    driver = script(f"""
        import time, tenure
        from support.actors import Log, start

        tenure.init({cluster.address!r})
        logs = [start(Log, **{needs!r}) for _ in range({count})]
        tenure.wait([log.pid.remote() for log in logs], num_returns=2)
        time.sleep({OWNER_LOST_LIMIT_S})
    """)
    driver.succeed()
    assert driver.stderr.count("actor Log is waiting to start") == (count > 2)
