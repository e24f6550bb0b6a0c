"""A script's class that keeps one instance for each name travels as `pickle` would have it."""

import pytest

TABLES = {"none": "{}", "class_attribute": "cls.known", "global": "KNOWN"}


@pytest.mark.parametrize("table", TABLES)
def test_an_instance_that_its_new_finds_by_name_can_be_an_argument(script, table):
    source = f"""
        import tenure

        KNOWN = {{}}

        class Currency:
            known = {{}}

            def __new__(cls, code):
                return {TABLES[table]}.setdefault(code, super().__new__(cls))

            def __getnewargs__(self):
                return (self.code,)

        euro = Currency("EUR")
        euro.code = "EUR"
        tenure.init(num_cpus=1)
        try:
            print(tenure.get(tenure.remote(lambda it: it.code).remote(euro)))
        except TypeError as error:
            print(error)
    """
    assert script(source).succeed().strip() == "EUR"
