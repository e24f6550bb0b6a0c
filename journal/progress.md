# Progress

[The previous page](progress-of-the-speed-work.md) has the state at 17f5ee15.
