# aftermath-8: an output with a second file cannot be written again

**Found by** a tester of the second fixes of attempts. The release does not have it. Its kind is other promise (model-labelled).

**How it showed.** A block of `tenure.output` writes `metadata.json` beside its draft, and runs a second time. It raises `FileExistsError`, and the output keeps its old contents.

**Cause.** Since the fix of aftermath-5, `_move_into_place` in `_api/drafts.py` refuses to replace any existing file with one from beside the draft.

**Fix.** A path that is made from the draft by `with_name` or `/` leads to the real file, if that exists. So the block can read it, append to it or replace it. A file that is named in another way may replace one with the same bytes, and otherwise still raises. Refusing only appends was rejected, since a block that reads a file and writes it again would lose rows silently. No cost was measured.

**Test.** `test_an_output_with_a_second_file_can_be_written_again[draft]`.
