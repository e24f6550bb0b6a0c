"""`register_serializer` sends what `pickle` cannot, wherever a value travels."""

import pytest

import tenure

LIBRARY = """
import threading

class Day:
    def __init__(self, number):
        self.number, self.lock = number, threading.Lock()
"""


@pytest.mark.by_version
@pytest.mark.parametrize("folder", ["", ".", "site-packages"])
def test_arguments_results_and_globals_travel(script, tmp_path, folder):
    (tmp_path / "site-packages").mkdir()
    (tmp_path / folder / "days.py").write_text(LIBRARY)
    source = (
        ("from days import Day" if folder else LIBRARY)
        + """
import tenure
tenure.init(num_cpus=2)
following = tenure.remote(lambda day: Day(day.number + TODAY.number))
def is_refused():
    try:
        tenure.put(Day(0))
    except TypeError:
        return True

assert is_refused()
tenure.util.register_serializer(Day, serializer=lambda day: day.number, deserializer=Day)
TODAY = Day(10)
print(tenure.get(following.remote(following.remote(tenure.put(Day(1))))).number)
TODAY.number = 20
print(tenure.get(following.remote(Day(1))).number, [it.number for it in tenure.get(following.map([Day(2)]))])
with tenure.Executor(2) as pool:
    print(pool.submit(lambda day: Day(-day.number), Day(3)).result().number)
kept = tenure.put(Day(4))
tenure.util.deregister_serializer(Day)
print(is_refused(), tenure.get(kept).number)
"""
    )
    printed = script(source, PYTHONPATH=str(tmp_path / "site-packages")).succeed()
    assert printed == "21\n21 [22]\n-3\nTrue 4\n"


def test_a_new_serializer_holds_for_later_calls_and_copy_uses_none(script):
    source = """
        import copy, dataclasses, tenure
        tenure.init(num_cpus=1)

        @dataclasses.dataclass
        class Quote:
            price: float

        QUOTE, read = Quote(1.26), tenure.remote(lambda: (QUOTE.price, Quote(2.26)))
        print(tenure.get(read.remote()))
        for digits in 1, 0:
            serializer = lambda it, digits=digits: round(it.price, digits)
            tenure.util.register_serializer(Quote, serializer=serializer, deserializer=Quote)
            print(tenure.get(read.remote()))
        print(copy.deepcopy(QUOTE))
    """
    assert script(source).succeed().splitlines() == [
        "(1.26, Quote(price=2.26))",
        "(1.3, Quote(price=2.3))",
        "(1.0, Quote(price=2.0))",
        "Quote(price=1.26)",
    ]


@pytest.mark.parametrize(
    ("cls", "serializer", "message"),
    [(3, str, "is for a class"), (list, str, "built-in class list"), (tenure.Batch, 3, "must be a function")],
)
def test_bad_input_is_refused(cls, serializer, message):
    with pytest.raises(TypeError, match=message):
        tenure.util.register_serializer(cls, serializer=serializer, deserializer=str)
