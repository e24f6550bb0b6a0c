# stacks-9: an older declarative model is refused

## How it showed

A tester of older libraries and certificates found it. With SQLAlchemy 1.4, every task that loads a module with a declarative model raises `StateError`.

## Cause

It has not been traced. The digests know only the caches of version 2.

## Fix

None has been built yet.

## Tests

`model_of_sqlalchemy`, with older libraries.
