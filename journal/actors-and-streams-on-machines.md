# Actors, generators, orphans and sites on real machines

## The question

On one machine no packet is really lost, every node shares one kernel, and no site is far away. So only separate machines can answer this:
**do files, actors, generators, floods of tasks, checkpoints and replay keep their promises when machines are cut off, paused, slowed or lose power, and when a site is lost?**

Eight machines are the fewest for that: the drivers, the head, a witness that no fault touches, and five for nodes in three sites, so that a lost site takes two machines and leaves two sites.
