# values-1: a task used the test database where its driver had chosen production

## How it showed

A tester of values and state found it. The driver pointed a module's `sessionmaker` or `URL` at another database, and tasks used the first.

## Cause

All of SQLAlchemy's objects but engines and statements counted as equal, and so did all of pytest's.

## Fix

No package is exempt now. `digests/sql.py` compares every attribute but those that the library memoizes and a list of counters and connections. It also compares the program's listeners on an engine or a pool.
Mappers, dialects and the like count as a few attributes, since the first query rewrites most of the others. A listener on a class, such as `Engine` itself, is still not compared.

Merely removing the exemption made two fresh imports differ, because of addresses in anonymous labels and attributes that appear in any order.

## Tests

`a_task_has_its_callers_database` and `another_argument_is_a_difference` and `using_a_database_is_no_difference`.

## Cost

A cache that is not listed causes a `StateError`, which `local` mends.
