//! How the newest items of a long record, such as a log, are asked for. An answer never exceeds its window.

use serde::{Deserialize, Serialize};

use crate::{Label, Logged, Moment, Span};

/// The newest items, back to whichever of these limits comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    pub since: Moment,
    pub items: u32,
    pub bytes: u64,
}

/// What was in a [`Window`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Newest<T> {
    /// Newest first.
    pub items: Vec<T>,
    /// The date of the newest item for which there was no room.
    pub cut_at: Option<Moment>,
}

pub trait Dated {
    fn date(&self) -> Moment;
    /// About how much memory it takes.
    fn bytes(&self) -> u64;
}

impl Window {
    /// The most that anybody is sent, whatever they ask for.
    pub const MAX_BYTES: u64 = 24 << 20;

    pub fn select<T: Dated>(self, newest_first: impl Iterator<Item = T>) -> Newest<T> {
        let (mut items, mut bytes) = (Vec::new(), 0);
        for item in newest_first.filter(|item| item.date() >= self.since) {
            bytes += item.bytes();
            if items.len() >= self.items as usize || bytes > self.bytes.min(Self::MAX_BYTES) {
                return Newest { items, cut_at: Some(item.date()) };
            }
            items.push(item);
        }
        Newest { items, cut_at: None }
    }
}

impl Dated for Span {
    /// When it ended, so that an attempt that is still running is among the newest.
    fn date(&self) -> Moment {
        self.ended()
    }

    fn bytes(&self) -> u64 {
        (size_of::<Self>() + size_of::<Label>() + self.label.name.len()) as u64
    }
}

impl Dated for Logged {
    fn date(&self) -> Moment {
        self.at
    }

    fn bytes(&self) -> u64 {
        (size_of::<Self>() + self.printed.task.len() + self.printed.text.len()) as u64
    }
}
