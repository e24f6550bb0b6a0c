"""Annotations and type variables arrive whole on the later versions of Python."""

import sys
import textwrap

import pytest

# Later versions of Python


@pytest.fixture
def agrees(script):
    """Asserts that a script's function `task` gives the same in a task as in the script."""

    def check(source):
        ending = "import tenure\ntenure.init(num_cpus=1)\nprint(repr(tenure.get(tenure.remote(task).remote())))\nprint(repr(task()))"
        in_a_task, in_the_script = script(textwrap.dedent(source) + ending).succeed().splitlines()
        assert in_a_task == in_the_script

    return check


TRADE = """
@dataclass
class Trade:
    count: ClassVar[int] = 0
    notional: float = 1.0
"""
SCALED_TRADE = """
@dataclass
class Trade:
    scale: InitVar[float] = 1.0
    notional: float = 2.0

    def __post_init__(self, scale=1.0):
        self.notional *= scale
"""
IMPORTS = "from dataclasses import InitVar, dataclass\nfrom typing import ClassVar\n"
each_class = pytest.mark.parametrize("definition", [TRADE, SCALED_TRADE], ids=["ClassVar", "InitVar"])


@pytest.mark.by_version
@each_class
def test_on_3_14_a_class_in_a_task_has_the_globals_of_its_annotations(agrees, definition):
    agrees(f"{IMPORTS}def task():{textwrap.indent(definition, '    ')}    return Trade(500.0).notional\n")


@pytest.mark.by_version
@each_class
def test_control_a_class_outside_a_task_has_the_globals_of_its_annotations(agrees, definition):
    agrees(f"{IMPORTS}{definition}def task():\n    return Trade(500.0).notional\n")


CONVERSION = """
    import functools, typing

    def price(notional: float, years: int):
        return notional * years

    def task():
        function, row = {function}, {{"notional": "1.5", "years": 2}}
        kinds = typing.get_type_hints(function)
        return function(**{{name: kinds[name](it) if name in kinds else it for name, it in row.items()}})
"""


@pytest.mark.by_version
def test_on_3_14_a_function_that_a_task_wraps_keeps_its_annotations(agrees):
    agrees(CONVERSION.format(function="functools.cache(price)"))


@pytest.mark.by_version
def test_on_3_14_a_task_can_register_a_function_by_its_annotation(agrees):
    agrees("""
        import functools

        def of_number(value: int):
            return "number"

        def task():
            describe = functools.singledispatch(lambda value: "other")
            describe.register(of_number)
            return describe(1)
    """)


@pytest.mark.by_version
def test_control_a_function_that_is_not_wrapped_keeps_its_annotations(agrees):
    agrees(CONVERSION.format(function="price"))


QUOTE = """
    import dataclasses, pydantic

    @dataclasses.dataclass
    class Quote[{parameter}]:
        price: T

    def task():
        return 2 * pydantic.TypeAdapter(Quote).validate_python({{"price": "1.5"}}).price
"""
needs_3_13 = pytest.mark.skipif(sys.version_info < (3, 13), reason="needs Python 3.13")


@pytest.mark.by_version
@needs_3_13
def test_from_3_13_a_type_variable_keeps_its_default(agrees):
    agrees(QUOTE.format(parameter="T = float"))


@pytest.mark.by_version
@needs_3_13
def test_control_a_type_variable_keeps_its_bound(agrees):
    agrees(QUOTE.format(parameter="T: float"))
