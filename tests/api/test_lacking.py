"""Using what Ray has and tenure lacks gets an error that says so, and what to do instead."""

import pytest

import tenure as ray
from support.tasks import echo


class Counter:
    pass


def count():
    yield 1


USES = {
    "lifetime cannot be 'detached'": [lambda: ray.remote(Counter).options(lifetime="detached")],
    "'concurrency_groups?'. An actor has one limit": [
        lambda: ray.remote(concurrency_groups={"io": 2})(Counter),
        lambda: ray.method(concurrency_group="io"),
    ],
    "'max_pending_calls'. tenure does not limit": [lambda: ray.remote(Counter).options(max_pending_calls=5)],
    "'max_restarts'. That is an option of an actor": [lambda: ray.remote(max_restarts=3)(count)],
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
    assert not hasattr(ray, "data") and not hasattr(ray, "no_such_name")
