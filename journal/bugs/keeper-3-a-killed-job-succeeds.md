# keeper-3: a job that the policy has killed succeeds

## How it showed

A tester of the operator's tools found it. A submitted script caught `Exception` round its reads. The policy killed its job, the script printed a partial total, and `tenure wait` exited with 0.

## Cause

The head killed only the driver, and the outcome came from the script's exit. The note that should have told of the kill was written before the session had ended.

## Fix

Each node that hears of a kill by the policy tells its agent, which records the kill and stops the script, as for `tenure kill`. The script also leaves word as its killed session ends, in case its node has not heard yet.

## Tests

`killed_as_its_account_drops_its_user`, and `ends_as_killed_however_it_goes_on` for a script that calls `os._exit(0)` or carries on.

## Cost

None.
