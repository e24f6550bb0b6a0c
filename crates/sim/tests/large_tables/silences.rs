//! Nodes that fall silent with large tables, and may come back at any point of the work that follows.

use super::*;

#[test]
fn a_node_returns_while_its_copies_are_being_forgotten() {
    let mut scene = Scene::new(LARGE_STORE);
    let results = scene.make(Work::ReturnStored);
    scene.world.set_paused(scene.runner, true);
    scene.world.wait_until(|world| world.core(scene.driver.node).is_dead(scene.runner));
    scene.world.set_paused(scene.runner, false);
    assert_eq!(count_values(scene.get(&results[results.len() - PART..])), PART as u64);
    scene.release(&results);
    scene.wait_for_size(scene.driver.node, "results", 0);
    scene.wait_for_size(scene.runner, "extents", 0);
}

#[test]
fn a_driver_returns_while_its_copies_are_being_marked() {
    let mut scene = Scene::new(LARGE_STORE);
    let results = scene.make(Work::ReturnStored);
    scene.world.set_paused(scene.driver.node, true);
    scene.world.wait_until(|world| world.core(scene.runner).is_dead(scene.driver.node));
    scene.world.set_paused(scene.driver.node, false);
    scene.world.pass(Duration::from_secs(40));
    assert_eq!(scene.stored_on(scene.runner), COUNT);
    assert_eq!(count_values(scene.get(&results[results.len() - PART..])), PART as u64);
    assert_eq!(scene.world.core(scene.driver.node).usage().tasks_rebuilt_total, 0);
}

/// A second driver holds all the first one's results.
fn lend_to_driver(scene: &mut Scene) -> (OwnerId, Vec<ResultId>) {
    let results = scene.make(Work::ReturnStored);
    let borrower = OwnerId { node: scene.world.start(0, LARGE_STORE), process: ProcessId::DRIVER };
    scene.hold_in(borrower, &results);
    (borrower, results)
}

#[test]
fn a_lender_or_a_borrower_is_declared_dead_and_returns() {
    for is_lender in [true, false] {
        let mut scene = Scene::new(LARGE_STORE);
        let (borrower, results) = lend_to_driver(&mut scene);
        let silent = if is_lender { scene.driver.node } else { borrower.node };
        scene.world.set_paused(silent, true);
        scene.world.pass(DRIVER_GRACE_PERIOD + SLACK);
        assert!(scene.world.core(scene.runner).is_dead(silent));
        scene.world.set_paused(silent, false);
        scene.world.pass(2 * SLACK);
        scene.release(&results);
        scene.world.pass(2 * SLACK);
        assert!(results.iter().all(|&result| scene.world.core(scene.driver.node).is_held(result)));
    }
}

#[test]
fn a_borrower_falls_silent_with_no_head() {
    let mut scene = Scene::new(LARGE_STORE);
    let (borrower, results) = lend_to_driver(&mut scene);
    scene.release(&results);
    scene.world.has_head = false;
    scene.world.set_paused(borrower.node, true);
    scene.world.wait_until(|world| world.core(scene.runner).usage().store_bytes == 0);
    assert_eq!(scene.stored_on(scene.runner), COUNT);
}
