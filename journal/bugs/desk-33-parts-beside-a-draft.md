# desk-33: A merge that lists its draft's folder publishes an empty file

Found by a tester of the clients and connectors. Its kind is wrong answer (model-labelled). The release was right.

**How it showed.** A task merges the parts that it finds with `draft.parent.glob("part*.csv")`. It published an empty file, with no error, though `draft.parent / "part1.csv"` leads to a part. In the release the draft was beside them.

**Promise.** `docs/api.md` now says that the draft is in a hidden folder, so this is a cost of that move. A program that was right gives a wrong file.

**Cause.** `_DraftPath` in `_api/drafts.py` leads to the output's neighbours only through `with_name` and `/`.

**Fix.** `glob`, `rglob` and `iterdir` of the draft's parent also give the files beside the output. A listing that takes the folder as a string, such as `os.listdir`, still misses them. Making `parent` the output's own folder was rejected, since a command that is run there with the draft's name would write the output in place.

**Test.** `test_a_merge_finds_the_parts_beside_its_output`.
