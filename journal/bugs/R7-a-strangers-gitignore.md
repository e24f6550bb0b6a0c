# R7: another user's `.gitignore` took files out of a job

Found by a tester, in the review of e9aff426.

## How it showed

Another user ran `touch .git; echo fees.csv > .gitignore` in a shared folder above a job. A sum was 50 in the driver and 80 in the task.

## Cause

Any `.git` above the job counted as its repository. The library that walked the folder also opened the `.gitignore` of every folder
above, even with no repository, so a pipe of that name hung the driver.

## Fix

`crates/python/src/listing.rs` walks the folder itself. A `.git` or `.gitignore` above it counts only if it passes
[the routine of R5](R5-a-folder-that-a-cleaner-removed.md), which here admits the owner and the group of the job's folder, though not the
group in a sticky folder. It is read through that descriptor. Rules that are refused leave nothing out, and a warning says which and why.
Rules inside the job's folder count as before, since whoever can write there can change the job anyway.

## Tests

`cannot_take_files_out` in `tests/bugs/test_machines.py`. In `tests/bugs/test_trusted_folders.py`: `a_team_shares`, `strangers_rules` and `strangers_pipe`.

## Cost

In a repository whose folders anybody can write, the rules above a job's folder no longer count, so more files are sent.
