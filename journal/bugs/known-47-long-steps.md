# known-47: a node answers nobody during one long step (open)

Found by the developer of [the bounded steps](../bounded-steps.md), and by a reviewer of the mend for known-2.

**How it shows.** The handles inside one value are held and released in one step, however many there are. Nothing was built for that.
Also, a node can return while another is still carrying out its verdict. Each peer that announces the return then has all its messages wait, so the two can come to suspect each other.

**What was tried.** The pings and pongs of such a peer now go ahead, which mends that half. An earlier try at this was undone together with a change for [known-60](known-60-two-late-answers.md), because seed 43 of the actors' simulation then failed a call late.
Which of the two was at fault was not found out, and actors' calls have since been redesigned.

**Test.** The simulator's `a_driver_puts_a_list_of_them_all` is expected to panic.
