"""Tasks repeat no draws of a module's seeded generator, and those that cannot repeat any are left alone."""

import pytest

DISTINCT_DRAWS = """
    import tenure, model

    tenure.init(num_cpus=1)
    draw, draws = tenure.remote(max_calls=1)(model.draw), set()
    try:
        for rate in range(3):
            {before}
            draws.add(tenure.get(draw.remote()))
        print(len(draws))
    except tenure.exceptions.StateError:
        print("refused")
"""

MODELS = {
    "plain": ("ROOT = default_rng(1)", "ROOT"),
    "spawn": ("ROOT = default_rng(1)", "ROOT.spawn(1)[0]"),
    "bits": ("BITS = PCG64(1)", "default_rng(BITS)"),
    "cache": ("root = functools.cache(lambda: default_rng(1))\nroot()", "root()"),
    "cache that tasks fill": ("root = functools.cache(lambda: default_rng(1))", "root()"),
    "first use": ("R = None\ndef root(): global R; return (R := R or default_rng(1))", "root()"),
    "deque": ("STREAMS = collections.deque([default_rng(1)])", "STREAMS[0]"),
}


def write_model(folder, model):
    start, generator = MODELS[model]
    imports = "import collections, functools\nfrom numpy.random import PCG64, default_rng"
    (folder / "model.py").write_text(
        f"{imports}\nRATE = 0\n{start}\ndef draw(): return {generator}.random()\n"
    )


@pytest.mark.parametrize("model", MODELS)
def test_tasks_repeat_no_draws_however_a_module_keeps_its_generator(script, tmp_path, model):
    write_model(tmp_path, model)
    assert script(DISTINCT_DRAWS.format(before="")).succeed().strip() in ("3", "refused")


@pytest.mark.parametrize("value", ["rate", "0"])
def test_tasks_repeat_no_draws_after_the_driver_assigns_a_setting(script, tmp_path, value):
    write_model(tmp_path, "plain")
    assert script(DISTINCT_DRAWS.format(before=f"model.RATE = {value}")).succeed().strip() in ("3", "refused")


@pytest.mark.parametrize("line", ["RATE = 1", "ROOT = default_rng(1)"])
def test_after_a_set_up_tasks_repeat_their_draws_only_if_the_generator_is_sent(script, tmp_path, line):
    write_model(tmp_path, "plain")
    with (tmp_path / "model.py").open("a") as file:
        file.write(f"def load(): global RATE, ROOT; {line}")
    set_up = "tenure.setup(model.load)"
    assert script(DISTINCT_DRAWS.format(before=set_up)).succeed().strip() == "refused"
    assert (
        script(DISTINCT_DRAWS.format(before=f"{set_up}; tenure.send('model.ROOT')")).succeed().strip() == "1"
    )


@pytest.mark.parametrize("seed", [42, 43])
def test_a_task_that_gives_the_imports_seed_may_then_import(script, tmp_path, seed):
    (tmp_path / "payoffs.py").write_text("")
    body = f"numpy.random.seed({seed}); import payoffs; return numpy.random.random()"
    (tmp_path / "model.py").write_text(f"import numpy\nnumpy.random.seed(42)\ndef draw(): {body}\n")
    assert script(DISTINCT_DRAWS.format(before="")).succeed().strip() == "1"


@pytest.mark.parametrize("start", ["random.seed()", "pass"])
def test_a_task_runs_once_if_each_process_has_its_own_seed(script, tmp_path, start):
    (tmp_path / "model.py").write_text(f"import random\n{start}\ndef draw(): return random.random()\n")
    script(f"""
        import tenure, model

        @tenure.remote
        def simulate(number):
            model.draw()
            with open({str(tmp_path / "rows")!r}, "a") as rows:
                print(number, file=rows)

        tenure.init(num_cpus=1)
        for number in range(4):
            tenure.get(simulate.remote(number))
    """).succeed()
    assert (tmp_path / "rows").read_text().split() == ["0", "1", "2", "3"]


@pytest.mark.parametrize("generator", ["ROOT", "random.Random(1)"])
def test_each_worker_may_build_the_same_scenarios(script, tmp_path, generator):
    builder = f"def scenarios(): return [{generator}.random()]"
    (tmp_path / "model.py").write_text(f"import random\nROOT = random.Random(1)\n{builder}\n")
    source = """
        import tenure, model

        tenure.init(num_cpus=1)
        total, scenarios = tenure.remote(max_calls=1)(sum), tenure.per_worker(model.scenarios)
        try:
            print({tenure.get(total.remote(scenarios)) for _ in range(2)} == {*model.scenarios()})
        except tenure.exceptions.StateError:
            print("refused")
    """
    assert script(source).succeed().strip() == "True"
