# aftermath-8: an output with a second file cannot be written again (open)

**Found by** a tester of the second fixes of attempts. The release does not have it. Its kind is other promise (model-labelled).

**How it showed.** A block of `tenure.output` writes `metadata.json` beside its draft, and runs a second time. It raises `FileExistsError`, and the output keeps its old contents.

**Cause.** Since the fix of aftermath-5, `_move_into_place` in `_api/drafts.py` refuses to replace any existing file with one from beside the draft.

**Proposed fix.** Refuse only a file that the block has opened to append to.

**Test.** `test_an_output_with_a_second_file_can_be_written_again[draft]`.
