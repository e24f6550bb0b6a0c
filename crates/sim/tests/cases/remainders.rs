//! What some fixes do not cover. Each case is expected to panic, and has a row in the README's known issues.
//!
//! Each script is first run without the circumstance that defeats the fix, to show that the case could pass.

use std::time::Duration;

use tenure_sim::plan::{Fault, Folder, Harm, Manner, Place, Step, Task};

use crate::script::*;

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// The owner has no head and lets go of two large values. The second is over the budget for values with no recipe.
#[test]
#[should_panic(expected = "K13: the load")]
fn a_load_that_gave_up_keeps_its_value_however_much_else_is_kept() {
    let is_freed = |other_bytes| {
        let span = seconds(20);
        let no_head =
            Fault::CrashHead { manner: Manner::Plain, restart_after: span, folder: Folder::Current };
        let (loader, owner) = (Some(Place::Node(0)), Some(Place::Node(2)));
        let name = [put(200 << 20, &[]), publish(0), sleep(5.0), put(other_bytes, &[]), publish(1)];
        let let_go = [sleep(8.0), release(1), sleep(1.0), release(0), sleep(60.0)];
        let script = Script::new(1, [sleep(3.0), Step::Load(0), sleep(40.0), get(0)])
            .driver([name, let_go].concat())
            .at(2.0, no_head)
            .at(2.0, Fault::Cut { from: loader, to: owner, span })
            .at(2.0, Fault::Cut { from: owner, to: loader, span });
        passes(&script.0).coverage.total("error: freed") > 0
    };
    assert!(!is_freed(LARGE));
    assert!(!is_freed(300 << 20), "K13: the load returned, and the value was freed afterwards");
}

/// The loader and node 1 are cut off from 2 s to 16 s. The value that it loads contains a handle of a worker's on node 2.
fn reading_inside_a_kept_value(reads_at: f32) -> Script {
    let make = submit(task_on(2, [put(LARGE, &[])], value(SMALL, &[0])), &[], &[]);
    let wrap = [make, get(0), put(SMALL, &[1]), publish(2), release(0), release(1)];
    let mut script =
        Script::new(4, [sleep(3.0), Step::Load(0), sleep(reads_at), get(0), get(1), sleep(20.0)])
            .driver([&wrap[..], &[sleep(13.0), release(2), sleep(80.0)]].concat());
    for near in [0, 1].map(Place::Node) {
        for far in [2, 3, 4, 5].map(Place::Node).into_iter().chain([Place::Head]) {
            script = with_cut(script, near, far, 2.0, 14);
        }
    }
    script
}

fn with_cut(script: Script, one: Place, other: Place, at: f32, span: u64) -> Script {
    let cut = |from, to| Fault::Cut { from: Some(from), to: Some(to), span: seconds(span) };
    script.at(at, cut(one, other)).at(at, cut(other, one))
}

/// K13. A second cut delays the outer owner's word that the inner handle is claimed, and the reader asks first.
#[test]
#[should_panic(expected = "is refused, under Value")]
fn a_load_that_gave_up_keeps_the_value_inside_whichever_asks_its_owner_first() {
    passes(&with_cut(reading_inside_a_kept_value(7.0), Place::Node(5), Place::Node(2), 15.0, 5).0);
}

/// The loader is cut off together with node 1. Its owner is in touch with the head, and lets go at 13 s.
#[test]
#[should_panic(expected = "K13: the load")]
fn a_load_on_the_small_side_of_a_cut_of_minutes_keeps_its_value() {
    let is_freed = |span| {
        let mut script = Script::new(4, [sleep(3.0), Step::Load(0), sleep(span as f32 + 20.0), get(0)])
            .driver([put(LARGE, &[]), publish(0), sleep(13.0), release(0), sleep(60.0)]);
        for near in [0, 1].map(Place::Node) {
            for far in [2, 3, 4, 5].map(Place::Node).into_iter().chain([Place::Head]) {
                for (from, to) in [(Some(near), Some(far)), (Some(far), Some(near))] {
                    script = script.at(2.0, Fault::Cut { from, to, span: seconds(span) });
                }
            }
        }
        passes(&script.0).coverage.total("error: freed") > 0
    };
    assert!(!is_freed(60));
    assert!(!is_freed(200), "K13: the load returned, and the value was freed afterwards");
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
