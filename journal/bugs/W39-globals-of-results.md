# W39: the methods of another task's result have their own copy of the script's globals (open)

## How it showed

As [W18](W18-globals-of-arguments.md), if the instance is the result of another task.

## Cause

That task's copy of the globals travels with the class.

## Fix

None. We built one, and undid it. A worker took fingerprints of the script's globals as it loaded a function. If they were unchanged
when a task returned, the functions in its result shared the globals of the task that read it, as those of an argument do.

That mended the example, and kept a global that the maker had changed. But it broke this program, which is right today:

```python
class Bond:
    def __init__(self):
        self.market = MARKET

    def stressed(self):
        self.market["rate"] = 0.25
        return 100 / (1 + MARKET["rate"])


get(remote(lambda bond: MARKET and bond.stressed()).remote(remote(lambda: Bond()).remote()))
```

It gave 100 in place of 80, because the instance kept the maker's dict while its method got the reader's. To be right, every reference
in a result to any part of a global would have to be found and redirected. Pass the state as an argument, or put it in a module with the class.

## Tests

`test_a_known_difference_from_one_process_is_gone[W39]` is expected to fail.

## Cost

None.
