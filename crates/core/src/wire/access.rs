//! Who may do what, in a cluster whose members have certificates. The head sends it to every member.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::Accounts;

/// How the record of a job starts to say who killed it, if the policy did.
pub const KILLED_BY_POLICY: &str = "the cluster's policy";

/// How a new head starts its refusal of a kill, until the job's driver or one of its nodes has called it.
pub const OWNER_UNKNOWN: &str = "this head has yet to hear whose job that is";

/// The whole policy file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Access {
    /// The users who may drain nodes, release names and kill any job.
    pub admins: BTreeSet<String>,
    /// Each is `user/NAME`, `node/NAME` or `serial/HEX`.
    pub revoked: BTreeSet<String>,
    pub accounts: Accounts,
}
