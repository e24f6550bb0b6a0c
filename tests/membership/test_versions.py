"""A process with another version of tenure or of Python is turned away, and told why."""

import importlib.metadata
import os
import shutil
import sys
from pathlib import Path

import pytest

import tenure
from support.tasks import get, where

ENTRANCES = {
    "driver": "tenure.init(address={address!r})",
    "node": "sys.argv[1:] = ['node', '--address={address}']; tenure.__main__.main()",
}


def assert_turned_away(cluster, newcomer, *versions):
    assert newcomer.exit_code() != 0
    [node] = cluster.start()
    assert [version for version in versions if version not in newcomer.stderr] == []
    assert len(cluster.members()) == 2
    assert get(where.remote()) == node.name


@pytest.mark.parametrize("entrance", ENTRANCES)
def test_another_python_is_refused(cluster, script, entrance):
    """A machine may have only one Python, so this one claims to be another."""
    newcomer = script(f"""
        import collections, sys, tenure.__main__
        Version = collections.namedtuple("Version", "major minor micro releaselevel serial")
        sys.version_info = Version(3, 99, 0, "final", 0)
        {ENTRANCES[entrance].format(address=cluster.address)}
    """)
    assert_turned_away(cluster, newcomer, "3.99", "{}.{}".format(*sys.version_info))


@pytest.mark.parametrize("entrance", ENTRANCES)
def test_another_tenure_is_refused(cluster, script, tmp_path, entrance):
    """The other release is a copy of this one, with the version in its library overwritten."""
    ours = importlib.metadata.version("tenure")
    theirs = "9" + ours[1:]
    [library] = shutil.copytree(Path(tenure.__file__).parent, tmp_path / "release/tenure").glob("*.so")
    # The compiler may put so short a string into instructions, four bytes at a time.
    library.write_bytes(library.read_bytes().replace(ours[:4].encode(), theirs[:4].encode()))
    newcomer = script(
        f"import sys, tenure.__main__; {ENTRANCES[entrance].format(address=cluster.address)}",
        PYTHONPATH=os.fspath(tmp_path / "release"),
    )
    assert_turned_away(cluster, newcomer, ours, theirs)
