# What the redesigns cost in speed

b2aa64cc and 8b50eeaf ran in turn, three times each and with no warm-up, on a 32-core AMD EPYC virtual machine that ran nothing else.
Both were built with 16 code units. Every answer was checked. Each cell has the median and the range, which with three runs is every run.

| Figure | b2aa64cc | 8b50eeaf | Verdict |
|---|---|---|---|
| The main job: seconds | 21.3 (19.4 to 22.1) | 21.2 (19.9 to 21.6) | The ranges overlap. |
| The main job: million tasks an hour | 30.1 (29.0 to 33.2) | 30.3 (29.7 to 32.3) | The ranges overlap. |
| Empty tasks a second | 90,100 (81,300 to 114,000) | 62,500 (59,200 to 68,700) | **31% fewer** |
| A lone call, median: µs | 157 (153 to 187) | 162 (161 to 207) | The ranges overlap. |
| A lone call, slowest 1%: µs | 400 (373 to 572) | 446 (446 to 563) | The ranges overlap. |
| Pipelined actor calls a second | 46,300 (44,600 to 47,500) | 56,600 (52,900 to 56,900) | 22% more |
| A trivial item of a batch: µs | 0.17 (0.16 to 0.19) | 0.44 (0.31 to 0.46) | **2.6 times as long** |

The first five rows are from `python acceptance/bench.py nightly tasks latency --seed 86`. The last two are from one driver with
`num_cpus=8` and no cluster, after a short first use of each: 100,000 calls of one actor's method that returns its argument, and a
`map` of the identity over `range(2_000_000)`, each timed until `get` had returned all values.

Which change costs what was not measured, and neither was the main job against 113c2480.
