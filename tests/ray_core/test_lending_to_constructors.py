"""A blocked task lends to what an actor that has yet to start waits for."""

import pytest

import tenure
from support.actors import start
from support.tasks import echo

LICENCE = {"resources": {"licence": 1}}


class Model:
    """It holds no licence itself."""

    def __init__(self, curve=None):
        self.curve = curve or tenure.get(echo.options(**LICENCE).remote(3))

    def price(self):
        return self.curve


@tenure.remote(**LICENCE)
def desk(how):
    curve = None if how == "in the constructor" else echo.options(**LICENCE).remote(3)
    model = start(Model, tenure.get(curve) if how == "control" else curve)
    return tenure.get(model.price.remote())


@pytest.mark.parametrize("how", ["as an argument", "in the constructor", "control"])
def test_a_task_lends_its_licence_to_what_its_new_actor_waits_for(cluster, how):
    cluster.start(resources={"licence": 1})
    assert tenure.get(desk.remote(how), timeout=20) == 3
