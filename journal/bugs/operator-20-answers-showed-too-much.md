# operator-20 and operator-21: answers showed values and control characters

## How it showed

A tester of the operator's commands found this. The viewing key read an exception's later lines, and the values in a `StateError`. `explain` and `memory` printed escape sequences.

## Cause

An error's headline joined its lines, and each answer had to remember to clean users' text.

## Fix

The headline has only the first line, and no text of a `StateError`. The one function that prints answers replaces control characters, so `tenure logs` shows no colours.

## Tests

See `test_the_viewing_key_reads_no_value_in_the_list_of_failed_tasks` and `test_a_command_prints_no_escape_sequence_of_a_users_name_or_error`.
