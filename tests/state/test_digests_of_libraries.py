"""Each argument that a library's object was made with must show in its digest. Merely using it must not."""

import pytest
from test_state_digests import compare, forget_modules  # noqa: F401

pytestmark = pytest.mark.by_version

SQL = "import sqlalchemy as s, sqlalchemy.orm as o"
ENGINE = f"{SQL}; A, B = s.create_engine('sqlite:///a'), s.create_engine('sqlite:///b')"

# What to import, and how to make the object. Each `{a | b}` is an argument, with its other value.
OBJECTS = {
    "URL": (SQL, "s.URL.create({'a' | 'b'}, {'u' | 'v'}, {'p' | 'q'}, {'h' | 'i'}, {1 | 2}, {'d' | 'e'}, dict(k={'1' | '2'}))"),
    "engine": (
        SQL,
        "s.create_engine({'sqlite:///a' | 'sqlite:///b'}, connect_args=dict(timeout={1 | 2}), json_serializer={str | repr},"
        " isolation_level={'SERIALIZABLE' | 'AUTOCOMMIT'}, poolclass={s.NullPool | s.StaticPool},"
        " execution_options=dict(schema_translate_map=dict(a={'test' | 'prod'})))",
    ),
    "engine with a creator": (SQL, "s.create_engine('sqlite://', creator=lambda it={1 | 2}: it)"),
    "engine with options": (ENGINE, "{A | B}.execution_options(yield_per={1 | 2})"),
    "session factory": (ENGINE, "o.sessionmaker({A | B}, autoflush={True | False}, info=dict(a={1 | 2}))"),
    "scoped session": (ENGINE, "o.scoped_session(o.sessionmaker({A | B}))"),
    "session": (ENGINE, "o.Session({A | B}, autoflush={True | False}, info=dict(a={1 | 2}))"),
    "table": (
        SQL,
        "s.Table({'a' | 'b'}, s.MetaData(schema={'test' | 'prod'}), s.Column({'x' | 'y'}, s.Numeric(9, {2 | 4}),"
        " default={1 | 2}, server_default={'1' | '2'}, primary_key={True | False}, info=dict(a={1 | 2})))",
    ),
    "query": (
        f"{SQL}; A, B = (s.Table(it, s.MetaData(), s.Column('x'), s.Column('y')) for it in 'ab')",
        "s.select(s.func.{min | max}({A | B}.alias().c.{x | y}), s.cast(A.c.x, s.{Integer | Float}))"
        ".where(A.c.x {< | >} {1 | 2}, A.c.y == s.bindparam({'a' | 'b'})).limit({1 | 2})",
    ),
    "struct": (
        "import msgspec as m",
        "m.defstruct('S', [('a', {int | float}, {1 | 2}), ('b', list, m.field(default_factory={list | set}))],"
        " tag={'a' | 'b'}, rename={None | 'upper'}, omit_defaults={True | False})",
    ),
    "ufunc": ("import numpy", "numpy.frompyfunc(lambda a, b, it={1 | 2}: it, 2, 1, identity={0 | 1})"),
    "annotated class": (
        "import typing as t",
        "type('C', (), dict(__annotations__=dict(a=t.Optional[t.Literal[{1 | 2}]], b=t.Annotated[int, [{1 | 2}]])))",
    ),
    "annotated function": (
        "import typing as t\ndef annotated(it):\n def f(a: it): pass\n return f",
        "annotated(dict[t.Literal[{1 | 2}], t.NewType('N', {int | str})])",
    ),
    "callback": ("import ctypes as c", "c.CFUNCTYPE(c.{c_int | c_double}, c.{c_int | c_double})(lambda a, it={1 | 2}: it)"),
    "cache on disk": (
        "import joblib, os; home = os.environ['HOME']",
        "joblib.Memory(home + {'/a' | '/b'}, mmap_mode={None | 'r'}).cache(os.path.{isabs | isfile})",
    ),
    "Numba's function": (
        "import pytest; numba = pytest.importorskip('numba')",
        "numba.njit(fastmath={True | False}, error_model={'numpy' | 'python'})(lambda it={1 | 2}: it)",
    ),
}  # fmt: skip


def variants(template):
    """First with the first value of each argument, and then with the other value of one at a time."""
    start, *rest = template.split("{")
    pieces = [(choice.split(" | "), after) for choice, after in (it.split("}") for it in rest)]
    for changed in range(-1, len(pieces)):
        yield start + "".join(values[at == changed] + after for at, (values, after) in enumerate(pieces))


@pytest.mark.parametrize(("imports", "template"), OBJECTS.values(), ids=OBJECTS)
def test_another_argument_is_a_difference(imports, template):
    first, *others = variants(template)
    source = f"{imports}\nmake = lambda code: eval(code)\nX = make({first!r})"
    assert compare(source, change=f"first.X = first.make({first!r})") == {}
    assert [
        it for it in others if "first.X" not in compare(source, change=f"first.X = first.make({it!r})")
    ] == []


MODELS = """
import datetime, enum
import sqlalchemy as s, sqlalchemy.orm as o

engine = s.create_engine("sqlite://", poolclass=s.{pool})
Session = o.sessionmaker(engine)
scoped, session = o.scoped_session(Session), Session()
Side = enum.Enum("Side", "BUY SELL")

class Cents(s.TypeDecorator):
    impl, cache_ok = s.Integer, True

class Base(o.DeclarativeBase): pass

class Desk(Base):
    __tablename__, __table_args__ = "desks", (s.Index("by_name", "name"), s.CheckConstraint("id > 0"))
    id: o.Mapped[int] = o.mapped_column(primary_key=True)
    name: o.Mapped[str | None] = o.mapped_column(s.String(9), unique=True)
    trades: o.Mapped[list["Trade"]] = o.relationship(back_populates="desk")

class Trade(Base):
    __tablename__ = "trades"
    id = s.Column(s.Integer, primary_key=True)
    desk_id = s.Column(s.ForeignKey("desks.id"))
    side, price, terms = s.Column(s.Enum(Side)), s.Column(Cents, default=1), s.Column(s.JSON)
    time, is_open = s.Column(s.DateTime, default=datetime.datetime.now), s.Column(s.Boolean, server_default=s.true())
    desk = o.relationship(Desk, back_populates="trades")

Other = o.aliased(Trade)
inner = s.select(Trade.desk_id, s.func.sum(Trade.price).label("total")).group_by(Trade.desk_id).subquery()
QUERIES = [
    s.select(Trade).join(Trade.desk).where(Desk.name.in_(["a"]), Trade.price > 0).order_by(Trade.id.desc()),
    s.select(Desk).options(o.selectinload(Desk.trades)),
    s.select(inner.c.total, Other.id).join(Other, Other.desk_id == inner.c.desk_id),
    s.select(s.select(s.literal(1)).union(s.select(s.literal(2))).cte()),
    s.update(Trade).values(price=2), s.insert(Desk.__table__), s.text("select 1"),
]

def use():
    Base.metadata.create_all(engine)
    for each in Session(), scoped, session:
        each.add(Trade(desk=Desk(), side=Side.BUY, terms=[1]))
        each.commit()
        [each.execute(it).close() for it in QUERIES], each.query(Desk).first().trades, [*map(str, QUERIES)]
        each.commit()
"""


@pytest.mark.parametrize("pool", ["QueuePool", "SingletonThreadPool", "StaticPool"])
def test_using_a_database_is_no_difference(pool):
    assert compare(MODELS.format(pool=pool), change="first.use()") == {}


@pytest.mark.parametrize(
    "change",
    [
        "engine.update_execution_options(yield_per=1)",
        "s.event.listen(first.engine, 'connect', print)",
        "s.event.listen(first.engine, 'before_cursor_execute', lambda *_: 0)",
        "Session.configure(bind=None)",
        "scoped.configure(bind=None)",
        "session.bind = None",
        "Trade.__table__.schema = 'prod'",
    ],
)
def test_a_change_in_place_to_a_databases_objects_is_a_difference(change):
    assert compare(MODELS.format(pool="StaticPool"), change=f"first.{change}")


def test_a_difference_shows_no_password():
    source = f"{SQL}; make = lambda it: s.make_url(f'mssql://u:{{it}}@h?odbc_connect={{it}}&pwd={{it}}'); X = make('sesame')"
    assert "sesame" not in compare(source, change="first.X = first.make('sesame2')")["first.X"]
    change = "first.X = first.X.update_query_dict({'pwd': 'sesame2'})"
    assert "sesame" not in compare(source, change=change)["first.X"]


def test_the_order_within_a_union_and_reading_annotations_are_no_difference():
    source = "import typing as t\nclass A: a: t.Optional['A']\nclass B: pass\ndef f(): pass\nf.__annotations__ = {'a': list[int | str]}"
    change = "first.t.get_type_hints(first.A), first.B.__annotations__; first.f.__annotations__['a'] = list[str | int]"
    assert compare(source, change=change) == {}
