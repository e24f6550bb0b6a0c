# generators-2: a node's core never returns from admitting a value

**Found by** the simulator, in one of the first 3,000 seeds with `--generators`, on 45089798 with the generators and the fix for generators-1. The seed is not known, and real processes were not tried.

**How it showed.** One thread ran on for minutes. Four samples of its stack were all inside `Room::admit`, and breakpoints showed no new call of that, or of the node's poll.

**Likely cause,** from reading. One applicant awaits mirrors and has not been sent back. Another has been sent back and awaits none. Each moves the other to the front of the line, for ever. The first of those branches came with 4ebd7165, so this would be a regression.

**Fix and test.** There was no time for either.
