"""The methods of a `put` value share the globals of the pool's call that reads it."""

import pytest


@pytest.mark.parametrize("model", ["tenure.get(handles[0])", "Model()"], ids=["put", "control"])
def test_a_method_has_the_global_that_the_initializer_has_set(script, model):
    output = script(f"""
        import tenure
        tenure.init(num_cpus=1)
        RATE = 0

        def load():
            global RATE
            RATE = 5

        class Model:
            def read(self):
                return RATE

        def use(handles):
            return RATE, {model}.read()

        with tenure.Executor(2, initializer=load) as pool:
            print(*pool.submit(use, [tenure.put(Model())]).result())
        """).succeed()
    assert output.strip() == "5 5"
