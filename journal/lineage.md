# Lineage: cut it, or put recipes on disk

**The problem.** A recipe takes about 330 bytes of its owner's memory, and lives while any held result descends
from it. A night of 320 million tasks would need 100 GB, which is 800 times an owner's budget of 128 MiB. No
recipe that is needed may be dropped.

## The options

- **Cut.** Fetch a held value to the owner's disk, and its history goes. The further over budget, the larger a
  value is taken. This was the first design.
- **Page.** Serialise cold recipes to a file, 1,024 numbers at a time, and read them back whenever one is touched.
  It never moves a value. It was built with blocking reads and no checksums, which flatters it.
- **Cut or pack** (kept, `owner/lineage.rs` and `owner/packs.rs`). Cut if the value is no larger than its history.
  Otherwise serialise the history that is that result's alone, and keep that like a value. It was built once the
  first two had each lost badly somewhere.

Paging, the switches and `acceptance/rivals.py`, which ran the comparison, are in commit 8398921.

## The numbers

Each run builds a lineage on 2 nodes of 4 CPUs, kills both, starts others, and reads early results and then the
total. Every answer was right. The budget is shrunk with the job, but the length at which a new result is cut at
once is kept from falling below 128 KiB. The figures are the driver's, as ranges of three runs. The machine was
shared, at a load of about 60, so trust the bytes and counts more than the times.

**A running total** of 1 KiB over 320,000 tasks, as in `bounds.py night`, with a budget of 4 MB:

| | Cut | Page | Cut or pack |
|---|---|---|---|
| Peak memory, MiB | 40–44 | 43–51 | 40–42 |
| ...once the total has been read | 40–44 | 155–174 | 40–42 |
| Disk, MiB | under 0.3 | 10.6 | under 0.2 |
| Fetched, MiB | 1.4–2.3 | 0 | 1.4–2.6 |
| Early results, ms | 1–6 | 340–430 | 3–6 |
| The total, s | 0–0.11 | 8–19 | 0–0.10 |
| Tasks run again | 0–2,800 | 320,200 | 0–1,600 |

**5,120 held finals** of the nightly job's sizes and chain lengths, over 135,000 tasks. Each cell has the history
at 11 times the budget, and then at about 850 times, like the whole night:

| | Cut | Page | Cut or pack |
|---|---|---|---|
| Peak memory, MiB | 66–69; 68–70 | 66; 62–63 | 66–68; 63–65 |
| ...once all have been read | the same | 110–113; 109–112 | 68–69; 65–66 |
| Disk, MiB | 16–28; **374–406** | 3.8; 4.1 | 11–12; 12 |
| Fetched, MiB | 16–28; **1,024–1,343** | 0; 0 | 10; 10–11 |
| 16 early finals, ms | 11–32; 13–52 | 28–48; 12–52 | 16–25; 9–46 |
| All the finals, s | 2.4–4.6; 0.6–1.9 | 6–13; 5–6 | 3.1–4.8; 2.4–4.6 |
| Tasks run again | 9,000–16,000; under 400 | 135,500 | 29,000–37,000; 28,500 |

In every run the disk was back under 1 MiB within 5 s of dropping the handles.

## Wrong guesses

- **That cutting stays cheap, because it takes small values first.** It does at 11 times the budget. At 850 times
  it must take nearly every final. It also fetched states that were only passing through, which the tiny budget
  exaggerates.
- **That packs alone would stop that.** The first version still fetched 320 MiB: whatever could not be packed at
  that moment, being too short or still in use, fell through to a cut. Now a large value is cut only if its history
  is shared with other results, as in a stencil, where nothing else can free it.

## The choice

Paging writes least, but it bounds nothing on the way back: losing a running total replays the whole night, with
every recipe in memory again. Cutting bounds that, but makes the driver's disk a copy of every result. The mix is
near the better of the two on both loads. Unlike paging, it also frees a history without reading it.

Scaled up, and not measured, 320 million tasks that end in held finals would put about 1 TB on the driver's disk
with cuts, 10 GB with paging, and 30 GB with the mix. Under a running total the mix keeps next to nothing. Each
held result costs memory besides, whichever is chosen.

**Its price.** A pack has one copy. If the disk damages it, and the value is lost too, the read fails with
`ObjectLostError`.
