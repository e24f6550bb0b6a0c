"""A launch with another input does not get the old value."""

import textwrap

import pytest

from support.scenes.nights import REFUSED, answer, kill_once_saved, saved

# Inputs that are not compared. Each case computes N, which differs between two launches.

INPUTS = {
    "added_keyword": """
        call, keywords = (tenure.remote(lambda bump=1: bump).remote,), {"bump": N} if N > 1 else {}
        """,
    "removed_keyword": """
        call, keywords = (tenure.remote(lambda bump=2: bump).remote,), {"bump": N} if N < 2 else {}
        """,
    "added_positional": """
        call = tenure.remote(lambda *desks: len(desks)).remote, *["rates", "fx"][:N]
        """,
    "choice_of_two_lambdas": """
        PAYOFFS = {1: lambda: 1, 2: lambda: 2}
        call = tenure.remote(lambda payoff: payoff()).remote, PAYOFFS[N]
        """,
    "choice_of_two_definitions": """
        if N == 1:
            def read(): return 1
        else:
            def read(): return 2
        """,
    "formula_from_text": """
        formula = eval(f"lambda: {N}")
        def read(): return formula()
        """,
    "class_attribute_that_ends_with_an_underscore": """
        class Ewma:
            lambda_ = N
        def read(): return Ewma.lambda_
        """,
    "default_of_a_dataclass_with_slots": """
        @dataclasses.dataclass(slots=True)
        class Model:
            bump: int = N
        def read(): return Model().bump
        """,
    "default_factory_of_a_dataclass": """
        @dataclasses.dataclass
        class Model:
            bumps: list = dataclasses.field(default_factory=lambda: [N])
        def read(): return Model().bumps[0]
        """,
    "default_of_a_pydantic_model": """
        import pydantic
        class Model(pydantic.BaseModel):
            bump: int = N
        def read(): return Model().bump
        """,
    "global_of_a_setter": """
        class Model:
            @property
            def bump(self): return self._bump
            @bump.setter
            def bump(self, it): self._bump = it * N
        def read():
            (model := Model()).bump = 1
            return model.bump
        """,
    "global_of_a_metaclass": """
        class Kind(type):
            def bump(cls): return N
        class Model(metaclass=Kind): pass
        def read(): return Model.bump()
        """,
    "attribute_of_a_function": """
        def model(): pass
        model.bump = N
        def read(): return model.bump
        """,
    "global_of_a_singledispatch_function": """
        @functools.singledispatch
        def price(trade): return N
        def read(): return price(0)
        """,
    "global_of_an_actor_that_the_function_creates": """
        @tenure.remote
        class Pricer:
            def price(self): return N
        call = (lambda: Pricer.remote().price.remote()),
        """,
    "global_in_the_body_of_an_inner_class": """
        def read():
            class Model:
                bump = N
            return Model.bump
        """,
    "module_variable_by_a_relative_import": """
        import desk.config, desk.model
        read = desk.model.read
        """,
    "module_variable_in_a_namespace_package": """
        import plain.config
        call = (lambda: tenure.put(plain.config.N)),
        """,
    "module_variable_by_getattr": """
        from desk import config
        call = (lambda: tenure.put(getattr(config, "N", 0))),
        """,
    "string_io_argument": """
        call = tenure.remote(lambda file: int(file.read())).remote, io.StringIO(str(N))
        """,
    "bytes_io_argument": """
        call = tenure.remote(lambda file: int(file.read())).remote, io.BytesIO(b"%d" % N)
        """,
    "attribute_of_an_array_subclass": """
        import numpy as np
        class Curve(np.ndarray): pass
        (curve := np.ones(1).view(Curve)).bump = N
        call = tenure.remote(lambda it: it.bump).remote, curve
        """,
    "attribute_of_a_set_subclass": """
        class Book(set): pass
        (book := Book()).bump = N
        call = tenure.remote(lambda it: it.bump).remote, book
        """,
    "stream_argument": """
        @tenure.remote
        def quotes(n): yield n
        call = (lambda stream: tenure.remote(abs).remote(next(stream))), quotes.remote(N)
        """,
    "future_argument": """
        import concurrent.futures
        future = concurrent.futures.ThreadPoolExecutor().submit(int, N)
        call = (lambda it: tenure.put(it.result())), future
        """,
    "variables_among_a_tasks_options": """
        task = tenure.remote(lambda: os.environ["BUMP"])
        call = task.options(runtime_env={"env_vars": {"BUMP": str(N)}}).remote,
        """,
    "working_directory": """
        (folder := pathlib.Path(RUN).with_name(str(N))).mkdir(exist_ok=True)
        os.chdir(folder)
        def read(): return os.path.basename(os.getcwd())
        """,
    "global_that_an_unused_method_assigns": """
        class Market:
            @staticmethod
            def roll_to(day):
                global TODAY
                TODAY = day
            @staticmethod
            def today(): return TODAY
        Market.roll_to(N)
        def read(): return Market.today()
        """,
    "handle_given_to_a_set_up": """
        from desk import cache
        tenure.setup(cache.fill, [tenure.put(N)])
        call = (lambda: tenure.remote(lambda: sys.modules["desk.cache"].TABLE[0]).remote()),
        """,
    "control_of_a_global": "def read(): return N",
    "control_of_an_argument": "call = tenure.remote(abs).remote, N",
    "control_of_a_keyword": "call, keywords = (tenure.remote(lambda bump: bump).remote,), {'bump': N}",
    "control_of_a_class_attribute": "class Ewma:\n    decay = N\ndef read(): return Ewma.decay",
    "control_of_a_module_variable": "import desk.config\ncall = (lambda: tenure.put(desk.config.N)),",
}


@pytest.mark.parametrize("case", INPUTS)
def test_a_launch_with_another_input_does_not_get_the_old_value(night, case):
    for package in "desk", "plain":
        night.write("import os\nN = int(os.environ['N'])", f"{package}/config.py")
    night.write("", "desk/__init__.py")
    night.write("def read():\n    from .config import N\n    return N", "desk/model.py")
    night.write("import tenure\nTABLE = []\ndef fill(it): TABLE.extend(tenure.get(it))", "desk/cache.py")
    start = "import dataclasses, functools, io\nN, call, keywords = int(env('N')), None, {}\ninit()"
    end = "print(tenure.get(tenure.checkpoint('a', *(call or [tenure.remote(read).remote]), **keywords)))"
    night.write("\n".join([start, textwrap.dedent(INPUTS[case]), end]))
    assert (night.succeed(N="1"), saved(night) > 0) == ("1", True)
    assert night.succeed(N="2", RUN=f"{night.address}-afresh") == "2"
    assert answer(night, N="2") in ("2", REFUSED)


@pytest.mark.parametrize(
    "curve",
    [
        pytest.param("tenure.checkpoint('curve', build.remote, day)", id="named"),
        pytest.param("build.remote(day)", id="control"),
    ],
)
def test_the_argument_of_a_checkpoint_that_cannot_be_saved_is_compared(night, curve):
    night.write(f"""
        day, build = int(env("DAY")), tenure.remote(lambda day: lambda: day)
        init()
        print(tenure.get(tenure.checkpoint("price", tenure.remote(lambda it: it()).remote, {curve})))
        """)
    assert night.succeed(DAY="1") == "1"
    assert answer(night, DAY="2") in ("2", REFUSED)


# A launch that is refused changes the run


@pytest.mark.parametrize("days", ["121", pytest.param("11", id="control")])
def test_a_run_resumes_after_a_launch_with_the_wrong_date_was_refused(night, trace, days):
    night.write("""
        DAY = int(env("DAY"))

        @tenure.remote
        def price(trade):
            if trade == "slow":
                trace.stop_at("gate")
            return DAY

        init()
        slow = tenure.checkpoint("slow", price.remote, "slow")
        tenure.wait([slow], timeout=3)  # The script prepares its next trade here.
        print(tenure.get([slow, tenure.checkpoint("quick", price.remote, "quick")]))
        """)
    kill_once_saved(night, 1, DAY="1")
    if "2" in days:
        assert answer(night, DAY="2") == REFUSED
    assert answer(night, DAY="1") == "[1, 1]"


BEHIND = {
    "attribute": ("Market.day = env('DAY')", "tenure.checkpoint('market', lambda: tenure.put(Market()))"),
    "new_attribute": (
        "if env('DAY') == 'Tue': Quote.day = 'Tue'",
        "tenure.checkpoint('market', lambda: tenure.put(Quote()))",
    ),
    "global": ("TODAY = env('DAY')", "tenure.checkpoint('market', tenure.remote(lambda: Clock()).remote)"),
    "plain_handle": ("TODAY = env('DAY')", "tenure.put(Clock())"),
}


@pytest.mark.parametrize("function", ["day_of.remote", "lambda it: day_of.remote(it)"])
@pytest.mark.parametrize("case", BEHIND)
def test_a_name_follows_the_variables_that_the_code_behind_its_handles_mentions(night, case, function):
    change, source = BEHIND[case]
    night.write(f"""
TODAY = "Mon"
class Market:
    day = "Mon"
class Quote(Market):
    pass
class Clock:
    day = property(lambda self: TODAY)
day_of = tenure.remote(lambda it: trace.note("task") and it.day)
init()
market = {source}
tenure.get(tenure.checkpoint("before", day_of.remote, market))
{change}
print(tenure.get(tenure.checkpoint("after", {function}, market)), trace.count("task"))
""")
    assert [night.succeed(DAY=it) for it in ("Mon", "Mon", "Tue")] == ["Mon 2", "Mon 2", "Tue 3"]
