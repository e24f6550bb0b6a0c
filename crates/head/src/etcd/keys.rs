//! The core's transactions, in etcd's keys and values.
//!
//! | Key, under the prefix | Holds |
//! |---|---|
//! | `leader` | the leading head's address, and the name of its term |
//! | `challenge` | the challenger's [`Support`] |
//! | `roster/TERM/N` | one batch of the roster's records |

use std::net::SocketAddr;
use std::time::Duration;

use tenure_core::election::{Answer, Batch, Change, Guard, Revision, Sight, TermName, Transaction};

use super::client::Condition::{Holds, WrittenAt};
use super::client::Operation::{Delete, DeleteRange, Get, GetLocally, GetRange, Put};
use super::client::{Client, Condition, EtcdError, Operation, Outcome};
use super::{EtcdOptions, Support};
use crate::records::{decode_records, encode_records};

#[derive(Clone)]
pub(super) struct Keys {
    client: Client,
    prefix: String,
    /// This head's, for the operator.
    address: String,
    support: Support,
    /// Whether the last answer showed a challenge that this head should not dismiss.
    pub(super) is_outvoted: bool,
}

impl Keys {
    pub(super) fn new(
        options: &EtcdOptions,
        address: SocketAddr,
        support: Support,
    ) -> Result<Self, EtcdError> {
        Ok(Self {
            client: Client::new(options)?,
            prefix: options.prefix.trim_end_matches('/').into(),
            address: describe(address),
            support,
            is_outvoted: false,
        })
    }

    pub(super) fn ask(&mut self, transaction: Transaction, patience: Duration) -> Result<Answer, EtcdError> {
        let conditions = transaction.guard.map(|guard| self.conditions(guard)).unwrap_or_default();
        let mut operations = transaction.change.map(|change| self.operations(change)).unwrap_or_default();
        operations.extend([Get(self.key("leader")), Get(self.key("challenge"))]);
        let Some(Outcome { mut read }) = self.client.transact(&conditions, &operations, patience)? else {
            return Ok(Answer::Refused);
        };
        let challenge = read.last().and_then(|entries| entries.first());
        self.is_outvoted = challenge.is_some_and(|it| self.support.is_outvoted_by(&it.value));
        let mut last_read = || Some(Revision(read.pop()?.first()?.written_at));
        let sight = Sight { challenge: last_read(), term: last_read() };
        let roster = read
            .iter()
            .flatten()
            .flat_map(|batch| decode_records(&batch.value, self.support.fingerprint).0)
            .collect();
        Ok(Answer::Done { sight, roster })
    }

    /// Puts the guard to each member on its own.
    pub(super) fn canvass(&self, guard: Guard, patience: Duration) -> Answer {
        let (sight, roster) = Default::default();
        let holds =
            self.client.most_agree(&self.conditions(guard), &[GetLocally(self.key("leader"))], patience);
        if holds { Answer::Done { sight, roster } } else { Answer::Unknown }
    }

    fn conditions(&self, guard: Guard) -> Vec<Condition> {
        let written_at = |key, at: Option<Revision>| WrittenAt(self.key(key), at.map_or(0, |at| at.0));
        match guard {
            Guard::Unchanged(Sight { term, challenge }) => {
                vec![written_at("leader", term), written_at("challenge", challenge)]
            }
            Guard::Leads(name) | Guard::IsRemembered(name) => {
                vec![Holds(self.key("leader"), self.leader(name))]
            }
        }
    }

    fn operations(&self, change: Change) -> Vec<Operation> {
        match change {
            Change::Challenge => vec![Put(self.key("challenge"), self.support.challenge())],
            Change::Dismiss => vec![Delete(self.key("challenge"))],
            Change::Claim(name) => vec![
                // '0' is the character after '/'.
                GetRange(self.key("roster/"), self.key("roster0")),
                Put(self.key("leader"), self.leader(name)),
                Delete(self.key("challenge")),
            ],
            Change::Append(batch, records) => {
                vec![Put(self.batch(batch), encode_records(&records, self.support.fingerprint))]
            }
            Change::Prune(batch) => vec![DeleteRange(self.key("roster/"), self.batch(batch))],
        }
    }

    fn key(&self, name: &str) -> String {
        format!("{}/{name}", self.prefix)
    }

    fn batch(&self, Batch { term, number }: Batch) -> String {
        self.key(&format!("roster/{:016x}/{number:016x}", term.0))
    }

    fn leader(&self, TermName { head, claim }: TermName) -> Vec<u8> {
        format!("{} {head:032x}-{claim}", self.address).into_bytes()
    }
}

/// Heads that listen on every interface all have the same address, so each gives its machine's name.
fn describe(address: SocketAddr) -> String {
    match std::fs::read_to_string("/proc/sys/kernel/hostname") {
        Ok(name) if address.ip().is_unspecified() => format!("{}:{}", name.trim(), address.port()),
        _ => address.to_string(),
    }
}
