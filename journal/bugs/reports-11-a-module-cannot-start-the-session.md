# reports-11: a module cannot start the session

## How it showed

A tester of pools, queues and serializers found it. A module starts a local session as it is imported, and all its tasks raise `StateError`.

## Cause

The check for an import's native writes counts those that tenure itself makes as it starts.

## Fix

None has been built yet.

## Tests

`start_the_session_as_it_is_imported`.
