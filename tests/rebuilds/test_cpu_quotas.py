"""A platform includes the CPU quotas of its control groups, since libraries divide their sums by those."""

import pytest

from tenure._api import platform as _platform

CASES = {
    "none": ("0::/unit", {"unit/cpu.max": "max 100000"}, []),
    "own_group": ("0::/slice/unit", {"slice/unit/cpu.max": "150000 100000"}, [1.5]),
    "ancestor": ("0::/slice/unit", {"slice/unit/cpu.max": "max 100000", "slice/cpu.max": "20000 10000"}, [2]),
    "another_group": ("0::/unit", {"other/cpu.max": "200000 100000"}, []),
    "container": ("0::/docker/a", {"cpu.max": "400000 100000"}, [4]),
    "version_1": (
        "5:cpuset:/\n4:cpu,cpuacct:/pod/app",
        {
            "cpu/pod/app/cpu.cfs_quota_us": "-1",
            "cpu/pod/app/cpu.cfs_period_us": "100000",
            "cpu/pod/cpu.cfs_quota_us": "300000",
            "cpu/pod/cpu.cfs_period_us": "100000",
        },
        [3],
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_a_quota_is_found_in_the_processs_own_group_or_an_ancestor(tmp_path, case):
    memberships, files, expected = CASES[case]
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")
    assert list(_platform._cpu_quotas(tmp_path, f"{memberships}\n")) == expected
