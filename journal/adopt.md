# Finding a script's declarations in one run

## The problem

A program that needs five declarations showed them one error at a time, and a variable that only cost workers showed after 32 tasks.

## The design

`tenure adopt` sets one environment variable, which the local cluster's workers inherit. Each process then appends what it sees to one file, and a worker goes on past a difference.
The ledger already knows what tasks change and what costs a worker, so the runtime gained five short hooks and no new check.

| What was seen | Line |
|---|---|
| It differs, and can be sent | `send`, which gives a fork's value |
| It has cost a fresh start, or it cannot be read | `local` |
| Tasks change it, and it cannot be sent or has had more than two values | `local` |
| It does not differ, and its check takes a millisecond | `local` |
| Any other refusal, such as a draw from a seeded generator | None. The choice changes the numbers, so the error is shown. |

A task that lacks the driver's value may crash, and so hide later differences. The script is then run again with the lines so far. Sending the value at once would avoid that, but a task's state is fixed at its call.

The cost of a variable was first taken from the sizes that the warning about slow checks uses. Those gave 412 µs for a fitted model whose 600 tasks took 23 s, and nothing for a Polars table. It is now timed.

It is also run again after a variable has cost workers. The first version was not, and a nightly job then still took over 60 s: once its singleton was `local`, QuantLib's date cost the workers instead.
With both lines, that job took 7.6 s, beside 8.4 s for a plain loop and 73 s with no lines. These are single runs on four busy cores.

## What is weak

- An unreadable object that the driver has changed, such as a SQLite table that it has filled, looks like one that it has not. It gets `local`, with a sentence that asks for a check.
- A variable that each task fills again and that is undone at no cost in workers is listed only if the ledger reports it.
- The place of a change is found by name in the script and the variable's own module.

A new tester's runs changed two things: a variable that costs workers goes on trial during the run, and one that looks like data is never `local`. [That page](ordinary-programs-tried.md#tenure-adopt) has the numbers.
