# The core's layers, and one rule for running again

## Layers

The core had an import cycle of 94 files, because the context carried signals whose types belonged to every part, and `Services`
lived beside it. Moving both to files of their own left every cycle inside one top-level folder. `crates/core/tests/layers.rs` keeps it so.

- The shared words became three layers, `types`, `wire` and `api`. Two would have made a cycle, since effects carry messages and
  messages carry ids.
- `lanes` went into `policy`. The scheduler reads it and it has the scheduler's constraints, so apart they import each other.
- The folders of `owner/` are not layers. They share one `OwnerState`, and splitting that would change hundreds of signatures.

## One rule

Sixteen callers restarted a task, and each had its own condition. Now each gives a reason to `owner/retries/rule.rs`, and `send` asserts
that the rule has allowed the attempt. 500 seeds gave the same counts in every row of the simulator's coverage before and after.

The runner still reads `backup` for itself when it stops a hung attempt, and the scheduler reads `home` and `max_retries` to choose a
node. Only the callers for a shunned node, a struck node, a backup and a stall can be refused. A rule of at most once would need
the others to fail the task when they are.

## Can a newcomer find things?

A model that had read none of the source was given the folder listing and `docs/architecture.md`. It wrote down three answers, and then checked them in the code.

| Where is... | Its answer | In the code |
|---|---|---|
| a result freed? | `sweep` in `owner/results/mod.rs`, and then `store/` | Right. `owner/table.rs` calls it. |
| a task retried? | `owner/retries/rule.rs` and `failing.rs`, and then `restart` in `owner/tasks/starting.rs` | Right. `restart` asks the rule in its first line. |
| a node declared dead? | `take_verdicts` in `head/liveness.rs`, and then `on_verdict` in `node/failures.rs` | Right. `head/mod.rs` calls it. Eight functions are named `on_verdict`, so the file's name is needed. |

This tests the page more than the layout, since the page has a table with these very questions, and the model read both together. It did not
try the listing alone. There `owner/retries/` names its subject, but no file is named for freeing, and `membership/`, `head/liveness.rs` and
`node/failures.rs` could each be where a node is declared dead.
