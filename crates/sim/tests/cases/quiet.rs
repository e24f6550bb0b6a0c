//! A node that has little to do sleeps, since waking is most of what it costs.

use tenure_core::timing::{HEARTBEAT, TICK};
use tenure_sim::plan::{Pick, Step, Task};

use crate::script::*;

#[test]
fn a_node_whose_tasks_only_wait_for_a_cpu_is_woken_by_its_clock_only_for_heartbeats() {
    const NODES: usize = 10;
    const TASKS: usize = 20 * NODES;
    let mut steps = vec![submit(Task::new([sleep(1.0)], vec![value(SMALL, &[])]), &[], &[]); TASKS];
    steps.push(Step::Get((0..TASKS).map(Pick::At).collect()));
    Script::new(NODES, steps).check(|report| {
        let seconds = (report.coverage.total("virtual seconds") + 1) as f32;
        let heartbeats = NODES as f32 * seconds / HEARTBEAT.as_secs_f32();
        // The driver ticks while it waits, and has timers of its own.
        let drivers = 2.0 * seconds / TICK.as_secs_f32();
        saw(report, "node: woken by its clock", ..(heartbeats + drivers) as u64);
    });
}
