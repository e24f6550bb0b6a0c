"""What the tests stand on. Workers import parts of it, so this module imports nothing."""

KIB = 1 << 10
MIB = 1 << 20

OWNER_LOST_LIMIT_S = 10  # promise 4
RECLAIM_LIMIT_S = 30  # promise 3
WARNING_LIMIT_S = 10  # for a task that no node can fit
PATIENCE_S = 60  # where no limit is promised, a wait this long counts as a hang
GLANCE_S = 1  # how long to watch for something that must not happen
