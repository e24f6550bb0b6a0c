"""What a task reads through a per-worker object does not depend on the tasks that came before it."""

import pytest


@pytest.mark.parametrize("first", ["apart", "together"])
def test_what_a_builder_appends_is_there_once(script, first):
    source = f"""
        import tenure

        FLOWS = []

        def load(book, amount):
            FLOWS.append((book, amount))
            return book

        @tenure.remote
        def totals(*books):
            return [sum(amount for name, amount in FLOWS if name == it) for it in books]

        tenure.init(num_cpus=1)
        books = tenure.per_worker(load, "rates", 5), tenure.per_worker(load, "credit", 7)
        for book in books if {first == "apart"} else ():
            tenure.get(totals.remote(book))
        print(tenure.get(totals.remote(*books)))
    """
    assert script(source).succeed().strip() == "[5, 7]"


@pytest.mark.parametrize("counter", ["Model", "self"])
def test_objects_whose_class_counts_them_are_built_once(script, counter):
    source = f"""
        import os, tenure

        class Model:
            made = 0

            def __init__(self, scenario):
                {counter}.made += 1
                self.build = os.urandom(8)

        tenure.init(num_cpus=1)
        base, *stressed = [tenure.per_worker(Model, it) for it in range(4)]
        compare = tenure.remote(lambda base, other: other.build)
        print(len({{tenure.get(compare.remote(base, it)) for it in stressed * 10}}))
    """
    assert script(source).succeed().strip() == "3"


@pytest.mark.parametrize("table", ["self.shifts", "SHIFTS"])
def test_a_built_object_holds_the_tasks_own_global(script, table):
    source = f"""
        import tenure

        SHIFTS = {{"rate": 0}}

        class Model:
            def __init__(self):
                self.shifts = SHIFTS

            def price(self):
                return 100 + {table}["rate"]

        @tenure.remote
        def bumped(model):
            SHIFTS["rate"] += SIZE
            try:
                return model.price()
            finally:
                SHIFTS["rate"] -= SIZE

        tenure.init(num_cpus=1)
        model = tenure.per_worker(Model)
        for SIZE in 1, 2, 3:
            print(tenure.get(bumped.remote(model)))
    """
    assert script(source).succeed().split() == ["101", "102", "103"]


@pytest.mark.parametrize("name", ["pricer", "price"])
def test_a_function_in_a_built_object_has_the_tasks_globals(script, name):
    source = f"""
        import tenure

        RATE = 0

        def price():
            return 100 + RATE

        @tenure.remote
        def bumped(pricer):
            global RATE
            RATE += SIZE
            try:
                return {name}()
            finally:
                RATE -= SIZE

        tenure.init(num_cpus=1)
        pricer = tenure.per_worker(lambda: price)
        for SIZE in 1, 2, 3:
            print(tenure.get(bumped.remote(pricer)))
    """
    assert script(source).succeed().split() == ["101", "102", "103"]


@pytest.mark.parametrize("writes", [1, 2])
def test_a_base_market_lacks_the_fixing_of_one_with_as_many_writes(script, writes):
    source = f"""
        import tenure, QuantLib as ql

        def market(index, shift, writes=1):
            for _ in range(writes):
                getattr(ql, index)().addFixing(ql.Date(8, 1, 2024), 0.01 + shift, True)

        tenure.init(num_cpus=1)
        for index in "Euribor6M", "Sonia":
            tenure.setup(market, index, 0)
        fixing = tenure.remote(lambda market: ql.Sonia().fixing(ql.Date(8, 1, 2024)))
        stressed = tenure.per_worker(market, "Sonia", 0.04)
        base = tenure.per_worker(market, "Euribor6M", 0, {writes})
        print([tenure.get(fixing.remote(it)) for it in (stressed, base)])
    """
    assert script(source).succeed().strip() == "[0.05, 0.01]"


@pytest.mark.parametrize("count", [2, 20])
def test_what_a_builder_appends_is_there_once_after_its_object_was_dropped(script, count):
    source = f"""
        import tenure

        FLOWS = []

        def load(book):
            FLOWS.append(book)
            return book

        tenure.init(num_cpus=1)
        books = [tenure.per_worker(load, it) for it in range({count})]
        flows = tenure.remote(lambda book: FLOWS.count(book))
        print({{tenure.get(flows.remote(it)) for it in books * 2}})
    """
    assert script(source).succeed().strip() == "{1}"


@pytest.mark.parametrize(
    ("read", "write"),
    [
        ("ql.Sonia().hasHistoricalFixing(day)", "ql.Sonia().addFixing(day, 0.05)"),
        ("ql.TARGET().isHoliday(day)", "ql.TARGET().addHoliday(day)"),
    ],
    ids=["fixing", "holiday"],
)
def test_markets_that_write_the_same_share_a_worker_and_each_starts_without_it(script, read, write):
    source = f"""
        import os, tenure, QuantLib as ql

        def market():
            day = ql.Date(8, 1, 2024)
            was_there = {read}
            {write}
            return was_there, {read}, os.getpid()

        tenure.init(num_cpus=1)
        markets, same = [tenure.per_worker(market) for _ in range(3)], tenure.remote(lambda it: it)
        print([it[:2] for it in {{tenure.get(same.remote(it)) for it in markets * 2}}])
    """
    assert script(source).succeed().strip() == "[(False, True)]"


@pytest.mark.parametrize("model", ["SHIFTS.get", "lambda name: SHIFTS[name]"], ids=["data", "code"])
def test_a_function_that_is_loaded_for_each_task_shares_a_global_with_one_object(script, model):
    source = f"""
        import os, tenure

        tenure.init(num_cpus=1)
        SHIFTS, BASE = {{"rate": 0}}, tenure.put(100)

        @tenure.remote
        def bumped(size, model):
            SHIFTS["rate"] += size
            price = tenure.get(BASE) + model[0]("rate")
            SHIFTS["rate"] -= size
            return price, model[1]

        model = tenure.per_worker(lambda: ({model}, os.urandom(8)))
        prices, builds = zip(*[tenure.get(bumped.remote(it, model)) for it in (1, 2, 3)])
        print(*prices, len(set(builds)))
    """
    assert script(source).succeed().strip() == "101 102 103 1"
