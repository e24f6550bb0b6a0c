# Version 2 of saved runs

## The problem

One restart could change a number with no error. The digests counted whatever they could not read as equal, a checkpoint counted by its name even if it had not been saved, and values were loaded in groups.

## The design

- **A digest says what it did not read.** Such a digest equals no other.
- **A comparison has three outcomes.** A plain difference still refuses the launch. An unread input, or one that can differ in a sound job, has the name computed again under a new generation.
  Lists of classes, such as those with a lock, only choose between those two, so they decide no value.
- **Every ready result is in the index**, by its pickle or by its digest. `stems.py` checks each checkpoint among a name's inputs against what the index had when that name was saved.
- **Version 2 gives version 1's digest wherever that read everything.** So old entries need no second digester, and any difference from one has it computed again.

## Options that were not chosen

| Option | Why not |
|---|---|
| Take every name that was ready earlier as a source | It needs no walk, but one passing error early in the night would repeat the whole job. Not built. |
| Refuse if an unsaved source comes out differently | It needs no wait in the driver, but a random value would then cost the night. The driver waits instead, within the bound of relaunch-7. Not built. |
| Compute again whenever a set's order differs | Built and narrowed. See resume-3. |
| Tell a `put` by its record of the script's globals | Built and replaced. It missed sentinels, so the launch now notes each `put`. |
| Read every variable again at each checkpoint | It would close known-16, but a list of handles that grows with each name makes that quadratic. Not built. |

## What is left

[The changes of skipped calls](changes-of-skipped-calls.md) has what came later: changes in place, and state outside known generators.

## Costs

Each small loaded value takes a task of its own. Each call that runs copies the states of the global generators twice. The driver digests the items of each map inside a checkpoint.
[The progress page](progress-to-b2aa64cc.md) has the timings.
