# Four thousand nodes on real machines

**The question.** Do 4,000 node processes in three sites, 80 ms apart, give 1,000 jobs their right answers with no false verdict, while machines are destroyed and cut off at peak load
and a submitted job loses its driver's machine? What share of the limit do they reach, how long do a small job's calls wait, and what CPU do the head and the drivers take?

One machine cannot tell. It has no cores for that many nodes under load, and no machine to lose. The [roster's tree](ten-thousand-nodes.md) and [sites](sites.md) have run at this size only in the simulator.
The plan is 48 machines of 8 cores with 84 nodes each, six for the drivers, one for the head and the storage, and two small ones for the submitted job's driver.
