# outside-8: with an earlier cloudpickle, a result with a lambda cannot be rebuilt

Found by a tester of outside tools.

## How it showed

With cloudpickle 3.0.0 or 3.1.2 and `keep=False`, the rebuild of a `defaultdict(lambda: 0.0)` was refused.

## Cause

The lambda's code names its file, which is in the node's own folder. Only cloudpickle 3.1.3 leaves that name out.

## Fix

The pickler of results leaves it out itself.

## Test

`tests/rebuilds/test_results_with_lambdas.py`, which shows the bug only with an earlier cloudpickle installed. With 3.1.2 its scene fails at e24b8baa, and passes now.
