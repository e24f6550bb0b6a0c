# preload-1: a checkout's module was not preloaded if Python saved its bytecode

## How it showed

Two tests of preloading failed in one full run of CI, in a fresh clone, and passed when they were run again by themselves.
They fail every time if `PYTHONDONTWRITEBYTECODE` is not set, which is the usual state of a user's machine. That the failed run lacked the variable is inferred: these two cases fail without it, and their two neighbours pass.

## Cause

The fork server records each path that is looked at during an import, and uses the module only while none has changed.
It also recorded what tenure's own guards looked at, which was the module's folder and its bytecode file. Python then wrote that file, so the module was stale from the start.
Modules in `site-packages` were spared, since those guards do not watch them.

## Fix

One rule now says whether a call is part of the import, for paths as for the directory and the arguments: the runtime's own calls are not.
A worker that declines the preloaded modules writes its reason to the node's log.

## Tests

`a_checkouts_module_is_preloaded_though_python_saves_its_bytecode` and `the_nodes_log_says_why_a_worker_does_not_use_the_preloaded_modules`.

## Cost

None was measured.
