"""Shows where the main job's time goes, on any number of machines. Run these from `acceptance/`.

    python -m anatomy.record m1.npz --copies 8 -- tenure node --address HEAD --cpus 1   # on each machine
    python -m anatomy.record d.npz -- python -m anatomy.drive job.json --address HEAD --cpus 2000
    python -m anatomy.report job.json d.npz m*.npz

A recorder writes its file when its commands have ended, or when it gets SIGTERM.
On SIGUSR1 it freezes its commands and all their descendants, writes its file, and waits to be killed.
The machines' clocks must agree.
"""
