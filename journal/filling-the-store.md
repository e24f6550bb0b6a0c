# Filling the store: read one byte in 64 KiB, then copy

**The problem.** Every process maps the arena for itself, so a page that is warm in the store still faults
once in each worker that writes to it. A plain copy into such pages ran at a third of the speed of a copy
into mapped ones.

**What was measured.** A small C program on a sparse memfd: each process filled 32 MiB of its own, in
pieces of 16 KiB, 256 KiB or 8 MiB. *Cold* pages were new to the file, *warm* ones were in the file but not
mapped in the process, and *mapped* ones had been written by it before. The figures are GB/s for each
process with 8 MiB pieces, as the median of 5 runs, on a 32-core VM that was also compiling. Runs of the
same method differed by up to a half, so only large gaps mean anything.

| Method | 1 process: cold | warm | mapped | 8 processes: cold | warm | mapped |
|---|---|---|---|---|---|---|
| `memcpy` | 1.3 | 2.1 | 6.2 | 0.42 | 1.3 | 3.3 |
| `pwrite` | 1.8 | 2.8 | 3.5 | 0.18 | 0.31 | 0.34 |
| `MADV_POPULATE_READ`, `memcpy` | 1.1 | 3.6 | 5.1 | 0.41 | 2.6 | 3.1 |
| **read a byte in 64 KiB, `memcpy`** | 1.3 | 3.6 | 6.1 | 0.42 | 2.6 | 3.7 |

With 16 KiB pieces and mapped pages, one process made 6.8 with `memcpy`, 3.4 with `MADV_POPULATE_READ`
and 5.5 with the read. In an earlier run `MADV_POPULATE_WRITE` made 2.3 on warm pages, where
`MADV_POPULATE_READ` made 3.1, and `fallocate` first did not help cold ones.

**Wrong guesses.**

- `pwrite` needs no mapping, and is the fastest way into cold pages for one process. But eight processes
  together were no faster than one, presumably because a write holds the file's lock.
- The first version used `MADV_POPULATE_READ`. It is as good on warm pages, but it is a system call and a
  page-table walk even when there is nothing to map, which is the usual case in a long job.
- `MADV_COLLAPSE`, to get huge pages, returned errors here, so it was not pursued.

**The choice.** A read fault on shared memory maps the warm pages in the 64 KiB around it, and maps them
writable, where a write fault maps one. So `Writable::copy_in` reads a byte in each 64 KiB before it copies.
It makes no system call, and was never far from the best method in any column but the first.

Readers just touch their view, and get the same help from the kernel: 3.0 GB/s on warm pages, against 2.7
after `MADV_POPULATE_READ` and 1.3 with `pread`.

Nothing made cold pages cheap for several processes at once: with eight, they cost 9 times what mapped
ones do. Only reusing warm extents avoids that. The spill file is always written with `pwrite`, because
through a mapping a full disk would be a `SIGBUS`.
