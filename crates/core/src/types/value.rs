//! Values as the core sees them: opaque bytes, with a size and two hashes.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::BuildHasher;
use std::ops::Deref;
use std::sync::Arc;

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;

use crate::{JobId, NodeId, ResultId};

/// A value smaller than this lives in its owner's table and rides in messages. It is never stored.
pub const INLINE_BYTES: u64 = 1024;

/// A task's output up to this size goes to the node in [`Payload::Bytes`], to save a round trip.
pub const CARRIED_BYTES: u64 = 64 * 1024;

/// Every extent starts at a multiple of this, so that arrays can be aligned within it.
pub const ALIGNMENT_BYTES: u64 = 64;

/// Shared memory is committed in blocks of this size where it can be, each as one huge page.
pub const BLOCK_BYTES: u64 = 2 << 20;

/// A node's store is one address space of two tiers. Shared memory is `0..DISK_BASE`, and the spill
/// file is the `DISK_BYTES` that follow. Both are sparse. Processes map only shared memory.
pub const DISK_BASE: u64 = 1 << 41;
pub const DISK_BYTES: u64 = 1 << 41;

/// A range of the store. While it is allocated, its offset also serves as its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub len: u64,
}

impl Extent {
    pub fn is_on_disk(self) -> bool {
        self.offset >= DISK_BASE
    }
}

/// The XXH3-64 of a value's bytes. It checks transfers and the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Checksum(pub u64);

/// A hash of what a value means, the same however it was pickled. It checks rebuilds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[repr(C, packed)] // So that an owner's entries need no padding for it.
pub struct Digest(pub u64);

/// Names exact bytes, so the output of a superseded attempt is never taken for the accepted one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CopyId {
    pub result: ResultId,
    pub checksum: Checksum,
}

/// Where to get a stored value, best source first.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Location {
    pub copy: CopyId,
    pub size: u64,
    /// The job whose share of a store it counts against.
    pub job: JobId,
    pub sources: SmallVec<[NodeId; 2]>,
    /// The most unfinished copies that the bytes may pass through. So many of the first sources are *relays*, which
    /// are still downloading it, up to [`Self::MOST_RELAYS`].
    pub hops: u8,
    /// No rebuild is sure to give this value again, so a reader keeps its download as a copy, however small.
    pub is_unrepeatable: bool,
    pub renames: Renames,
}

impl Location {
    /// Trying one may cost a second, and seldom do so many fail together.
    pub const MOST_RELAYS: usize = 4;

    pub fn new(copy: CopyId, size: u64, job: JobId, sources: SmallVec<[NodeId; 2]>) -> Self {
        Self { copy, size, job, sources, hops: 0, is_unrepeatable: false, renames: Renames::default() }
    }

    /// How a process reads the value, once this node has it there.
    pub fn view(&self, extent: Extent) -> View {
        View::of(self.copy, extent).renamed(&self.renames)
    }

    pub fn relays(&self) -> &[NodeId] {
        &self.sources[..Self::MOST_RELAYS.min(self.hops.into()).min(self.sources.len())]
    }

    /// The sources that are known to have all of it.
    pub fn finished(&self) -> &[NodeId] {
        &self.sources[self.relays().len()..]
    }
}

/// The handles that take the place of some that a value's bytes mention, since those have been handed over.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Renames(Option<Arc<Vec<(ResultId, ResultId)>>>);

impl Renames {
    /// Each old name with its new one, in order.
    pub fn pairs(&self) -> &[(ResultId, ResultId)] {
        self.0.as_deref().map_or(&[], Vec::as_slice)
    }

    pub fn apply(&self, handle: ResultId) -> ResultId {
        let pairs = self.pairs();
        pairs.binary_search_by_key(&handle, |&(old, _)| old).map_or(handle, |place| pairs[place].1)
    }
}

impl FromIterator<(ResultId, ResultId)> for Renames {
    /// Of two pairs with the same old name, the later counts.
    fn from_iter<I: IntoIterator<Item = (ResultId, ResultId)>>(pairs: I) -> Self {
        let pairs: Vec<_> = BTreeMap::from_iter(pairs).into_iter().collect();
        Self((!pairs.is_empty()).then(|| Arc::new(pairs)))
    }
}

/// Where a hub can get a copy that it is asked for, and lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Upstream {
    pub source: NodeId,
    pub size: u64,
    pub job: JobId,
}

/// How another run of a task, or of its parent, could differ from one that has returned.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Variation {
    /// Another run could return other values. No task follows it, since that would act on a value which could still change.
    pub may_differ: bool,
    /// It has drawn random numbers, and a rebuild of its parent might give it others.
    pub has_drawn: bool,
}

/// A serialised value on its way from a process to its node.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sealed {
    pub payload: Payload,
    pub checksum: Checksum,
    pub digest: Digest,
    /// A type in the value that may make the digests of equal values differ.
    pub opaque_type: Option<Box<str>>,
    /// Why another run of the task might not give this digest, although the task is deterministic.
    pub doubt: Option<Box<str>>,
    /// The live handles inside it. The process still holds them when it sends this.
    pub inner: Vec<ResultId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Payload {
    /// At most [`CARRIED_BYTES`] for a task's output, and under [`INLINE_BYTES`] for a `put`.
    Bytes(Blob),
    /// An extent from [`Request::Create`](crate::Request::Create), now filled. It passes to the node.
    Written(Extent),
}

impl Sealed {
    /// How the process that made this result reads it back, as [`Argument::Previous`](crate::Argument::Previous).
    pub fn view(&self, result: ResultId) -> View {
        match self.payload {
            Payload::Bytes(ref blob) => View::Inline(blob.clone()),
            Payload::Written(extent) => View::of(CopyId { result, checksum: self.checksum }, extent),
        }
    }
}

/// A value on its way from a node to a process.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum View {
    Inline(Blob),
    /// In shared memory. Pinned until the process sends [`Request::Unpin`](crate::Request::Unpin), or dies.
    Mapped(Extent),
    /// In the spill file, and pinned likewise. The process must copy the bytes into its own memory, and use them
    /// only if they match the checksum there. If not, it sends [`Request::Unreadable`](crate::Request::Unreadable).
    Spilled(Box<(CopyId, Extent)>),
    /// One of the others, of a value whose handles have been handed over.
    Renamed(Box<(BareView, Renames)>),
}

/// A [`View`] that is not renamed. No type on the wire may contain itself.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum BareView {
    Inline(Blob),
    Mapped(Extent),
    Spilled(CopyId, Extent),
}

impl From<BareView> for View {
    fn from(bare: BareView) -> Self {
        match bare {
            BareView::Inline(bytes) => Self::Inline(bytes),
            BareView::Mapped(extent) => Self::Mapped(extent),
            BareView::Spilled(copy, extent) => Self::Spilled(Box::new((copy, extent))),
        }
    }
}

impl View {
    /// The view of a stored copy, in whichever tier it is.
    pub fn of(copy: CopyId, extent: Extent) -> Self {
        if extent.is_on_disk() { Self::Spilled(Box::new((copy, extent))) } else { Self::Mapped(extent) }
    }

    pub fn renamed(self, renames: &Renames) -> Self {
        let bare = match self {
            _ if renames.pairs().is_empty() => return self,
            Self::Inline(bytes) => BareView::Inline(bytes),
            Self::Mapped(extent) => BareView::Mapped(extent),
            Self::Spilled(spilled) => BareView::Spilled(spilled.0, spilled.1),
            Self::Renamed(renamed) => renamed.0,
        };
        Self::Renamed(Box::new((bare, renames.clone())))
    }

    /// Which copy it is and where, if it is in the spill file.
    pub fn spilled(&self) -> Option<(CopyId, Extent)> {
        match self {
            Self::Inline(_) | Self::Mapped(_) => None,
            Self::Spilled(spilled) => Some(**spilled),
            Self::Renamed(renamed) => Self::from(renamed.0.clone()).spilled(),
        }
    }

    /// The extent that it pins.
    pub fn extent(&self) -> Option<Extent> {
        match self {
            Self::Inline(_) => None,
            Self::Mapped(extent) => Some(*extent),
            Self::Spilled(spilled) => Some(spilled.1),
            Self::Renamed(renamed) => Self::from(renamed.0.clone()).extent(),
        }
    }
}

/// Immutable bytes that are cheap to clone.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Blob(Bytes);

/// Most arguments and many values are this short, and allocating them would cost more than all else they do.
const SHORT_BYTES: usize = 22;

#[derive(Clone, PartialEq, Eq, Hash)]
enum Bytes {
    Short { len: u8, padded: [u8; SHORT_BYTES] },
    Shared(Arc<[u8]>),
}

impl From<&[u8]> for Blob {
    fn from(bytes: &[u8]) -> Self {
        let mut padded = [0; SHORT_BYTES];
        let Some(start) = padded.get_mut(..bytes.len()) else { return Self(Bytes::Shared(bytes.into())) };
        start.copy_from_slice(bytes);
        Self(Bytes::Short { len: bytes.len() as u8, padded })
    }
}

impl From<Vec<u8>> for Blob {
    fn from(bytes: Vec<u8>) -> Self {
        bytes[..].into()
    }
}

impl<const LEN: usize> From<[u8; LEN]> for Blob {
    fn from(bytes: [u8; LEN]) -> Self {
        bytes[..].into()
    }
}

impl Default for Blob {
    fn default() -> Self {
        [].into()
    }
}

impl Deref for Blob {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.0 {
            Bytes::Short { len, padded } => &padded[..usize::from(*len)],
            Bytes::Shared(bytes) => bytes,
        }
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "<{} bytes #{:x}>", self.len(), FxBuildHasher.hash_one(&**self))
    }
}

impl Serialize for Blob {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Blob {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Visitor;

        impl de::Visitor<'_> for Visitor {
            type Value = Blob;

            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("bytes")
            }

            fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Blob, E> {
                Ok(bytes.into())
            }
        }

        deserializer.deserialize_bytes(Visitor)
    }
}
