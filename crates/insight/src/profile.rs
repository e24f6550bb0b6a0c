//! Where a job's tasks spend their time, from samples of their workers' stacks.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::time::Duration;

use serde::Serialize;
use tenure_core::{Inquiry, JobId, TaskList, TaskQuery};
use xxhash_rust::xxh3::xxh3_64;

use crate::survey::Unanswered;
use crate::{Error, Survey, words};

/// The nodes of this many running tasks are asked.
const TASKS: u32 = 32;
/// For py-spy to start and to write.
const ALLOWANCE: Duration = Duration::from_secs(20);
const LISTED_FUNCTIONS: usize = 15;

const WIDTH_PX: f64 = 1200.0;
const ROW_PX: usize = 18;
const LETTER_PX: f64 = 7.3;

#[derive(Debug, Serialize)]
pub struct Profile {
    /// How often each was seen. Its frames have `;` between them, and the innermost comes last.
    stacks: BTreeMap<String, u64>,
    /// The nodes on which py-spy has failed, each with the cause.
    failures: BTreeMap<String, String>,
    unanswered: Unanswered,
}

impl Survey {
    pub fn sample(&mut self, job: Option<JobId>, seconds: u32) -> Result<Profile, Error> {
        let query = TaskQuery { job, task: None, count: TASKS, with_arguments: false };
        let running = self.task_rows(&[TaskList::Running], &query).into_values().flatten();
        let patience = Duration::from_secs(seconds.into()) + ALLOWANCE;
        let answers: BTreeMap<_, Result<String, String>> = self
            .interview(running.map(|(node, _)| node).collect(), async |node| {
                node.inquire_within(patience, Inquiry::Samples(job, seconds)).await
            });
        let (mut stacks, mut failures) = (BTreeMap::new(), BTreeMap::new());
        for (node, answer) in answers {
            match answer {
                Ok(text) => text.lines().filter_map(parse).for_each(|(stack, count)| {
                    *stacks.entry(stack.to_owned()).or_default() += count;
                }),
                Err(why) => drop(failures.insert(self.place(node), why)),
            }
        }
        if stacks.is_empty() {
            let nothing = || Error::NothingToProfile(self.unanswered().to_string());
            return Err(failures.pop_first().map_or_else(nothing, |(node, why)| Error::NoStack(node, why)));
        }
        Ok(Profile { stacks, failures, unanswered: self.unanswered() })
    }
}

/// py-spy's own remarks are among the lines.
fn parse(line: &str) -> Option<(&str, u64)> {
    let (stack, count) = line.rsplit_once(' ').filter(|_| !line.starts_with("py-spy>"))?;
    Some((stack, count.parse().ok()?))
}

/// A function as it was reached by one chain of calls.
#[derive(Default)]
struct Frame<'a> {
    samples: u64,
    callees: BTreeMap<&'a str, Frame<'a>>,
}

impl Profile {
    fn samples(&self) -> u64 {
        self.stacks.values().sum()
    }

    /// As SVG. Each function is below its caller, and as wide as its share of the samples.
    pub fn flame_graph(&self) -> String {
        let mut root = Frame::default();
        for (stack, count) in &self.stacks {
            stack.split(';').fold(&mut root, |caller, name| {
                let callee = caller.callees.entry(name).or_default();
                callee.samples += count;
                callee
            });
        }
        let (mut boxes, mut height) = (String::new(), 0);
        let (total, mut pending) = (self.samples() as f64, vec![(&root, 0.0, 0)]);
        while let Some((caller, mut x, y)) = pending.pop() {
            for (name, frame) in &caller.callees {
                let share = frame.samples as f64 / total;
                draw(&mut boxes, name, share, x, y);
                pending.push((frame, x, y + ROW_PX));
                x += share * WIDTH_PX;
                height = height.max(y + ROW_PX);
            }
        }
        format!(
            "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {WIDTH_PX} {height}' font-family='monospace' \
             font-size='12'>\n{boxes}</svg>\n"
        )
    }
}

fn draw(svg: &mut String, name: &str, share: f64, x: f64, y: usize) {
    let (width, hue, percent) = (share * WIDTH_PX, xxh3_64(name.as_bytes()) % 50, 100.0 * share);
    let label: String = name.chars().take((width / LETTER_PX - 1.0) as usize).collect();
    let (name, label) = (escape(name), escape(&label));
    let _ = writeln!(
        svg,
        "<g transform='translate({x:.2} {y})'><title>{name}: {percent:.1}%</title><rect width='{width:.2}' \
         height='{ROW_PX}' fill='hsl({hue} 85% 70%)' stroke='white'/><text x='3' y='13'>{label}</text></g>"
    );
}

fn escape(text: &str) -> String {
    text.replace(char::is_control, " ").replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}

impl fmt::Display for Profile {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut own = BTreeMap::<&str, u64>::new();
        for (stack, count) in &self.stacks {
            *own.entry(stack.rsplit(';').next().unwrap_or(stack)).or_default() += count;
        }
        let (mut own, total) = (Vec::from_iter(own), self.samples());
        own.sort_by_key(|&(_, count)| Reverse(count));
        write!(f, "Of {total} samples, these functions were the innermost:")?;
        for (name, count) in own.into_iter().take(LISTED_FUNCTIONS) {
            write!(f, "\n{:5.1}%  {}", 100.0 * count as f64 / total as f64, words::printable(name))?;
        }
        self.failures.iter().try_for_each(|(node, why)| write!(f, "\nLeft out: {node}: {why}."))?;
        write!(f, "{}", self.unanswered)
    }
}
