# pricer-17: each refusal costs a worker

## How it showed

A tester of pricing code found it. 40 tasks that raised the same `StateError` took 15 s on two CPUs, and sound tasks waited behind them.

## Cause

A refusal ended its worker, so each task repeated the imports.

## Fix

A worker whose first task is refused for a module that its function has loaded stays, and refuses that function's other calls. It hands any other task to a fresh worker. A refusal that comes after a task has started, or from a module that an argument has loaded, still costs a worker.

## Tests

`test_17_` in `test_pricing_code.py`.

## Cost

None was seen.
