# T20: a driver that polled with no head was never told of a loss that it knew of

## How it showed

In a review of [K3](K3-old-verdicts.md), whose fix caused it. A lender had had its verdict, and then the head's machine lost power. A driver that called
`wait(timeout=0)` or `get(timeout=0)` once a second was not told in 30 s. Before K3 it was told at once.

## Cause

A read puts off such a loss until its driver is up to date, which takes 3 s of answers. The driver pinged other members only while that read was open.

## Fix

Once a read has put off a loss, the driver goes on pinging until a head answers (`cluster/isolation.rs`). It is told after 3 to 4 s.

## Tests

`polls_with_no_head` in `tests/bugs/test_checked.py`, with a verdict.

## Cost

Such a driver sends up to three pings a second for as long as it has no head.

## Review

An independent attack polled 50 handles with `get(timeout=0)` and no head, and then let the lender return. The driver was told after 8.5 s,
and read them 0.7 s after the return.
