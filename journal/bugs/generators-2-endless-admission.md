# generators-2: a node's core never returns from admitting a value

**Found by** the simulator, in one of the first 3,000 seeds with `--generators`, on 45089798 with the generators and the fix for generators-1. The seed is not known, and real processes were not tried.

**How it showed.** One thread ran on for minutes. Four samples of its stack were all inside `Room::admit`, and breakpoints showed no new call of that, or of the node's poll.

**Likely cause,** from reading. One applicant awaits mirrors and has not been sent back. Another has been sent back and awaits none. Each moves the other to the front of the line, for ever. The first of those branches came with 4ebd7165, so this would be a regression.

**Fix.** 26eecb5a mended that loop, which seed 37 with `--small-drivers` had shown too ([known-4](known-4-put-with-no-mirror.md)). The first 3,000 seeds with `--generators` have since all ended. The seed that spun is not known, so it is not proved that the loop was the same.

## generators-3

Six of those seeds failed. Seed 530 was known. Seeds 678 and 2792 break `NoFalseDeath`, 2236 and 2601 break `NoStarvation`, and 2025 breaks `Reclaimed`. None has been traced, and none gave a wrong value.
