# Where the main job's time goes, with stretches

## The question

[The first table](where-the-time-goes.md) found the cores idle behind the owner's loop. A stretch of a chain is now one entry and one message.
What bounds the job now, and are issue 87's two goals on real cores met? One machine cannot tell, since 32 cores do not keep the owner busy.
The goals name 192 cores and about 1,000, so the cluster starts with 24 machines of 8 cores, and grows to 125 only if that run works.
The budget allows one more run on 2,000 cores, which is kept for the last commit of the round.
