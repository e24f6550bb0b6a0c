"""A user's type checker follows a value through its handle."""

import json
import subprocess
import sys

PROGRAM = """
from concurrent.futures import Future
from typing import assert_type

import tenure
from tenure import ObjectRef


@tenure.remote
def price(rate: float) -> float:
    return rate


@tenure.remote(num_cpus=2)
def names() -> list[str]:
    return []


@tenure.remote(max_restarts=1)
class Counter:
    def add(self) -> None: ...


tenure.kill(Counter.options(name="counter").remote())
handle = price.remote(tenure.put(0.05))
assert_type(handle, ObjectRef[float])
assert_type(tenure.get(handle), float)
assert_type(tenure.get([handle, handle], timeout=1), list[float])
assert_type(tenure.get(names.options(max_retries=0).remote()), list[str])
assert_type(tenure.put(b""), ObjectRef[bytes])
assert_type(tenure.wait([handle])[0], list[ObjectRef[float]])
assert_type(next(tenure.as_completed([handle])), ObjectRef[float])
assert_type(handle.future(), Future[float])
assert_type(tenure.Executor().submit(len, "ab"), Future[int])


async def read() -> None:
    assert_type(await handle, float)


tenure.get(handle).upper()  # wrong
price.options(num_cups=1)  # wrong
tenure.serve  # wrong
tenure.kill(handle)  # wrong
"""


def test_pyright_infers_every_type_and_finds_every_mistake(tmp_path):
    (tmp_path / "user.py").write_text(PROGRAM)
    command = [sys.executable, "-m", "pyright", "--outputjson", f"--pythonpath={sys.executable}", "user.py"]
    report = json.loads(subprocess.run(command, cwd=tmp_path, capture_output=True, timeout=150).stdout)
    found = {problem["range"]["start"]["line"] for problem in report["generalDiagnostics"]}
    assert found == {number for number, line in enumerate(PROGRAM.splitlines()) if "# wrong" in line}, report
