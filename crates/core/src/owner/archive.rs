//! Recipes on disk: the tasks and entries that only a rebuild could want, a segment at a time.
//!
//! A frozen record keeps its counts, and is read back by whatever touches it: a rebuild, or the release
//! that ends its life. So the rest of the owner need not know where a record is.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::entry::{Entry, Stage, Value};
use crate::rivals::{self, RecipeFile};
use crate::{Digest, OwnerId, Seq, Template};

pub(super) const SEGMENT: u64 = 1024;

/// What the records of a segment have in common, which stays in memory.
#[derive(Clone, Debug, Default)]
pub(super) struct Shared {
    pub templates: Vec<Arc<Template>>,
    pub owner: Option<OwnerId>,
}

pub(super) trait Freeze {
    type Record: Serialize + DeserializeOwned;

    fn is_cold(&self) -> bool;
    fn freeze(self, seq: Seq, shared: &mut Shared) -> Self::Record;
    fn thaw(record: Self::Record, seq: Seq, shared: &Shared) -> Self;
}

#[derive(Clone, Debug)]
pub(super) struct Segment<T> {
    offset: u64,
    len: usize,
    shared: Shared,
    /// Its records, if they have been looked at and not changed.
    seen: OnceLock<BTreeMap<Seq, T>>,
}

impl<T: Freeze> Segment<T> {
    pub fn write(values: impl Iterator<Item = (Seq, T)>) -> Self {
        let mut shared = Shared::default();
        let records: Vec<_> =
            values.map(|(seq, value)| (seq.0 % SEGMENT, value.freeze(seq, &mut shared))).collect();
        let bytes = postcard::to_stdvec(&records).expect("records can be serialised");
        Self { offset: file().write(&bytes), len: bytes.len(), shared, seen: OnceLock::new() }
    }

    pub fn get(&self, seq: Seq) -> Option<&T> {
        self.seen.get_or_init(|| self.read(seq.0 / SEGMENT)).get(&seq)
    }

    pub fn take(mut self, number: u64) -> BTreeMap<Seq, T> {
        let values = self.seen.take().unwrap_or_else(|| self.read(number));
        file().free(self.offset, self.len);
        values
    }

    fn read(&self, number: u64) -> BTreeMap<Seq, T> {
        let records: Vec<(u64, T::Record)> =
            postcard::from_bytes(&file().read(self.offset, self.len)).expect("the recipes are damaged");
        let numbered = records.into_iter().map(|(index, record)| (Seq(number * SEGMENT + index), record));
        numbered.map(|(seq, record)| (seq, T::thaw(record, seq, &self.shared))).collect()
    }
}

fn file() -> &'static dyn RecipeFile {
    rivals::chosen().recipe_file.as_deref().expect("recipes are frozen only if there is a file")
}

impl Freeze for Entry {
    type Record = (Option<[u8; 8]>, u32, Option<u32>, bool);

    fn is_cold(&self) -> bool {
        let is_bare = matches!(self.value, Value::Absent) && self.inner.is_none();
        self.holds == 0 && self.retains > 0 && is_bare && self.is_finished()
    }

    fn freeze(self, _: Seq, _: &mut Shared) -> Self::Record {
        let Stage::Finished(digest) = self.stage else { unreachable!("it is cold") };
        (digest.map(|digest| digest.0.to_le_bytes()), self.retains, self.output, self.is_seen)
    }

    fn thaw((digest, retains, output, is_seen): Self::Record, _: Seq, _: &Shared) -> Self {
        let stage = Stage::Finished(digest.map(|bytes| Digest(u64::from_le_bytes(bytes))));
        Self { stage, holds: 0, retains, is_seen, ..Self::new(output, crate::SiteId::default()) }
    }
}
