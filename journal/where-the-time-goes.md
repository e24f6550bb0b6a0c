# Where the main job's time goes

## The question

At the fleet's size, 2,000 nodes with a core each, how long does the main job take beside its limit, and what do the machines do meanwhile?
One machine cannot tell: 32 cores do not saturate the owner, and no run of one job has had more than 192 real cores.
The smallest cluster that gives each node a core has 250 machines of 8. It starts with 24, which gives a point to compare with earlier runs, and then grows.
