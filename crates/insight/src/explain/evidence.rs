//! What the nodes have said of one result.

use std::collections::{BTreeMap, BTreeSet};

use tenure_core::{
    Condition, Dossier, Inquiry, NodeId, OwnerId, Presence, ProcessId, Question, ResultId, Sketch, Step,
    TaskId, Use,
};
use tenure_link::DialError;

use crate::Survey;
use crate::survey::{ROWS, Witness};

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
    /// Whether some handles or uses were left out.
    pub is_partial: bool,
    pids: Vec<(ProcessId, u32)>,
}

impl Testimony {
    /// Keeps so many rows of handles, and as many of uses.
    async fn hear(
        node: &mut Witness,
        result: ResultId,
        presence: Question,
        rows: usize,
    ) -> Result<Self, DialError> {
        let mut presence: Presence = node.ask(presence).await?;
        let mut is_partial = presence.handles.len() > rows;
        presence.handles.truncate(rows);
        // Each page has counted on its own.
        let mut uses = BTreeMap::new();
        let add = |each: Use| {
            let key = (each.example.owner, each.kind, each.site.clone());
            if uses.len() < rows || uses.contains_key(&key) {
                let sum = uses.entry(key).or_insert_with(|| Use { count: 0, ..each.clone() });
                sum.count = sum.count.saturating_add(each.count);
            } else {
                is_partial = true;
            }
        };
        node.ask_pages(|from| Question::Uses(result, from), add).await?;
        let pids = node.inquire(Inquiry::Workers).await?;
        Ok(Self { presence, uses: uses.into_values().collect(), is_partial, pids })
    }
}

impl<'a> Evidence<'a> {
    pub fn gather(survey: &'a mut Survey, result: ResultId) -> Self {
        let home = result.owner.node;
        let mut dossiers = survey
            .interview([home].into(), async |node| node.ask::<Box<Dossier>>(Question::Dossier(result)).await);
        let dossier = dossiers.remove(&home);
        let (mut nodes, mut task, mut checksum) =
            (BTreeSet::from([home]), TaskId::of_first_output(result), None);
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
        let share = (ROWS / nodes.len()).max(1);
        let testimony = survey.interview(nodes, async |node| {
            // The owner's handles are worked out from its uses, so those must be complete.
            let rows = if node.id == home { usize::MAX } else { share };
            Testimony::hear(node, result, Question::Presence { result, task, checksum }, rows).await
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
        self.survey.place(node)
    }

    pub fn process(&self, id: OwnerId) -> String {
        let role = if id.process == ProcessId::DRIVER { "the driver" } else { "a worker" };
        let pid = self.pid(id).map(|pid| format!(" (pid {pid})")).unwrap_or_default();
        format!("{role}{pid} on {}", self.node(id.node))
    }
}
