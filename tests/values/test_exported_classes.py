"""A library's class that names a submodule as its home, while nothing has loaded that submodule."""

import pytest

from support.scenes.one_process_values import check as check

INIT = "num_cpus=1"

RECORDS = """
    import sys

    import numpy

    def make():
        return numpy.array([(2.0,), (3.0,)], [("price", "f8")]).view(numpy.recarray)

    def read(book):
        return [isinstance(book, numpy.recarray), type(book[0]) is numpy.record, float(book[1].price)]

    @tenure.remote
    class Desk:
        def echo(self, it): return it

    class Book(numpy.recarray):
        pass

    book, task = make(), tenure.remote(read)
"""

ROUTES = {
    "argument": "tenure.get(task.remote(book))",
    "put": "tenure.get(task.remote(tenure.put(book)))",
    "global": "tenure.get(tenure.remote(lambda: read(book)).remote())",
    "result": "read(tenure.get(tenure.remote(make).remote()))",
    "batch": "tenure.get(task.map([book, book]))[1]",
    "actor": "read(tenure.get(Desk.remote().echo.remote(book)))",
    "subclass": "tenure.get(task.remote(book.view(Book)))",
    "executor": "tenure.Executor().submit(read, book).result()",
}


@pytest.mark.parametrize("route", ROUTES)
def test_a_record_array_keeps_its_class(check, route):
    program = f"""
        assert "numpy.rec" not in sys.modules
        report(read(book), lambda: {ROUTES[route]})
    """
    check(RECORDS, program, may_refuse=False)


def test_sending_a_class_loads_no_module(check):
    """A resumed run skips calls, and must still find the same modules loaded."""
    program = """
        tenure.get(task.remote(book))
        report(False, lambda: "numpy.rec" in sys.modules)
    """
    check(RECORDS, program, may_refuse=False)


def test_a_class_that_only_a_private_module_has_is_found_there(check):
    program = """
        import numpy

        base = numpy._typing.NBitBase
        is_own = tenure.remote(lambda it: it is numpy._typing.NBitBase)
        report(True, lambda: tenure.get(is_own.remote(base)))
    """
    check(program, may_refuse=False)


@pytest.mark.parametrize("home", ["numpy.rec", "numpy.rates"])
def test_a_programs_class_that_names_a_library_is_still_copied(check, home):
    program = f"""
        import numpy

        namesake = type("recarray", (), dict(__module__={home!r}, level=3))
        report(3, lambda: tenure.get(tenure.remote(lambda it: it.level).remote(namesake())))
    """
    check(program, may_refuse=False)
