"""A module that a task imports in its body does not bring back a holiday that the driver has removed."""

import pytest


@pytest.mark.parametrize("place", ["top", "body"])
def test_a_removed_holiday_stays_removed_or_the_task_raises(script, project, place):
    project.write({"closures.py": "import QuantLib as ql\n\nql.TARGET().addHoliday(ql.Date(5, 1, 2021))\n"})
    source = f"""
        import tenure
        import closures, QuantLib as ql

        def is_closed():
            {"import closures" if place == "body" else "assert closures"}
            return ql.TARGET().isHoliday(ql.Date(5, 1, 2021))

        tenure.init(num_cpus=1)
        ql.TARGET().removeHoliday(ql.Date(5, 1, 2021))
        try:
            print(is_closed(), tenure.get(tenure.remote(is_closed).remote()))
        except tenure.exceptions.StateError:
            print("refused")
    """
    assert script(source, PYTHONPATH=str(project.folder)).succeed().strip() in ("False False", "refused")
