"""Every place for an input, crossed with each change and a restart, gives the answer of an unbroken run.

One script has many cells. In the tables, `$` stands for the cell's number, and `@` for its first value.
"""

import itertools
import json

import pytest

from support.scenes.nights import computed

PLACES = {
    "global": ("x$ = @", "x$"),
    "list": ("x$ = [@]", "x$[0]"),
    "long_list": ("x$ = [@] * 700", "x$[300]"),
    "dict": ("x$ = {'a': {'b': @}}", "x$['a']['b']"),
    "long_dict": ("x$ = dict.fromkeys(range(700), @)", "x$[300]"),
    "list_in_a_tuple": ("x$ = (0, [@])", "x$[1][0]"),
    "deque": ("x$ = collections.deque([@], 5)", "x$[0]"),
    "counter": ("x$ = collections.Counter(a=@)", "x$['a']"),
    "defaultdict": ("x$ = collections.defaultdict(lambda: 0, a=@)", "x$['a']"),
    "ordered_dict": ("x$ = collections.OrderedDict(a=@)", "x$['a']"),
    "bytearray": ("x$ = bytearray([@])", "x$[0]"),
    "namespace": ("x$ = types.SimpleNamespace(a=@)", "x$.a"),
    "instance": ("class C$: pass\nx$ = C$(); x$.a = @; x$.self = x$", "x$.a"),
    "instance_with_a_lock": ("class C$: pass\nx$ = C$(); x$.a = @; x$.lock = threading.Lock()", "x$.a"),
    "left_out_of_the_pickle": ("class C$: __getstate__ = lambda _: {}\nx$ = C$(); x$.a = @", "x$.a"),
    "slots": ("class C$: __slots__ = 'a',\nx$ = C$(); x$.a = @", "x$.a"),
    "class": ("class x$: a = @", "x$.a"),
    "base_class": ("class C$: a = [@]\nclass x$(C$): pass", "x$.a[0]"),
    "function": ("def x$(): pass\nx$.a = @", "x$.a"),
    "default": ("def x$(a=[@]): return a", "x$()[0]"),
    "closure": ("def c$(a): return lambda: a\nx$ = c$([@])", "x$()[0]"),
    "partial": ("x$ = functools.partial(max, [[@]])", "x$()[0]"),
    "bound_method": ("x$ = {'a': [@]}.get", "x$('a')[0]"),
    "cache": ("v$ = @\nx$ = functools.cache(lambda: [v$])", "x$()[0]"),
    "lru_cache": ("v$ = @\nx$ = functools.lru_cache(lambda: [v$])", "x$()[0]"),
    "array": ("x$ = np.full(3, @)", "x$[1]"),
    "array_of_objects": ("x$ = np.array([{'a': @}])", "x$[0]['a']"),
    "large_array": ("x$ = np.full(100_000, @)", "x$[1]"),
    "frame": ("x$ = pd.DataFrame({'a': [@]})", "x$.loc[0, 'a']"),
    "beside_a_handle": ("x$ = [tenure.put(0), @]", "x$[1]"),
    "enum": ("class x$(enum.Enum): A = 1\nx$.A.a = @", "x$.A.a"),
    "module": ("desk.x$ = @", "desk.x$"),
    "list_of_a_module": ("desk.x$ = [@]", "desk.x$[0]"),
    "thread_local": ("x$ = threading.local(); x$.a = @", "x$.a"),
    "context_variable": ("x$ = contextvars.ContextVar('x'); x$.set([@])", "x$.get()[0]"),
}
ONLY_IN_THE_DRIVER = "instance_with_a_lock left_out_of_the_pickle cache lru_cache module list_of_a_module thread_local context_variable"
ALWAYS_CALLED = {"thread_local", "context_variable", "cache", "lru_cache"}
"""These cannot be read, or the first call fills them."""

START = """
import collections, contextvars, enum, functools, io, itertools, json, random, threading, types
import numpy as np, pandas as pd
import desk
answers, same = {}, tenure.remote(lambda it: it)

def run(cell, steps):
    try:
        answers[cell] = tenure.get(list(steps))
    except tenure.exceptions.ResumeError:
        answers[cell] = "refused"

init()
"""
END = "print(json.dumps(answers))"

CELL = """
{setup}
def change$(by):
    global x$
    {place} = {place} * 2 + by
def read$():
    return int({place})
task$ = tenure.remote(read$)
def stage$():
    print("called", {cell!r}, file=sys.stderr)
    {in_each_call}
    return {read}
def first$():
    {in_the_first_call}
    return stage$()
def steps$():
    yield tenure.checkpoint("$", first$)
    for name in env("NAMES"):
        {in_the_script}
        yield tenure.checkpoint("$" + name, stage$)
run({cell!r}, steps$())
vars(desk).pop("x$", None)  # Every later call would carry it.
"""
CHANGES = {
    "none": {},
    "another_first_value": {"start": "int(env('N'))"},
    "another_change_by_the_script": {"in_the_script": "change$(int(env('N')))"},
    "the_same_change_by_the_script": {"in_the_script": "change$(1)"},
    "by_each_call": {"in_each_call": "change$(1)"},
    "by_an_earlier_call": {"in_the_first_call": "change$(1)"},
}


def launches(night, cells, later_names):
    """The answers of an unbroken run and of a resumed one, and the cells of the calls that the latter made."""
    night.write("", "desk.py")
    night.write("\n".join([START, *(it.replace("$", str(at)) for at, it in enumerate(cells)), END]))
    unbroken = night.start(NAMES=later_names, N="2", RUN=f"{night.address}-unbroken")
    night.succeed(NAMES="ab", N="1")
    resumed = night.start(NAMES=later_names, N="2")
    answers = json.loads(unbroken.succeed()), json.loads(resumed.succeed())
    return *answers, [
        it.removeprefix("called ") for it in resumed.stderr.splitlines() if it.startswith("called ")
    ]


@pytest.mark.parametrize("change", CHANGES)
def test_every_place_for_an_input_gives_the_answer_of_an_unbroken_run(night, change):
    parts = {"start": "1", "in_each_call": "", "in_the_first_call": "", "in_the_script": ""} | CHANGES[change]
    cells = [
        CELL.format(
            cell=f"{name} {side}", setup=setup.replace("@", parts["start"]), place=place, read=read, **parts
        )
        for side, read in {"task": "task$.remote()", "driver": "tenure.put(read$())"}.items()
        for name, (setup, place) in PLACES.items()
        if side == "driver" or name not in ONLY_IN_THE_DRIVER.split()
    ]
    unbroken, resumed, called = launches(night, cells, "abc")
    assert len(unbroken) == len(cells) and "refused" not in unbroken.values()
    may_refuse = change.startswith("another")
    assert {
        cell: it
        for cell, it in resumed.items()
        if it != unbroken[cell] and not (may_refuse and it == "refused")
    } == {}
    if not may_refuse:
        assert computed(night.address) == sorted(f"{at}c" for at in range(len(cells)))
    if change in ("none", "the_same_change_by_the_script"):
        assert {it.split()[0] for it in called if called.count(it) > 1} == ALWAYS_CALLED


SOURCES = {
    "random": ("random.Random(1)", "@.random()"),
    "generator": ("np.random.default_rng(1)", "@.random()"),
    "spawning_generator": ("np.random.default_rng(1)", "@.spawn(1)[0].random()"),
    "seed_sequence": ("np.random.SeedSequence(1)", "@.spawn(1)[0].generate_state(1)[0]"),
    "list_of_seeds": ("list(range(1000))", "@.pop()"),
    "queue_of_seeds": ("list(range(1000))", "@.pop(0)"),
    "iterator": ("iter([3, 4, 5, 6, 7, 8])", "next(@)"),
    "count": ("itertools.count()", "next(@)"),
    "generator_expression": ("(it for it in range(9))", "next(@)"),
    "text": ("io.StringIO('3456789')", "@.read(1)"),
    "own_class": ("Own()", "@.draw()"),
    "replaced_generator": ("Own()", "@.draw_and_replace()"),
}
HOLDERS = {
    "global": ("x$ = @", "x$", ""),
    "argument": ("x$ = @", "given", "x$"),
    "attribute": ("x$ = types.SimpleNamespace(a=@)", "x$.a", ""),
    "two_variables": ("y$ = @; x$ = [y$]", "[y$, x$[0]][1]", ""),
    "cache": ("x$ = functools.cache(lambda: @)", "x$()", ""),
    "made_on_first_use": ("y$ = None\ndef x$():\n    global y$\n    y$ = y$ or @\n    return y$", "x$()", ""),
    "new_attribute": (
        "class C$: pass\ndef x$():\n    C$.a = getattr(C$, 'a', 0) or @\n    return C$.a",
        "x$()",
        "",
    ),
    "local": ("x$ = @; tenure.local('__main__.x$')", "x$", ""),
    "imported_by_the_call": ("def x$():\n    import late$\n    return late$.x", "x$()", ""),
}
OWN = """
class Own:
    def __init__(self):
        self.state, self.generator = 1, random.Random(1)
    def draw(self):
        self.state = self.state * 48271 % 2147483647
        return self.state
    def draw_and_replace(self):
        self.generator = random.Random(self.generator.random())
        return self.generator.random()
"""
DRAWS = """
{setup}
def stage$(given=None):
    return tenure.put(float({draw}))
run({cell!r}, (tenure.checkpoint("$" + it, stage$, {argument}) for it in env("NAMES")))
"""


@pytest.mark.by_version
@pytest.mark.parametrize("names", ["abcd", "cbad"], ids=["same_order", "another_order"])
def test_no_source_of_scenarios_is_drawn_from_twice(night, names):
    cells = [OWN]
    for (source, (make, draw)), (holder, (setup, place, argument)) in itertools.product(
        SOURCES.items(), HOLDERS.items()
    ):
        night.write(f"import io, itertools, random, numpy as np\n{OWN}\nx = {make}", f"late{len(cells)}.py")
        declared = "\ntenure.local('late$')" * (holder == "imported_by_the_call")
        text = {"setup": setup.replace("@", make) + declared, "draw": draw.replace("@", place)}
        cells.append(DRAWS.format(cell=f"{source} {holder}", argument=argument, **text))
    unbroken, resumed, _ = launches(night, cells, names)
    assert all(len(set(it)) == 4 for it in unbroken.values()) and len(unbroken) == len(cells) - 1
    assert {cell: it for cell, it in resumed.items() if it != unbroken[cell]} == {}
    if names == "abcd":
        assert {it[-1] for it in computed(night.address)} == {"c", "d"}
