# A whole fleet is replaced under a nested job

## The question

Does a machine that vanishes, with no reset and no acknowledgement, leave every handle that its tasks have handed over readable?
A stopped process cannot show that, since its machine's kernel still answers. Issue 88 asks for one run on real machines.
The smallest cluster that has a wave of each kind is 20 machines of one core, 20 to replace them, and one for the head and the driver.

## The answer

Every answer was right, in one run of 2cf83b4a with `acceptance/replaced_fleet.py job --nodes 20`. Its six rounds had 229 books, and none raised.
The 39 books of the first round were read again at the end, when every node that had made them was gone, and were right too.

The 20 new nodes started about 20 s into the job. Ten of the first nodes then got SIGTERM, and their machines were destroyed 30 s later. The other ten were cut off together at about 58 s, and then destroyed.

| Round begins, in seconds | 0 | 17 | 31 | 42 | 54 | 70 |
|---|---|---|---|---|---|---|
| First nodes that were alive then | 20 | 20 | 10 | 10 | 10 | 0 |
| It took, in seconds | 17.3 | 13.5 | 11.5 | 11.6 | 16.1 | 16.6 |

The fleet had 30 nodes in the middle rounds, so these times do not give the cost of a wave. Tasks sleep, and repeats were not counted. The cluster cost about two core-hours.
