# old-16: another user could plant code for a task's subprocess after a cleaner had run

## How it showed

The review of the known bugs listed it. [R5](R5-a-folder-that-a-cleaner-removed.md) says that this is left for files in `/dev/shm`, and for a node whose every place for code is below a shared folder.

## Cause

That page is out of date. No code was changed for this entry.

## Fix

Every path for code now has to pass `Trusted::make_closed_folder`, so no folder above it may be writable by others, and no other user can take a name on it whatever is removed. `places::in_memory` passes over `/dev/shm` for that reason, and a node with no such place does not start. Only `TENURE_TRUST_LOCAL_USERS=1` lifts either rule. This was checked by reading, and by the tests below. Nobody has yet tried to refute it.

## Tests

`imports_no_other_users_code_on_a_full_node`, `imports_no_other_users_code_in_a_local_cluster` and `refused_if_every_place_for_code_is_below_a_shared_folder`.

## Cost

None.
