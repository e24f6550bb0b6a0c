//! Every reason for which a check may let something pass, and a count of how often each did.
//!
//! A check first applies its rule as worded. Only if that fails does it look for an exemption, and only for
//! one that concerns that node, that task and that time. Each exemption is a row of
//! `docs/design/exemptions.md`, which says in plain words what it allows. A test keeps the two in step.

use std::cell::RefCell;
use std::hash::{BuildHasher, Hash};

use rustc_hash::{FxBuildHasher, FxHashSet};

macro_rules! exemptions {
    ($($name:ident),* $(,)?) => {
        /// An exception to a promise. `docs/design/exemptions.md` explains each under this name.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum Exemption {
            $($name),*
        }

        impl Exemption {
            pub const ALL: &[Self] = &[$(Self::$name),*];
        }
    };
}

exemptions! {
    // Promise 1: a read fails though the handle's owner is alive.
    OnlyCopyDamaged,
    BothCopiesLost,
    RecipesDamaged,
    RebuildKeepsFailing,
    PlatformGone,
    NoWorkerStarts,
    DiskFull,
    ValueTooLarge,
    OwnerSeemedDead,
    GaveUpWithoutHead,

    // Promise 2: a result is freed under a live handle.
    OwnerDied,
    OwnerDeclaredDead,
    LenderDeclaredDead,
    LoanLapsed,
    HolderDeclaredDead,
    HolderCutOff,
    SubmitterDeclaredDead,
    SubmitterCutOff,
    InputsOwnerDiedUnheard,
    ContainersOwnerDied,
    HolderAwaitsRelisting,

    // Promise 3: memory is reclaimed late.
    ReclaimAwaitsNode,
    ReclaimAwaitsHead,
    ReclaimAwaitsDisk,
    BytesInUse,
    LoansOfSilentDriver,
    ResultsOfSilentDriver,
    HeldByWaitingTask,

    // Promise 4: a read fails late, or succeeds.
    ReaderPaused,
    OwnersNodeUnreachable,
    NodeBehind,
    AnswerInFlight,
    ReaderHasState,

    // Promise 5: a task never runs, or its result has two values.
    Cancelled,
    AncestorGivenUp,
    ChildLeftRunning,
    SubmitterDied,
    InputsOwnerLost,
    InputFailed,
    ItsActorEnded,
    OriginalStandsIn,
    Unverified,

    // A live worker or node is ended. Promise 2's exemptions can cost a worker too.
    KilledForMemory,
    Evicted,
    FilesChanged,
    ForcedCancel,
    TimeLimit,
    LostRace,
    WorkerFrozen,
    OrphanedTask,
    LeaseEnded,
    AttemptGivenUp,
    GeneratorStopped,
    DriverGone,
    NodeDeclaredDead,
    ActorEnded,

    // A value is rebuilt, perhaps needlessly.
    RebuildAfterFault,
    RebuildAfterEviction,
    RebuildAfterSecondRun,
    RebuildOfSlowDownload,

    // A ready task waits while a node that fits it is idle.
    TaskAwaitsNode,
    TaskAwaitsInput,
    TaskAwaitsDisk,
    TaskAwaitsCopies,
    TaskAwaitsWorker,
    TaskAwaitsVerdict,
    JobAwaitsQuorum,
    TaskAwaitsChildren,
    TaskAwaitsRefund,
    TaskAwaitsIsolation,
    TaskAwaitsLease,
    TaskHeldBack,
    TaskHasReturned,
    TwinAwaitsOriginal,
    NodeIsolatesTask,
    TaskAwaitsCalm,
    NodeAwaitsInputs,
    NodeSavesUp,
    NodeAwaitsMemory,
    AccountAtCap,
    NodeHasLessThanOneCpu,
    NodeAtWorkerLimit,
    NodeNotAllocated,
    NodeOfAnotherPlatform,
    NodeRunsAncestor,
    NodeAvoided,
    NodeFailedToStartWorkers,
    NodeFailedTasks,
}

impl Exemption {
    /// The first whose condition holds.
    pub(crate) fn first_of(candidates: impl IntoIterator<Item = (Self, bool)>) -> Option<Self> {
        candidates.into_iter().find_map(|(exemption, applies)| applies.then_some(exemption))
    }
}

/// The exemptions that one run has needed. An audit meets the same case many times, and it counts once.
#[derive(Default)]
pub struct Exemptions(RefCell<FxHashSet<(Exemption, u64)>>);

impl Exemptions {
    /// Records the exemption, if there is one, and returns whether there is. `case` is what it was needed
    /// for.
    pub fn grant(&self, exemption: impl Into<Option<Exemption>>, case: impl Hash) -> bool {
        let Some(exemption) = exemption.into() else { return false };
        self.0.borrow_mut().insert((exemption, FxBuildHasher.hash_one(case)));
        true
    }

    /// Each exemption, once for each of its cases.
    pub fn into_granted(self) -> impl Iterator<Item = Exemption> {
        self.0.into_inner().into_iter().map(|(exemption, _)| exemption)
    }
}

#[cfg(test)]
mod tests {
    use super::Exemption;

    #[test]
    fn the_design_explains_each_exemption_once_and_names_no_other() {
        let page = include_str!("../../../../docs/design/exemptions.md");
        let section =
            page.split("\n## ").find(|it| it.starts_with("The exceptions")).expect("it has the section");
        let mut documented: Vec<_> =
            section.lines().filter_map(|row| row.strip_prefix("| `")?.split('`').next()).collect();
        let mut declared: Vec<_> = Exemption::ALL.iter().map(|exemption| format!("{exemption:?}")).collect();
        documented.sort();
        declared.sort();
        assert_eq!(documented, declared);
    }
}
