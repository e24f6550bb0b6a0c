# Borrowed inputs: keep the output, or keep the input

**The problem.** A ready result must outlive the owners of its inputs. So when a task has read another owner's
result, its own owner's node must keep something: the task's output, or that input. The Baseline always kept the
output, which sends every output of a nested job through one node.

## The options

- **Always the output.** It is fetched before it is ready.
- **Always the input.** It is fetched as soon as the task is placed, and stands in the recipe.
- **Outputs, until they have cost as many bytes as the input; then the input** (kept, `owner/stand_ins.rs`).

The first two, the switches and `acceptance/rivals.py`, which ran the comparison, are in commit 8398921.

Eight parents each borrow an input of their own, on a node where their children cannot run. They read only a number
made from each output. `ensemble` is the shape of that name, whose parents read every output. 8 nodes of 4 CPUs on
a quiet machine of 32 cores, the options in turn, three runs each. The MiB are those that the parents' node
downloaded, and were the same in every run to within 2.

| Input; outputs of one parent | Output: MiB | s | Input: MiB | s | Both: MiB | s |
|---|---|---|---|---|---|---|
| 64 MiB; 32 of 8 KiB | 2 | 0.79, 0.68, 0.71 | 512 | 0.81, 0.83, 0.83 | 2 | 1.25, 0.67, 0.72 |
| 64 KiB; 64 of 4 MiB | 2,048 | 1.50, 0.56, 0.62 | 0.5 | 0.20, 0.24, 0.21 | 0.5 | 0.23, 0.19, 0.17 |
| 32 MiB; 32 of 1 MiB | 256 | 0.36, 0.33, 0.34 | 256 | 0.37, 0.35, 0.34 | 504 | 0.66, 0.43, 0.44 |
| 32 MiB; 256 of 1 MiB | 2,048 | 0.75, 0.74, 0.78 | 256 | 0.64, 0.60, 0.57 | 504 | 0.69, 0.59, 0.60 |
| `ensemble`: 128 MiB; 32 of 2 MiB | 500 | 1.90, 1.81, 1.79 | 500 | 1.92, 1.79, 1.66 | 500 | 1.98, 1.74, 1.71 |

## What was wrong at first

The rule claimed never to cost more than twice the better choice. On the fourth row it moved 2,206 to 2,210 MiB,
which was worse than either.

1. **The first guess** was that outputs went on being kept while the input was on its way. They did. Making them
   wait for it took the second row from 48–88 MiB to 0.5, but the fourth only to 2,039.
2. **The larger cause:** a stand-in goes with the last recipe that names it, and short-lived outputs leave none.
   Each time, the input had to be paid for again, though its copy was still there. Now it stays paid for.

## The choice

Each fixed rule is hundreds or thousands of times too dear on some shape, and a program cannot be asked which it
is. The mix is within twice the better on all five. Its price is the third row, its worst case: twice the bytes,
and 30% more time. These links were loopback, so on a real network bytes would count for more.

`ensemble` cannot tell the options apart: its parents' nodes need the input and the outputs anyway.

## Outputs with handles inside

These are always kept, whatever their size (invariant 3 of `docs/protocol.md`). This was argued, and no rival was
built. A second run of such a task would make new handles, with new names and perhaps a new owner, while readers
of the first value still held the old ones. To rebuild it, an owner would have to track several versions of the
handles inside one result, and a digest would have to call two different handles equal. Keeping it needs neither.
Such outputs are usually short lists, and the values behind the handles are not fetched.
