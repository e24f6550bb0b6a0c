//! What the head needs before it declares a member dead, and what members do while it cannot.

use std::time::Duration;

use tenure_sim::plan::{Fault, Place, Step};

use crate::script::*;

fn seconds(count: f32) -> Duration {
    Duration::from_secs_f32(count)
}

#[test]
fn a_read_waits_for_an_owner_that_a_head_has_heard_since_its_pause() {
    // The second driver owns the value. The first one's worker cannot reach it for 11 s, from 8 s on.
    let reader = submit(task_on(1, [sleep(7.0), get(0)], value(SMALL, &[])), &[], &[0]);
    let (owner, worker) = (Some(Place::Node(2)), Some(Place::Node(1)));
    Script::new(1, [sleep(1.5), Step::Load(0), reader, get(1)])
        .driver([put(SMALL, &[]), publish(0), sleep(30.0)])
        .at(7.0, Fault::Pause(Place::Head, seconds(5.8)))
        .at(8.0, Fault::Cut { from: owner, to: worker, span: seconds(11.0) })
        .check(|report| saw(report, "error", ..1));
}
