# eddy-3: a refusal repeats a message on an open socket and a forked process's write

## How it showed

A tester of pools and refusals found it. A task sends on a socket that was already open, has a forked process write a file, or writes under `/dev/shm`. A used worker then refuses it, and the effect is repeated.

Six tasks had seven effects in each of the three ways, with no error. 1ee611c8 does the same.

## Cause

`send` and `sendall` raise no audit event. `call_record` hooks neither `os.fork` nor the notes of forked processes, and it leaves out every path under `/dev/`.

## Fix

These are effects too: a send on a plain or encrypted socket, a fork, the start of any process of `multiprocessing`, a call in a process pool, and a write under `/dev/shm`. A send between two sockets with no names is none, since an event loop wakes itself so.

**Still open:** a write straight to the descriptor of a pipe or a socket that was already open is not seen. From reading, neither is a write to mapped memory, or to a file that native code opens for both reading and writing and closes with no journal.

## Test

`a_refused_task_has_its_effect_once` and `leaves_one_file_in_shared_memory`, in `tests/state/test_refusals_and_effects.py`. The case with a descriptor is expected to fail. An encrypted socket and a process pool have no test.

## Cost

Each send in a worker passes through a Python function and asks for the socket's name. A task that has used other processes only to compute raises where a fresh worker used to run it again.
