"""A task that is given two per-worker objects has what each of their builders has set."""

import pytest

# What to define, how a builder notes its rate, and how its object reads that.
PLACES = {
    "class attribute": ("", "if rate: Model.rate = rate", "Model.rate"),
    "global table": ("RATES = {}", "RATES[name] = rate", "RATES.get(self.name)"),
    "control": ("", "self.rate = rate", "self.rate"),
}


@pytest.mark.parametrize("place", PLACES)
def test_one_object_does_not_undo_what_anothers_builder_has_set(script, place):
    define, write, read = PLACES[place]
    output = script(f"""
        import tenure
        tenure.init(num_cpus=1)
        {define}

        class Model:
            rate = None

            def __init__(self, name, rate):
                self.name = name
                {write}

            def read(self):
                return {read}

        flat, usd = tenure.per_worker(Model, "flat", 0), tenure.per_worker(Model, "USD", 7)
        read_last = tenure.remote(lambda *models: models[-1].read())
        tenure.get(read_last.remote(flat))
        print([tenure.get(read_last.remote(*it)) for it in ([usd], [flat, usd], [flat, usd])])
        """).succeed()
    assert output.strip() == "[7, 7, 7]"


@pytest.mark.parametrize("scale", ["1", "SCALE"])
def test_an_arguments_method_finds_what_a_builder_has_added(script, scale):
    output = script(f"""
        import tenure
        tenure.init(num_cpus=1)
        FLOWS, SCALE = [], 1

        class Book:
            def total(self):
                return sum(FLOWS)

        total = tenure.remote(lambda book, _: {scale} * book.total())
        print(tenure.get(total.remote(Book(), tenure.per_worker(lambda: FLOWS.append(5)))))
        """).succeed()
    assert output.strip() == "5"


@pytest.mark.parametrize("other", ["tenure.per_worker(lambda: add() or int)", "tenure.put(add)"])
def test_the_arguments_of_a_modules_function_share_the_scripts_globals(script, tmp_path, other):
    (tmp_path / "desk.py").write_text("def total(book, other):\n    other()\n    return book.total()")
    output = script(f"""
        import tenure, desk
        tenure.init(num_cpus=1)
        FLOWS = []

        def add():
            FLOWS.append(5)

        class Book:
            def total(self):
                return sum(FLOWS), __file__.endswith(".py")

        print(*tenure.get(tenure.remote(desk.total).remote(Book(), {other})))
        """).succeed()
    assert output.strip() == "5 True"
