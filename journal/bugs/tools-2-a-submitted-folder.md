# tools-2, tools-4, tools-5, tools-15, tools-16 and tools-23: a submitted folder had too much, or kept too little

## How it showed

A tester of the operator's tools found these. Ignored files and earlier runs were sent. A report beside the folder, a file replaced by one of its size and time, and a run at a relative address were lost. Many arguments got no answer.

## Cause

Packing added folders with all their contents, and knew only the job's own run. Only the folder itself was saved, by size and time. The arguments went in one request.

## Fix

Packing adds only what was listed, without any run's own files. Two folders above the script's are saved too, and the time of a file's last change counts. A run in the folder is moved into the job's. The arguments are uploaded with the folder. A file that is written more than two folders above still goes with the node.

## Tests

See `tests/resuming/test_folders_of_submissions.py`.
