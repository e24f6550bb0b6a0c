#!/usr/bin/env bash
# Tries deploy/tenure.sbatch and deploy/pools.toml on a real Slurm, with two slurmd on this machine. Run it with `make test-slurm`.
# It needs root and Debian's slurm-wlm. Its network, processes and files are its own, and all end with it.

set -euo pipefail
[[ ${1-} == --isolated ]] || exec unshare --net --uts --mount-proc --pid --kill-child bash "$0" --isolated

script=$(<"$(dirname "$0")/../deploy/tenure.sbatch")
pools=$(<"$(dirname "$0")/../deploy/pools.toml")
mount -t tmpfs tmpfs /run
mkdir -p /run/munge /run/site/{state,tmp}
cd /run/site
export HOME=$PWD TMPDIR=$PWD/tmp SLURM_CONF=$PWD/slurm.conf
hostname localhost
ip link set lo up
ip link add name site type bridge
ip address add 10.0.0.1/24 dev site
ip link set site up

cat >slurm.conf <<END
ClusterName=trial
SlurmctldHost=localhost
StateSaveLocation=$PWD/state
SlurmdSpoolDir=$PWD/spool-%n
SlurmdPidFile=$PWD/%n.pid
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
NodeName=a NodeHostname=localhost Port=7001 CPUs=2
NodeName=b NodeHostname=localhost Port=7002 CPUs=3
PartitionName=all Nodes=ALL Default=YES
END

cat >job.py <<'END'
import pathlib, subprocess, sys, time, tenure

tenure.init()
while tenure.cluster_resources().get("CPU") != 5:
    time.sleep(0.1)
busy = [tenure.remote(num_cpus=0)(subprocess.run).remote(["sleep", "3600"]) for _ in range(5)]
while int(subprocess.getoutput("pgrep --count --full '^sleep 3600'")) < 5:
    time.sleep(0.1)
squares = [tenure.remote(pow).remote(number, 2) for number in range(1000)]
pathlib.Path("ready").touch()
while not pathlib.Path("go").exists():
    time.sleep(0.1)
assert sum(tenure.get([tenure.remote(abs).remote(square) for square in squares])) == 332_833_500
sys.exit(int(sys.argv[1]))
END

fail() { echo "FAILED: $*"; tail -n 20 slurmctld.log job.log; exit 1; }
await() { for _ in $(seq 600); do eval "$1" && return; sleep 0.1; done; fail "waited a minute for: $1"; }
leftovers() { pgrep --list-full --full 'tenure|job.py|sleep 3600' --ignore-ancestors || true; find tmp -mindepth 1 -not -name "tenure-$UID"; }

mungekey --create --keyfile=munge.key
munged --foreground --force --key-file=munge.key --seed-file=munge.seed 2>munged.log &
await '[[ -S /run/munge/munge.socket.2 ]]'
slurmctld -D 2>slurmctld.log &
for node in a b; do slurmd -D -N $node 2>$node.log & done
await '[[ $(sinfo --noheader --format=%D%T 2>&1) == 2idle ]]'

# try NAME STATE EXIT_CODE WHAT_TO_DO
try() {
    rm -f ready go
    job=$(sbatch --parsable --nodes=2 --exclusive --output=job.log <(echo "$script") python job.py "$3")
    await '[[ -e ready ]]'
    SECONDS=0
    eval "$4"
    await '[[ -z $(squeue --noheader) ]]'
    record=$(scontrol show job "$job" --oneliner)
    [[ $record == *"JobState=$2 "*" ExitCode=$3"* ]] || fail "$1: $record"
    [[ -z $(leftovers) ]] || fail "$1 left behind: $(leftovers)"
    echo "$1: $2 after $SECONDS s, with nothing left behind"
}

# As when its machine fails, its files go too.
lose_node() {
    node=$(pgrep --newest --full "tenure node --cpus 3")
    spill=$(find "/proc/$node/fd" -lname "*/tenure.spill" -printf %l -quit)
    kill -KILL "$node"
    rm -r "$(dirname "$spill")"
}

try "A job that succeeds" COMPLETED 0 'touch go'
try "A job that fails" FAILED 3 'touch go'
try "A job that loses a node" COMPLETED 0 'lose_node; touch go'
try "A job that loses its head" COMPLETED 0 'kill -KILL $(pgrep --full "tenure head"); touch go'
try "A job that is cancelled" CANCELLED "" 'scancel $job'
try "A job that runs out of time" TIMEOUT "" 'scontrol update job=$job EndTime=now+1seconds'

# `tenure scale`, with the commands of deploy/pools.toml and machines of one CPU.
sed -e '/^name = "slurm-gpu"/,$d' -e 's/32/1/g; s/ --mem=240G//; s/160GiB/1MiB/; s/^max = 200/max = 4/; s/exit 120/exit 2/' <<<"$pools" | sed '$d' >pools.toml
export TENURE_TOKEN=$(od -An -N32 -tx1 /dev/urandom | tr -d ' \n') TENURE_ADDRESS=10.0.0.1:7411
rm -f job.log
tenure head --host 10.0.0.1 >>job.log 2>&1 &
tenure scale pools.toml --every 1 >>job.log 2>&1 &
python - <<'END' || fail "A job that scales"
import pathlib, time, tenure

@tenure.remote
def meet(number, runs):
    with runs.open("a") as file:
        print(number, file=file)
    while len(runs.read_text().split()) < 4:
        time.sleep(0.1)
    return bytes(1 << 20)

tenure.init()
runs = pathlib.Path("runs").resolve()
results = [meet.remote(number, runs) for number in range(6)]
assert len(tenure.wait(results, num_returns=6, timeout=120, fetch_local=False)[0]) == 6
for _ in range(600):
    if not tenure.cluster_resources():
        break
    time.sleep(0.1)
assert tenure.get(results) == [bytes(1 << 20)] * 6 and len(runs.read_text().split()) == 6
END
await '[[ -z $(squeue --noheader) ]]'
echo "A job that scales: $(grep -c 'a node is dead' job.log) nodes came and went, and no task ran twice"
