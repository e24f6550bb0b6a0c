"""A batch of joblib is one task, whichever functions it calls, in a job that does not use QuantLib."""

import pytest


@pytest.mark.parametrize("other", ["Swap", "Bond"])
def test_a_batch_of_several_kinds_of_trade_is_one_task(script, other):
    source = f"""
        import joblib, tenure

        class Swap:
            def price(self):
                return tenure.get_runtime_context().get_task_id()

        class Bond:
            def price(self):
                return Swap().price()

        tenure.init(num_cpus=1)
        calls = (joblib.delayed(it.price)() for it in [Swap(), {other}()] * 100)
        print(len(set(joblib.Parallel(2, "tenure", batch_size=50)(calls))))
    """
    assert int(script(source).succeed()) < 50
