//! What must happen in time though the cluster is never at rest: memory is reclaimed, and ready tasks reach
//! idle nodes.

use std::time::Duration;

use tenure_core::{AccountRules, Accounts, Resources, UNIT};
use tenure_sim::plan::{Fault, Folder, Manner, Place, Step, Task};
use tenure_sim::{Exemption, Report};

use crate::script::*;

/// A task that any node with this many CPUs can run.
fn anywhere(cpus: u64, steps: impl Into<Vec<Step>>) -> Task {
    let mut task = Task::new(steps.into(), vec![value(SMALL, &[])]);
    task.needs.cpu = cpus * UNIT;
    task
}

fn needs_no_exemption(report: &Report) {
    assert!(report.exemptions.is_empty(), "{:?}", report.exemptions);
}

#[test]
fn results_are_reclaimed_while_their_owner_has_a_task_pending() {
    let long = submit(anywhere(1, [sleep(60.0)]), &[], &[]);
    let steps = [long, put(LARGE, &[]), submit(leaf(1), &[], &[]), finish(2), release(1), release(2), get(0)];
    Script::new(1, steps).check(|report| {
        saw(report, "audit: while tasks are pending", 100..);
        needs_no_exemption(report);
    });
}

#[test]
fn a_task_that_needs_two_cpus_goes_where_both_are_free() {
    // Whichever node the driver prefers, in one of the two runs that is the one with only one CPU free.
    for busy in [1, 2] {
        let long = submit(task_on(busy, [sleep(20.0)], value(SMALL, &[])), &[], &[]);
        let steps = [long, sleep(1.0), submit(anywhere(2, []), &[], &[]), get(1), get(0)];
        Script::new(2, steps).check(needs_no_exemption);
    }
}

/// The driver has workers only on the first node, since the second starts late. Another job then fills the
/// first.
#[test]
fn a_short_task_that_waits_behind_another_job_moves_to_a_node_with_no_worker_yet() {
    let short = || submit(anywhere(1, []), &[], &[]);
    let steps = [short(), get(0), sleep(4.0), short(), get(1)];
    let long = || submit(task_on(1, [sleep(20.0)], value(SMALL, &[])), &[], &[]);
    let mut script = Script::new(2, steps).driver([sleep(3.0), long(), long(), get(0), get(1)]);
    script.0.nodes[2].starts_after = Duration::from_secs(2);
    script.check(needs_no_exemption);
}

#[test]
fn a_task_does_not_wait_for_the_larger_store_of_a_driver_that_has_left() {
    let too_large = submit(Task::new([], vec![value(3 << 20, &[])]), &[], &[]);
    let mut script =
        Script::new(1, [sleep(3.0), too_large, get(0), release(0)]).driver([sleep(1.0), Step::Leave]);
    script.0.nodes[1].store_bytes = 1 << 20;
    script.0.nodes[2].resources.cpu = UNIT;
    script.check(|report| saw(report, "error: store full", 1..=1));
}

#[test]
fn a_driver_is_warned_while_its_task_waits_for_the_larger_store_of_a_node_that_has_left() {
    let large = submit(Task::new([], vec![value(3 << 20, &[])]), &[], &[]);
    let mut script = Script::new(2, [sleep(3.0), large, get(0)]);
    script.0.nodes[1].store_bytes = 1 << 20;
    let crash = Fault::CrashNode { slot: 2, manner: Manner::Plain, restart_after: Duration::from_secs(20) };
    script.at(2.0, crash).check(|report| {
        saw(report, "driver: warned of a wait for a larger store", 1..=1);
        saw(report, "error", 0..=0);
    });
}

/// Open: S13. The node saves up from 11 s on, and cannot know at once that the large task's driver has died.
#[test]
#[should_panic(expected = "NoStarvation")]
fn a_node_saves_up_for_a_moment_after_the_large_tasks_driver_has_died() {
    let small = |seconds| submit(Task::new([sleep(seconds)], vec![value(SMALL, &[])]), &[], &[]);
    let large = Task { needs: Resources::cpus(2), ..Task::new([], vec![value(SMALL, &[])]) };
    let steps = [sleep(1.0), small(10.0), sleep(2.0), small(30.0), sleep(2.0), small(1.0), get(1), get(2)];
    Script::new(1, steps)
        .driver([sleep(1.5), submit(large, &[], &[]), get(0)])
        .at(18.0, crash(2, Manner::Silent))
        .check(|report| assert!(report.exemptions.contains_key(&Exemption::NodeSavesUp)));
}

/// Open: K35. Node 1 shelves the attempt while it cannot reach the owner of a handle, and is full by the time that it hands
/// it back. In some timings the task is checked on its way to node 2.
#[test]
#[should_panic(expected = "NoStarvation")]
fn a_task_that_is_handed_back_as_a_cut_heals_has_not_starved() {
    let reader = submit(anywhere(1, [sleep(2.5), get(0)]), &[], &[0]);
    let mut filler = task_on(1, [sleep(40.0)], value(SMALL, &[]));
    filler.needs.cpu *= 2;
    let late = vec![sleep(15.0), submit(filler, &[], &[]), sleep(30.0), get(1), get(2), get(3)];
    let steps = [vec![sleep(1.0), Step::Load(0)], vec![reader; 3], late].concat();
    for hundredths in (0..50_u64).step_by(2) {
        let mut script = Script::new(2, steps.clone()).driver([put(LARGE, &[]), publish(0), sleep(60.0)]);
        let restart_after = Duration::from_secs(40);
        script = script
            .at(2.8, Fault::CrashHead { manner: Manner::Plain, restart_after, folder: Folder::Current });
        script.0.pace.link = Duration::from_millis(20);
        let span = Duration::from_millis(25_000 + 10 * hundredths);
        for (from, to) in [(1, 3), (3, 1)].map(|(from, to)| (Some(Place::Node(from)), Some(Place::Node(to))))
        {
            script = script.at(2.8, Fault::Cut { from, to, span });
        }
        passes(&script.0);
    }
}

/// Two jobs submit long tasks from node 1: first a job of low priority with this cap, and then, with no head, an ordinary one.
fn two_accounts_on_one_node(cap: Option<u64>) -> Script {
    let job = |start, count| {
        let children = vec![submit(anywhere(1, [sleep(30.0)]), &[], &[]); count];
        let steps = [vec![sleep(start)], children, (0..count).map(get).collect()].concat();
        let mut parent = task_on(1, steps, value(SMALL, &[]));
        parent.needs.cpu = 0;
        [sleep(1.0), submit(parent, &[], &[]), get(0)]
    };
    let restart_after = Duration::from_secs(60);
    let mut script = Script::new(3, job(6.0, 5))
        .driver(job(1.0, 4))
        .at(4.0, Fault::CrashHead { manner: Manner::Plain, restart_after, folder: Folder::Current });
    let rules = AccountRules { priority: -1, cap, ..AccountRules::DEFAULT };
    script.0.accounts = Accounts([("4".into(), rules)].into()).into();
    script
}

/// Open: beat-2.
#[test]
#[should_panic(expected = "NoStarvation")]
fn a_capped_accounts_tasks_hide_no_idle_node() {
    two_accounts_on_one_node(Some(2 * UNIT)).check(|_| {});
}

#[test]
fn nor_do_those_of_an_account_with_no_cap() {
    two_accounts_on_one_node(None).check(|_| {});
}
