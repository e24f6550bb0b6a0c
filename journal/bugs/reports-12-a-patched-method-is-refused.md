# reports-12: a patched method is refused

## How it showed

A tester of pools, queues and serializers found it. `%autoreload` patches a method on its file's second line, and later tasks raise `StateError`.

## Cause

The patched code has another qualified name. Equality of code ignores that name, and the digest has it.

## Fix

None has been built yet.

## Tests

`of_a_class_that_begins_its_file`.
