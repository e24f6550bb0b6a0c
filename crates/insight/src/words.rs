//! The ways of saying things that every answer shares.

use std::fmt;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use serde::{Serialize, Serializer};
use tenure_core::{Moment, NodeId, Site, UNIT};

/// It saturates, since the numbers are whatever the nodes reported.
pub(crate) fn total(numbers: impl Iterator<Item = u64>) -> u64 {
    numbers.fold(0, u64::saturating_add)
}

/// The line of code that made some results. All is `None` if that is not known.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Origin {
    pub file: Option<String>,
    pub line: Option<u32>,
    /// The task's name, or `put`.
    pub maker: Option<String>,
}

impl From<&Option<Arc<Site>>> for Origin {
    fn from(site: &Option<Arc<Site>>) -> Self {
        site.as_deref().map_or_else(Self::default, |Site { file, line, task }| Self {
            file: Some(file.clone()),
            line: Some(*line),
            maker: Some(task.as_deref().unwrap_or("put").to_owned()),
        })
    }
}

impl Origin {
    pub fn place(&self) -> String {
        self.file
            .as_ref()
            .zip(self.line)
            .map_or("an unknown line".into(), |(file, line)| format!("{file}:{line}"))
    }

    pub fn maker(&self) -> &str {
        self.maker.as_deref().unwrap_or("?")
    }
}

/// So many [`UNIT`]s of a resource, shown as users count it: `4`, or `0.5`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Amount(pub u64);

impl From<Amount> for f64 {
    fn from(amount: Amount) -> Self {
        amount.0 as f64 / UNIT as f64
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f64::from(*self).fmt(f)
    }
}

impl Serialize for Amount {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 % UNIT {
            0 => serializer.serialize_u64(self.0 / UNIT),
            _ => serializer.serialize_f64((*self).into()),
        }
    }
}

/// Enough to tell nodes and jobs apart in a sentence.
pub(crate) fn short(node: NodeId) -> String {
    format!("{:.8}", node.to_string())
}

pub(crate) fn bytes(count: u64) -> String {
    bytesize::ByteSize(count).to_string()
}

pub(crate) fn count(number: impl Into<u64>, noun: &str) -> String {
    match (number.into(), noun.strip_suffix('y')) {
        (1, _) => format!("1 {noun}"),
        (number, Some(stem)) => format!("{number} {stem}ies"),
        (number, None) => format!("{number} {noun}s"),
    }
}

pub(crate) fn seconds(Moment(micros): Moment) -> f64 {
    micros as f64 / 1e6
}

/// How long ago a time in seconds since 1970 was.
pub(crate) fn since(seconds: f64) -> String {
    span((UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64() - seconds).max(0.0))
}

pub(crate) fn span(seconds: f64) -> String {
    match seconds {
        ..1e-3 => format!("{:.0} us", seconds * 1e6),
        ..1.0 => format!("{:.0} ms", seconds * 1e3),
        ..120.0 => format!("{seconds:.1} s"),
        ..7200.0 => format!("{:.0} min", seconds / 60.0),
        _ => format!("{:.1} h", seconds / 3600.0),
    }
}

/// A longer cell pushes the rest of its own row along, rather than widen every row.
const WIDEST_COLUMN: usize = 120;

/// Lines up the columns.
pub(crate) fn table<const COLUMNS: usize>(
    headings: [&str; COLUMNS],
    rows: impl IntoIterator<Item = [String; COLUMNS]>,
) -> String {
    let rows: Vec<_> = [headings.map(String::from)].into_iter().chain(rows).collect();
    let widths: [_; COLUMNS] = std::array::from_fn(|at| {
        rows.iter().map(|row| row[at].chars().count().min(WIDEST_COLUMN)).max().unwrap_or(0)
    });
    let line = |row: &[String; COLUMNS]| {
        let cells: Vec<_> = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        cells.join("  ").trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}
