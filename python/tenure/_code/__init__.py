"""How a job's code reaches its workers.

| Module | Runs in | Subject |
|---|---|---|
| `parcels` | both | Files, packed and named by their content |
| `local` | the driver | Which modules are the user's own, and which files they have |
| `sender` | the driver | Freezes those modules, and offers them to the job's workers |
| `cache` | a worker | Parcels on the node's disk, each fetched once |
| `importer` | a worker | Imports a module from its parcel |

**A job has one version of each module.** The driver packs it once, and never looks at its files again.
"""
