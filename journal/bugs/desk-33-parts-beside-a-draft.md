# desk-33: A merge that lists its draft's folder publishes an empty file

Found by a tester of the clients and connectors. Its kind is wrong answer (model-labelled). The release was right.

**How it showed.** A task merges the parts that it finds with `draft.parent.glob("part*.csv")`. It published an empty file, with no error, though `draft.parent / "part1.csv"` leads to a part. In the release the draft was beside them.

**Promise.** `docs/api.md` now says that the draft is in a hidden folder, so this is a cost of that move. A program that was right gives a wrong file.

**Cause.** `_DraftPath` in `_api/drafts.py` leads to the output's neighbours only through `with_name` and `/`.

**Fix.** `glob`, `rglob` and `iterdir` of the draft's parent also give the files beside the output. So does a pattern such as `draft.parent / "part*"`, whoever expands it. Any other listing by Python raises `RuntimeError`, if there are files to miss. A walk that comes down from the output's folder does not. Making `parent` the output's own folder was rejected, since a command that is run there with the draft's name would write the output in place.

**What is left.** A command that lists the whole folder still misses them. Three designs were rejected by reasoning, which does not show that none exists:

- A draft in the output's own folder, with its suffix, is counted by readers of `*.csv` ([attempts-4](attempts-4-draft-is-counted.md)), and has the wrong name and the wrong readers ([attempts-24](attempts-24-name-in-an-archive.md), [attempts-7](attempts-7-readable-draft.md)).
- Links to the neighbours would be archived as links by `tar`, and counted twice by a recursive search.
- To refuse every command that lists the folder would refuse writers that only look for their side files.

**Test.** `tests/attempts/test_listing_a_drafts_folder.py`.
