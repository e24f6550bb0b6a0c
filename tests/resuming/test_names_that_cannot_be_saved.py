"""One name that cannot be saved holds up no other."""

import pytest

from support.scenes.nights import comes_true, saved

# Saving


@pytest.mark.parametrize("curves", ["CURVES['quick']", pytest.param("QUICK", id="control")])
def test_a_name_that_mentions_an_unfinished_handle_holds_up_no_earlier_name(night, trace, curves):
    night.write(f"""
        init()
        CURVES = {{"quick": (QUICK := square.remote(2)), "slow": tenure.remote(trace.stop_at).remote("gate")}}
        tenure.get(tenure.checkpoint("mentions", lambda: square.remote({curves})))
        tenure.get([tenure.checkpoint(str(it), square.remote, it) for it in range(20)])
        trace.stop_at("end")
        """)
    night.start()
    trace.wait_for("end")
    assert comes_true(lambda: saved(night) >= 20, 15)


@pytest.mark.parametrize("trades", ["warehouse.Rows()", pytest.param("[]", id="control")])
def test_a_value_that_only_the_driver_can_load_holds_up_no_other_name(
    night, cluster, trace, tmp_path, trades
):
    cluster.add_node()
    (tmp_path / "site-packages").mkdir()
    (tmp_path / "site-packages/warehouse.py").write_text("class Rows(list): pass")
    night.write(f"""
        sys.path.append("{tmp_path}/site-packages")
        import warehouse
        init()
        tenure.get(tenure.checkpoint("trades", lambda: tenure.put({trades})))
        tenure.get([tenure.checkpoint(str(it), square.remote, it) for it in range(20)])
        trace.stop_at("end")
        """)
    launch = night.start(TENURE_ADDRESS=cluster.address)
    trace.wait_for("end")
    assert comes_true(lambda: saved(night) >= 20, 20), launch.stderr
