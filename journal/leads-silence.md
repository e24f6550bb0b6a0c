# Leads on failure detection

| Lead | What came of it |
|---|---|
| The head's vouching has no bound. | Fixed: [T11](bugs/T11-vouching-for-ever.md). |
| `restart_clocks` does not clear `Grace::Running`. | Fixed: [T10](bugs/T10-old-report-of-a-silent-driver.md). |
| `audit_jobs.py` ran finished tasks again: `blocks` 990106 and 8846125, `stalls` 8846130, `everything` 990105. | Ten of the twelve repeats in 8846125 and 8846130 came of muted drivers, which is [P2](bugs/P2-muted-drivers.md). After its fix and those before it, none of the four reports a repeat. A seed fixes the faults, but not their timing. |
| `everything` 990105, played twice after that fix. | One run had no finding. In the other, on a machine that was also compiling, a job finished no task for 10.2 s, where the judge allows 10. The head was cut off, and seven nodes of eight were dead, cut off or unable to rejoin for part of that time. Other jobs kept the last one busy. It was not traced further. |
| `check.py --theme stalls --seed 27012` repeated 53 finished tasks. | Two were left after P2's fix. They are [T14](bugs/T14-download-broken-by-a-cut.md). After that fix, `stalls` and `absences` on this seed broke no promise. |
| `everything` 990105, played once more. | No standstill. A hung task ran again after 31 s, where the judge allows 30, which is the cost of [W1](bugs/W1-racing-backups.md). The standstill did not recur, so it has no test. The one node that was left had been busy with other jobs, which may be all that happened. |
| `check.py --theme absences --seed 27013` repeated 29 finished tasks. | Two are left after P2 and T14. Each returned a handle of a silent lender's, so its result could not be ready until that lender had listed its holder. Its own driver had its verdict first. That is no bug: the task had not finished, and a verdict ends a job's unfinished attempts. |
| `check.py` broke C4 and C30, 7 to 15 times a run: a worker made "no right read after the fault had healed". | The check's load was wrong. A worker now gets its driver's module globals, and found its own second read in the driver's set of planned ones, so it never made it. Each entry now names its process. The judge is unchanged, and finds no such case. |
