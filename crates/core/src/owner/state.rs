//! The tables that starting a task and ending one both work on.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::copies::churn::Churn;
use super::copies::deferring::Deferred;
use super::copies::fetching::Fetching;
use super::copies::handing_on::HandingOn;
use super::copies::mirrors::Mirrors;
use super::copies::missing::Missing;
use super::copies::requests::Requests;
use super::copies::restart_points::RestartPoints;
use super::copies::seconds::Seconds;
use super::copies::stand_ins::StandIns;
use super::lineage::Lineage;
use super::lineage::input_snapshots::InputSnapshots;
use super::lineage::pacing::Pacing;
use super::lineage::spilled_lineage::SpilledLineage;
use super::results::Results;
use super::results::inherited::InheritedExceptions;
use super::results::unread::Unread;
use super::results::waiters::Waiters;
use super::seq_map::SeqQueue;
use super::streams::Streams;
use super::tasks::Tasks;
use super::tasks::bundles::Bundles;
use super::tasks::dormant::Dormant;
use super::tasks::followers::Followers;
use super::tasks::repeats::Repeats;
use super::tasks::stretches::Stretches;
use super::timers::Timers;
use crate::diagnostics::Sites;
use crate::policy::{ChainLengths, Replication};
use crate::{JobId, NodeId, OwnerId, Seq, TaskSeq, Time};

#[derive(Clone, Debug)]
pub(super) struct OwnerState {
    pub results: Results,
    pub tasks: Tasks,
    pub actors: super::actors::Actors,
    pub waiters: Waiters,
    pub streams: Streams,
    pub twins: super::twins::Twins,
    pub chain_lengths: ChainLengths,
    pub lineage: Lineage,
    pub pacing: Pacing,
    pub spilled_lineage: SpilledLineage,
    pub replication: Replication,
    pub churn: Churn,
    pub restart_points: RestartPoints,
    pub input_snapshots: InputSnapshots,
    pub inherited_exceptions: InheritedExceptions,
    pub repeats: Repeats,
    pub followers: Followers,
    pub stretches: Stretches,
    pub bundles: Bundles,
    pub dormant: Dormant,
    pub copy_requests: Requests,
    pub seconds: Seconds,
    pub stand_ins: StandIns,
    pub fetching: Fetching,
    pub handing_on: HandingOn,
    pub deferred: Deferred,
    pub mirrors: Mirrors,
    /// The sources that a reader has found stuck, which count as failed nodes.
    pub stuck_sources: crate::Set<crate::NodeId>,
    pub missing: Missing,
    /// Tasks that should look at their inputs again. A list, so that no chain is too deep to rebuild.
    pub runnable: VecDeque<TaskSeq>,
    /// Dead nodes, each with the results that still list a copy there.
    pub losing: VecDeque<(NodeId, SeqQueue)>,
    /// After the owner's own verdict: each node, with the results whose copies there have yet to be claimed.
    pub claiming: VecDeque<(NodeId, SeqQueue)>,
    /// Results that were lost or stranded with a node while no task held them. Some may have been rebuilt or dropped since.
    pub lost: BTreeSet<Seq>,
    /// Whether the last of those is due to be looked at again.
    pub is_lost_stale: bool,
    /// Until when more losses are expected, because a live node has lost a result. Damage is found only as each copy is read.
    pub damage_expected_until: Option<Time>,
    /// The nodes with no verdict whose results have been added to those.
    pub presumed_lost: Vec<NodeId>,
    /// The results on those nodes that have yet to be added.
    pub presuming: Vec<SeqQueue>,
    /// Results whose rebuild has failed, and when each may be tried again.
    pub failed_rebuilds: Timers<Seq>,
    /// Tasks that are resting, and until when.
    pub resting: Timers<TaskSeq>,
    /// The tasks whose present runs have stalled at some time.
    pub have_stalled: BTreeSet<TaskSeq>,
    /// Stalled tasks that no result of this owner's will wake, and when each looks again.
    pub stalled: Timers<TaskSeq>,
    /// Tasks that have failed, and when to look at them again.
    pub retries: Timers<TaskSeq>,
    /// Tasks that are keeping away from their ancestors' nodes, and until when.
    pub apart: Timers<TaskSeq>,
    /// Those of them that have only inherited a strike, and when each may stop sooner.
    pub apart_on_hearsay: Timers<TaskSeq>,
    /// While its job's driver is away: when to stop waiting for it.
    pub suspended_until: Option<Time>,
    /// The pass that suspends or resumes its tasks, and how far that has got.
    pub suspension_pass: Option<(super::suspension::Pass, Seq)>,
    pub shelved: BTreeMap<TaskSeq, super::tasks::shelving::Report>,
    pub has_used_other_platforms: bool,
    /// Why all that this owner's worker makes is doubted, if its children are the cause.
    pub inherited_doubt: Option<Box<str>>,
    pub unread: Unread,
    pub attempts_outstanding: usize,
    pub tally: Tally,
    pub sites: Sites,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Tally {
    pub finished: u64,
    pub rebuilt: u64,
    pub failed: u64,
}

impl OwnerState {
    pub fn new(owner: OwnerId, job: JobId, recipe_budget_bytes: u64) -> Self {
        Self {
            results: Results::new(owner, job),
            lineage: Lineage::new(recipe_budget_bytes),
            pacing: Pacing::default(),
            spilled_lineage: SpilledLineage::default(),
            replication: Replication::default(),
            churn: Churn::default(),
            restart_points: RestartPoints::default(),
            input_snapshots: InputSnapshots::default(),
            inherited_exceptions: InheritedExceptions::default(),
            repeats: Repeats::default(),
            followers: Followers::default(),
            stretches: Stretches::default(),
            bundles: Bundles::default(),
            dormant: Dormant::default(),
            copy_requests: Requests::default(),
            seconds: Seconds::default(),
            stand_ins: StandIns::default(),
            fetching: Fetching::default(),
            handing_on: HandingOn::default(),
            deferred: Deferred::default(),
            mirrors: Mirrors::default(),
            stuck_sources: Default::default(),
            missing: Missing::default(),
            tasks: Tasks::default(),
            actors: Default::default(),
            waiters: Waiters::default(),
            streams: Streams::default(),
            twins: Default::default(),
            chain_lengths: ChainLengths::default(),
            runnable: VecDeque::new(),
            losing: VecDeque::new(),
            claiming: VecDeque::new(),
            lost: BTreeSet::new(),
            is_lost_stale: false,
            damage_expected_until: None,
            presuming: Vec::new(),
            presumed_lost: Vec::new(),
            failed_rebuilds: Timers::default(),
            resting: Timers::default(),
            have_stalled: BTreeSet::new(),
            stalled: Timers::default(),
            retries: Timers::default(),
            apart: Timers::default(),
            apart_on_hearsay: Timers::default(),
            suspended_until: None,
            suspension_pass: None,
            shelved: BTreeMap::new(),
            has_used_other_platforms: false,
            inherited_doubt: None,
            unread: Unread::default(),
            attempts_outstanding: 0,
            tally: Tally::default(),
            sites: Sites::default(),
        }
    }

    pub fn is_suspended(&self) -> bool {
        self.suspended_until.is_some()
    }
}

impl std::ops::AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.finished += other.finished;
        self.rebuilt += other.rebuilt;
        self.failed += other.failed;
    }
}
