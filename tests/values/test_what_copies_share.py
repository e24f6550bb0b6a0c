"""A value has what it would have in one process, whichever way it takes to a task, or the call is refused."""

import textwrap

import pytest


def printed(script, source: str) -> str:
    body = textwrap.indent(textwrap.dedent(source), "    ")
    start = "import pickle, time, tenure\ntenure.init(num_cpus=2)\n"
    program = script(f"{start}try:{body}\nexcept tenure.exceptions.StateError:\n    print('refused')")
    return program.succeed().strip()


ROUTES = {
    "name": ("pickle.dumps(model)", "pickle.loads(it)"),
    "actor": ("keeper", "tenure.get(it.give.remote())[0]"),
    "control": ("[model]", "it[0]"),
}


@pytest.mark.parametrize("route", ROUTES)
def test_a_handle_that_a_task_fetches_leads_to_the_globals_of_the_call(script, route):
    given, fetched = ROUTES[route]
    source = f"""
        RATE = 1

        class Model:
            def price(self):
                return 100 * RATE

        @tenure.remote
        class Keeper:
            def keep(self, handles):
                self.handles = handles

            def give(self):
                return self.handles

        model = tenure.put(Model())
        keeper = Keeper.remote()
        tenure.get(keeper.keep.remote([model]))
        given = {given}
        RATE = 2
        print(tenure.get(tenure.remote(lambda it: tenure.get({fetched}).price()).remote(given)))
        """
    assert printed(script, source) in ("200", "refused")


def test_a_fetched_value_that_is_in_a_changed_global_has_that_change(script):
    source = """
        class Desk:
            def count(self):
                return len(DESKS)

        DESKS = [Desk()]
        name = pickle.dumps(desk := tenure.put(DESKS[0]))
        DESKS.append(Desk())
        print(tenure.get(tenure.remote(lambda: tenure.get(pickle.loads(name)).count()).remote()))
        """
    assert printed(script, source) in ("2", "refused")


@pytest.mark.parametrize("read", ["2", "tenure.get(pickle.loads(later)).count()"])
def test_an_outdated_value_refuses_no_task_that_does_not_fetch_it(script, read):
    source = f"""
        class Desk:
            def count(self):
                return len(DESKS)

        DESKS = [Desk()]
        name = pickle.dumps(first := tenure.put(DESKS[0]))
        DESKS.append(Desk())
        task = tenure.remote(lambda later: later and {read})
        tenure.get(task.remote(None))
        print(tenure.get(task.remote(pickle.dumps(second := tenure.put(DESKS[1])))))
        """
    assert printed(script, source) == "2"


CALLS = {
    "executor": "tenure.Executor(2).submit(use, pair).result()",
    "control": "use(pair)",
}


@pytest.mark.parametrize("call", CALLS)
def test_an_array_and_its_slice_stay_together_in_an_argument(script, call):
    source = f"""
        import numpy as np

        def use(pair):
            pair[1][:] = 1
            return pair[0].sum()

        pair = (weights := np.zeros((3, 4))), weights[:, 0]
        print({CALLS[call]})
        """
    assert printed(script, source) in ("3.0", "refused")


def test_tasks_do_not_repeat_the_draws_of_the_scripts_seeded_generator(script, tmp_path):
    (arrivals := tmp_path / "tmp" / "arrivals").mkdir()
    source = f"""
        import os, random
        rng = random.Random(42)

        @tenure.remote
        def draw(name):
            os.makedirs(os.path.join({str(arrivals)!r}, name), exist_ok=True)
            while len(os.listdir({str(arrivals)!r})) < 2:
                time.sleep(0.01)
            return rng.random()

        print(len(set(tenure.get([draw.remote("a"), draw.remote("b")]))))
        """
    assert printed(script, source) in ("2", "refused")


def test_a_task_with_no_per_worker_object_sees_no_fixings_of_a_builder(script):
    source = """
        import QuantLib as ql

        def build():
            ql.Euribor6M().addFixing(ql.Date(2, 1, 2024), 0.04)
            return 1

        tenure.get(tenure.remote(lambda market: market).remote(tenure.per_worker(build)))
        count = tenure.remote(lambda: len(ql.Euribor6M().timeSeries()))
        print(max(tenure.get(count.remote()) for _ in range(8)))
        """
    assert printed(script, source) in ("0", "refused")


def test_a_task_has_the_setting_that_a_library_keeps_inside_itself(script):
    source = """
        import calendar
        calendar.setfirstweekday(6)
        print(tenure.get(tenure.remote(lambda: calendar.firstweekday()).remote()))
        """
    assert printed(script, source) in ("6", "refused")


OPEN_CASES = {
    "test_a_task_has_the_setting_that_a_library_keeps_inside_itself": "known-26",
}


def test_a_module_that_a_task_imports_late_holds_the_tasks_own_function(script, tmp_path):
    (tmp_path / "hooks.py").write_text("PRICE = None")
    source = """
        import hooks

        def price():
            pass

        @tenure.remote
        def is_hooked():
            return __import__("HOOKS".lower()).PRICE is price

        hooks.PRICE = price
        print([tenure.get(is_hooked.remote()) for _ in range(3)])
        """
    assert printed(script, source) == "[True, True, True]"
