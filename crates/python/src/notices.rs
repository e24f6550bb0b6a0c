//! What a driver shows of its tasks' output, and the runtime's warnings.
//!
//! A line is shown when it first comes. Its repeats, from whichever task, are only counted, and the count is
//! shown every few seconds, and when the session ends.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rustc_hash::{FxHashMap, FxHashSet};
use tenure_core::timing::{DISK_OUTAGE_LIMIT, EXPECTED_BACK_FOR};
use tenure_core::{NodeId, Printed, Reply, Warning};

use crate::channel::{Channel, Topic};
use crate::unread::UnreadFailures;
use crate::{errors, resources};

const WINDOW: Duration = Duration::from_secs(5);
/// With more than this remembered, the oldest line's window ends early.
const REMEMBERED_BYTES: usize = 4 << 20;
const LINE_OVERHEAD_BYTES: usize = 256;

/// The text to show, and whether it belongs on standard error.
type Notice = (String, bool);
/// What one print said, and on which stream.
type Line = (String, bool);

#[derive(Default)]
pub struct Notices {
    /// Each line that has been shown lately, with its task's name and its repeats since.
    recent: FxHashMap<Line, (String, u64)>,
    windows: VecDeque<(Instant, Line)>,
    bytes: usize,
    unread: UnreadFailures,
    /// Every node whose workers submit tasks may report the same one.
    excluded: FxHashSet<NodeId>,
    /// The classes whose actors have been said to lack room.
    crowded_actors: FxHashSet<String>,
    /// When each node's disk was last warned of. Every value that waits for it is reported.
    disks: FxHashMap<NodeId, Instant>,
    /// Every owner that has no room for its doubted results says so.
    has_warned_of_room: bool,
}

impl Notices {
    /// Waits for something to show. `None` after the last. Call it without the GIL.
    pub fn next(&mut self, channel: &Channel) -> Option<Notice> {
        loop {
            let now = Instant::now();
            if let Some(count) = self.next_count(now) {
                return Some(count);
            }
            if self.unread.period_ends().is_some_and(|end| end <= now)
                && let Some(count) = self.unread.end_period()
            {
                return Some((count, true));
            }
            let due = self.windows.front().map(|(end, _)| *end).into_iter().chain(self.unread.period_ends());
            match channel.receive(Topic::Notices, due.min().map(|due| due - now)) {
                Ok(Some(notice)) => match self.render(notice) {
                    (text, _) if text.is_empty() => {}
                    notice => return Some(notice),
                },
                Ok(None) => {}
                Err(_) => {
                    return self.next_count(now + WINDOW).or_else(|| Some((self.unread.end_period()?, true)));
                }
            }
        }
    }

    fn render(&mut self, notice: Reply) -> Notice {
        match notice {
            Reply::Print { node, printed } => (self.new_lines(node, &printed), printed.to_stderr),
            Reply::Warn(warning) => (self.describe(warning), true),
            other => unreachable!("{other:?} is not a notice"),
        }
    }

    /// The lines of one print stay together: a traceback with its familiar lines taken out would mislead.
    fn new_lines(&mut self, node: NodeId, printed: &Printed) -> String {
        let line = (printed.text.clone(), printed.to_stderr);
        if let Some((_, repeats)) = self.recent.get_mut(&line) {
            *repeats += 1;
            return String::new();
        }
        // Blank lines and rules only set other lines apart.
        if printed.text.contains(char::is_alphanumeric) {
            self.open_window(line, printed.task.clone());
        }
        let label = format!("({} pid={}, node={:.8}) ", printed.task, printed.pid, node.to_string());
        printed.text.lines().flat_map(|line| [&label, line, "\n"]).collect()
    }

    fn open_window(&mut self, line: Line, task: String) {
        self.bytes += weight(&line);
        self.windows.push_back((Instant::now() + WINDOW, line.clone()));
        self.recent.insert(line, (task, 0));
    }

    /// Ends windows that are over, up to the first that had repeats, which gets another.
    fn next_count(&mut self, now: Instant) -> Option<Notice> {
        while self.windows.front().is_some_and(|(end, _)| *end <= now) || self.bytes > REMEMBERED_BYTES {
            let (_, line) = self.windows.pop_front()?;
            self.bytes -= weight(&line);
            if let Some((task, repeats @ 1..)) = self.recent.remove(&line) {
                let last = line.0.trim_end().lines().next_back().unwrap_or_default();
                let times = if repeats == 1 { "time" } else { "times" };
                let count = (format!("({task}) {last} [repeated {repeats} more {times}]\n"), line.1);
                self.open_window(line, task);
                return Some(count);
            }
        }
        None
    }

    fn describe(&mut self, warning: Warning) -> String {
        let text = match warning {
            Warning::UnreadFailure(failure) => return self.unread.report(&failure, Instant::now()),
            Warning::Unplaceable { task, needs } => format!(
                "task {task} needs {:?}, and no live node can fit it. It waits for a node that can: start one, or \
                 ask for less.",
                resources::to_amounts(&needs)
            ),
            Warning::NoRoomForActor { ref task, .. } if !self.crowded_actors.insert(task.clone()) => {
                return String::new();
            }
            Warning::NoRoomForActor { task, needs } => format!(
                "actor {task} is waiting to start, because it needs {:?} and that is in use. An actor holds what it asks \
                 for until it ends. End some actors, ask for less, or start another node.",
                resources::to_amounts(&needs)
            ),
            Warning::NoAnswer { task } => format!(
                "task {task} is waiting, because no node that fits it answers. Check those nodes, the head and this \
                 machine's network. It goes on once such a node is back."
            ),
            Warning::NoWorkers { task, node, exit } => format!(
                "task {task} cannot begin: {} A node that has left may only be restarting, so the task waits for \
                 that, for up to {} s.",
                errors::no_workers(node, exit),
                EXPECTED_BACK_FOR.as_secs()
            ),
            Warning::Hung { task, node, seconds } => format!(
                "task {task} did nothing at all for {seconds} s on node {node}, so it has been stopped, and starts again \
                 on another node. If it is meant to wait for so long, give it backup=False."
            ),
            Warning::NoStore { task, size } => format!(
                "task {task} needs room for a value of {size} bytes, and no live node that fits it has so large a \
                 store. A node that has left may only be restarting, so the task waits for that, for up to {} s.",
                EXPECTED_BACK_FOR.as_secs()
            ),
            Warning::OverCap { task, cap } => format!(
                "task {task} needs more CPUs than the {} that its account may use in all, so it waits until max_cpus \
                 is raised in the cluster's policy.",
                cap as f64 / tenure_core::UNIT as f64
            ),
            Warning::LastTryWaits { task } => format!(
                "task {task} has failed on every live node that fits it, and has one try left. A node that has left \
                 may only be restarting, so the task waits for that, for up to {} s. `tenure logs` may say why it \
                 fails.",
                EXPECTED_BACK_FOR.as_secs()
            ),
            Warning::DiskAtFault { node } => {
                if self.disks.get(&node).is_some_and(|warned| warned.elapsed() < DISK_OUTAGE_LIMIT) {
                    return String::new();
                }
                self.disks.insert(node, Instant::now());
                disk_at_fault(node)
            }
            Warning::NoRoomToKeep { .. } if self.has_warned_of_room => return String::new(),
            Warning::NoRoomToKeep { task, node } => {
                self.has_warned_of_room = true;
                format!(
                    "node {node} has no room for its copies of results that a rebuild might not reproduce, such as \
                     those of task {task}. Each gets a second copy on another node instead, if there is one with \
                     room, and otherwise waits. One that loses both copies may become unreadable. Give this node more room on disk."
                )
            }
            Warning::Distrust(why) => {
                format!("{why}. If the nodes refuse this driver too, its job waits until then.")
            }
            Warning::Unreachable(why) => format!("{why}. Until then, tasks that need those values wait."),
            Warning::Excluded(exclusion) if !self.excluded.insert(exclusion.node) => return String::new(),
            Warning::Excluded(exclusion) => format!(
                "node {} is excluded from this job: {}. Those failures use up no retries, and the node will be tried \
                 again later. `tenure status` lists it, and its log may say more.",
                exclusion.node,
                tenure_insight::why_excluded(&exclusion)
            ),
            Warning::OutputDropped { lines } => format!(
                "{lines} lines of tasks' output were dropped, because this driver could not show them fast enough. \
                 `tenure logs` has the latest."
            ),
        };
        format!("tenure: warning: {text}\n")
    }
}

pub fn disk_at_fault(node: NodeId) -> String {
    format!(
        "the store of node {node} is full, and its disk refuses writes. That disk is failing, read-only or full of \
         other files, which may be other nodes' spill files. What needs room there waits for up to {} s. Check \
         the node's folder, which for a driver is in TMPDIR.",
        DISK_OUTAGE_LIMIT.as_secs()
    )
}

fn weight((text, _): &Line) -> usize {
    LINE_OVERHEAD_BYTES + 2 * text.len()
}
