"""A module has `functools.cache` around a class, and so a copy of that class's attributes."""

import pytest

from support.scenes.one_process_values import check as check

INIT = "num_cpus=1"

MODEL = """
import abc, dataclasses, functools
{}
    paths: int = 3
    @property
    def twice(self): return 2 * self.paths
    @classmethod
    def make(cls): return cls()
    @functools.cached_property
    def thrice(self): return 3 * self.paths
engine = functools.cache(Engine)
"""

HEADS = {
    "plain": "class Engine:",
    "abstract": "class Engine(abc.ABC):",
    "dataclass": "@dataclasses.dataclass\nclass Engine:",
}


@pytest.mark.parametrize("head", HEADS)
@pytest.mark.parametrize("name", ["model.engine", "engine"])
def test_a_task_may_call_a_cached_class(check, head, name):
    program = f"""
        import model
        from model import engine

        def read(): return [{name}().twice, {name}() is {name}(), isinstance({name}(), model.Engine)]
        for _ in range(2):
            report([6, True, True], lambda: tenure.get(tenure.remote(read).remote()))
            read()
    """
    check(program, may_refuse=False, model=MODEL.format(HEADS[head]))


@pytest.mark.parametrize("owner", ["Engine", "engine"])
def test_a_change_to_a_cached_class_is_not_lost(check, owner):
    program = f"""
        import model

        def read(): return [model.engine().paths, model.engine.paths]
        tenure.get(tenure.remote(read).remote())
        model.{owner}.paths = 5
        report(read(), lambda: tenure.get(tenure.remote(read).remote()))
    """
    check(program, model=MODEL.format(HEADS["plain"]))


@pytest.mark.parametrize("name", ["model.engine", "engine"])
def test_tasks_do_not_repeat_the_draws_of_a_cached_instance(check, name):
    model = """
        import functools, numpy
        class Engine:
            def __init__(self): self.rng = numpy.random.default_rng(7)
        engine = functools.cache(Engine)
    """
    program = f"""
        import model
        from model import engine

        draw = tenure.remote(max_calls=1)(lambda: {name}().rng.random())
        report(3, lambda: len(set(tenure.get(draw.remote()) for _ in range(3))))
    """
    check(program, model=model)


@pytest.mark.parametrize("rebind", ["", "model.engine = functools.cache(Other); tenure.send('model.engine')"])
@pytest.mark.parametrize("call", ["tenure.get(tenure.remote(read).remote())", "pool.submit(read).result()"])
def test_an_imported_name_keeps_its_cached_class(check, call, rebind):
    program = f"""
        import functools

        import model
        from model import engine

        class Other: paths = 5
        {rebind}
        def read(): return [engine().paths, model.engine().paths, engine() is model.engine()]
        pool = tenure.Executor()
        report(read(), lambda: {call})
    """
    check(program, may_refuse=bool(rebind), model=MODEL.format(HEADS["plain"]))
