"""A task that finds its per-worker object built gives what one that builds it gives."""

import pytest

BUILDERS = {"global": 'CURVES["EUR"] = 5', "class_attribute": "Model.rate = 5", "instance": "self.rate = 5"}


@pytest.mark.parametrize("place", BUILDERS)
def test_a_second_function_sees_what_the_builder_has_set(script, place):
    source = f"""
        import tenure

        CURVES = {{}}

        class Model:
            rate = 0

            def __init__(self):
                {BUILDERS[place]}

        def price(model):
            return isinstance(model, Model) and CURVES.get("EUR", model.rate)

        def hedge(model):
            return -price(model)

        tenure.init(num_cpus=1)
        model = tenure.per_worker(Model)
        try:
            print([tenure.get(tenure.remote(it).remote(model)) for it in (price, hedge)])
        except tenure.exceptions.StateError:
            print("refused")
    """
    assert script(source).succeed().strip() in ("[5, -5]", "refused")


@pytest.mark.parametrize("scenarios", [2, 20])
def test_a_task_gets_the_same_inner_object_that_the_outer_one_was_built_from(script, scenarios):
    source = f"""
        import tenure

        class Curve:
            pass

        tenure.init(num_cpus=1)
        curve = tenure.per_worker(Curve)
        exposures = tenure.per_worker(lambda curve: {{curve: 7}}, curve)
        look_up = tenure.remote(lambda exposures, key: exposures.get(key, 0))
        scenarios = [tenure.per_worker(int, it) for it in range({scenarios})]
        print([tenure.get(look_up.remote(exposures, it)) for it in (curve, *scenarios, curve)][-1])
    """
    assert script(source).succeed().strip() == "7"


@pytest.mark.parametrize("first", ["driver", "builder"])
def test_a_builder_may_be_the_first_to_import_quantlib(script, first):
    source = f"""
        import tenure{", QuantLib" if first == "driver" else ""}

        def calendar():
            import QuantLib

            return QuantLib.TARGET()

        tenure.init(num_cpus=1)
        try:
            print(tenure.get(tenure.remote(lambda it: it.name()).remote(tenure.per_worker(calendar))))
        except tenure.exceptions.StateError:
            print("refused")
    """
    assert script(source).succeed().strip() == "TARGET"
