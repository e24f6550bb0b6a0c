# operator-7, operator-8, operator-12, operator-26, operator-27, system-4, system-6 and system-10: a name led to the wrong job

## How it showed

Testers of the operator's commands found this. `kill` ended another person's job, or refused the id that `submit` had printed. `wait` and `logs` gave an earlier job, or one that the job had submitted.

## Cause

Each command matched the name against a part of the facts, and `kill` sent the bare name to every agent.

## Fix

`kill` folds drivers into their submissions, needs exactly one match, and then acts on a whole id. The commands that look share `find_job`, which merges the roster with the history, and prefers a name to the start of an id. `submit` announces each job to every agent, so an agent that knows an earlier job of that name knows the later one too. The head's ledger was not chosen for that, since a restart empties it. `submit` ignores a name that it has inherited from a submitted job.

## Tests

See `test_a_name_that_two_submitted_jobs_have_kills_neither`, `test_waiting_for_a_name_never_gives_an_earlier_jobs_success`, `test_the_logs_of_a_name_are_those_of_its_latest_run`, and their neighbours.
