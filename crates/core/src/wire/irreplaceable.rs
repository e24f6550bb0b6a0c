//! What nodes say about *irreplaceable* copies: those of a value that a rebuild might not match, and that its owner does not have.

use serde::{Deserialize, Serialize};

use crate::{CopyId, JobId, NodeId};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum IrreplaceableMessage {
    /// This copy is irreplaceable, and `partner` has the other. It comes from the owner, or from a partner that has found an heir.
    Mark {
        copy: CopyId,
        partner: Option<NodeId>,
    },
    /// To an owner, after either node has outlived a verdict: the sender has this copy.
    Report(CopyId),
    /// Fetch this copy from the sender, since its owner is silent. The sender keeps its own only if it is the partner. `Answer` follows.
    HandOver(Box<Handover>),
    Answer(CopyId, HeirAnswer),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Handover {
    pub copy: CopyId,
    pub size: u64,
    pub job: JobId,
    pub partner: Option<NodeId>,
    /// How much longer the copy is kept if its owner stays silent.
    pub kept_for_ms: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum HeirAnswer {
    Taken,
    /// It is the partner, which the asker did not know. Taking the copy would leave one where there are two.
    IsPartner,
    Refused,
}
