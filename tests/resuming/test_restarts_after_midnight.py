"""A restart after midnight does not mix two dates."""

import pytest

from support.scenes.nights import REFUSED, answer

MARKET = "from pydantic import BaseModel\nclass Market(BaseModel):\n    day: str = TODAY\n"
VALIDATED = (
    "import pydantic, typing\nclass Trade(pydantic.BaseModel):\n"
    "    day: typing.Annotated[str, pydantic.AfterValidator(lambda it: it or TODAY)]"
)
MODELS = {
    "nested_model": (MARKET + "class Config(BaseModel):\n    market: Market", "Config(market={}).market"),
    "annotated_validator": (VALIDATED, "Trade(day='')"),
    "msgspec_default": ("import msgspec\nclass Market(msgspec.Struct):\n    day: str = TODAY", "Market()"),
    "control": (MARKET, "Market()"),
}


@pytest.mark.parametrize("case", MODELS)
def test_a_restart_after_midnight_does_not_mix_two_defaults_of_a_model(night, case):
    night.write(f"""
TODAY = env("DAY")
{MODELS[case][0]}
def price():
    return tenure.put({MODELS[case][1]}.day)
init()
print(*tenure.get([tenure.checkpoint(it, price) for it in env("NAMES", "ab")]))
""")
    night.succeed(DAY="Monday", NAMES="a")
    assert answer(night, DAY="Tuesday") in (REFUSED, "Tuesday Tuesday")


READS = {
    "not_read": "tenure.checkpoint('trades', count, 'random()')",
    "read_and_the_same": "tenure.get(tenure.checkpoint('trades', count, '7'))",
    "read_and_different": "tenure.get(tenure.checkpoint('trades', count, 'random()'))",
}


@pytest.mark.parametrize("case", READS)
def test_a_name_that_mentions_a_connection_does_not_let_another_date_in(night, case):
    night.write(f"""
        import sqlite3
        TODAY, db = env("DAY"), sqlite3.connect(":memory:")
        def snap():
            return tenure.put(os.environ["DAY"] + "'s market")  # It stands for a live feed.
        def count(trades):
            return tenure.put(db.execute("select " + trades).fetchone()[0])
        price = tenure.remote(lambda market, day: f"{{market}} on {{day}}")
        init()
        market = tenure.checkpoint("market", snap)
        {READS[case]}
        print(tenure.get(tenure.checkpoint("price", price.remote, market, TODAY)))
    """)
    for _ in range(2):
        night.succeed(DAY="Monday")
        assert answer(night, DAY="Tuesday") in (REFUSED, "Tuesday's market on Tuesday")


def test_a_skipped_call_assigns_a_date_that_its_variable_already_had_then(night):
    night.write("""
        today = env("DAY")
        def load():
            global today
            today = "Monday"
            return tenure.put(1)
        init()
        print(tenure.get(tenure.checkpoint("market", load)), today)
    """)
    assert [night.succeed(DAY=it) for it in ("Monday", "Tuesday")] == ["1 Monday"] * 2
