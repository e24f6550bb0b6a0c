//! `tenure explain`: all that the cluster knows of one result.
//!
//! Its owner's node is asked first, and then the nodes that it names. Each part of the answer has fields for
//! programs, and a `text` for people.
//!
//! | File | Says |
//! |---|---|
//! | `evidence` | nothing: it gathers, and names nodes and processes |
//! | `standing` | what state it is in, and what it waits for |
//! | `holders` | who keeps it, and where its copies are |
//! | `history` | what has happened to it |
//! | `calls` | which calls made it, and with what arguments |

mod calls;
mod evidence;
mod history;
mod holders;
mod standing;

use std::fmt;

use serde::Serialize;
use tenure_core::{Condition, ResultId, Sketch};

use self::calls::Call;
use self::evidence::Evidence;
use self::history::Event;
pub(crate) use self::history::exit;
use self::holders::{Copy, Holder};
use self::standing::State;
pub(crate) use self::standing::{amounts, failed, room};
use crate::survey::Unanswered;
use crate::words::{self, Origin, count};
use crate::{Previewer, Survey, describe_arguments};

/// Text shows this many holders, and as many copies.
const LINES_SHOWN: usize = 12;

#[derive(Debug, Serialize)]
pub struct Explanation {
    handle: String,
    state: State,
    summary: String,
    #[serde(flatten)]
    origin: Origin,
    size_bytes: Option<u64>,
    owner: Owner,
    waits_for: Vec<String>,
    holders: Vec<Holder>,
    /// Whether some are left out, because the answer would be too large.
    are_holders_partial: bool,
    copies: Vec<Copy>,
    recipe: Option<String>,
    history: Vec<Event>,
    /// Whether its start has been forgotten.
    is_history_partial: bool,
    /// The result, then its nearest ancestors.
    lineage: Vec<Ancestor>,
    calls: Vec<Call>,
    /// For a small result that seems to contain a NaN, the earliest of its small ancestors that does too.
    source_of_nan: Option<Call>,
    unanswered: Unanswered,
}

#[derive(Debug, Serialize)]
struct Owner {
    node: String,
    pid: Option<u32>,
    job: Option<String>,
    text: String,
}

#[derive(Debug, Serialize)]
struct Ancestor {
    handle: String,
    state: State,
    #[serde(flatten)]
    origin: Origin,
    size_bytes: Option<u64>,
    /// The first few of `input_count`. One may be another owner's, or too far back to be in the lineage.
    inputs: Vec<String>,
    input_count: u32,
}

impl Survey {
    pub fn explain(&mut self, result: ResultId) -> Explanation {
        let evidence = Evidence::gather(self, result);
        let (state, summary) = standing::summary(&evidence);
        let (dossier, sketch) = (evidence.dossier.as_deref(), evidence.sketch());
        Explanation {
            handle: result.to_string(),
            state,
            summary,
            origin: sketch
                .map(|it| &it.site)
                .or(dossier.map(|it| &it.site))
                .map(Origin::from)
                .unwrap_or_default(),
            size_bytes: sketch.and_then(size),
            owner: owner(&evidence),
            waits_for: standing::waits_for(&evidence),
            holders: holders::holders(&evidence),
            are_holders_partial: evidence.testimony.values().any(|said| said.is_partial),
            copies: holders::copies(&evidence),
            recipe: sketch.and_then(recipe),
            history: history::events(&evidence),
            is_history_partial: history::is_partial(&evidence),
            lineage: dossier.iter().flat_map(|dossier| &dossier.lineage).map(Ancestor::new).collect(),
            calls: dossier.iter().flat_map(|dossier| &dossier.calls).map(Call::from).collect(),
            source_of_nan: dossier.and_then(|dossier| dossier.source_of_nan.as_ref()).map(Call::from),
            unanswered: evidence.survey.unanswered(),
        }
    }
}

fn size(sketch: &Sketch) -> Option<u64> {
    match sketch.condition {
        Condition::Inline { size } | Condition::Stored { size, .. } => Some(size),
        Condition::Pending | Condition::Absent | Condition::Failed(_) => None,
    }
}

fn owner(evidence: &Evidence) -> Owner {
    let owner = evidence.result.owner;
    let job = evidence.dossier.as_ref().and_then(|dossier| dossier.job);
    let of_job =
        job.map(|job| format!(", of job {job} ({})", evidence.survey.program(job).as_deref().unwrap_or("?")));
    Owner {
        node: owner.node.to_string(),
        pid: evidence.pid(owner),
        job: job.map(|job| job.to_string()),
        text: evidence.process(owner) + &of_job.unwrap_or_default(),
    }
}

fn recipe(sketch: &Sketch) -> Option<String> {
    let Some(recipe) = &sketch.recipe else {
        return match sketch.condition {
            Condition::Inline { .. } => {
                Some("none is needed: the value is small, so it lasts as long as its owner")
            }
            Condition::Stored { .. } => {
                Some("none is needed: its owner's node keeps a copy, which lasts as long as its owner")
            }
            Condition::Pending | Condition::Absent | Condition::Failed(_) => None,
        }
        .map(String::from);
    };
    let from = if recipe.is_packed {
        "a history that is on its owner's disk".into()
    } else {
        count(recipe.input_count, "input")
    };
    let mut text = format!("task {}, from {from}", recipe.name);
    if !matches!(sketch.condition, Condition::Pending) {
        text += "; it runs again if the value is wanted and no copy is left";
    }
    Some(text)
}

impl Ancestor {
    fn new(sketch: &Sketch) -> Self {
        let inputs = sketch.recipe.iter().flat_map(|recipe| &recipe.inputs);
        Self {
            handle: sketch.result.to_string(),
            state: State::of(sketch),
            origin: (&sketch.site).into(),
            size_bytes: size(sketch),
            inputs: inputs.map(ResultId::to_string).collect(),
            input_count: sketch.recipe.as_ref().map_or(0, |recipe| recipe.input_count),
        }
    }
}

impl Explanation {
    /// Only for somebody who has the cluster's secret.
    pub fn with_arguments(mut self, previewer: impl Previewer) -> Self {
        let calls = Vec::from_iter(self.calls.iter_mut().chain(&mut self.source_of_nan));
        let described =
            describe_arguments(&Vec::from_iter(calls.iter().map(|it| &*it.encoded_arguments)), previewer);
        calls.into_iter().zip(described).for_each(|(call, text)| call.arguments = Some(text));
        self
    }

    fn recipe_lines(&self) -> Vec<String> {
        let inputs =
            self.lineage.first().into_iter().flat_map(|result| &result.inputs).map(|input| {
                match self.lineage.iter().find(|ancestor| ancestor.handle == *input) {
                    Some(Ancestor { origin, state, .. }) => {
                        format!("  {input}: {}, from {} at {}", state.word(), origin.maker(), origin.place())
                    }
                    None => format!("  {input}: another process's"),
                }
            });
        self.recipe.iter().cloned().chain(inputs).collect()
    }
}

fn abridged<'a>(lines: impl ExactSizeIterator<Item = &'a String>) -> Vec<String> {
    let rest =
        (lines.len() > LINES_SHOWN).then(|| format!("...and {} more; see --json", lines.len() - LINES_SHOWN));
    lines.take(LINES_SHOWN).cloned().chain(rest).collect()
}

impl fmt::Display for Explanation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let made = self.origin.maker.iter().map(|maker| format!("{maker}, at {}", self.origin.place()));
        let history =
            self.history.iter().map(|event| format!("{:>7} ago  {}", words::since(event.at), event.text));
        let forgotten = self.is_history_partial.then(|| "(earlier events have been forgotten)".to_owned());
        let sections: [(_, Vec<_>); 9] = [
            ("Made by", made.collect()),
            ("Owner", vec![self.owner.text.clone()]),
            ("Waits for", self.waits_for.clone()),
            ("Held by", abridged(self.holders.iter().map(|holder| &holder.text))),
            ("Copies", abridged(self.copies.iter().map(|copy| &copy.text))),
            ("Recipe", self.recipe_lines()),
            ("Calls", calls::tree(&self.calls)),
            ("NaN from", self.source_of_nan.iter().map(Call::text).collect()),
            ("History", forgotten.into_iter().chain(history).collect()),
        ];
        writeln!(f, "Result {} {}", self.handle, self.summary)?;
        for (heading, lines) in sections {
            for (index, line) in lines.iter().enumerate() {
                write!(f, "\n{:11}{line}", if index == 0 { heading } else { "" })?;
            }
        }
        self.unanswered.fmt(f)
    }
}
