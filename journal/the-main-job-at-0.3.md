# The main job of 0.3.0 on real machines

## The questions

1. What share of its limit does the main job reach on about 1,000 real cores, with 20 ms steps and a twentieth of the machines lost? That goal has never been run.
2. What does it reach on 192 cores with 2 ms steps? [The last figure](where-the-time-goes-with-stretches.md) is one run, on hosts that took 44% of the driver's machine.
3. Do [the links' threads](owner-threads.md) gain anything there? If they do not, they go.

One machine cannot tell, since 32 cores do not keep the owner busy. The goals name the sizes, so the cluster starts with 24 machines of 8 cores and one for the driver, and grows to 125 only if those runs work.
Nothing here needs 2,000 cores. The expected answers are computed beforehand on one machine, so that the cluster does not wait for them.
