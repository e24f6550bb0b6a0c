# arrival-1: A graph found a marker among the files that it had written

Found by a tester of the fixes to callers' values. Its kind is wrong answer (model-labelled). The release was right.

**How it showed.** A later node of a Dask graph listed the folder that the graph wrote, and got `.tenure-marker-…` too. Reading every file with pandas raised.

**Cause.** `dask_operations.Markers` kept that file in the folder for as long as the graph ran.

**Fix.** The folder's identity is now compared, and a brief file is made only if that differs.

**Test.** `test_a_graph_finds_only_its_own_files_in_the_folder_that_it_writes`.
