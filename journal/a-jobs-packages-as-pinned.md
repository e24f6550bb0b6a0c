# A job gets the packages that it pins

Nine bugs had three causes. We resolved a `uv.lock` a second time, we read hashes with two patterns of our own, and nothing checked what a worker would import.

## Hashes

`uv pip compile` ignores hashes. The plan was to have uv enforce the user's own file, and two ways were tried with uv 0.14.1.

| Where a wrong hash stands | `uv pip install -r` | `uv pip compile`, with the file as its earlier output | pip's reader |
|---|---|---|---|
| A pin in an included file | Refused | Carried over | Refused |
| A URL | Refused | Ignored | Refused |
| A range, such as `>=0.1` | Ignored | Ignored | Refused |
| A constraint, for a bare name | Ignored | Ignored | Refused |

0.2.0 refused the range, so either way through uv would have opened a new hole. Installing on the driver also says nothing of the file that a node downloads later.
So pip reads the file, and `hashes.py` takes each file with no listed hash out of the lock. uv on the node then checks what is left.
If the index gives no hash of the listed kind, the driver downloads the file and works it out.

We first let pip follow inclusions too. It and uv disagree on comments that end in a backslash, on spaces in names and on cycles (pinned-8, pinned-9). So `hashes.py` follows them, and pip reads only the lines that have a hash. Such a line that names no package is refused.

pip has no public reader. If its inner one changes, `init` raises, and no hash is ignored. The tests of locks passed with pip 23.2.1 and uv 0.14.1, and with pip 26.3.1 and uv 0.14.0. Of 13 new cases, 8 fail without the fix, and 5 guard what was right before.
`pip-requirements-parser` was not tried. As we know it, it follows no URL and expands no variable.

## Locks and patch releases

A `uv.lock` is exported as it stands. Resolving only for the driver's exact Python would have broken nodes with an earlier patch release: redis needs `async-timeout` only before 3.11.3.
So the driver resolves for its own release and for x.y.0. If both choose the same versions, the lock also has what only earlier releases need. Otherwise it requires the driver's release.

## What a worker imports

After a build, the node looks for each of the lock's packages in the environment. That needs no list of the settings that can go wrong. Our first check was `uv pip install --check` with no settings, which refused a package that had been built with some (pinned-10).
`precedence.py` then puts the environment ahead of any folder that has one of its modules, and `package_finder.py` goes before the node's import hooks.
The job's own modules still win, as a script's folder does in one process. A hook from a `sitecustomize` still wins in a task's subprocess, since that runs after every `.pth` file.

## Cost

Locking seven requirements and their dependencies was timed four times on a busy machine. A requirements file took 2.1 to 2.8 s, and 0.4 to 0.7 s in 0.2.0. A `uv.lock` took 0.1 to 0.3 s, and 0.5 to 0.7 s.
