"""Describes what, besides its code and inputs, may decide the last bits of a task's value on this node.

Nodes with equal descriptions are one kind of platform, and a lost result is rebuilt on the kind that made it.

Loading NumPy would double a node's start. So this reads what NumPy, its BLAS and the C library choose their
routines by: the processor's features, and the variables that override those. The head sends the description
to every member, so it is short.
"""

import contextlib
import itertools
import os
import re
from collections.abc import Iterator
from pathlib import Path

from tenure._code.packages import Inventory

# NumPy's names for the levels of vector instructions, newest first, each with the kernel's flag for it.
_CPU_LEVELS = {
    "AVX512_SPR": "avx512_fp16",
    "AVX512_ICL": "avx512_vbmi2",
    "AVX512_CNL": "avx512vbmi",
    "AVX512_CLX": "avx512_vnni",
    "AVX512_SKX": "avx512bw",
    "AVX512F": "avx512f",
    "AVX2": "avx2",
    "FMA3": "fma",
    "AVX": "avx",
    "SSE42": "sse4_2",
    "SVE": "sve",
    "ASIMDFHM": "asimdfhm",
    "ASIMDDP": "asimddp",
    "ASIMDHP": "asimdhp",
    "ASIMD": "asimd",
}
_OVERRIDES = (
    "NPY_DISABLE_CPU_FEATURES", "NPY_ENABLE_CPU_FEATURES", "OPENBLAS_CORETYPE", "MKL_CBWR",
    "MKL_ENABLE_INSTRUCTIONS", "ATEN_CPU_CAPABILITY", "ONEDNN_MAX_CPU_ISA", "NUMBA_CPU_NAME",
    "NUMBA_CPU_FEATURES", "XLA_FLAGS", "GLIBC_TUNABLES", "NUMBA_NUM_THREADS", "NUMEXPR_NUM_THREADS",
    "LOKY_MAX_CPU_COUNT",
)  # fmt: skip
# The order of a parallel sum depends on the number of threads. A worker has one unless these say otherwise.
_THREAD_COUNTS = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "POLARS_MAX_THREADS")
_LIBRARIES = (
    "numpy", "scipy", "pandas", "pyarrow", "polars", "numba", "numexpr", "mkl", "scikit_learn", "torch",
    "jaxlib", "tensorflow", "xgboost", "lightgbm", "quantlib",
)  # fmt: skip


def describe() -> str:
    """Words of the form `name=value`, such as `cpu=AVX2 vendor=GenuineIntel glibc=2.36 numpy=2.4.6`."""
    inventory = Inventory.of_this_process()
    installed = inventory.distributions
    traits = _processor() | _cores() | _c_library() | {"packages": inventory.checksum()[:8]}
    traits |= {name: installed[name].version for name in _LIBRARIES if name in installed}
    traits |= {name: os.environ.get(name, "") for name in _OVERRIDES}
    traits |= {name: os.environ[name] for name in _THREAD_COUNTS if os.environ.get(name, "1") != "1"}
    words = (f"{name}={','.join(value.split())}" for name, value in traits.items() if value.strip())
    return " ".join(words).encode(errors="replace").decode()


def _processor() -> dict[str, str]:
    first_core = ""
    with contextlib.suppress(OSError), open("/proc/cpuinfo") as file:
        first_core = "".join(itertools.takewhile(str.strip, file))
    fields = dict(re.findall(r"^(.*?)\s*: (.*)$", first_core, re.MULTILINE))
    flags = fields.get("flags", fields.get("Features", "")).split()
    return {
        "cpu": next((level for level, flag in _CPU_LEVELS.items() if flag in flags), os.uname().machine),
        "vendor": fields.get("vendor_id", fields.get("CPU implementer", "")),
    }


def _cores() -> dict[str, str]:
    """Libraries divide their work by one or another: those that it may use, all, or its CPU quota."""
    memberships = ""
    with contextlib.suppress(OSError):
        memberships = Path("/proc/self/cgroup").read_text(errors="surrogateescape")
    quotas = sorted(set(_cpu_quotas(Path("/sys/fs/cgroup"), memberships)))
    return {
        "cores": f"{len(os.sched_getaffinity(0))}/{os.cpu_count()}",
        "quota": " ".join(f"{quota:g}" for quota in quotas),
    }


def _cpu_quotas(mount: Path, memberships: str) -> Iterator[float]:
    """In CPUs, for this process's control group and its ancestors. A container mounts only the top one."""
    for controllers, path in re.findall(r"^\d+:(.*?):/(.*)$", memberships, re.MULTILINE):
        for group in (Path(path), *Path(path).parents):
            if not controllers:
                files = [mount / group / "cpu.max"]
            elif "cpu" in controllers.split(","):  # Version 1 of control groups has a file for each number.
                files = [mount / "cpu" / group / f"cpu.cfs_{name}_us" for name in ("quota", "period")]
            else:
                break
            with contextlib.suppress(OSError):
                quota, period = " ".join(file.read_text() for file in files).split()
                if quota not in ("max", "-1"):
                    yield int(quota) / int(period)


def _c_library() -> dict[str, str]:
    with contextlib.suppress(OSError, ValueError):
        return {"glibc": (os.confstr("CS_GNU_LIBC_VERSION") or "").removeprefix("glibc")}
    return {}
