//! `tenure tasks` and `tenure stack`: single tasks, with their arguments and what holds each up.

mod arguments;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use tenure_core::{
    AttemptStage, Blob, Cursor, Inquiry, JobId, NodeId, Page, Step, TaskList, TaskQuery, TaskRow, TaskState,
};

pub use self::arguments::{Previewer, describe_arguments, previewer_in};
use crate::survey::Unanswered;
use crate::words::{self, count, table};
use crate::{Error, Survey, explain};

pub const ALL_TASK_LISTS: [TaskList; 4] =
    [TaskList::Running, TaskList::Slowest, TaskList::Failed, TaskList::Waiting];

#[derive(Debug, Serialize)]
pub struct Tasks {
    #[serde(flatten)]
    lists: BTreeMap<TaskList, Vec<Task>>,
    unanswered: Unanswered,
}

#[derive(Debug, Serialize)]
struct Task {
    /// The handle of its first result.
    id: String,
    job: String,
    name: String,
    /// Where it runs, ran or failed. `None` while it waits in its owner.
    node: Option<String>,
    /// How long it has been running, or ran.
    seconds: Option<f64>,
    /// Why it has failed, or what it waits for.
    reason: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    arguments: Option<String>,
    #[serde(skip)]
    encoded_arguments: Blob,
}

#[derive(Debug, Serialize)]
pub struct Stack {
    task: Task,
    /// As py-spy prints it, with the innermost call first.
    stack: String,
}

impl Survey {
    pub fn tasks(&mut self, lists: &[TaskList], query: &TaskQuery) -> Tasks {
        let rows = self.task_rows(lists, query);
        let describe = |rows: Vec<_>| rows.into_iter().map(|(node, row)| self.task(node, row)).collect();
        Tasks {
            lists: rows.into_iter().map(|(list, rows)| (list, describe(rows))).collect(),
            unanswered: self.unanswered(),
        }
    }

    /// `task` is a handle, or a name for the task of that name that has been running longest.
    pub fn stack(&mut self, job: Option<JobId>, task: &str) -> Result<Stack, Error> {
        let query = TaskQuery { job, task: Some(task.into()), count: 1, with_arguments: false };
        let Some((node, row)) = self.task_rows(&[TaskList::Running], &query).into_values().flatten().next()
        else {
            return Err(Error::NoRunningTask(task.to_owned(), self.unanswered().to_string()));
        };
        let mut answers =
            self.interview([node].into(), async |node| node.inquire(Inquiry::Stack(row.task)).await);
        let answer: Result<String, String> = answers.remove(&node).unwrap_or(Err("it did not answer".into()));
        let dump = answer.map_err(|why| Error::NoStack(self.place(node), why))?;
        // It begins with the worker's command line, which says nothing about the task.
        let stack = dump.split_once("\n\n").map_or(&*dump, |(_, threads)| threads).trim_end().to_owned();
        Ok(Stack { task: self.task(node, row), stack })
    }

    pub(crate) fn task_rows(
        &mut self,
        lists: &[TaskList],
        query: &TaskQuery,
    ) -> BTreeMap<TaskList, Vec<(NodeId, TaskRow)>> {
        let best = RefCell::new(BTreeMap::from_iter(lists.iter().map(|&list| (list, Vec::new()))));
        let lists: Vec<_> = best.borrow().keys().copied().collect();
        self.interview_all(async |node| {
            for &list in &lists {
                let (mut next, mut found) = (Some(Cursor::default()), 0);
                while let Some(from) = next.filter(|_| found < query.count as usize) {
                    let page: Page<TaskRow> = node.inquire(Inquiry::Tasks(list, query.clone(), from)).await?;
                    (next, found) = (page.next, found + page.items.len());
                    let mut best = best.borrow_mut();
                    let rows = best.entry(list).or_default();
                    rows.extend(page.items.into_iter().map(|row| (node.id, row)));
                    rows.sort_by_key(|(_, row)| row.rank());
                    rows.truncate(query.count as usize);
                }
            }
            Ok(())
        });
        best.into_inner()
    }

    fn task(&self, from: NodeId, TaskRow { task, label, args, state }: TaskRow) -> Task {
        let waits = |what: String| Some(format!("waits for {what}"));
        let (node, seconds, reason) = match state {
            TaskState::Ran { took_us } => (Some(from), Some(took_us as f64 / 1e6), None),
            TaskState::Failed(_, failure) => (
                Some(failure.node),
                None,
                Some(explain::failed(task.first_output(), &failure, &self.place(failure.node))),
            ),
            TaskState::Unsent(Step::AwaitsInput(input), _) => {
                (None, None, waits(format!("its input {input}")))
            }
            TaskState::Unsent(_, needs) => (None, None, waits(explain::room(self, &needs))),
            TaskState::OnNode(AttemptStage::Running { since, is_blocked, .. }, _) => {
                let seconds = (words::now() - words::seconds(since)).max(0.0);
                (Some(from), Some(seconds), is_blocked.then(|| "is blocked in get or wait".into()))
            }
            TaskState::OnNode(AttemptStage::Fetching { inputs }, _) => {
                (Some(from), None, waits(format!("{} to arrive", count(inputs, "input"))))
            }
            TaskState::OnNode(AttemptStage::InLine(_), _) => {
                (Some(from), None, waits("its turn on a worker".into()))
            }
            TaskState::OnNode(_, needs) => {
                (Some(from), None, waits(format!("{} to be free", explain::amounts(&needs))))
            }
        };
        Task {
            id: task.first_output().to_string(),
            job: label.job.to_string(),
            name: label.name.clone(),
            node: node.map(|node| node.to_string()),
            seconds,
            reason,
            arguments: None,
            encoded_arguments: args,
        }
    }
}

impl Tasks {
    /// Describes the arguments that the query asked for.
    pub fn with_arguments(mut self, previewer: impl Previewer) -> Self {
        let encoded: Vec<_> = self.lists.values().flatten().map(|task| &*task.encoded_arguments).collect();
        let described = describe_arguments(&encoded, previewer);
        self.lists.values_mut().flatten().zip(described).for_each(|(task, text)| task.arguments = Some(text));
        self
    }
}

impl fmt::Display for Tasks {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let section = |(list, tasks): (&TaskList, &Vec<Task>)| match &tasks[..] {
            [] => format!("{list:?}: none."),
            tasks => format!(
                "{list:?}:\n{}",
                table(["TASK", "JOB", "NODE", "TIME", "CALL"], tasks.iter().map(Task::row))
            ),
        };
        write!(f, "{}{}", Vec::from_iter(self.lists.iter().map(section)).join("\n\n"), self.unanswered)
    }
}

impl Task {
    fn row(&self) -> [String; 5] {
        let call = format!("{}({})", self.name, self.arguments.as_deref().unwrap_or("..."));
        [
            self.id.clone(),
            format!("{:.8}", self.job),
            format!("{:.8}", self.node.as_deref().unwrap_or("-")),
            self.seconds.map_or("-".into(), words::span),
            self.reason.iter().fold(call, |call, reason| format!("{call}: {reason}")),
        ]
    }
}

impl fmt::Display for Stack {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [id, _, node, time, _] = self.task.row();
        writeln!(
            f,
            "Task {} ({id}) has been running for {time} on node {node}.",
            words::printable(&self.task.name)
        )?;
        self.stack.lines().try_for_each(|line| write!(f, "\n{}", words::printable(line)))
    }
}
