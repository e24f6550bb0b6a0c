# W50: watching modules harmed programs that use no pool

## How it showed

After `import tenure`:
- A module with a key in its globals that is no string could not be imported.
- An array, a handle or an open file that a module had let go of stayed alive, until the next import or for good.
- Importing 200 plugins compared every module's globals 200 times.
- A module's `warnings.warn(..., stacklevel=2)` named tenure and not the importer.

## Cause

W5b's hook kept the values that it compared, compared all modules before each import, and let its own errors out.

## Fix

The record has a checksum and an `id` for each variable (`_summaries.py`), and copies only of small data that the program has changed.
Around an import it looks only at the modules that the new one imports, and at 256 KiB of those that they import, and not inside
their large values. A change that it misses there is still sent, but as if it came after that import. No error in it reaches the import.

## Tests

The last five of `tests/test_changed_modules.py`.

## Cost

Each global of a local module is read once when its import ends, up to 64 MiB of it, and again at a pool's first call. Measured with copies of libraries as local
modules, on a loaded machine: Dask and Jedi imported in 0.9 s and not 0.7 s. The 250 lexers of Pygments, imported one by one, took 2.1 s and not 0.4 s.

## Review

It held with threads that import at once, pytest and `%autoreload`. It broke in the ways of W90.
