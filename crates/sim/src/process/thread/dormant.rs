//! A driver's steps that end a group of dormant tasks.

use std::sync::Arc;

use tenure_core::{DormantGroup, DormantRequest, Request};

use super::Thread;
use super::questions::Question;
use crate::oracle::Submission;
use crate::plan::{Contents, Pick, Task};
use crate::process::Scene;
use crate::process::client::Client;

impl Thread {
    pub(super) fn replace(
        &mut self,
        group: DormantGroup,
        every: usize,
        client: &mut Client,
        scene: &mut Scene,
    ) {
        let held: Vec<_> = self.row.results(&self.row.places().map(Pick::At).collect::<Vec<_>>());
        let members = scene.oracle.dormant_tasks(client.id, group);
        let (mut pairs, mut loads) = (Vec::new(), Vec::new());
        for original in members.iter().filter(|it| held.contains(&it.id.first_output())).step_by(every) {
            let outputs =
                original.task.outputs.iter().map(|it| Contents { size: it.size, inner: Vec::new() });
            let (task, (inputs, carried)) = (Arc::new(Task::new([], outputs.collect())), Default::default());
            let load = Submission { parent: None, task, inputs, carried, names_known: 0 };
            let handles = client.submit(load, Some((group, Some(original.id))), scene);
            pairs.push((original.id.first_output().seq, handles[0].result.seq));
            loads.extend(handles);
        }
        let replace = |request| Request::Dormant(DormantRequest::Replace(request, group, pairs));
        self.questions.push((client.ask(replace, scene.env), Question::Replace(loads)));
    }
}
