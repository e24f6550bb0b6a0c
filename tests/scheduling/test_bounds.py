"""The cases of `acceptance/bounds.py`, in miniature.

Each asserts its own answers. Of their figures, only those that do not depend on speed are checked here.
"""

import gc

import pytest
from loads import CASES, Options
from loads.confines import CannotConfine

from support.clusters import own_loopback

pytestmark = pytest.mark.usefixtures("only_own_module_checked")


def run(name: str, scale: float = 0.02) -> dict[str, float]:
    gc.collect()  # The gauges count every store in this process, and garbage may hold an earlier test's.
    return CASES[name].run(Options(scale=scale, host=own_loopback()))


def test_small_results_stay_on_the_nodes_until_their_last_borrower_lets_go():
    assert run("handles", 0.01)["share_on_nodes"] == 1


def test_a_long_history_is_cut_and_its_results_outlive_every_node():
    figures = run("night")
    assert figures["late_tasks_rebuilt"] < figures["tasks"] / 2
    assert figures["driver_disk_mib"] > 0
    assert figures["driver_disk_mib_left"] == 0


def test_a_storm_of_readers_runs_each_lost_call_once_and_spills_nothing():
    assert run("storm", 0.03)["spilled_mib"] == 0


def test_a_deep_chain_is_rebuilt():
    assert run("deep", 0.2)["links_run_again"] > 0


def test_crashing_borrowers_and_nodes_leak_nothing():
    figures = run("soak", 0.005)
    assert figures["borrowers_killed"] > 0
    assert figures["nodes_killed"] > 0
    assert figures["spilled_mib"] == 0


def test_a_flood_of_tasks_runs_chain_by_chain():
    assert run("flood", 0.15)["spilled_mib"] == 0


def test_four_times_the_store_is_spilled_to_few_files_and_restored():
    run("spill")


def test_one_job_cannot_take_the_store_from_another():
    figures = run("hog")
    assert (figures["old_share_in_memory"], figures["new_share_in_memory"]) == (1, 1)


def test_mixed_sizes_never_spill_while_there_is_room_and_their_memory_goes_back():
    figures = run("fragments", 0.05)
    assert figures["spilled_mib"] == 0
    assert figures["shared_mib_left"] <= 1


@pytest.mark.privileged
def test_a_full_disk_names_the_largest_holder():
    assert run("full_disk")["names_largest_holder"]


@pytest.mark.privileged
def test_a_task_that_eats_a_real_memory_limit_is_retried_and_then_reported():
    try:
        run("glutton")
    except CannotConfine as reason:
        pytest.skip(str(reason))


@pytest.mark.privileged
def test_inputs_that_exceed_the_store_run_or_fail_clearly():
    run("wide")


def test_blocked_tasks_finish_with_a_bounded_number_of_processes():
    assert run("blocked", 0.1)["peak_workers_per_node"] <= CASES["blocked"].at_most["peak_workers_per_node"]
