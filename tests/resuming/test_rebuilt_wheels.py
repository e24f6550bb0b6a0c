"""A wheel is built again under its old name and version."""

import shutil

from support.scenes.operators import indexes as indexes
from support.scenes.operators import office as office


def test_a_run_does_not_mix_two_builds_of_one_version(office, indexes):
    def launch(names):
        source = f"""
            tenure.init(runtime_env={{"uv": ["lib"]}}, resume="{office.root}/run")
            build = tenure.remote(lambda: __import__("lib").BUILD)
            print(tenure.get([tenure.checkpoint(it, build.remote) for it in os.environ["NAMES"]]))
        """
        return office.run(source, NAMES=names, UV_NO_CACHE="1")

    office.head()
    office.node()
    indexes[0].publish("lib", "BUILD = 1")
    assert [launch(it).succeed() for it in ("a", "ab")] == ["[1]\n", "[1, 1]\n"]
    shutil.rmtree(indexes[0].folder / "lib")
    indexes[0].publish("lib", "BUILD = 2")
    assert (last := launch("abc")).exit_code() == 1 and "locked_package lib" in last.stderr
