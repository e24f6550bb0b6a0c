"""A logger that one process keeps silent is silent in a task."""

import pytest

SILENCERS = {
    "not_propagated": ("logging.basicConfig()", "log.propagate = False"),
    "null_root": ("logging.root.addHandler(logging.NullHandler())", ""),
    "control": ("", "log.propagate = False"),
}


@pytest.mark.parametrize("case", SILENCERS)
def test_a_task_prints_nothing_of_a_silenced_logger(script, tmp_path, case):
    in_script, in_module = SILENCERS[case]
    (tmp_path / "feed.py").write_text(
        f"import logging, sys\nlog = logging.getLogger('feed')\nlog.addHandler(logging.NullHandler())\n{in_module}\n"
        "def fetch():\n    log.warning('the raw request')\n    print('fetched', file=sys.stderr)\n"
    )
    program = script(f"""
        import logging, tenure, feed
        {in_script}
        feed.fetch()
        tenure.init(num_cpus=1)
        tenure.get(tenure.remote(feed.fetch).remote())
    """)
    program.succeed()
    assert "the raw request" not in program.output
