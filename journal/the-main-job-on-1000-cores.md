# The main job on 1,000 cores

## The question

Where does the main job's time go on 1,000 real cores, before the work on speed and after it? How much does a silent loss of a twentieth of the machines cost there?
One machine cannot tell, since 32 cores do not keep the owner busy, and no run with stretches has had a core for each of 1,000 nodes.
The smallest cluster for that has 125 machines of 8 cores, one of 8 for the driver, and one of 2 for the head.
