# eddy-3: a refusal repeats a message on an open socket and a forked process's write

## How it showed

A tester of pools and refusals found it. A task sends on a socket that was already open, has a forked process write a file, or writes under `/dev/shm`. A used worker then refuses it, and the effect is repeated.

Six tasks had seven effects in each of the three ways, with no error. 1ee611c8 does the same.

## Cause

`send` and `sendall` raise no audit event. `call_record` hooks neither `os.fork` nor the notes of forked processes, and it leaves out every path under `/dev/`.

## Fix

None yet.

## Test

`a_refused_task_has_its_effect_once`, which is expected to fail. Its control passes.
