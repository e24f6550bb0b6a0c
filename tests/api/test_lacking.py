"""Using what Ray has and tenure lacks gets an error that says so, and what to do instead."""

import pytest

import tenure as ray
from support.tasks import echo


class Counter:
    pass


def count():
    yield 1


USES = {
    "has no actors": [
        lambda: ray.remote(Counter),
        lambda: ray.remote(num_cpus=1)(Counter),
        lambda: ray.remote(max_restarts=3),
        lambda: ray.get_actor("counter"),
        lambda: ray.kill,
    ],
    "does not tell kinds of GPU apart": [lambda: ray.remote(accelerator_type="H100")],
    "has no placement groups": [
        lambda: echo.options(placement_group=None),
        lambda: echo.options(scheduling_strategy=object()),
    ],
    "has only streaming generators": [lambda: ray.remote(num_returns="dynamic")],
    "takes no generator": [lambda: ray.remote(count).map([1])],
    "has no lazy graphs": [lambda: echo.bind(1)],
    "none of Ray's libraries": [lambda: ray.data, lambda: ray.serve],
    "installs only Python packages": [lambda: ray.init(runtime_env={"conda": ["numpy"]})],
    "Give 'pip' to tenure.init": [lambda: echo.options(runtime_env={"pip": ["numpy"]})],
    "has no ray:// client": [lambda: ray.init("ray://head:10001")],
}


@pytest.mark.parametrize("message", USES)
def test_the_error_says_what_is_lacking(message):
    for use in USES[message]:
        with pytest.raises((AttributeError, NotImplementedError, TypeError, ValueError), match=message):
            use()


def test_a_program_can_ask_whether_a_name_exists():
    assert not hasattr(ray, "get_actor") and not hasattr(ray, "no_such_name")
