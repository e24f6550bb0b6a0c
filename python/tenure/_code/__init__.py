"""How a job's code reaches its workers.

| Module | Runs in | Subject |
|---|---|---|
| `parcels` | both | Files, packed and named by their content |
| `sources` | both | Where a worker gets one module, or why it cannot |
| `folders` | both | Whether a path on a node is the very folder that the driver has there |
| `packages` | both | Installed packages, and the warning that a node has other versions |
| `local` | the driver | Which modules are the user's own, and which files they have |
| `sender` | the driver | Freezes those modules, and offers them to the job's workers |
| `imports` | the driver | What each local file contained when it was imported |
| `reloads` | the driver | Finds the modules of which it runs another version than it sent |
| `loaded_text` | the driver | Whether a module's functions are those of its file |
| `package_data` | the driver | Finds the data that it has changed in a package since sending it |
| `rewrites` | the driver | Hears of those changes from the kernel |
| `pins` | both | What imports learn from the driver, as it was at each call |
| `first_texts` | both | Freezes a module that a worker finds in a folder that a task has added |
| `cache` | a worker | Space for parcels on the node's disk |
| `unpacked` | a worker | One parcel's files there, verified and repaired |
| `guard` | a worker | Keeps those files right while the worker lives |
| `writes` | a worker | Tells a task's own writes from damage |
| `questions` | both | What a worker asks about the driver's files |
| `unsent` | a worker | Refuses to let a task pass over data files that only the driver has |
| `outputs` | both | Which files in a node's own folders the job's tasks have written |
| `opens` | a worker | Which files its native code has opened in an old checkout |
| `commands` | both | The words of a command that Python is about to run |
| `stand_ins` | a worker | Replaces built-in functions that raise no audit event |
| `importer` | a worker | Imports a module from its parcel |

**A call has one version of each module.** The driver packs a package again only if it has reloaded it.
"""
