//! How a driver submits tasks that a saved run may make needless. See `owner/tasks/dormant.rs`.

use serde::{Deserialize, Serialize};

use crate::{Call, RequestId, Seq};

/// Tasks that are woken or replaced together. The driver chooses the number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DormantGroup(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DormantRequest {
    /// Only a plain task can be dormant, and not a generator, an actor or a call.
    Submit(DormantGroup, Call),
    Wake(DormantGroup),
    /// Each pair has a result of the group, and one whose task is to make it instead. The other tasks are dropped.
    /// Answered at once by a `Waited`, which has one index unless the group had been woken.
    Replace(RequestId, DormantGroup, Vec<(Seq, Seq)>),
}
