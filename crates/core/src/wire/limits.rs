//! The range of each number that comes over the network, and that the receiver computes with.
//!
//! A message is checked once, as it enters a core. Every limit is far above what a correct sender reaches, and
//! low enough that sums and products of checked numbers cannot overflow. So the code behind the check uses plain
//! arithmetic. The checks that depend on a node's state are in `node/admission.rs`.

use std::fmt;
use std::time::Duration;

use crate::{
    Accounts, Advice, Answer, Attempt, Body, CapUse, DISK_BYTES, DemandReport, FromHead, Horizon,
    Incarnation, Input, Load, Location, Member, Message, Need, Outcome, Output, Resources, ResultKind,
    RosterUpdate, TaskId, Template, UNIT, Usage,
};

/// The most CPUs that a node may offer. They are multiplied by weights and by times.
pub const CPU_LIMIT: u64 = 1 << 16;
/// The most of a named resource that a node may offer. In [`UNIT`]s, it is far below where sums of amounts stop.
pub const AMOUNT_LIMIT: u64 = 1 << 44;
/// The most inputs of one task. With every one inline, its message still fits in a batch.
pub const INPUTS_LIMIT: usize = 1 << 20;
/// The most bytes in the name of a site.
pub const SITE_NAME_LIMIT: usize = 63;
const RETURNS_LIMIT: u32 = 1 << 20;
/// The most CPU, in [`UNIT`]s, that a job may ask for or be given. It is over three million CPUs.
pub(crate) const SHARE_LIMIT: u64 = 1 << 35;
const LOAD_LIMIT: u64 = 1 << 48;
/// The longest time limit of a task, 49 days. It fits in an [`Exit::TimedOut`](crate::Exit::TimedOut).
const TIMEOUT_LIMIT: Duration = Duration::from_millis(u32::MAX as u64);

/// How a sender broke the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Violation(pub &'static str);

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.0)
    }
}

impl std::error::Error for Violation {}

pub(crate) fn require(condition: bool, otherwise: &'static str) -> Result<(), Violation> {
    if condition { Ok(()) } else { Err(Violation(otherwise)) }
}

impl Message {
    pub fn check_limits(&self) -> Result<(), Violation> {
        match self {
            Self::Define(template) => template.check_limits(),
            Self::Run(attempt) => attempt.check_limits(),
            Self::RunStretch(stretch) => stretch.check_limits(),
            Self::StepsEnded { passed, attempt, outcome: Outcome::Returned { outputs, .. } } => {
                let count = passed.len() as u64;
                let is_in_range =
                    (1..crate::STRETCH_STEPS_LIMIT as u64).contains(&count) && count < attempt.0;
                require(is_in_range, "a number of steps out of range")?;
                passed.iter().try_for_each(|step| check_size(step.stored_bytes.max(1)))?;
                outputs.iter().try_for_each(Output::check_limits)
            }
            Self::StepsEnded { .. } => Err(Violation("steps that were passed on to one with no outputs")),
            Self::StepsHandedBack { first, last } => require(
                (1..crate::STRETCH_STEPS_LIMIT as u64).contains(&last.0.saturating_sub(first.0)),
                "a number of steps out of range",
            ),
            Self::Relay(relay) => relay.update.check_limits(),
            Self::Stream(crate::StreamMessage::Item(item)) => item.check_limits(),
            Self::Actor(message) => message.check_limits(),
            Self::Twin(message) => message.check_limits(),
            Self::Ended { outcome: Outcome::Returned { outputs, .. }, .. }
            | Self::Withheld { outcome: Outcome::Returned { outputs, .. }, .. } => {
                outputs.iter().try_for_each(Output::check_limits)
            }
            Self::Withheld { .. } => Err(Violation("a withheld outcome with no outputs")),
            Self::Ended { outcome: Outcome::Raised { exception: Some(exception), .. }, .. } => {
                exception.check_limits()
            }
            Self::Shelved(_, failure) => require(
                failure.is_provisional && failure.exception().is_none(),
                "a wait for a failure that cannot pass",
            ),
            Self::Located { answer: Answer::Failed(failure), .. } => require(
                failure.exception().is_none_or(|exception| {
                    exception.seq.kind() == ResultKind::InputSnapshot
                        || exception.seq.is_twin()
                        || exception == TaskId::of_first_output(failure.result).exception()
                }),
                "the exception of another task",
            ),
            Self::Located { result, answer: Answer::Stored(location), .. } => {
                require(location.copy.result == *result, "the location of another result")?;
                location.check_limits()
            }
            Self::Located { need: Need::Value, answer: Answer::Finished, .. } => {
                Err(Violation("an answer without the value that was asked for"))
            }
            Self::TakeCopy(_, location) => location.check_limits(),
            Self::Irreplaceable(crate::IrreplaceableMessage::HandOver(handover)) => check_size(handover.size),
            Self::Load(Load { others, blocked, fetching, backfill, resident, .. }) => require(
                [others, blocked, fetching, backfill, resident]
                    .into_iter()
                    .all(|&amount| amount <= LOAD_LIMIT),
                "a load out of range",
            ),
            _ => Ok(()),
        }
    }
}

impl crate::ActorMessage {
    fn check_limits(&self) -> Result<(), Violation> {
        match self {
            Self::Call(call) => {
                let is_output = call.task.seq.first_output().kind() == ResultKind::Output;
                require(
                    is_output && (1..=RETURNS_LIMIT).contains(&call.returns),
                    "a call's results out of range",
                )?;
                require(call.inputs.len() <= INPUTS_LIMIT, "too many inputs")?;
                call.inputs.iter().try_for_each(|input| match input {
                    Input::Inline(..) => Ok(()),
                    Input::Stored(location) => location.check_limits(),
                    Input::Followed(_) => Err(Violation("a call that follows an attempt")),
                })
            }
            Self::Ended(_, crate::CallEnd::Finished(outcome) | crate::CallEnd::Abandoned(outcome)) => {
                match outcome {
                    Outcome::Returned { outputs, .. } => outputs.iter().try_for_each(Output::check_limits),
                    Outcome::Raised { exception, .. } => {
                        exception.iter().try_for_each(|it| it.check_limits())
                    }
                    Outcome::NoRoom(_) => Ok(()),
                    _ => Err(Violation("an outcome that no call has")),
                }
            }
            Self::Found { status: crate::ActorStatus::Dead(failure), .. } => require(
                matches!(failure.cause, crate::Cause::ActorDied(_)) && !failure.is_provisional,
                "a failure that is not an actor's death",
            ),
            _ => Ok(()),
        }
    }
}

impl crate::ToRegister {
    pub(crate) fn check_limits(&self) -> Result<(), Violation> {
        let (Self::Find { name, .. }
        | Self::Record { name, .. }
        | Self::Ended { name, .. }
        | Self::NotHosted { name, .. }
        | Self::Remembered { name, .. }) = self;
        require(name.is_shared() && !name.is_too_long(), "a name that the head does not keep")
    }
}

impl RosterUpdate {
    fn check_limits(&self) -> Result<(), Violation> {
        self.horizon.check_limits().and(self.lines.iter().try_for_each(Member::check_limits))
    }
}

impl FromHead {
    pub fn check_limits(&self) -> Result<(), Violation> {
        match self {
            Self::Update(update) => update.check_limits(),
            Self::Relay(relay) | Self::Sponsor(relay) => relay.update.check_limits(),
            Self::Term(_, number) => Horizon::check_number(Horizon::LIMIT, *number),
            Self::Advice(Advice::Allocation(update)) => {
                check_shares(update.grants.iter().map(|(_, cpu)| cpu))
            }
            Self::Advice(Advice::Weights(weights)) => check_shares(weights.iter().map(|(_, cpu)| cpu)),
            Self::Advice(Advice::Quota(_, cpu)) => check_shares([cpu].into_iter()),
            Self::Policy(accounts) => accounts.check_limits(),
            _ => Ok(()),
        }
    }
}

impl DemandReport {
    pub(crate) fn check_limits(&self) -> Result<(), Violation> {
        check_shares([&self.share, &self.cpu].into_iter())
    }
}

impl Accounts {
    fn check_limits(&self) -> Result<(), Violation> {
        require(self.0.values().all(|it| it.share > 0), "an account with no share")?;
        check_shares(self.0.values().flat_map(|it| it.cap.iter().chain([&it.share])))
    }
}

impl CapUse {
    pub(crate) fn check_limits(&self) -> Result<(), Violation> {
        check_shares([&self.quota, &self.held, &self.wanted, &self.usable, &self.widest].into_iter())
    }
}

impl Usage {
    pub(crate) fn check_limits(&self) -> Result<(), Violation> {
        check_shares(self.running.iter().map(|(_, cpu)| cpu))?;
        self.caps.iter().try_for_each(CapUse::check_limits)
    }
}

fn check_shares<'a>(mut shares: impl Iterator<Item = &'a u64>) -> Result<(), Violation> {
    require(shares.all(|&cpu| cpu <= SHARE_LIMIT), "a share of the cluster out of range")
}

impl Member {
    pub(crate) fn check_limits(&self) -> Result<(), Violation> {
        Horizon::check_number(Horizon::LIMIT, self.peer.incarnation.number)?;
        let Some(profile) = &self.profile else { return Ok(()) };
        require(profile.site.len() <= SITE_NAME_LIMIT, "too long a name for a site")?;
        profile.resources.check_limits()
    }
}

impl Horizon {
    /// A horizon rises by a stride every ten minutes at most, so this takes two centuries to reach.
    const ORDINARY: u32 = 1 << 30;
    const LARGEST_LEAP: u32 = 1 << 10;
    const LIMIT: u32 = 1 << 31;

    pub(crate) fn check_limits(&self) -> Result<(), Violation> {
        self.0.values().try_for_each(|&number| Self::check_number(Self::LIMIT, number))
    }

    pub(crate) fn check_incarnation(&self, incarnation: Incarnation) -> Result<(), Violation> {
        Self::check_number(self.of(incarnation.term), incarnation.number)
    }

    pub(crate) fn check_horizon(&self, other: &Self) -> Result<(), Violation> {
        other.0.iter().try_for_each(|(&term, &number)| Self::check_number(self.of(term), number))
    }

    /// Whether a roster with this horizon should believe in an incarnation, or a horizon, with this number.
    ///
    /// A fixed limit would not do. One member that claimed the last number would take the horizon past it, and no
    /// node could ever join again. So the limit moves up with the horizon.
    fn check_number(horizon: u32, number: u32) -> Result<(), Violation> {
        let limit = horizon.clamp(Self::ORDINARY, Self::LIMIT) + Self::LARGEST_LEAP;
        require(number <= limit, "an incarnation number out of range")
    }
}

impl Template {
    pub(super) fn check_limits(&self) -> Result<(), Violation> {
        self.check_options().and(self.needs.check_limits())
    }

    /// A task may need more of a named resource than any node can offer. It then waits, and is sent nowhere.
    pub(crate) fn check_options(&self) -> Result<(), Violation> {
        require((1..=RETURNS_LIMIT).contains(&self.returns), "a number of results out of range")?;
        require(self.stream.is_none() || self.returns == 1, "a generator with several outputs")?;
        require(self.timeout <= Some(TIMEOUT_LIMIT), "a time limit out of range")?;
        require(self.needs.cpu <= CPU_LIMIT * UNIT, "a number of CPUs out of range")
    }
}

impl Resources {
    fn check_limits(&self) -> Result<(), Violation> {
        let are_named_in_range = self.named.values().all(|&amount| amount <= AMOUNT_LIMIT * UNIT);
        require(self.cpu <= CPU_LIMIT * UNIT && are_named_in_range, "an amount of a resource out of range")
    }
}

impl Attempt {
    fn check_limits(&self) -> Result<(), Violation> {
        require(self.task.seq.first_output().kind() == ResultKind::Output, "a task's number out of range")?;
        require(self.inputs.len() <= INPUTS_LIMIT, "too many inputs")?;
        let nodes = self.ancestry.as_ref().map_or(0, |it| it.nodes.len().max(it.lost_nodes.len()));
        require(nodes <= crate::Ancestry::MOST_NODES, "too many nodes in an ancestry")?;
        self.inputs.iter().try_for_each(|input| match input {
            Input::Inline(..) => Ok(()),
            Input::Stored(location) => location.check_limits(),
            Input::Followed(_) => require(self.follows.is_some(), "an input from a leader that is not named"),
        })
    }
}

impl crate::Stretch {
    fn check_limits(&self) -> Result<(), Violation> {
        let is_in_range = (1..crate::STRETCH_STEPS_LIMIT).contains(&self.later.len())
            && self.first.id.0.checked_add(crate::STRETCH_STEPS_LIMIT as u64).is_some();
        require(is_in_range, "a number of steps out of range")?;
        for step in &self.later {
            require(step.task.first_output().kind() == ResultKind::Output, "a task's number out of range")?;
            let is_named = |place: &u8| usize::from(*place) < self.inputs.len();
            let is_in_range = step.inputs.len() <= crate::STRETCH_INPUTS_LIMIT;
            require(
                is_in_range && step.inputs.iter().flatten().all(is_named),
                "a step's input out of range",
            )?;
        }
        self.first.check_limits()?;
        self.inputs.iter().try_for_each(|input| match input {
            Input::Stored(location) => location.check_limits(),
            Input::Inline(..) | Input::Followed(_) => Ok(()),
        })
    }
}

impl Output {
    pub(super) fn check_limits(&self) -> Result<(), Violation> {
        match self.body {
            Body::Inline(_) => Ok(()),
            Body::Stored { size, .. } => check_size(size),
        }
    }
}

impl Location {
    fn check_limits(&self) -> Result<(), Violation> {
        check_size(self.size)
    }
}

pub(crate) fn check_size(size: u64) -> Result<(), Violation> {
    require((1..=DISK_BYTES).contains(&size), "a size that no store could hold")
}

/// `span` times `part / whole`. It saturates, because peers report both the sizes and the waits, and no useful limit
/// on either would bound the product.
pub(crate) fn prorate(span: Duration, part: u64, whole: u64) -> Duration {
    Duration::try_from_secs_f64(part as f64 / whole as f64 * span.as_secs_f64()).unwrap_or(Duration::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prorated_wait_saturates() {
        assert_eq!(prorate(Duration::from_secs(6), 1, 3), Duration::from_secs(2));
        assert_eq!(prorate(Duration::from_secs(1 << 30), DISK_BYTES, 1), Duration::MAX);
    }
}
