//! Nodes that fall silent with large tables, and may come back at any point of the work that follows.

use tenure_core::{Effect, Event, Message};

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

#[test]
fn a_node_that_announces_a_return_has_its_pings_answered_while_the_verdict_is_carried_out() {
    let mut scene = Scene::new(LARGE_STORE);
    scene.make(Work::ReturnStored);
    let (driver, other) = (scene.driver.node, scene.world.start(2, LARGE_STORE));
    scene.world.wait_until(|world| world.core(driver).knows_of(other));
    let peer = |node| scene.world.core(driver).runners().find(|it| it.incarnation.node == node).unwrap();
    let (from, mut returned) = (peer(other), peer(scene.runner));
    returned.incarnation.number += 1;
    scene.world.set_paused(scene.runner, true);
    scene.world.wait_until(|world| world.core(driver).is_dead(scene.runner));

    let (mut core, now, mut effects) = (scene.world.core(driver).clone(), scene.world.now, Vec::new());
    let messages = vec![Message::Rejoined(vec![returned]), Message::Ping, Message::Hold(Vec::new())];
    core.handle(now, Event::Received { from, to: core.incarnation(), messages });
    core.poll(now, &mut effects);
    let answers = effects.into_iter().flat_map(|effect| match effect {
        Effect::Send { to, messages, .. } if to == from => messages,
        _ => Vec::new(),
    });
    let answers: Vec<_> = answers.filter(|it| matches!(it, Message::Pong | Message::Listed { .. })).collect();
    assert!(matches!(answers[..], [Message::Pong]), "{answers:?}");
}
