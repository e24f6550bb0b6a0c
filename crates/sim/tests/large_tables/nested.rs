//! Tasks that have submitted very many others.

use super::*;

fn succeeded_on(world: &World, node: NodeId) -> u64 {
    let usage = world.core(node).usage();
    usage.tasks_finished_total - usage.tasks_failed_total
}

fn is_pending(world: &World, first_output: ResultId) -> bool {
    world.core(first_output.owner.node).is_pending(tenure_core::TaskId::of_first_output(first_output))
}

#[test]
fn a_task_is_cancelled_with_its_children() {
    let mut scene = Scene::new(LARGE_STORE);
    let worker = scene.queue_in_worker();
    let children =
        (2 * RETURNS..2 * RETURNS + COUNT).step_by(RETURNS as usize).map(|seq| worker.result(Seq(seq)));
    assert!(children.clone().all(|child| is_pending(&scene.world, child)));
    let how = Cancellation { force: false, recursive: true };
    for parent in [0, RETURNS] {
        scene.world.request(scene.driver, Request::Cancel(scene.driver.result(Seq(parent)), how));
    }
    scene.world.pass(Duration::from_secs(1));
    assert!(children.clone().all(|child| !is_pending(&scene.world, child)));
    assert_eq!(succeeded_on(&scene.world, scene.runner), 0);
}

#[test]
fn the_driver_of_a_worker_with_queued_tasks_is_silent_and_returns() {
    let mut scene = Scene::new(LARGE_STORE);
    scene.queue_in_worker();
    scene.world.set_paused(scene.driver.node, true);
    scene.world.pass(DRIVER_GRACE_PERIOD + SLACK);
    assert!(scene.world.core(scene.runner).is_dead(scene.driver.node));
    assert_eq!(succeeded_on(&scene.world, scene.runner), 0);
    scene.world.start(4, LARGE_STORE);
    scene.world.set_paused(scene.driver.node, false);
    scene.wait_for_size(scene.runner, "tasks", 0);
}

#[test]
fn the_tasks_that_a_succeeded_one_has_left_outlast_their_drivers_silence() {
    let mut scene = Scene::new(LARGE_STORE);
    let (worker, results) = scene.start_worker();
    scene.define_needing(worker, 4);
    let children = scene.submit_as(worker, Work::ReturnSmall, COUNT, &[]);
    scene.world.finish(worker, 8);
    scene.get(&results);
    scene.world.set_paused(scene.driver.node, true);
    scene.world.pass(DRIVER_GRACE_PERIOD + SLACK);
    assert!(!is_pending(&scene.world, children[children.len() - RETURNS as usize]), "it sleeps");
    scene.world.start(4, LARGE_STORE);
    assert_eq!(succeeded_on(&scene.world, scene.runner), 0);
    scene.world.set_paused(scene.driver.node, false);
    scene.world.wait_until(|world| succeeded_on(world, scene.runner) == COUNT / RETURNS);
}

#[test]
fn a_node_dies_whose_task_has_many_finished_children_with_unsucceeded_ones() {
    let mut scene = Scene::new(LARGE_STORE);
    scene.submit(Work::Stay, 2 * RETURNS);
    scene.world.wait_until(|world| world.staying.len() == 2);
    let (root, other) = (scene.world.staying[0], scene.world.start(1, LARGE_STORE));
    scene.define(root);
    let (mut defined, mut orphans) = (None, Vec::new());
    for _ in 0..MOST_VISITS + 1000 {
        scene.submit_as(root, Work::Stay, RETURNS, &[]);
        scene.world.wait_until(|world| world.staying.len() == 3);
        let parent = scene.world.staying[2];
        if defined.replace(parent) != Some(parent) {
            scene.define_needing(parent, 64);
        }
        orphans.push(scene.submit_as(parent, Work::ReturnSmall, RETURNS, &[])[0]);
        scene.world.finish(parent, 8);
    }
    scene.world.settle();
    assert!(orphans.iter().all(|&it| it.owner.node == other && is_pending(&scene.world, it)));
    scene.world.set_paused(scene.runner, true);
    scene.world.wait_until(|world| orphans.iter().all(|&it| !is_pending(world, it)));
}
