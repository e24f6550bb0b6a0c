//! Who keeps a result and why, and where its copies are.

use serde::Serialize;
use tenure_core::timing::SLACK;
use tenure_core::{Condition, Handles, NodeId, OwnerId, Shelved, Use, UseKind};

use super::evidence::{Evidence, Testimony};
use crate::words::{self, Origin, count};

#[derive(Debug, Serialize)]
pub(super) struct Holder {
    reason: Reason,
    node: Option<String>,
    pid: Option<u32>,
    count: u64,
    /// One of the tasks or values.
    example: Option<String>,
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Reason {
    Handle,
    PendingTask,
    HeldValue,
    /// A listed node that gave no reason.
    Node,
    DeadNode,
    /// These two keep it rebuildable, and nothing more.
    Recipe,
    SilentDriver,
}

#[derive(Debug, Serialize)]
pub(super) struct Copy {
    node: String,
    /// `None` if the node did not confirm it.
    on_disk: Option<bool>,
    pub text: String,
}

pub(super) fn holders(evidence: &Evidence) -> Vec<Holder> {
    let Some(holding) = evidence.dossier.as_ref().map(|dossier| &dossier.holding) else { return Vec::new() };
    let mut holders = Vec::from_iter(owners_handles(evidence, holding.own));
    for (&node, Testimony { presence, uses, .. }) in &evidence.testimony {
        holders.extend(presence.handles.iter().map(|handles| borrowed_handles(evidence, node, handles)));
        holders.extend(uses.iter().map(|each| used(evidence, each)));
    }
    let of_node = |reason, node: NodeId, why: &str| {
        let text = format!("{}, {why}", evidence.node(node));
        Holder { reason, node: Some(node.to_string()), pid: None, count: 1, example: None, text }
    };
    for &node in &holding.listed {
        match evidence.testimony.get(&node) {
            None => holders.push(of_node(Reason::Node, node, "which does not answer")),
            Some(said) if said.presence.handles.is_empty() && said.uses.is_empty() => {
                holders.push(of_node(
                    Reason::Node,
                    node,
                    "for a handle that is on its way, or a process that has just died",
                ));
            }
            Some(_) => {}
        }
    }
    let dormant = holding.dormant.iter();
    holders.extend(
        dormant.map(|&node| {
            of_node(Reason::SilentDriver, node, "a silent driver: only so that it can be rebuilt")
        }),
    );
    if let dead @ 1.. = holding.lingering {
        let text = format!("{}, for {} s after the verdict", count(dead, "dead node"), SLACK.as_secs());
        holders.push(Holder {
            reason: Reason::DeadNode,
            node: None,
            pid: None,
            count: dead.into(),
            example: None,
            text,
        });
    }
    holders.sort_by_key(|holder| holder.reason);
    holders
}

/// The owner counts all its own holds together, so its handles are those that no task or value accounts for.
fn owners_handles(evidence: &Evidence, own_holds: u32) -> Option<Holder> {
    let owner = evidence.result.owner;
    let uses = evidence.testimony.get(&owner.node)?.uses.iter();
    let holds = uses.filter(|each| each.example.owner == owner && each.kind != UseKind::Recipe);
    let handles = u64::from(own_holds).saturating_sub(words::total(holds.map(|each| each.count)));
    let text = format!("{} in its owner", count(handles, "handle"));
    (handles > 0).then(|| in_process(evidence, Reason::Handle, owner, handles, text))
}

fn borrowed_handles(evidence: &Evidence, node: NodeId, handles: &Handles) -> Holder {
    let process = OwnerId { node, process: handles.process };
    let doing = match &handles.running {
        Some(task) => format!(", which is running {task}"),
        None if process.process.0 == 0 => String::new(),
        None => ", which is idle: a global, a cache or a thread has kept it".to_owned(),
    };
    let text = format!("{} in {}{doing}", count(handles.count, "handle"), evidence.process(process));
    in_process(evidence, Reason::Handle, process, handles.count.into(), text)
}

fn used(evidence: &Evidence, Use { kind, site, example, count: number }: &Use) -> Holder {
    let (reason, noun, why) = match kind {
        UseKind::PendingTask => (Reason::PendingTask, "pending task", "as an argument"),
        UseKind::HeldValue => (Reason::HeldValue, "held value", "as a handle inside"),
        UseKind::Recipe => (Reason::Recipe, "recipe", "only so that it can be rebuilt"),
    };
    let (origin, such_as) = (Origin::from(site), if *number == 1 { "" } else { "such as " });
    let text = format!(
        "{} from {} at {}, {why} ({such_as}{example})",
        count(*number, noun),
        origin.maker(),
        origin.place()
    );
    Holder {
        example: Some(example.to_string()),
        ..in_process(evidence, reason, example.owner, *number, text)
    }
}

fn in_process(evidence: &Evidence, reason: Reason, process: OwnerId, count: u64, text: String) -> Holder {
    Holder {
        reason,
        node: Some(process.node.to_string()),
        pid: evidence.pid(process),
        count,
        example: None,
        text,
    }
}

pub(super) fn copies(evidence: &Evidence) -> Vec<Copy> {
    let Some(Condition::Stored { copies, .. }) = evidence.sketch().map(|sketch| &sketch.condition) else {
        return Vec::new();
    };
    let describe = |&node: &NodeId| {
        let shelved = evidence.testimony.get(&node).and_then(|testimony| testimony.presence.copy);
        let text = format!("{}: {}", evidence.node(node), shelved.map_or("not confirmed".to_owned(), shelf));
        Copy { node: node.to_string(), on_disk: shelved.map(|shelved| shelved.is_on_disk), text }
    };
    copies.iter().map(describe).collect()
}

fn shelf(Shelved { is_on_disk, is_cached, readers }: Shelved) -> String {
    let mut text = if is_on_disk { "on disk" } else { "in shared memory" }.to_owned();
    if is_cached {
        text += ", as a cache";
    }
    if readers > 0 {
        text += &format!(", pinned by {}", count(readers, "reader"));
    }
    text
}
