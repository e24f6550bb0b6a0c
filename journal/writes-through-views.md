# Writes through read-only views: catch the first one, rather than map each read

**The problem.** `numpy.add.at` ignores an array's read-only flag. A fetched array is a view of a read-only mapping, so
the driver died of `SIGSEGV`. To see how general that is, we tried 15 calls that write in place on a read-only mapping
(NumPy 2.4.6, SciPy 1.17.1). Nine crashed: `add.at`, `negative.at`, `blas.daxpy`, and `lu_factor`, `solve`,
`cholesky`, `eigh`, `qr` and `inv` with `overwrite_a=True`. So patching `ufunc.at` would have fixed two of nine.

**What was measured.** A C program summed a warm range of a memfd in each way. The figures are microseconds, the best
of 40, on a machine that was busy with builds, so only large gaps mean anything.

| Way to read | 4 KiB | 64 KiB | 1 MiB | 8 MiB | 8 MiB, huge pages |
|---|---|---|---|---|---|
| **One shared mapping, as before** | 0.1 | 1.9 | 38 | 224 | 241 |
| Copy | 0.2 | 3.6 | 53 | 632 | 728 |
| A copy-on-write mapping for each read | 6.6 | 12.5 | 114 | 941 | 729 |
| One copy-on-write mapping, checked in `pagemap` after each read | 1.1 | 4.1 | 44 | 395 | 353 |

**The first attempt** (b5a66d4) gave each read its own copy-on-write mapping. It is the simplest, and no two reads
can affect each other. But every read of a large array took three or four times as long, to guard against something that
few programs do, and two reads of one value no longer had one address, which a test requires.

**The choice.** Views share one read-only mapping. A handler for `SIGSEGV` replaces it with a copy-on-write one at the first
write, and lets the write go on. That mapping may now hold private pages, so the process gives each later read a mapping
of its own. Only a process that writes pays. The node's own mapping is a separate one, so the driver's node never serves
or spills a changed page.

**What it leaves.** Arrays that were fetched before the first write share their addresses, so two of the same value both
show the change. A signal handler cannot raise an exception, so it prints a warning. A handler that is installed later, as
by `faulthandler.enable()`, runs first and ends the process as before.
