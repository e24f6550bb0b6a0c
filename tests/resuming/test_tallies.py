"""Lists, sets and numbers to which calls only add have the additions of the skipped calls too."""

import textwrap

import pytest

pytestmark = pytest.mark.by_version

# Each has a set-up, what a call adds, and what the script makes of that.
TALLIES = {
    "count": ("x = 0", "x += 1", "x"),
    "sum": ("x = 0.1", "x += ord(name) / 7", "x"),
    "product": ("x = 1", "x *= 3", "x"),
    "set": ("x = {'a'}", "x.add(name)", "sorted(x)"),
    "rows": ("x = []", "x.append({'name': name})", "str(x)"),
    "handles": ("x = []", "x.append((name, result))", "tenure.get([it for _, it in x])"),
    "other_name": ("y = x = []", "x.append(name)", "len(y)"),
    "part_of_another": ("y = {'a': []}; x = y['a']", "x.append(name)", "len(y['a'])"),
    "through_a_function": ("x = []\ndef size(): return len(x)", "x.extend(name)", "size()"),
    "by_its_name": ("x = 0", "x += 1", "globals()['x']"),
    "trades": ("x, y = [], [{}, {}]", "x.append(y[ord(name) % 2])", "[it is y[0] for it in x]"),
}


def write(night, set_up, addition, end):
    night.write(f"""
{set_up}
def stage(name):
    global x
    result = square.remote(ord(name))
{textwrap.indent(addition, "    ")}
    return result
init()
tenure.get([tenure.checkpoint(it, stage, it) for it in env("NAMES")])
if env("NAMES")[2:]:
    {end}
""")


@pytest.mark.parametrize("case", TALLIES)
def test_what_a_script_makes_of_a_tally_is_as_in_an_unbroken_run(night, trace, case):
    set_up, addition, total = TALLIES[case]
    write(night, set_up, addition, f"print(tenure.get(tenure.checkpoint('end', tenure.put, {total})))")
    unbroken = night.start(NAMES="abcd", RUN=f"{night.address}-unbroken")
    night.succeed(NAMES="ab")
    assert (unbroken.succeed().strip(), 8) == (night.succeed(NAMES="abcd"), trace.count("square"))


@pytest.mark.parametrize(
    ("set_up", "addition", "expected"),
    [("x = []", "x.append(ord(name))", "x = sum(x)"), ("x = 0", "x += ord(name)", "pass")],
    ids=["list", "number"],
)
def test_additions_cost_no_saved_name_in_another_order(night, trace, set_up, addition, expected):
    write(night, set_up, addition, f"{expected}; print(x)")
    night.succeed(NAMES="db")
    assert (night.succeed(NAMES="abcd"), trace.count("square")) == ("394", 4)


def test_a_call_is_made_again_if_its_addition_cannot_be_saved(night):
    write(night, "x = []", "x.append(tenure.put(name))", "print(*tenure.get(x))")
    night.succeed(NAMES="ab")
    assert night.succeed(NAMES="abc") == "a b c"


def test_a_skipped_call_adds_a_member_that_the_set_had_in_its_own_launch(night):
    write(night, "x = set()", "x.add('rates' if name in 'ab' else 'fx')", "x = sorted(x); print(x)")
    night.succeed(NAMES="ab")
    assert night.succeed(NAMES="bcd") == "['fx', 'rates']"


def test_calls_on_two_threads_do_not_repeat_each_others_additions(night):
    night.write("""
        from concurrent.futures import ThreadPoolExecutor
        priced = []
        def stage(name):
            trace.note("begun")
            while trace.count("begun") < 2: time.sleep(0.01)
            priced.append(name)
            trace.note("added")
            while trace.count("added") < 2: time.sleep(0.01)
            return tenure.put(name)
        init()
        tenure.get([*ThreadPoolExecutor(2).map(lambda it: tenure.checkpoint(it, stage, it), "ab")])
        priced.sort()
        print(*priced)
    """)
    assert [night.succeed(), night.succeed()] == ["a b"] * 2


@pytest.mark.parametrize(
    ("set_up", "addition", "shown"),
    [("x = []", "x.append(name)", "f'{4 - len(x)}'"), ("y, x = [], 0", "x += 1", "x")],
    ids=["list", "count"],
)
def test_a_tally_that_is_only_printed_shows_the_calls_that_were_made(night, set_up, addition, shown):
    write(night, set_up, addition, f"print({shown}); tenure.checkpoint('end', tenure.put, 0)")
    night.succeed(NAMES="ab")
    assert night.succeed(NAMES="abcd") == "2"
