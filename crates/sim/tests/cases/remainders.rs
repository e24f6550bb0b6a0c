//! What some fixes do not cover. Each case is expected to panic, and has a row in the README's known issues.
//!
//! Each script is first run without the circumstance that defeats the fix, to show that the case could pass.

use std::time::Duration;

use tenure_sim::plan::{Harm, Manner, Step, Task};

use crate::covers::on_the_small_side;
use crate::script::*;

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// The loader is cut off together with node 1. Its owner makes a value, names it, and lets go of it at about 13 s.
fn is_freed_behind_a_cut(make: &[Step], place: usize, span: u64) -> bool {
    let owner = [make, &[publish(place), sleep(13.0), release(place), sleep(60.0)]].concat();
    let script = Script::new(4, [sleep(3.0), Step::Load(0), sleep(50.0), get(0)]).driver(owner);
    passes(&on_the_small_side(script, span).0).coverage.total("error: freed") > 0
}

#[test]
#[should_panic(expected = "K13: the load")]
fn a_load_on_the_small_side_of_a_cut_keeps_its_value_after_its_drivers_verdict() {
    let is_freed = |span| is_freed_behind_a_cut(&[put(LARGE, &[])], 0, span);
    assert!(!is_freed(14));
    assert!(!is_freed(40), "K13: the load returned, and the value was freed afterwards");
}

/// Such a driver has no grace period, so the head never reports it as silent.
#[test]
#[should_panic(expected = "K13: the load")]
fn a_load_on_the_small_side_of_a_cut_keeps_its_value_if_its_driver_runs_tasks() {
    let owner = [put(LARGE, &[]), publish(0), sleep(13.0), release(0), sleep(60.0)];
    let script = || Script::new(4, [sleep(3.0), Step::Load(0), sleep(50.0), get(0)]).driver(owner.clone());
    let is_freed = |script| passes(&on_the_small_side(script, 14).0).coverage.total("error: freed") > 0;
    assert!(!is_freed(script()));
    assert!(!is_freed(script().without_grace_period(0)), "K13: the load returned, and the value was freed");
}

#[test]
#[should_panic(expected = "K13: the load")]
fn a_load_that_gave_up_keeps_a_put_of_half_the_store() {
    let is_freed = |bytes| is_freed_behind_a_cut(&[put(bytes, &[])], 0, 14);
    assert!(!is_freed(LARGE));
    assert!(!is_freed(1 << 29), "K13: the load returned, and the value was freed afterwards");
}

#[test]
#[should_panic(expected = "K13: the load")]
fn a_load_that_gave_up_keeps_a_value_with_another_owners_handle_inside() {
    let is_freed = |inner: &[_]| {
        let make = submit(task_on(2, [put(LARGE, &[])], value(SMALL, &[0])), &[], &[]);
        is_freed_behind_a_cut(&[make, get(0), put(SMALL, inner), release(0), release(1)], 2, 14)
    };
    assert!(!is_freed(&[]));
    assert!(!is_freed(&[1]), "K13: the load returned, and the value was freed afterwards");
}

#[test]
#[should_panic(expected = "H9: it brought down")]
fn a_slow_poison_task_fails_though_other_nodes_are_failing_as_often() {
    let nodes_brought_down = |other_crashes: u16| {
        let harm = Harm::Crash { manner: Manner::Plain, restart_after: seconds(1) };
        let steps = [sleep(8.0), Step::BringDown { harm, after_runs: 0 }];
        let poison = Task { max_retries: None, ..Task::new(steps, vec![value(SMALL, &[])]) };
        let mut script = Script::new(3, [sleep(3.0), submit(poison, &[], &[]), get(0)]);
        for turn in 0..other_crashes {
            script = script.at(5.0 + 9.0 * f32::from(turn), crash(1 + usize::from(turn % 3), Manner::Plain));
        }
        passes(&script.0).coverage.total("task: brought its node down")
    };
    assert!(nodes_brought_down(0) <= 12);
    let count = nodes_brought_down(100);
    assert!(count <= 12, "H9: it brought down {count} nodes");
}
