"""R44: more programs in which a `put` value's methods read the script's variables."""

from support.marks import REPRODUCTION
from support.remedies import local

pytestmark = REPRODUCTION

BOOK = """
    RATE, CURVE, IS_OPEN, CONNECTION = 0, [0], False, None

    class Trade:
        def value(self):
            return 100 * RATE

        def on_the_curve(self):
            return 100 * CURVE[0]
"""


def test_a_value_inside_a_list_has_a_table_as_it_is_at_the_call(site):
    site.add_nodes()
    script = """
    books, values = [tenure.put(Trade())], []
    for CURVE[0] in (1, 2, 3):
        values.append(run(lambda books: tenure.get(books[0]).on_the_curve(), books))
    report(values)
    """
    assert site.start(BOOK + script).read() == [100, 200, 300]


def test_a_grandchild_has_the_rate_that_its_parent_has_set(site):
    site.add_nodes(cpus=1)
    script = """
    price = tenure.remote(lambda trade: trade.value())

    @tenure.remote
    def bump(books):
        global RATE
        RATE += 10
        try:
            return tenure.get(price.remote(books[0]))
        finally:
            RATE -= 10

    desk = tenure.remote(lambda books: tenure.get(bump.remote(books)))
    books, values = [tenure.put(Trade())], []
    for RATE in (1, 2, 3):
        values.append(tenure.get(desk.remote(books), timeout=60))
    report(values)
    """
    assert site.start(BOOK + script).read() == [1100, 1200, 1300]


def test_control_a_flag_does_not_travel_without_its_connection(site):
    site.add_nodes()
    script = """
    import sqlite3

    class Store:
        def read(self):
            global IS_OPEN, CONNECTION
            if not IS_OPEN:
                IS_OPEN, CONNECTION = True, sqlite3.connect(":memory:")
            return CONNECTION.execute("select 1").fetchone()[0]

    stores = [tenure.put(Store())]
    Store().read()
    report(run(lambda stores: tenure.get(stores[0]).read(), stores))
    """
    assert site.start(BOOK + script).read() == 1


REMEDIES = {
    "test_control_a_flag_does_not_travel_without_its_connection": local(
        "__main__.CONNECTION", "__main__.IS_OPEN"
    ).naming("__main__.CONNECTION"),
}
