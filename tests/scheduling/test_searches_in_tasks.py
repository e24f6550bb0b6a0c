"""A task submits many trials, takes the first to finish, and cancels the rest."""

import time

import pytest

import tenure


def trial(_data, number):
    time.sleep(0.5)
    return number


def search():
    data, remote = bytes(50_000), tenure.remote(trial)
    [first], rest = tenure.wait([remote.remote(data, number) for number in range(4000)])
    tenure.cancel(rest)
    return tenure.get(first)


@pytest.mark.parametrize("caller", ["driver", "task"])
def test_a_search_ends_soon_after_its_first_trial(cluster, caller):
    cluster.start(cpus=3)
    if caller == "driver":
        search()
    else:
        answer = tenure.remote(search).remote()
        assert tenure.wait([answer], timeout=30)[0], "it is still submitting"
        tenure.get(answer)


OPEN_CASES = {"test_a_search_ends_soon_after_its_first_trial[task]": "throttle-5"}
