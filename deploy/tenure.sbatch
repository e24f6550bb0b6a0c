#!/usr/bin/env bash
# Runs a driver on a cluster that lasts for one Slurm job, with a node on each of the job's machines:
#
#     sbatch --nodes=8 --exclusive deploy/tenure.sbatch python nightly.py
#
# `tenure` must be on PATH, at the same place on every machine. The job's exit code is the driver's.
# The driver's TMPDIR is removed at the end.
# TENURE_HOST names the first machine's address, if it is not the first that `hostname -I` prints.
#
#SBATCH --job-name=tenure
#SBATCH --ntasks-per-node=1
# The job carries on when a machine fails, unless it is the first, which has the head and the driver.
#SBATCH --no-kill

set -euo pipefail
(($#)) || { echo "give the driver's command, as in: sbatch tenure.sbatch python nightly.py" >&2; exit 2; }

# The job's own secret. It travels in the environment, since other users can see a command line.
TENURE_TOKEN=$(od -An -N32 -tx1 /dev/urandom | tr -d ' \n')
export TENURE_TOKEN

read -r host _ <<<"${TENURE_HOST:-$(hostname -I)}"
coproc HEAD { exec tenure head --host "$host" --port 0; }
head=$HEAD_PID
read -r TENURE_ADDRESS <&"${HEAD[0]}"
export TENURE_ADDRESS

# Machines may differ, so each node reads its own share. Nodes that have yet to join get work when they do.
# Slurm ends a job with SIGTERM, and nodes that were still draining when it lost patience would leave their files.
srun --whole --no-kill --kill-on-bad-exit=0 --wait=0 --export=ALL \
    bash -c 'exec tenure node --cpus "$SLURM_CPUS_ON_NODE" --drain-timeout 0' &
nodes=$!

# A driver that dies of a signal leaves its spill file, so its temporary folder is the job's.
scratch=$(mktemp -d)

# A signal to srun would kill the nodes outright, and leave their spill files too.
stop() {
    while kill -0 "$nodes" 2>/dev/null; do
        scancel --quiet --signal=INT "$SLURM_JOB_ID" || true
        sleep 1
    done
    kill "$head" 2>/dev/null && wait "$head" || true
    rm -rf "$scratch"
}
trap stop EXIT
# The driver gets this signal too, and is waited for.
trap : TERM

TMPDIR=$scratch "$@"
