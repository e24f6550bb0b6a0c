//! No task is run again to rebuild a value unless something has happened to a node that had or wanted such a
//! value.
//!
//! A node only counts its rebuilds, and one can begin and fail in the same poll. So when that count rises,
//! the reason must concern one of the tasks that this node has had run, and must have arisen since that task
//! was submitted.

use rustc_hash::FxHashSet;
use tenure_core::NodeId;
use tenure_core::timing::ORPHANS_KEPT_FOR;

use super::{Call, Exemption, Oracle};
use crate::env::Env;
use crate::shell::{Machines, Transfers};
use crate::troubles::{Site, Trouble};
use crate::violation::{Checked, ensure};

impl Oracle {
    /// A rebuild is judged as it begins, so that neither it nor anything later can be its excuse.
    pub fn check_rebuilds(
        &mut self,
        node: NodeId,
        machines: &Machines,
        transfers: &Transfers,
        env: &Env,
    ) -> Checked {
        let rebuilt = machines.get(node).expect("it was polled").core.usage().tasks_rebuilt_total;
        if self.history.rebuilds.insert(node, rebuilt).unwrap_or(0) >= rebuilt {
            return Ok(());
        }
        let may_have_value = |call: &Call| call.runs.get() > 0 || call.id.first_output().seq.is_twin();
        let mut has_run = self.calls.iter().filter(|call| call.id.owner.node == node && may_have_value(call));
        let again = has_run.clone().rfind(|call| machines.is_pending(call.id));
        let exemption = has_run.find_map(|call| self.why_rebuilt(call, machines, transfers, env));
        ensure!(
            env.exemptions.grant(exemption, (node, rebuilt)),
            NoNeedlessRebuild,
            again.map(|call| call.id.first_output()),
            "{node:?} rebuilds, though nothing has gone wrong with any of its results"
        );
        Ok(())
    }

    fn why_rebuilt(
        &self,
        call: &Call,
        machines: &Machines,
        transfers: &Transfers,
        env: &Env,
    ) -> Option<Exemption> {
        let is_output = |result| call.outputs().any(|output| output == result);
        let mut nodes: FxHashSet<_> = call
            .outputs()
            .flat_map(|output| self.with_originals(output))
            .flat_map(|it| self.nodes_that_had(it))
            .collect();
        nodes.extend(transfers.readers_of(is_output));
        let was_disturbed = |&node: &NodeId| {
            // A driver finds its results where it left them, however long it was paused, and even after a verdict.
            let is_owning_driver = node == call.id.owner.node && self.history.only_drivers.contains(&node);
            let was_away = env.troubles.end_of(|it| it == Trouble::Paused(Site::Node(node))) > call.submitted
                || self.was_outlawed(crate::driver_of(node), call.submitted);
            self.history.disturbed_at.get(&node).is_some_and(|&at| at >= call.submitted)
                || env.troubles.troubled_until(node) > call.submitted
                || env.drags.was_slow(node, call.submitted)
                || was_away && !is_owning_driver
        };
        let was_damaged = transfers.has_failed(is_output)
            || call.outputs().any(|it| !self.results[&it].rotten_on.is_empty());
        let is_pause = |trouble| trouble == Trouble::Paused(Site::Node(call.id.owner.node));
        // A node that is leaving or has left is being drained, since a crash is a fault.
        let gave_up_its_disk = |&node: &NodeId| {
            self.history.disk_was_full(node, call.submitted)
                || machines.get(node).is_none_or(|it| it.restart_after.is_some())
        };
        let was_evicted = self.was_outlawed(call.id.owner, call.submitted)
            && (env.troubles.total(call.submitted, env.now(), is_pause) >= ORPHANS_KEPT_FOR
                || nodes.iter().any(gave_up_its_disk));
        Exemption::first_of([
            (Exemption::RebuildAfterFault, was_damaged || nodes.iter().any(was_disturbed)),
            (Exemption::RebuildAfterEviction, was_evicted),
            // The `Free` for an output that was not accepted may hit the same bytes from the next run on that
            // node.
            (Exemption::RebuildAfterSecondRun, call.fate.get().ran_twice_on_a_node),
            // Jitter alone can hold up a download for seconds. All that only its source has may then be made
            // again.
            (
                Exemption::RebuildOfSlowDownload,
                nodes.iter().any(|&source| transfers.was_slow(source, call.submitted, env.now())),
            ),
        ])
    }
}
