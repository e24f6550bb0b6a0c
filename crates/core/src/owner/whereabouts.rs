//! Tells a process where its own results are, so that it can give one task the values that are on one node.

use super::Owners;
use super::results::entry::Value;
use crate::{ResultId, Whereabouts};

impl Owners {
    pub fn whereabouts(&self, result: ResultId) -> Whereabouts {
        let entry = self.get(result.owner).and_then(|owner| owner.parts().0.results.own(result));
        match entry.map(|entry| &entry.value) {
            None | Some(Value::Absent) => Whereabouts::Unknown,
            Some(Value::Failed(_)) => Whereabouts::Failed,
            Some(Value::Inline(bytes)) => {
                Whereabouts::At { node: result.owner.node, size: bytes.len() as u64 }
            }
            Some(Value::Stored(stored)) => Whereabouts::At { node: stored.copies[0], size: stored.size },
        }
    }
}
