# K83: the next task of a chain runs twice after a node's pause (open)

It costs time, and repeats a task's side effects. No value is wrong. It breaks B10 of [the list of promises](../../check/PROMISES.md), since nothing was lost.

## How it showed

A node was paused for over 1.2 s, and its task started again on another. A task that needed the result was sent to follow it there. The first node woke
before the second attempt returned. The follower then ran twice, where earlier versions ran it once. Its first outcome was never shown to anybody.

## Cause

The fix for [W9](W9-repeat-cut-short.md). A follower begins as soon as its leader returns, before the owner can hold the outputs back for the other attempt.
It may have read a file that the other attempt had just emptied, so its outcome is given up.

## Why it stays

Without that fix, such a follower counts 0 rows of 50 with no error, which is worse. Nothing tells the owner whether a follower reads files.
It has not been tried to send no follower after a task that has another attempt out.

## Tests

`runs_once_if_it_reads_no_file` in `tests/bugs/test_checked.py` is expected to fail.
