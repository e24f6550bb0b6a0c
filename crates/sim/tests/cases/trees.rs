//! A large value that many nodes want at once.

use std::time::Duration;

use tenure_sim::plan::{Fault, Manner, Part, Pick, Place, Step};

use crate::script::*;

const NODES: usize = 40;
const HUGE: u64 = 64 << 20;

/// Two other machines, and the one other node that a simulated machine may have.
const FAN_OUT: usize = 3;

fn read_everywhere(handle: usize) -> Vec<Step> {
    let tasks = (1..=NODES).map(|slot| submit(task_on(slot, [], value(SMALL, &[])), &[handle], &[]));
    tasks.chain([Step::Get((1..=NODES).map(|task| Pick::At(handle + task)).collect())]).collect()
}

/// The value sets out two seconds after the driver starts, and takes about a second.
fn broadcast(steps: Vec<Step>) -> Script {
    let mut script = Script::new(NODES, [vec![put(HUGE, &[]), sleep(2.0)], steps].concat());
    script.0.pace.transfer_per_mib = Duration::from_millis(5);
    script
}

#[test]
fn no_node_sends_an_input_to_more_than_a_few() {
    broadcast(read_everywhere(0)).check(|report| {
        assert!(report.widest_fan_out <= FAN_OUT, "{}", report.widest_fan_out);
        saw(report, "upload: of an unfinished copy", 1..);
        saw(report, "download: done", NODES as u64..=NODES as u64);
    });
}

#[test]
fn nor_a_value_that_tasks_get() {
    let readers = (1..=NODES).map(|slot| submit(task_on(slot, [get(0)], value(SMALL, &[])), &[], &[0]));
    broadcast(readers.collect()).check(|report| assert!(report.widest_fan_out <= FAN_OUT));
}

#[test]
fn nor_an_input_that_was_borrowed() {
    let parent = task_on(1, read_everywhere(0), value(SMALL, &[]));
    broadcast(vec![submit(parent, &[], &[0])]).check(|report| assert!(report.widest_fan_out <= FAN_OUT));
}

#[test]
fn a_relay_whose_own_task_is_not_due_fetches_the_value_when_it_is_asked() {
    // The first two readers each follow a long task. They fill the driver's openings, so the third is put under one.
    let reader = |slot, inputs: &[usize]| submit(task_on(slot, [], value(SMALL, &[])), inputs, &[]);
    let long = |slot| submit(task_on(slot, [sleep(10.0)], value(SMALL, &[])), &[], &[]);
    let steps =
        vec![long(5), long(9), reader(5, &[0, 1]), reader(9, &[0, 2]), sleep(0.1), reader(13, &[0]), get(5)];
    broadcast(steps).check(|report| {
        saw(report, "download: from an unfinished copy", 1..);
        saw(report, "download: missing", 0..=0);
    });
}

#[test]
fn submitters_whose_trees_cross_do_not_wait_for_each_other() {
    let parent = |slot, readers: [usize; 3]| {
        let reads = readers.map(|reader| submit(task_on(reader, [], value(SMALL, &[])), &[0], &[]));
        submit(task_on(slot, [&reads[..], &[get(3)]].concat(), value(SMALL, &[])), &[], &[0])
    };
    // Each submitter puts its third reader under its first, who hears from the other submitter sooner.
    let delay = |from, to| Fault::Cut {
        from: Some(Place::Node(from)),
        to: Some(Place::Node(to)),
        span: Duration::from_millis(700),
    };
    let script = broadcast(vec![parent(1, [5, 6, 9]), parent(2, [9, 6, 5])]);
    script.at(1.9, delay(1, 5)).at(1.9, delay(2, 9)).check(|report| {
        saw(report, "download: missing", 1..);
        saw(report, "download: broken", 0..=0);
    });
}

#[test]
fn only_those_next_to_a_node_that_fails_change_their_source() {
    let pause = Fault::Pause(Place::Node(1), Duration::from_secs(4));
    for fault in [crash(1, Manner::Plain), crash(1, Manner::Silent), pause] {
        for at in [2.05, 2.1, 2.15, 2.2, 2.25, 2.3] {
            let script = broadcast(read_everywhere(0)).at(at, fault);
            script.check_until_seen("download: broken", 1, |report| {
                assert!(report.widest_fan_out <= 2 * FAN_OUT, "{}", report.widest_fan_out);
            });
        }
    }
}

#[test]
fn the_readers_of_many_that_fail_do_not_all_turn_to_one() {
    let faults: [fn(usize) -> Fault; 3] = [
        |slot| crash(slot, Manner::Plain),
        |slot| crash(slot, Manner::Silent),
        |slot| Fault::Pause(Place::Node(slot), Duration::from_secs(4)),
    ];
    for fault in faults {
        for slots in [(9..=18).step_by(1), (5..=19).step_by(3)] {
            let script =
                slots.fold(broadcast(read_everywhere(0)), |script, slot| script.at(2.25, fault(slot)));
            script.check(|report| {
                assert!(report.widest_fan_out <= 2 * FAN_OUT, "{}", report.widest_fan_out);
                saw(report, "download: broken", 3..);
            });
        }
    }
}

#[test]
fn damage_that_is_forwarded_is_never_read() {
    let mut script = broadcast(read_everywhere(0)).at(20.0, Fault::Reconnect(1));
    (script.0.pace.corrupt_transfers, script.0.pace.broken_transfers) = (0.1, 0.1);
    script.check_until_seen("download: corrupt", 1, |_| {});
}

fn slow_link(slot: usize, factor: u32) -> Fault {
    Fault::Slow { slot, part: Part::Link, factor, span: Duration::from_secs(300) }
}

/// The driver has its machine to itself.
fn from_a_lone_driver() -> Script {
    let readers = (2..=12).map(|slot| submit(task_on(slot, [], value(SMALL, &[])), &[0], &[]));
    broadcast(readers.chain([Step::Get((1..=11).map(Pick::At).collect())]).collect())
}

/// One copy takes 16 s. A simulated link goes on with the half that the trial has asked for, which takes 8 s more.
#[test]
fn readers_stay_with_their_relays_if_the_drivers_link_is_what_is_slow() {
    from_a_lone_driver().at(1.0, slow_link(0, 50)).check(|report| {
        saw(report, "owner's link: copy sent", 2..=2);
        assert!(report.took < Duration::from_secs(30), "{:?}", report.took);
    });
}

#[test]
fn readers_that_come_late_join_the_tree_of_a_slow_driver() {
    let readers =
        [2, 4, 6, 8].map(|slot| [submit(task_on(slot, [], value(SMALL, &[])), &[0], &[]), sleep(4.0)]);
    broadcast(readers.concat())
        .at(1.0, slow_link(0, 50))
        .check(|report| saw(report, "owner's link: copy sent", ..=2));
}

/// It would take the first relay 64 s to get the value.
#[test]
fn readers_leave_the_first_relay_if_its_own_link_is_slow() {
    let reader = |slot| submit(task_on(slot, [], value(SMALL, &[])), &[0], &[]);
    let others = (4..=12).map(reader).chain([Step::Get((2..=10).map(Pick::At).collect())]);
    let script = broadcast([reader(2), sleep(0.1)].into_iter().chain(others).collect());
    script.at(1.0, slow_link(2, 200)).check(|report| {
        assert!(report.took < Duration::from_secs(15), "{:?}", report.took);
    });
}
