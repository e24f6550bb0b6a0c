"""A library's object in a module is compared with the caller's."""

import pytest

from support.scenes.one_process_values import check as check

# Module variables that count as equal

DATABASE = """
    import sqlalchemy as sa
    from sqlalchemy.orm import sessionmaker

    URL = sa.make_url("sqlite:///test.db")
    TEXT = "sqlite:///test.db"
    engine = sa.create_engine(TEXT)
    Session = sessionmaker(bind=engine)

    def use(url):
        Session.configure(bind=sa.create_engine(url))

    def replace_engine(url):
        global engine
        engine = sa.create_engine(url)
"""
USE_OF_A_DATABASE = """
    import sqlalchemy as sa

    import db

    def name():
        return str({read})

    {change}
    report(name(), lambda: tenure.get(tenure.remote(name).remote()))
"""


@pytest.mark.parametrize(
    "change, read",
    [
        ("db.use('sqlite:///prod.db')", "db.Session().bind.url"),
        ("db.URL = sa.make_url('sqlite:///prod.db')", "db.URL"),
    ],
    ids=["configured factory", "assigned url"],
)
def test_a_task_has_its_callers_database(check, change, read):
    check(USE_OF_A_DATABASE.format(change=change, read=read), db=DATABASE)


@pytest.mark.parametrize(
    "change, read",
    [
        ("db.replace_engine('sqlite:///prod.db')", "db.engine.url"),
        ("db.TEXT = 'sqlite:///prod.db'", "db.TEXT"),
    ],
    ids=["replaced engine", "assigned text"],
)
def test_control_a_task_has_its_callers_engine_and_text(check, change, read):
    check(USE_OF_A_DATABASE.format(change=change, read=read), db=DATABASE)


RUNS = """
    import dataclasses, uuid

    import msgspec

    {header}
        run_id: str = uuid.uuid4().hex
"""
USE_OF_A_DEFAULT = """
    import runs

    report(runs.Run().run_id, lambda: tenure.get(tenure.remote(lambda: runs.Run().run_id).remote()))
"""


def test_a_task_has_the_callers_default_of_a_struct(check):
    check(USE_OF_A_DEFAULT, runs=RUNS.format(header="class Run(msgspec.Struct):"))


def test_control_a_task_has_the_callers_default_of_a_dataclass(check):
    check(USE_OF_A_DEFAULT, runs=RUNS.format(header="@dataclasses.dataclass\n    class Run:"))


def test_the_error_for_an_object_whose_class_has_no_module_is_pickles(script):
    """SWIG's pointers have none in QuantLib 1.34 to 1.40."""
    program = script("""
        import tenure
        def refuse(_): raise TypeError("cannot pickle a pointer")
        exec("Pointer = type('Pointer', (), {'__reduce__': refuse})", namespace := {"refuse": refuse})
        assert not hasattr(namespace["Pointer"], "__module__")
        tenure.put([namespace["Pointer"]()])
        """)
    assert program.exit_code() == 1 and "cannot pickle a pointer" in program.stderr
    assert "AttributeError" not in program.stderr
