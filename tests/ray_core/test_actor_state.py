"""An actor and its argument both have a class or a global of the script's."""

import textwrap

import pytest

PRELUDE = """
import tenure

class Model:
    scale = 1

    def price(self):
        return self.scale * BUMP

BUMP = 1
"""

CASES = {
    "class_that_an_actor_mentions": """
        class Desk:
            def ask(self, model: Model):
                return model.price()

        desk, model = tenure.remote(Desk).remote(), Model()
        Model.scale = 2
    """,
    "global_that_an_actor_assigns": """
        class Desk:
            def ask(self, model):
                global BUMP
                BUMP = 2
                return model.price()

        desk, model = tenure.remote(Desk).remote(), Model()
    """,
    "global_of_a_class_that_an_actor_mentions": """
        class Desk:
            def ask(self, model: Model):
                try:
                    return model.price()
                except Exception:
                    return -1

        desk, model = tenure.remote(Desk).remote(), Model()
        BUMP = 2
    """,
    "key_that_a_task_passes_on": """
        class Desk:
            def ask(self, model):
                return LIMITS.get(model, 1)

        LIMITS = {(model := Model()): 2}
        inner = tenure.remote(Desk).remote()
        desk = type("Relay", (), {"ask": tenure.remote(lambda it: tenure.get(inner.ask.remote(it)))})
    """,
    "key_of_an_actors_table": """
        class Desk:
            def ask(self, model):
                return LIMITS.get(model, 1)

        LIMITS = {(model := Model()): 2}
        desk = tenure.remote(Desk).remote()
    """,
}

CHECK = """
try:
    answer = tenure.get(desk.ask.remote(model))
except tenure.exceptions.StateError:
    pass
else:
    assert answer == Desk().ask(model), f"The actor gave {answer}."
"""


@pytest.mark.parametrize("case", CASES)
def test_an_actor_answers_as_one_process_or_raises(case, script):
    script(PRELUDE + "tenure.init(num_cpus=1)\n" + textwrap.dedent(CASES[case]) + CHECK).succeed()


SOUND = """
import dataclasses, enum

class Side(enum.Enum):
    BUY = 1

@dataclasses.dataclass
class Trade:
    side: Side
    made = 0

    def __post_init__(self):
        Trade.made += 1

    @property
    def bump(self):
        return BUMP

@tenure.remote
class Desk:
    def echo(self, model: Model, trade: Trade):
        return model, Trade(trade.side)

    def ask(self, model: Model):
        return model.price(), LIMITS.get(model)

    def count(self, trade):
        return Trade.made

    def bump(self):
        global BUMP
        BUMP, Model.scale = 5, 3

LIMITS = {Model(): 2}
tenure.init(num_cpus=1)
desk = Desk.remote()
def refusal_of(handle):
    try:
        raise AssertionError(tenure.get(handle))
    except tenure.exceptions.StateError as error:
        return str(error)

for _ in range(2):
    assert tenure.get(desk.count.remote(Trade(Side.BUY))) == 0
BUMP = 2
assert "sender has another __main__.BUMP" in refusal_of(desk.echo.remote(Model(), Trade(Side.BUY)))
BUMP, Model.extra = 1, 7
assert "sender has another __main__.Model.extra" in refusal_of(desk.echo.remote(Model(), Trade(Side.BUY)))
del Model.extra
assert tenure.get(desk.echo.remote(Model(), Trade(Side.BUY)))[1] == Trade(Side.BUY)
desk.bump.remote()
assert "actor has changed __main__.BUMP" in refusal_of(desk.__ray_call__.remote(lambda _: BUMP))
assert "actor has changed" in refusal_of(desk.ask.remote(Model()))
assert tenure.get(desk.count.remote(None)) == 1
"""


def test_a_call_raises_for_any_difference_but_a_count_of_instances(script):
    script(PRELUDE + SOUND).succeed()


CONSTRUCTORS = """
import asyncio

class Quote:
    def __init__(self):
        self.price = BUMP

@tenure.remote
class Desk:
    def __init__(self):
        self.both = asyncio.Barrier(2)

    async def ask(self, kind):
        await self.both.wait()
        return kind().price

tenure.init(num_cpus=1)
desk = Desk.remote()
first, BUMP = desk.ask.remote(Quote), 2
try:
    assert tenure.get(desk.ask.remote(Quote)) == 2
except tenure.exceptions.StateError:
    desk.ask.remote(int)  # The first call is still waiting for a second.
assert tenure.get(first) == 1
"""


def test_a_call_does_not_use_the_constructor_that_an_overlapping_call_has_brought(script):
    script(PRELUDE + CONSTRUCTORS).succeed()
