//! Random plans. `tenure-sim run` takes far more of them.

use std::time::Duration;

use tenure_core::work::STEPS_PER_POLL;
use tenure_sim::plan::{Fault, Pace};
use tenure_sim::{Plan, replay};

use crate::script::passes;

/// A seed that was picked for what happens in it needs the pace of a real node, whatever it would draw.
fn at_real_pace(plan: Plan) -> Plan {
    Plan { pace: Pace { steps_per_poll: STEPS_PER_POLL, ..plan.pace }, ..plan }
}

#[test]
fn the_first_seeds_keep_every_promise() {
    (0..200).for_each(|seed| drop(passes(&Plan::from_seed(seed))));
}

/// In the last two, a disk failed for a while under the only copy, and the download of a second copy broke.
#[test]
fn the_first_seeds_keep_every_promise_with_doubted_values() {
    let picked = [5071, 5689].map(Plan::with_doubts).map(at_real_pace);
    (0..200).map(Plan::with_doubts).chain(picked).for_each(|plan| drop(passes(&plan)));
}

#[test]
fn the_first_seeds_keep_every_promise_with_handles_that_are_handed_over() {
    (0..300).for_each(|seed| drop(passes(&Plan::with_twins(seed))));
}

#[test]
fn the_first_seeds_keep_every_promise_with_doubted_values_and_small_drivers() {
    (0..200).for_each(|seed| drop(passes(&Plan::with_small_drivers(seed))));
}

#[test]
fn the_first_seeds_keep_every_promise_with_tasks_that_write_files() {
    (0..300)
        .chain([3363, 7_703_582, 7_704_178, 7_705_239])
        .for_each(|seed| drop(passes(&Plan::with_writers(seed))));
}

#[test]
fn the_first_seeds_keep_every_promise_with_priorities_and_caps() {
    (0..200).for_each(|seed| drop(passes(&Plan::with_accounts(seed))));
}

#[test]
fn the_first_seeds_keep_every_promise_with_stretches() {
    let reports: Vec<_> = (0..200).map(|seed| passes(&Plan::with_stretches(seed))).collect();
    for what in [
        "message: a stretch",
        "message: a stretch follows",
        "message: several steps have ended",
        "message: steps are counted",
        "message: a stretch is handed back whole",
        "owner: has bundled calls",
        "worker: went on without waking its node",
        "worker: used spare room",
    ] {
        assert!(reports.iter().any(|report| report.coverage.total(what) > 0), "no seed saw {what:?}");
    }
}

/// The other seeds of the 200 have a small cluster's timing in any case.
fn at_a_small_clusters_timing(plans: fn(u64) -> Plan) -> impl Iterator<Item = Plan> {
    let large = (0..200).map(plans).filter(|plan| plan.pace.are_runners_many);
    large.map(|plan| Plan { pace: Pace { are_runners_many: false, ..plan.pace }, ..plan })
}

#[test]
fn the_first_seeds_keep_every_promise_with_stretches_at_a_small_clusters_timing() {
    let plans = [Plan::with_stretches, Plan::with_beats].into_iter().flat_map(at_a_small_clusters_timing);
    plans.for_each(|plan| drop(passes(&plan)));
}

/// These amounts raise a driver's budget for recipes by a little, or by all that its calls have earned.
#[test]
fn seeds_keep_every_promise_with_memory_to_spare() {
    for seed in 0..120 {
        let mut plan = [Plan::from_seed, Plan::with_doubts, Plan::with_stretches][seed as usize % 3](seed);
        plan.pace.available_memory_bytes = [16 << 10, 128 << 10, 16 << 20][seed as usize / 3 % 3];
        passes(&plan);
    }
}

#[test]
fn the_first_seeds_keep_every_promise_with_a_beat_on_the_links() {
    let reports: Vec<_> = (0..200).chain([721]).map(|seed| passes(&Plan::with_beats(seed))).collect();
    assert!(reports.iter().filter(|report| report.coverage.total("message: a beat") > 0).count() >= 100);
}

#[test]
fn no_step_of_a_stretch_runs_twice_without_a_fault() {
    for seed in 0..100 {
        passes(&Plan { faults: Vec::new(), pace: Pace::default(), ..Plan::with_stretches(seed) });
    }
}

#[test]
fn no_step_runs_twice_without_a_fault_when_pings_and_reports_are_thinned_out() {
    for seed in 0..100 {
        let pace = Pace { are_runners_many: true, ..Pace::default() };
        passes(&Plan { faults: Vec::new(), pace, ..Plan::with_stretches(seed) });
    }
}

#[test]
fn a_seed_replays_exactly() {
    for plan in (0..10).map(Plan::from_seed) {
        assert!(replay(&plan).story.all().eq(replay(&plan).story.all()));
    }
}

/// A driver fetches a doubted value 42 s after it has dropped it.
#[test]
fn a_dropped_value_that_is_fetched_late_does_not_stay_in_shared_memory() {
    passes(&Plan::from_seed(2449));
}

/// `journal/outliers.md` explains each.
#[test]
fn seeds_that_once_failed_keep_every_promise() {
    for seed in [
        810, 1913, 5318, 6814, 7236, 22592, 40514, 90064930, 90220471, 90304010, 90304584, 200008327,
        200040369, 200042142, 200054572, 200167598, 200168125, 200174547, 200223386, 200235344, 200267792,
        200293224, 200294724,
    ] {
        passes(&at_real_pace(Plan::from_seed(seed)));
    }
}

/// `journal/seeds-and-exemptions.md` explains each.
#[test]
fn seeds_that_once_failed_at_their_own_pace_keep_every_promise() {
    let plain = [7701029, 7702887, 7702913, 7703841, 8800043, 8800693].map(Plan::from_seed);
    let others = [[7701534, 7704693].map(Plan::with_writers), [265, 1096].map(Plan::with_accounts)];
    for plan in plain.into_iter().chain(others.into_iter().flatten()).chain([Plan::with_doubts(7800679)]) {
        passes(&plan);
    }
}

/// A head that has lost its record of a driver declares it dead, while another job loads the name of a freed result.
#[test]
fn a_verdict_on_a_node_that_the_head_has_forgotten_is_judged_like_any_other() {
    passes(&at_real_pace(Plan::from_seed(9512500)));
}

/// Few random plans get far before their first fault, and until then each task must run once.
#[test]
fn seeds_keep_every_promise_with_their_faults_left_out() {
    for seed in 0..200 {
        passes(&Plan { faults: Vec::new(), pace: Pace::default(), ..Plan::with_doubts(seed) });
    }
}

/// The random plans have no frozen workers of their own.
#[test]
fn seeds_keep_every_promise_with_frozen_workers_added() {
    for seed in 0..200 {
        let (mut plan, mut rng) = (Plan::from_seed(seed), fastrand::Rng::with_seed(seed));
        for _ in 0..6 {
            let freeze =
                Fault::FreezeWorker(rng.usize(..plan.nodes.len()), Duration::from_millis(rng.u64(..4_000)));
            plan.faults.push((Duration::from_millis(rng.u64(..5_000)), freeze));
        }
        passes(&plan);
    }
}

#[test]
fn a_task_with_one_ready_input_and_one_that_has_stalled_rests_between_its_looks() {
    passes(&at_real_pace(Plan::from_seed(9_614_066)));
}

#[test]
fn a_local_attempt_that_has_left_only_orphans_is_not_awaited_for_ever() {
    for seed in [8491, 12067] {
        passes(&Plan::with_writers(seed));
    }
}

#[test]
fn a_node_that_has_passed_its_trial_is_lent_to_the_jobs_other_submitters() {
    passes(&Plan::from_seed(2332));
}

#[test]
fn an_orphans_child_gets_no_lease_from_a_submitter_that_has_rejoined() {
    passes(&Plan::with_writers(3402));
}

/// Most nodes crash, so the head withholds its verdicts for 5 minutes.
#[test]
fn a_read_of_a_doubted_value_ends_with_the_late_verdict_on_its_last_node() {
    passes(&Plan::with_small_drivers(249));
}

#[test]
fn a_runner_lets_go_of_outputs_that_wait_only_for_a_silent_driver() {
    passes(&Plan::from_seed(66_017_101));
}

#[test]
fn two_late_answers_do_not_add_up_to_a_lease() {
    [65001460, 65012706].into_iter().for_each(|seed| drop(passes(&Plan::from_seed(seed))));
}

#[test]
fn the_first_seeds_keep_every_promise_with_dormant_tasks() {
    let reports: Vec<_> = (0..100).map(|seed| passes(&Plan::with_dormant_tasks(seed))).collect();
    for what in ["dormant: replaced", "dormant: dropped", "dormant: used before its end"] {
        assert!(reports.iter().any(|report| report.coverage.total(what) > 0), "no seed saw {what:?}");
    }
}
