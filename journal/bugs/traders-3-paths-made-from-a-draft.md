# traders-3: A path that is made from a draft leads into its hidden folder (open)

A tester of the clients and connectors found it at 0b8efb89. 0.2.0 is right. Its kind is "wrong answer" (model-labelled).

**How it showed.** A report's writer began with `path = Path(path)`, and looked for overrides beside that path. It found none, and published the defaults, with no error. A chart's link from `os.path.relpath` was broken, `draft.parent.name` gave a hash for the desk's name, and `latest.txt` for the folder above was never published. The changelog's step covers only new files and listings.

**The cause,** from reading. `_api/drafts.py` has the draft two folders below its output. Only `_DraftPath` leads to the neighbours, and any conversion drops that class.

**The fix.** It is narrowed, and still open. `draft.parent.parent` is now the folder above the output's. The changelog has a step for the rest.

**What is left.** A plain path or a string that is made from the draft still leads into the hidden folder, as does `draft.parents[1]`. [desk-33](desk-33-parts-beside-a-draft.md) says why the draft cannot go back beside its output. A block could raise if it has looked in vain for a name that the output's folder has. That was not built, since `os.stat` raises no audit event, and would have to be replaced for the whole process.

**The test.** Run `pytest --runxfail tests -k a_path_made_from_a_draft_leads_to_the_outputs_folder`.
