"""What an item of a batch changes ends with that item, however the batch is divided into parts."""

import pytest

MODEL = """
import decimal, functools, time
RATE, ROWS, SEEN = 0, [], set()

@functools.cache
def curve():
    return [0]

def shock(item):
    global RATE
    found = RATE, len(ROWS), curve()[0], decimal.getcontext().prec
    RATE, curve()[0], decimal.getcontext().prec = 1, 1, 3
    ROWS.append(item)
    if item % 7 == 3:
        raise KeyError(item)
    return found

def is_new(item):
    if item % 2 in SEEN:
        return False
    SEEN.add(item % 2)
    return True

class Slow(decimal.Context):
    def __reduce__(self):
        time.sleep(0.001)
        return Slow, (self.prec,)

SLOW = Slow()

def rare(item):
    global RATE
    found = SLOW and RATE
    RATE += SHIFTS.get(item, 0)
    return found
"""


@pytest.fixture(params=["module", "script"])
def run(request, script, tmp_path):
    def run(program, shifts=None):
        model = f"{MODEL}\nSHIFTS = {shifts}"
        (tmp_path / "model.py").write_text(model)
        head = "from model import *" if request.param == "module" else model
        script(f"import os, tenure\n{head}\ntenure.init(num_cpus=1)\n{program}").succeed()

    return run


def test_no_item_finds_anothers_changes_even_if_that_one_has_raised(run):
    run("""
batch = tenure.remote(lambda item: (shock(item), os.getpid())).map(range(300))
[(found, _)] = set(tenure.get([batch[it] for it in range(300) if it % 7 != 3]))
assert found == (0, 0, 0, 28), found
""")


def test_items_whose_changes_cannot_be_undone_run_in_other_workers(run):
    run("assert tenure.get(tenure.remote(is_new).map(range(12))) == [True] * 12")


RARE = "assert not any(tenure.get(tenure.remote(rare).map(range(3000))))"


def test_a_rare_change_is_found_where_a_check_costs_more_than_an_item(run):
    run(RARE, {2900: 1})


def test_a_change_that_a_later_item_reverses_is_found_there_too(run):
    run(RARE, {2900: 1, 2902: -1})


def test_a_change_inside_a_slow_variable_that_a_later_item_reverses_is_found(run):
    run(
        f"def rare(item):\n found = SLOW.prec - 28; SLOW.prec += SHIFTS.get(item, 0); return found\n{RARE}",
        {2900: 1, 2901: -1},
    )


def test_a_change_of_a_field_that_a_reducer_leaves_out_is_found(script, tmp_path):
    model = MODEL.replace("return Slow, (self.prec,)", "return Slow, ()")
    (tmp_path / "model.py").write_text(f"{model}\nSHIFTS = {{2900: 1, 2901: -1}}")
    source = """
        import tenure
        from model import *
        tenure.init(num_cpus=1)
        def rare(item):
            found = SLOW.prec - 28; SLOW.prec += SHIFTS.get(item, 0); return found
        print(any(tenure.get(tenure.remote(rare).map(range(3000)))))
    """
    assert script(source).succeed() == "False\n"


def test_no_item_finds_a_change_of_native_state_that_a_subclass_does_not_pickle(script, tmp_path):
    (tmp_path / "model.py").write_text(
        "import array\n"
        "class Scratch(array.array):\n"
        "    def __reduce_ex__(self, _): return Scratch, ('i', [0])\n"
        "SCRATCH = Scratch('i', [0])\n"
    )
    source = """
        import model, tenure
        tenure.init(num_cpus=1)
        def rare(item):
            found = model.SCRATCH[0]; model.SCRATCH[0] += item == 20; return found
        print(any(tenure.get(tenure.remote(rare).map(range(40), chunksize=40))))
    """
    assert script(source).succeed() == "False\n"


def test_an_item_that_has_changed_a_variable_finds_no_entry_from_before_that(run):
    run(
        """
rate = functools.cache(lambda: SHIFTS["rate"])
def shifted(item):
    SHIFTS["rate"] += item % 50 == 49
    return rate()
assert tenure.get(tenure.remote(shifted).map(range(300))) == [it % 50 == 49 for it in range(300)]
""",
        {"rate": 0},
    )


@pytest.mark.parametrize("count", ["COUNTS[0]", "Trade.count"])
def test_no_item_finds_a_change_to_what_a_value_that_it_reads_has_brought(script, count):
    script(f"""
        import tenure
        tenure.init(num_cpus=1)
        COUNTS = [0]

        class Trade:
            count = 0

            def bump(self):
                {count} += 1
                return {count}

        bump = tenure.remote(lambda _, trades: tenure.get(trades[0]).bump())
        assert set(tenure.get(bump.map(range(1000), trades=[tenure.put(Trade())]))) == {{1}}
        """).succeed()
