"""Ordinary use of a module's SQLAlchemy objects refuses no task."""

import pytest

from support.scenes.late_faults import answer

DATABASE = """
import sqlalchemy as sa
from sqlalchemy import orm
from sqlalchemy.ext.associationproxy import association_proxy

engine, Base = sa.create_engine("sqlite://"), orm.declarative_base()
inspector = sa.inspect(engine)

def one():
    with engine.connect() as connection:
        return connection.scalar(sa.select(1))

class Trade(Base):
    __tablename__ = "trade"
    id = sa.Column(sa.Integer, primary_key=True)
    book = sa.Column(sa.ForeignKey("book.id"))

class Book(Base):
    __tablename__ = "book"
    id = sa.Column(sa.Integer, primary_key=True)
    trades = orm.relationship(Trade)
    {member}
"""

# A further member of the model, and what the driver does first.
USES = {
    "association proxy": ("trade_ids = association_proxy('trades', 'id')", ""),
    "inspector": ("", "database.inspector.get_table_names()"),
    "reflection": ("", "database.sa.Table('quote', database.Base.metadata)"),
    "echo": ("", "database.engine.echo = False"),
    "control": ("", "database.one()"),
}


@pytest.mark.parametrize("use", USES)
def test_a_task_may_query_a_modules_database(script, tmp_path, use):
    member, line = USES[use]
    (tmp_path / "database.py").write_text(DATABASE.format(member=member))
    program = script(f"""
        import tenure, database
        tenure.init(num_cpus=1)
        {line}
        print(tenure.get(tenure.remote(database.one).remote()))
        """)
    assert answer(program, "StateError") == "1"


OPEN_CASES = {"test_a_task_may_query_a_modules_database[reflection]": "arrival-5"}
