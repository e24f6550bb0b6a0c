# Keeping the items of a batch apart

## The problem

A value of `f.map` depended on the parts' sizes in five ways. Items that shared an object saw each other's changes. A returned buffer was checked only for a part's first item, and a yielded one
only for the very first. Sharing with another argument was sought in 64 items. Fixed arguments were compared only after the first item and the last, so a change that a later item undid was missed.
`reduce(operator.iadd)` had the first two faults as well, and the closure of a fixed argument was not watched at all.

## The options

| Option | What became of it |
|---|---|
| Pickle each item by itself in the caller | Not built. A million trades that share a curve of 10 KB would take 10 GB. |
| Watch everything that a part's items share, after each item | Not built. It is quadratic if the items share objects in pairs. |
| Copy the fixed arguments for each item | Not built. A model's copy costs far more than a look at it. |
| **Copy an item or a value in the worker, unless reference counts prove that nothing else can reach its mutable parts** | Built (`value/sharing.rs`). A doubt costs a copy, and never decides a value. Weak references and the bases of arrays count too. |

An iterator's mutable items are pickled as they are yielded, and again at the end. Only one that differs is replaced by its snapshot. So shared objects are still stored once, and
the check for arguments that are keys of a global table still sees the originals.

## What it costs

Millions of items a second on four shared cores, without LTO. Each is the last of three maps.

| Items | Before | After |
|---|---|---|
| A range | 6.3 | 5.9 |
| Dataclasses | 0.23 | 0.18 |
| Dataclasses that share a list | 0.20 | 0.09 |
| Dataclasses from a generator | 0.21 | 0.03 |
| A fixed array, or a dict of 1,000 numbers | 4.4, 4.8 | 1.8, 1.8 |
| A fixed list of 1,000 objects | 0.50 | 0.09 |
| A fixed data frame | 0.42 | 0.014 |

The last three rows are the price of looking after each item. A per-worker object avoids it, since its user promises not to change it.
A frame is now first compared part by part, and its checksum is taken only if a part differs (`_batches/fixed.py`). That brought its row back to 0.46.
With [the quicker pickles](quick-pickles.md), dataclasses reach 0.82, and those that share a list 0.19.

## Tests that changed

`test_a_buffer_that_is_returned_or_yielded_again_raises` is now `..._is_taken_as_it_was`, and expects right values for seven kinds of buffer.
`test_items_that_change_an_object_which_they_share_do_not_depend_on_the_parts` is no longer an expected failure, and its known issue is closed.
