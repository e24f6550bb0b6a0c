# secret-1: an encoded copy of the secret travels with a folder (open)

**Found by** the developer who fixed operator-17, as what that fix leaves.

**How it showed.** A `working_dir` with `token.gz` is sent, and a submitted folder with one is stored.

**Cause.** The search is for the secret's own bytes.

**Why no fix closes it.** Any file may be an encoding of the secret, by a key or a program that is elsewhere, so no search can tell. Unpacking some formats would only lengthen a list. What limits the harm does not depend on the search: a folder travels only over encrypted links, to members that have the secret already, and is stored where only its owner and a chosen group can read it. A bucket's own policy decides who reads that.

**Test.** `test_a_compressed_copy_of_the_secret_does_not_travel_in_a_folder` is expected to fail.
