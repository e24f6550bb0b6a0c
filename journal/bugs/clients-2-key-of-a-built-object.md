# clients-2: every scenario was priced with the first one's per-worker model

## How it showed

A tester of batches and connectors found it. The builder's global was an array, a frame or a handle, and changed.

## Cause

The object's key hashed each buffer as 0, and left out the handles.

## Fix

The key is the digest of the whole pickle, with its buffers and handles.

## Tests

`follows_a_global_that_is_an_array` and `a_call_has_the_number_of_its_time`.

## Cost

A worker hashes a builder's arrays once for each function that it loads.
