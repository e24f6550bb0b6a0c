# values-23: a task read an old data file where the kernel refused inotify

## How it showed

A developer saw `old_contents_of_a_data_file` fail once on a busy machine, and then pass 91 times. That failure's cause is not known. Reading the code showed this way to get the same result.

## Cause

If the kernel refused to watch a package's folder, as when a user has run out of watches, nothing noticed that the driver had rewritten a file there.

## Fix

Each call then looks at the status of every data file.

## Tests

`if_the_driver_cannot_watch_its_folder`.

## Cost

One system call for each data file at each call, only where the kernel has refused.
