//! All that an owner knows of one result.

use std::ops::Deref;
use std::sync::Arc;

use smallvec::SmallVec;

use crate::context::Context;
use crate::{Blob, Checksum, Digest, Failure, NodeId, NodeList, Renames, ResultId, SiteId};

#[derive(Clone, Debug)]
pub(in crate::owner) struct Entry {
    pub value: Value,
    pub stage: Stage,
    /// The owner's handles, pending tasks and held containers, and one for each listed node.
    pub holds: u32,
    /// How many of those holds are pending tasks'.
    pub task_holds: u32,
    /// The recipes, containers and silent drivers that may want the value again one day.
    pub retains: u32,
    /// How many of those are tasks that are not shielded, and so may yet run.
    pub unshielded_readers: u32,
    /// Which of its task's results it is, for as long as it depends on that task.
    pub output: Option<u32>,
    /// Whether anybody may have seen the value, or been told that it is ready, after which it must never change.
    pub is_seen: bool,
    /// Whether it was put inside another value before it was finished.
    pub was_contained_early: bool,
    /// Whether it must not rely on its recipe alone (`doubted.rs`).
    pub is_doubted: bool,
    /// Whether its task has `verify=False`.
    pub is_unverified: bool,
    pub extra: Option<Box<Extra>>,
    /// The Strahler number of its history. It stays small in a chain or a tree, and rises with each step of a coupled job.
    pub order: u8,
    pub site: SiteId,
}

/// An owner may have a hundred million entries.
const _: () = assert!(size_of::<Entry>() <= 72);

/// The fields that are empty for a small, plain value, which then has no room for them. They are read as the entry's
/// own, and written with [`Entry::change`].
#[derive(Clone, Debug)]
pub(in crate::owner) struct Extra {
    pub inner: Option<Box<Inner>>,
    /// About how many bytes of recipe would go if it were kept.
    pub lineage_bytes: u32,
    /// About how many bytes of kept values, such as arguments, its recipe and its inner handles lead to.
    pub kept_bytes: u32,
    /// About how long it would take to make again from the nearest replicas.
    pub replay_us: u32,
    /// How many of its retainers are doubted tasks.
    pub doubted_readers: u32,
}

static NO_EXTRA: Extra =
    Extra { inner: None, lineage_bytes: 0, kept_bytes: 0, replay_us: 0, doubted_readers: 0 };

impl Extra {
    fn is_empty(&self) -> bool {
        matches!(
            self,
            Self { inner: None, lineage_bytes: 0, kept_bytes: 0, replay_us: 0, doubted_readers: 0 }
        )
    }
}

impl Deref for Entry {
    type Target = Extra;

    fn deref(&self) -> &Extra {
        self.extra.as_deref().unwrap_or(&NO_EXTRA)
    }
}

/// Where a result's bytes are. A rebuild is an ordinary run, so it has no state of its own.
#[derive(Clone, Debug)]
pub(in crate::owner) enum Value {
    /// Not made yet, lost, or freed.
    Absent,
    Inline(Blob),
    Stored(Box<Stored>),
    Failed(Arc<Failure>),
}

#[derive(Clone, Debug)]
pub(in crate::owner) struct Stored {
    pub checksum: Checksum,
    pub size: u64,
    /// Never empty.
    pub copies: NodeList,
    /// Those of them that are on disks that hang. It is boxed because there is hardly ever one.
    stuck: Option<Box<SmallVec<[NodeId; 2]>>>,
    /// A rebuild has not matched, or has lately failed. So if these copies are on suspects, wait to see what becomes of them.
    pub is_irreplaceable: bool,
    /// A rebuild was begun because its source was stuck. If that gave no second copy, nor would another try.
    pub is_being_replaced: bool,
    /// Another node has been asked for a second copy, or it has been rebuilt and other rebuilds may want it. Its copies
    /// outlast its holds, until it is superseded.
    pub is_replicated: bool,
    /// It has been rebuilt while more than tasks held it, such as a value that contains it. It counts as replicated from its last hold on.
    pub is_archived_on_release: bool,
    /// How many restart points it is in. While there is any, it is not superseded.
    pub restart_points: u8,
    /// It lost its holds only because its driver was away. Its copies are archived until it is held again.
    pub is_spared: bool,
    /// It is doubted and has been dropped, and the owner's node has undertaken to keep it while recipes need it.
    pub is_kept_for_recipes: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::owner) enum Stage {
    /// Its task has not ended yet.
    Pending,
    /// It has a value, which nobody may see until the owner's node has all that it needs to keep it.
    Securing(Digest),
    /// It has been ready, with a value of this digest unless it failed.
    Finished(Option<Digest>),
}

/// The handles inside a value.
#[derive(Clone, Debug)]
pub(in crate::owner) struct Inner {
    /// The same owner's. They are retained, and also held while `is_holding`.
    pub own: Vec<crate::Seq>,
    /// Other owners'. They are held while `is_holding`.
    pub borrowed: Vec<ResultId>,
    pub is_holding: bool,
    /// Whether the value is the twin of an exception, which its number does not show.
    pub is_exception: bool,
    pub renames: Renames,
    pub search: Search,
}

/// What the last search from a value for other owners' results found, so that the next need not repeat it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::owner) enum Search {
    NotMade,
    /// None can be reached from here, and that is final.
    SelfContained {
        /// Whether a result that [may change](Entry::may_change) can.
        may_change: bool,
    },
    /// This result can be reached from here. It was unfinished, or had another owner's handle inside.
    StoppedAt(crate::Seq),
}

impl Stored {
    pub fn on(node: NodeId, checksum: Checksum, size: u64) -> Box<Self> {
        Box::new(Self {
            checksum,
            size,
            copies: NodeList::of(node),
            stuck: None,
            is_irreplaceable: false,
            is_being_replaced: false,
            is_replicated: false,
            is_archived_on_release: false,
            restart_points: 0,
            is_spared: false,
            is_kept_for_recipes: false,
        })
    }

    /// Whether a reader can be sent to the copy on this node.
    /// A dead node stays listed for a moment, since its copies are forgotten one at a time.
    pub fn is_readable_on(&self, node: NodeId, cx: &Context) -> bool {
        !cx.suspicion.is_suspect(node)
            && !cx.roster.is_dead(node)
            && self.stuck.as_ref().is_none_or(|stuck| !stuck.contains(&node))
    }

    pub fn set_stuck(&mut self, node: NodeId, is_stuck: bool) {
        if self.stuck.is_none() && !is_stuck {
            return;
        }
        let others = self.stuck.iter().flat_map(|stuck| stuck.iter()).copied().filter(|&each| each != node);
        let stuck: SmallVec<_> = others.chain(is_stuck.then_some(node)).collect();
        self.stuck = (!stuck.is_empty()).then(|| Box::new(stuck));
    }

    /// A value that no task makes.
    pub fn kept_on(node: NodeId, checksum: Checksum, size: u64) -> Box<Self> {
        let mut stored = Self::on(node, checksum, size);
        stored.is_irreplaceable = true;
        stored
    }
}

impl Entry {
    /// It starts with the hold of the handle that was made with it.
    pub fn new(output: Option<u32>, site: SiteId) -> Self {
        Self {
            value: Value::Absent,
            stage: Stage::Pending,
            holds: 1,
            task_holds: 0,
            retains: 0,
            unshielded_readers: 0,
            output,
            is_seen: false,
            was_contained_early: false,
            is_doubted: false,
            is_unverified: false,
            extra: None,
            order: 0,
            site,
        }
    }

    pub fn change<T>(&mut self, change: impl FnOnce(&mut Extra) -> T) -> T {
        let mut new = NO_EXTRA.clone();
        let answer = change(self.extra.as_deref_mut().unwrap_or(&mut new));
        self.extra.take_if(|it| it.is_empty());
        if !new.is_empty() {
            self.extra = Some(Box::new(new));
        }
        answer
    }

    pub fn inner_mut(&mut self) -> Option<&mut Inner> {
        self.extra.as_mut()?.inner.as_deref_mut()
    }

    pub fn renames(&self) -> Renames {
        self.inner.as_ref().map(|inner| inner.renames.clone()).unwrap_or_default()
    }

    pub fn take_inner(&mut self) -> Option<Box<Inner>> {
        self.extra.as_mut()?.inner.take()
    }

    pub fn is_finished(&self) -> bool {
        matches!(self.stage, Stage::Finished(_))
    }

    /// Whether a rebuild might give it another value, which would be accepted.
    pub fn may_change(&self) -> bool {
        self.is_unverified && self.output.is_some()
    }

    /// Whether it is known that no rebuild is sure to give this value. A doubted result has its second copy for that.
    pub fn is_unrepeatable(&self) -> bool {
        self.may_change() || self.stored().is_some_and(|stored| stored.is_irreplaceable)
    }

    /// Whether it is doubted, and is held or may be wanted by something that has no precaution of its own.
    pub fn needs_precaution(&self) -> bool {
        self.is_doubted
            && self.output.is_some()
            && self.stored().is_some()
            && (self.holds > 0 || self.retains > self.doubted_readers)
    }

    /// Whether it has been dropped, and the copy on its owner's node is the only one that it needs.
    pub fn is_kept_for_recipes(&self) -> bool {
        self.holds == 0 && self.stored().is_some_and(|stored| stored.is_kept_for_recipes)
    }

    pub fn is_replicated(&self) -> bool {
        self.stored().is_some_and(|stored| stored.is_replicated)
    }

    /// Whether it is replicated, and the second copy has arrived.
    pub fn has_replica(&self) -> bool {
        self.stored().is_some_and(|stored| stored.is_replicated && stored.copies.len() > 1)
    }

    /// Whether neither a reader nor a rebuild would want it, unless a replica were lost.
    pub fn is_superseded(&self) -> bool {
        self.holds == 0
            && self.unshielded_readers == 0
            && !self.stored().is_some_and(|stored| stored.is_spared || stored.restart_points > 0)
            && (self.is_replicated() || !self.needs_precaution())
    }

    /// Whether it can be read now, even if as an error.
    pub fn is_available(&self, cx: &Context) -> bool {
        self.is_finished()
            && match &self.value {
                Value::Absent => false,
                Value::Inline(_) | Value::Failed(_) => true,
                Value::Stored(stored) => stored.copies.iter().any(|&node| stored.is_readable_on(node, cx)),
            }
    }

    pub fn stored(&self) -> Option<&Stored> {
        if let Value::Stored(stored) = &self.value { Some(stored) } else { None }
    }

    pub fn stored_mut(&mut self) -> Option<&mut Stored> {
        if let Value::Stored(stored) = &mut self.value { Some(stored) } else { None }
    }
}
