"""A `put` value has the globals of the call, even if a task has passed its handle on."""

import pytest

CALLS = {
    "task": "tenure.get(tenure.remote(price).remote(returned))",
    "batch": "tenure.get(tenure.remote(price).map(same.map([[model]])))[0]",
    "executor": "tenure.Executor(2).submit(lambda it: price(tenure.get(it)), returned).result()",
}


@pytest.mark.parametrize("call", CALLS)
def test_a_handle_that_a_task_has_returned_leads_to_the_globals_of_the_call(script, call):
    program = script(f"""
        import tenure
        tenure.init(num_cpus=2)
        RATE = 1

        class Model:
            def price(self):
                return 100 * RATE

        def price(handles):
            return tenure.get(handles[0]).price()

        model, same = tenure.put(Model()), tenure.remote(lambda it: it)
        returned = same.remote([model])
        RATE = 2
        print({CALLS[call]})
        """)
    assert program.succeed().strip() == "200"
