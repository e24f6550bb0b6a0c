# plugs-11: writes to shared memory behind ctypes were lost

## How it showed

A tester of pools and connectors found it. A pool's calls filled a copy, and the caller's array kept its zeros.

## Cause

Shared memory was known only by the class of the array's base.

## Fix

For any other base than bytes, the kernel says whether the address is in a shared mapping. Such an array arrives read-only.

## Tests

`plugs_11_`, `an_array_over_foreign_memory`.

## Cost

To pickle a writable array over another library's memory reads one entry of `/proc/self/pagemap`. That was not timed.
