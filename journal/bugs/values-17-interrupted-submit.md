# values-17: calls had an old global after Ctrl-C in `submit`

## How it showed

A tester of values and state found it. The interrupt came while a large global was compared.

## Cause

The watch was renewed before the checksum had been compared.

## Fix

A watch is kept only once it is known to match what was sent.
A new test interrupts a submission at each of its steps. It found the same mistake in the globals of a set-up, whose watch and copy are now replaced together.

## Tests

`after_ctrl_c_in_an_earlier_submit` and `the_call_after_ctrl_c_has_the_state_of_its_time`.

## Cost

None was measured, and none is expected.
