"""A block of `tenure.output` does not silently miss the files beside its output."""

import pytest


@pytest.mark.parametrize("beside", ["draft", "path"])
def test_a_merge_finds_the_parts_beside_its_output(script, tmp_path, beside):
    for number in "12":
        (tmp_path / f"part{number}.csv").write_text(number)
    script(f"""
        import pathlib, tenure

        @tenure.remote
        def merge(path):
            with tenure.output(path) as draft:
                draft.write_text("".join(it.read_text() for it in sorted({beside}.parent.glob("part*.csv"))))

        tenure.init(num_cpus=1)
        tenure.get(merge.remote(pathlib.Path("{tmp_path}/all.csv")))
    """).succeed()
    assert (tmp_path / "all.csv").read_text() == "12"
