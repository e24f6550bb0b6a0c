# keeper-16: a job outlives its user certificate

## How it showed

A tester of the operator's tools found it. A submitted job runs on after its user's certificate has expired, though the manual says that it ends.

## Cause

The node that certifies the script knows only the user's name, and not when that user's certificate ends.

## Fix

None has been built yet.

## Tests

`job_ends_when_its_users_certificate_expires`.
