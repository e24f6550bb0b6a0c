# throttle-2: a small actor is killed while tasks fill the memory that they have declared

## How it showed

A tester of the day's fixes to the core found it. Two tasks stay within their declared `memory` on a node of 2,000 MiB whose store is full. The node kills a default `Queue` that holds one short item, and the item is lost. An actor of 500 MB is likewise killed before a task that has declared 1,200 MB and leaks without end.

## Cause

Since 97cafd25, blame goes by the bytes beyond what was declared, and a task's declared bytes are never spare (`runner/shortage.rs`). An actor declares nothing by default, so it is to blame however small it is, and no task is a worthwhile victim. Before, the largest worker was killed.

## Fix

If the tasks that can run again together hold as much as the blamed worker's excess, the largest of them is killed, whatever it has declared. It does not wait for the end of a blamed worker that is smaller than itself.

The cost is that a task within its declared `memory` can lose a retry to a smaller actor that leaks. The rule runs only when memory is low, and was not timed.

## Tests

`fills_the_memory` and `fill_the_memory`.
