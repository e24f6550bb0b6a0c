# oncall-17: A head that started before its mount lost jobs' lines

A tester of the operator's tools found it at e592424b. Its kind is "lost data" (model-labelled).

**How it showed.** The head saved logs under the mount point, where the mount later hid them.

**The cause.** A new head knew nothing of the folder that its predecessor had used.

**The fix.** The history passes [the check of mounts](oncall-1-submitted-under-a-mount.md), and the services start after `remote-fs.target`.

**The test.** Run `pytest tests -k starts_before_its_mount`.
