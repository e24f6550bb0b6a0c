# keeper-5: a key that is given on standard input travels with its folder

## How it showed

A tester of the operator's tools found it. With `TENURE_IDENTITY=-` and the identity's file in the `working_dir`, a task read the private key.

## Cause

Python looked for keys with its own reading of the variables, and took `-` for a path.

## Fix

`PrivateTexts` in `crates/link` is the one reader. It has every identity that the process has read, so it also knows a key from a pipe, one that has since been renewed, and one whose relative path no longer leads to it.

## Tests

`given_on_standard_input_is_left_out_of_the_folder`.

## Cost

None.
