//! What the nodes have said of one result.

use std::collections::{BTreeMap, BTreeSet};

use tenure_core::{
    Condition, Dossier, Inquiry, NodeId, OwnerId, Presence, ProcessId, Question, ResultId, Sketch, Step, Use,
};

use crate::Survey;
use crate::words::short;

pub(super) struct Evidence<'a> {
    pub survey: &'a Survey,
    pub result: ResultId,
    /// `None` if the owner's node is dead, or did not answer.
    pub dossier: Option<Box<Dossier>>,
    pub testimony: BTreeMap<NodeId, Testimony>,
}

pub(super) struct Testimony {
    pub presence: Presence,
    pub uses: Vec<Use>,
    pids: Vec<(ProcessId, u32)>,
}

impl<'a> Evidence<'a> {
    pub fn gather(survey: &'a mut Survey, result: ResultId) -> Self {
        let home = result.owner.node;
        let mut dossiers = survey
            .interview([home].into(), async |node| node.ask::<Box<Dossier>>(Question::Dossier(result)).await);
        let dossier = dossiers.remove(&home);
        let (mut nodes, mut task, mut checksum) = (BTreeSet::from([home]), result, None);
        if let Some((dossier, sketch)) = dossier.as_ref().and_then(|it| Some((it, it.lineage.first()?))) {
            nodes.extend(&dossier.holding.listed);
            if let Condition::Stored { checksum: value, copies, .. } = &sketch.condition {
                checksum = Some(*value);
                nodes.extend(copies);
            }
            // It is the blocker's attempt that somebody is waiting for, if there is a blocker.
            if let Some(recipe) = &dossier.blocker.as_ref().unwrap_or(sketch).recipe {
                task = recipe.task;
                nodes.extend(if let Some(Step::SentTo(node)) = recipe.step { Some(node) } else { None });
            }
        }
        let testimony = survey.interview(nodes, async |node| {
            Ok(Testimony {
                presence: node.ask(Question::Presence { result, task, checksum }).await?,
                uses: node.ask_pages(|from| Question::Uses(result, from)).await?,
                pids: node.inquire(Inquiry::Workers).await?,
            })
        });
        Self { survey, result, dossier, testimony }
    }

    pub fn sketch(&self) -> Option<&Sketch> {
        self.dossier.as_ref()?.lineage.first()
    }

    pub fn pid(&self, OwnerId { node, process }: OwnerId) -> Option<u32> {
        if process == ProcessId::DRIVER {
            return Some(self.survey.profile(node)?.pid);
        }
        self.testimony.get(&node)?.pids.iter().find(|(each, _)| *each == process).map(|(_, pid)| *pid)
    }

    pub fn node(&self, node: NodeId) -> String {
        let host = self.survey.profile(node).map(|profile| format!(" ({})", profile.hostname));
        format!("node {}{}", short(node), host.unwrap_or_default())
    }

    pub fn process(&self, id: OwnerId) -> String {
        let role = if id.process == ProcessId::DRIVER { "the driver" } else { "a worker" };
        let pid = self.pid(id).map(|pid| format!(" (pid {pid})")).unwrap_or_default();
        format!("{role}{pid} on {}", self.node(id.node))
    }
}
