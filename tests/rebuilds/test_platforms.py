"""Rebuilds on a fleet of unlike processors.

An "older" node hides every optional feature from NumPy. Whether that changes `np.exp` depends on this
machine, so a value also carries the features that its NumPy had. It then differs on any processor.
"""

import os
import subprocess
import sys

import numpy as np
import pytest
from numpy._core import _multiarray_umath as umath

import tenure
from support.tasks import digest, digest_of, get
from support.trace import eventually, this_node
from tenure._api import platform as _platform
from tenure.exceptions import NondeterministicTaskError

HIDDEN = [name for name in umath.__cpu_dispatch__ if umath.__cpu_features__[name]]
OLDER = f"NPY_DISABLE_CPU_FEATURES={' '.join(HIDDEN)}"
__tenure_local__ = ["HIDDEN", "OLDER"]  # They describe the processor of whichever process imports this.
pytestmark = pytest.mark.skipif(not HIDDEN, reason="NumPy uses no optional feature of this processor")


@tenure.remote
def growth(trace, seed, before=(0, None)):
    trace.note("growth")
    features = sorted(name for name, is_on in np._core._multiarray_umath.__cpu_features__.items() if is_on)
    return np.exp(np.random.default_rng(seed).normal(size=20_000) + before[0] / 100), features


@tenure.remote(num_cpus=0)
def fingerprint(value):
    return digest(value[0].tobytes() + repr(value[1]).encode())


def start(cluster, *settings, count=1, cpus=1):
    return cluster.start(count, cpus, prefix=["env", *settings])


def hand_out(handles, node) -> list:
    """Reads the values on the node that made them, so that a rebuild must match and no other copy exists."""
    return get([fingerprint.options(**node.pin).remote(handle) for handle in handles])


def fingerprints(handles) -> list:
    return [digest(array.tobytes() + repr(features).encode()) for array, features in get(handles)]


def nodes_that_ran(trace, skip: int) -> set[str]:
    return {note.node for note in trace.notes("growth")[skip:]}


@pytest.mark.parametrize(("made_with", "others_with"), [([], [OLDER]), ([OLDER], [])], ids=["newer", "older"])
def test_chains_are_rebuilt_on_the_one_node_of_their_kind(cluster, trace, made_with, others_with):
    (maker,) = start(cluster, *made_with)
    ends = [growth.remote(trace, seed) for seed in range(20)]
    for step in range(4):
        ends = [growth.remote(trace, step, end) for end in ends]
    expected = hand_out(ends, maker)
    start(cluster, *others_with, count=3, cpus=2)
    (alike,) = start(cluster, *made_with)
    maker.kill()
    assert fingerprints(ends) == expected
    assert nodes_that_ran(trace, skip=100) == {alike.name}


def test_each_ancestor_is_rebuilt_on_its_own_kind(cluster, trace):
    def start_offering(names, *settings):
        return cluster.start(1, resources=dict.fromkeys(names, 10), prefix=["env", *settings])[0]

    makers = [start_offering(["even"]), start_offering(["odd"], OLDER)]
    end = growth.options(resources={"odd": 1}).remote(trace, 0)
    for step in range(6):
        end = growth.options(resources={["even", "odd"][step % 2]: 1}).remote(trace, step, end)
    expected = hand_out([end], makers[1])
    newer, older = start_offering(["even", "odd"]), start_offering(["even", "odd"], OLDER)
    for maker in makers:
        maker.kill()
    cluster.wait_for_nodes()
    assert fingerprints([end]) == expected
    assert [note.node for note in trace.notes("growth")[7:]] == [older.name, newer.name] * 3 + [older.name]


@pytest.mark.parametrize("is_mixed_at_first", [True, False], ids=["mixed from the start", "mixed later"])
def test_a_task_that_reads_its_children_gives_the_same_value(cluster, trace, is_mixed_at_first):
    @tenure.remote
    def parent(seed, depth):
        child = parent if depth else growth.options(scheduling_strategy="SPREAD")
        arguments = (seed, depth - 1) if depth else (trace, seed)
        values = tenure.get([child.remote(*arguments) for _ in range(seed % 2 + 1)])
        return sum(array for array, _ in values), [features for _, features in values]

    makers = start(cluster) + (start(cluster, OLDER) if is_mixed_at_first else [])
    handles = [parent.remote(seed, seed % 3 // 2) for seed in range(12)]
    expected = hand_out(handles, makers[0])
    start(cluster)
    start(cluster, OLDER, count=2)
    for maker in makers:
        maker.kill()
    assert fingerprints(handles) == expected


@pytest.mark.parametrize(
    "setting",
    [
        f"NPY_ENABLE_CPU_FEATURES={' '.join(umath.__cpu_baseline__)}",
        "OPENBLAS_CORETYPE=Nehalem",
        "GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX2,-FMA",
    ],
    ids=lambda setting: setting.split("=")[0],
)
def test_other_variables_that_choose_routines_make_another_kind(cluster, setting):
    name = setting.split("=")[0]
    task = tenure.remote(lambda seed: (np.exp(np.arange(20_000) / seed), os.environ.get(name)))
    (maker,) = start(cluster, setting)
    handles = [task.remote(20_000 + seed) for seed in range(10)]
    expected = hand_out(handles, maker)
    start(cluster, count=2)
    start(cluster, setting)
    maker.kill()
    assert fingerprints(handles) == expected


def test_a_rebuild_waits_for_a_busy_node_of_its_kind(cluster, trace):
    (maker,) = start(cluster)
    handle = growth.remote(trace, 1)
    expected = hand_out([handle], maker)
    (alike,), (older,) = start(cluster), start(cluster, OLDER)
    tenure.remote(trace.stop_at).options(**alike.pin).remote("busy")
    trace.wait_for("busy")
    maker.kill()
    reader = fingerprint.remote(handle)
    eventually(lambda: cluster.total("tasks_rebuilt_total"), "the rebuild to be wanted")
    assert get(tenure.remote(this_node).remote()) == older.name
    trace.open("busy")
    assert get([reader]) == expected
    assert nodes_that_ran(trace, skip=1) == {alike.name}


def test_a_rebuild_outlasts_a_restart_of_the_only_node_of_its_kind(cluster, trace):
    (maker,) = start(cluster)
    handle = growth.remote(trace, 1)
    expected = hand_out([handle], maker)
    (older,) = start(cluster, OLDER)
    maker.kill()
    reader = fingerprint.remote(handle)
    assert trace.wait_for("growth", times=2).node == older.name
    maker.start()
    assert get([reader]) == expected


def test_with_no_node_of_its_kind_the_error_names_the_difference(cluster, trace):
    (maker,) = start(cluster)
    handle = growth.remote(trace, 1)
    hand_out([handle], maker)
    start(cluster, OLDER)
    maker.kill()
    difference = f"NPY_DISABLE_CPU_FEATURES was absent and is {','.join(HIDDEN)}"
    for reader in (handle, digest_of.remote(handle)):
        with pytest.raises(NondeterministicTaskError, match=f"growth.*made the value: {difference}\\. "):
            get(reader)


def test_a_kind_that_differs_in_nothing_that_matters_will_do(cluster, trace):
    (maker,) = start(cluster)
    handles = [growth.remote(trace, seed) for seed in range(10)]
    expected = hand_out(handles, maker)
    start(cluster, OLDER, count=2)
    start(cluster, "MKL_CBWR=AUTO")
    maker.kill()
    assert fingerprints(handles) == expected


def test_a_jobs_own_variables_can_make_unlike_nodes_agree(cluster, trace):
    maker = cluster.add_node()
    tenure.init(cluster.address, runtime_env={"env_vars": dict([OLDER.split("=")])})
    handle = growth.remote(trace, 1)
    expected = hand_out([handle], maker)
    cluster.add_node(prefix=["env", OLDER])
    maker.kill()
    assert fingerprints([handle]) == expected


def test_the_description_agrees_with_numpy():
    traits = dict(word.split("=", 1) for word in _platform.describe().split())
    levels = [level for level in _platform._CPU_LEVELS if umath.__cpu_features__.get(level)]
    assert traits["numpy"] == np.__version__
    assert traits["cpu"] == levels[0] or "NPY_DISABLE_CPU_FEATURES" in os.environ


def test_another_version_of_a_library_is_another_platform(cluster, tmp_path):
    (tmp_path / "scipy-0.1.dist-info").mkdir()
    start(cluster, count=2)
    start(cluster, f"PYTHONPATH={tmp_path}")
    platforms = sorted(member["platform"] for member in cluster.members() if member["cpus"])
    assert [" scipy=0.1" in platform for platform in platforms].count(True) == 1
    assert len(set(platforms)) == 2


def test_describing_a_platform_does_not_load_numpy():
    script = "import sys, tenure._api.platform as it; it.describe(); sys.exit('numpy' in sys.modules)"
    subprocess.run([sys.executable, "-c", script], check=True)


def test_another_version_of_any_package_is_another_platform(cluster, tmp_path):
    (tmp_path / "pricers-0.1.dist-info").mkdir()
    start(cluster)
    start(cluster, f"PYTHONPATH={tmp_path}")
    assert len({member["platform"] for member in cluster.members() if member["cpus"]}) == 2
