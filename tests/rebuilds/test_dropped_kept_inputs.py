"""A kept input that was dropped stays safe while a held result needs it."""

import time

import tenure
from support import MIB
from support.scenes.small_fleets import Fleet, assert_unchanged, checksums, draw


def two_plain_results_of_each(inputs: list) -> list:
    shift = tenure.remote(lambda value, by: value[by:] + value[:by])
    return [shift.remote(ref, by) for ref in inputs for by in (1, 2)]


# scale-3


def lose_one_node_after_dropping_more_than_the_drivers_disk(drops: bool):
    fleet = Fleet(3, nodes_each=1, driver_disk_mib=200, store_mib=256)
    inputs = [draw(8 * MIB) for _ in range(100)]
    results = two_plain_results_of_each(inputs)
    before = checksums(results)
    if drops:
        inputs.clear()
    time.sleep(25)
    fleet.kill(0)
    assert_unchanged(results, before)


def test_plain_results_outlive_one_node_though_their_dropped_inputs_exceed_the_drivers_disk(sandboxed):
    sandboxed(lose_one_node_after_dropping_more_than_the_drivers_disk, True)


def test_control_plain_results_outlive_one_node_though_their_held_inputs_exceed_the_drivers_disk(sandboxed):
    sandboxed(lose_one_node_after_dropping_more_than_the_drivers_disk, False)


# scale-4


def lose_a_node_after_dropping_kept_inputs(drops: bool, how: str):
    fleet = Fleet(3, nodes_each=1, driver_disk_mib=64)  # The inputs take 288 MiB.
    inputs = [draw(8 * MIB) for _ in range(36)]
    results = two_plain_results_of_each(inputs)
    before = checksums(results)
    if drops:
        inputs.clear()
    time.sleep(1)
    for machine in (0, 1):
        if how == "drain":
            fleet.drain_and_restart(machine)
        else:
            fleet.kill(machine)
            fleet.restart(machine)
            time.sleep(20 * (1 - machine))
    if how == "drain":
        fleet.kill(2)
    assert_unchanged(results, before)


def test_results_of_dropped_kept_inputs_outlive_one_node_after_a_rolling_restart(sandboxed):
    sandboxed(lose_a_node_after_dropping_kept_inputs, True, "drain")


def test_control_results_of_held_kept_inputs_outlive_one_node_after_a_rolling_restart(sandboxed):
    sandboxed(lose_a_node_after_dropping_kept_inputs, False, "drain")


def test_results_of_dropped_kept_inputs_outlive_two_deaths_that_are_20_s_apart(sandboxed):
    sandboxed(lose_a_node_after_dropping_kept_inputs, True, "kill")


def test_control_results_of_held_kept_inputs_outlive_two_deaths_that_are_20_s_apart(sandboxed):
    sandboxed(lose_a_node_after_dropping_kept_inputs, False, "kill")
