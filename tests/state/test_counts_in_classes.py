"""A class of the script counts its instances, and a parent task and its children each make one."""

import pytest

OPEN_CASES = {"test_a_class_that_names_another_does_not_lose_its_count[Book]": "counts-1"}


@pytest.mark.parametrize("named", ["Book", pytest.param("dict", id="control")])
def test_a_class_that_names_another_does_not_lose_its_count(site, named):
    site.add_nodes()
    driver = site.start(f"""
        class Book:
            pass

        class Trade:
            count = 0

            def __init__(self):
                self.number = Trade.count = Trade.count + 1

            def new_book(self):
                return {named}()

        step = tenure.remote(lambda last: Trade())

        def book():
            return tenure.get(step.remote(step.remote(Trade()))).number

        try:
            report(tenure.get(tenure.remote(book).remote()))
        except tenure.exceptions.StateError:
            report("refused")
        """)
    assert driver.read() in (3, "refused")
