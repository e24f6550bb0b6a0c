# keeper-17: commands fail with an identity on standard input

## How it showed

A tester of the operator's tools found it. `tenure submit`, `wait`, `logs -f` and a second `init` found no certificate.

## Cause

Loading an identity put `/dev/null` in place of standard input, and each of those loaded it again.

## Fix

A process takes standard input once and keeps it. A command that turns into Python gives it back.

## Tests

`take_an_identity_from_standard_input` and `an_identity_from_a_pipe`.

## Cost

None.
