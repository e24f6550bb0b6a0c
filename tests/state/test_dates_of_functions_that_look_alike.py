"""The evaluation date that one function leaves does not reach another, even one from the same line."""

import pytest

PAIRS = {
    "named": "roll, today",
    "lambdas": "lambda: roll(), lambda: today()",
    "defaults": "[lambda step=it: step() for it in (roll, today)]",
}


@pytest.mark.parametrize("pair", PAIRS)
def test_a_function_from_the_same_line_has_its_callers_date(script, pair):
    source = f"""
        import tenure, QuantLib as ql

        def roll():
            ql.Settings.instance().evaluationDate = ql.Date(11, 1, 2024)

        def today():
            return ql.Settings.instance().evaluationDate.dayOfMonth()

        ql.Settings.instance().evaluationDate = ql.Date(8, 1, 2024)
        tenure.init(num_cpus=1)
        functions = {PAIRS[pair]}
        print([tenure.get(tenure.remote(it).remote()) for it in functions][-1])
    """
    assert script(source).succeed().strip() == "8"
