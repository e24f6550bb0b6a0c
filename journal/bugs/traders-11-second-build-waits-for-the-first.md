# traders-11: A second build waits for the first one's lock

A tester of the clients and connectors found it at 0b8efb89. 0.2.0 is right. Its kind is "hang" (model-labelled).

**How it showed.** A builder locked a file of its own process, and kept the script's `CONFIG`. The first function's tasks returned, and the job was still waiting for the second's after 50 s. A builder that makes a folder for its process raises `FileExistsError` instead. The test asks for the lock without waiting.

**The cause,** from reading. That of [traders-1](traders-1-second-build-empties-a-file.md). The first object stays in the cache while the second is built.

**The fix.** A builder that leaves a file open for writing runs only once in a process. One that only makes a folder, or locks a file that it has opened for reading, is among what traders-1 leaves.

**The test.** Run `pytest tests -k a_second_build_spoils_nothing_of_the_first`.
