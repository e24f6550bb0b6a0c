//! The ways of saying things that every answer shares.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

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

/// In seconds since 1970.
pub(crate) fn now() -> f64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

/// A time in seconds since 1970, as in `2027-01-08T23:00:05Z`.
pub fn date(seconds: f64) -> String {
    const END_OF_9999: u64 = 253_402_300_799;
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs((seconds as u64).min(END_OF_9999)))
        .to_string()
}

/// Reads a day such as `2027-01-08`, or a time as [`date`] writes it. Both are in UTC.
pub fn parse_date(text: &str) -> Option<f64> {
    let time = if text.contains(':') { text.to_owned() } else { format!("{text}T00:00:00Z") };
    // The parser would ignore an offset that follows a fraction of a second.
    let time = time.strip_suffix("+00:00").or(time.strip_suffix('Z')).unwrap_or(&time);
    time.rsplit_once('.')
        .is_none_or(|(_, fraction)| fraction.bytes().all(|it| it.is_ascii_digit()))
        .then_some(())?;
    Some(humantime::parse_rfc3339_weak(time).ok()?.duration_since(UNIX_EPOCH).ok()?.as_secs_f64())
}

/// Users' text, without the control characters that a terminal would act on.
pub(crate) fn printable(text: &str) -> String {
    text.replace(char::is_control, " ")
}

/// Each sentence has a line, after an empty one. With no sentences it is empty.
pub(crate) fn paragraph(sentences: impl Iterator<Item = String>) -> String {
    let lines: String = sentences.map(|sentence| "\n".to_owned() + &sentence).collect();
    if lines.is_empty() { lines } else { format!("\n{lines}") }
}

/// How long ago a time in seconds since 1970 was.
pub(crate) fn since(seconds: f64) -> String {
    span((now() - seconds).max(0.0))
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
    columns([headings.map(String::from)].into_iter().chain(rows).map(Vec::from).collect())
}

/// The same, for a number of columns that varies. The first row has the headings.
pub(crate) fn columns(rows: Vec<Vec<String>>) -> String {
    let width =
        |at: usize| rows.iter().map(|row| row[at].chars().count().min(WIDEST_COLUMN)).max().unwrap_or(0);
    let widths: Vec<_> = (0..rows[0].len()).map(width).collect();
    let line = |row: &Vec<String>| {
        let cells: Vec<_> =
            row.iter().zip(&widths).map(|(cell, width)| format!("{:width$}", printable(cell))).collect();
        cells.join("  ").trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}
