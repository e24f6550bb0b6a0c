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

## What the driver has filled

`--write` still declared `local` some things that the driver had filled, and tasks then lacked them with no error. Ten of the eleven new cases in which the driver sets something failed at first.

**In a library's checkout.** The package's one line was meant to leave its settings their `send` lines. It dropped a setting in four ways: if over 100 variables differed, if the setting held a function, if tasks changed it too,
and if the driver made it after the line had gone on trial. The cause was the same each time. A setting was sought among the differences from a worker, and those are drowned or no longer seen.
The driver now compares the package with what its own import left, before each call of the run that tries the line. The line is written only if each variable that the driver has changed has a line of its own.

That costs two of the 30 ordinary programs their automatic line. The driver's use of SymPy changes the assumptions that `oo` and `I` keep, and networkx replaces its functions' code. Both look like settings.
`adopt` names those variables, gives the line, and leaves it to a person.

| Option | Why not |
|---|---|
| Write the line, and list the changed variables beside it | The job would then run with no error and without its setting. |
| Pass over a change that only adds keys, or fills a `None` | A table of overrides and a market that is loaded late look just so. |
| Send every changed variable | A library's flag would travel, and its workers would skip a set-up. |

**In any other module.** A variable that tasks change got `local` unless the script's own text changed it. So `desk.load()` was missed. The driver's trace now notes each name that a function writes while no function on the stack tests it.
Such a variable is no fill on first use, so it gets `send` or is left to a person. What is left is state-81, a fill behind a test. That is the pair of programs in the proof of known-37.
To close it, `adopt` would have to write no `local` for anything that differs, which includes every flag and cache that the driver has used.
