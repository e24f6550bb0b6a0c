"""`Batch.values` neither ends in silence at an item's error nor repeats a lasting one."""

import pytest


@pytest.mark.parametrize("error", ["StopIteration", "KeyError"])
def test_an_items_error_does_not_pass_for_the_end(script, error):
    source = f"""
        import tenure

        @tenure.remote
        def price(item):
            if item == 3:
                raise {error}
            return item

        tenure.init(num_cpus=1)
        try:
            print(sum(price.map(range(10)).values()))
        except Exception:
            print("raised")
    """
    assert script(source).succeed() == "raised\n"


@pytest.mark.parametrize("ending", ["cancelled", "raised"])
def test_the_values_end_after_a_lasting_error(script, ending):
    source = """
        import os, time, tenure

        tenure.init(num_cpus=1)
        is_cancelled = os.environ["ENDING"] == "cancelled"
        batch = tenure.remote(time.sleep).map([60 if is_cancelled else -1] * 3)
        if is_cancelled:
            tenure.cancel(batch)
        values = batch.values()
        for _ in range(20):
            try:
                next(values)
            except StopIteration:
                print("ended")
                break
            except Exception:
                pass
    """
    assert script(source, ENDING=ending).succeed() == "ended\n"
