"""Programs whose actors still answer unlike one process, with no error."""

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


@pytest.mark.xfail(reason="An actor's globals are not compared with a call's arguments.", strict=True)
@pytest.mark.parametrize("case", CASES)
def test_an_actor_answers_as_one_process_or_raises(case, script):
    script(PRELUDE + "tenure.init(num_cpus=1)\n" + textwrap.dedent(CASES[case]) + CHECK).succeed()
