//! Standing by, and taking over.
//!
//! A standby leaves etcd alone until a caller is stranded in its lobby. It claims the lead with a
//! transaction that fails if anything has changed since it looked, so of several only one succeeds.

use std::net::SocketAddr;
use std::thread;
use std::time::{Duration, Instant};

use tenure_core::RosterRecord;
use tracing::{info, warn};

use super::client::Condition::WrittenAt;
use super::client::Operation::{Delete, Get, GetRange, Put};
use super::client::{Client, EtcdError};
use super::leading::Leading;
use super::turnover::Turnover;
use super::{EtcdOptions, Keys};
use crate::records::decode_records;

/// A member that takes longer over a read is passed over for the next.
pub(super) const READ_PATIENCE: Duration = Duration::from_millis(500);
pub(super) const WRITE_PATIENCE: Duration = Duration::from_secs(1);
/// A claim also reads the whole roster.
const CLAIM_PATIENCE: Duration = Duration::from_secs(3);
/// How long a head that is starting waits for etcd, which may be starting too.
const START_PATIENCE: Duration = Duration::from_secs(5);
/// A caller that stays stranded, though the leader answers, costs etcd one challenge in this long.
const CHALLENGE_INTERVAL: Duration = Duration::from_secs(1);
const START_PAUSE: Duration = Duration::from_millis(100);

pub(crate) struct Standby {
    client: Client,
    keys: Keys,
    address: SocketAddr,
    challenge: Option<Challenge>,
    turnover: Turnover,
    /// Whether etcd has been reported as out of reach.
    is_troubled: bool,
}

/// The last that was seen, whichever standby made it.
#[derive(Clone, Copy)]
struct Challenge {
    written_at: i64,
    first_seen: Instant,
}

impl Challenge {
    fn seen_now(written_at: i64) -> Self {
        Self { written_at, first_seen: Instant::now() }
    }
}

impl Standby {
    /// Fails unless etcd answers within a few seconds.
    pub(crate) fn connect(options: &EtcdOptions, address: SocketAddr) -> Result<Self, EtcdError> {
        let (mut client, keys) = (Client::new(options)?, Keys::under(&options.prefix));
        let deadline = Instant::now() + START_PATIENCE;
        while let Err(error) = client.transact(&[], &[Get(&keys.leader)], READ_PATIENCE) {
            if Instant::now() > deadline {
                return Err(error);
            }
            thread::sleep(START_PAUSE);
        }
        Ok(Self { client, keys, address, challenge: None, turnover: Turnover::default(), is_troubled: false })
    }

    /// Takes one step towards the lead, and returns the term and its roster if that was the last.
    pub(crate) fn contend(&mut self) -> Option<(Leading, Vec<RosterRecord>)> {
        let outcome = self.step();
        match (&outcome, std::mem::replace(&mut self.is_troubled, outcome.is_err())) {
            (Err(error), false) => warn!("{error} (still trying)"),
            (Ok(_), true) => info!("reached etcd"),
            _ => {}
        }
        outcome.unwrap_or_else(|_| {
            // The leader may not have reached etcd either.
            self.challenge = None;
            None
        })
    }

    fn step(&mut self) -> Result<Option<(Leading, Vec<RosterRecord>)>, EtcdError> {
        let Keys { leader, challenge, .. } = &self.keys;
        let Some(look) = self.client.transact(&[], &[Get(leader), Get(challenge)], READ_PATIENCE)? else {
            return Ok(None);
        };
        let written_at = |nth: usize| Some(look.read.get(nth)?.first()?.written_at);
        written_at(0).into_iter().for_each(|term| self.turnover.see(term, Instant::now()));
        match (written_at(0), written_at(1), self.challenge) {
            (None, challenged, _) => return self.claim(0, challenged.unwrap_or(0)),
            (Some(_), None, Some(last)) if last.first_seen.elapsed() < CHALLENGE_INTERVAL => {}
            (Some(led), None, _) => {
                let unchanged = [WrittenAt(leader, led), WrittenAt(challenge, 0)];
                let put = self.client.transact(&unchanged, &[Put(challenge, &[])], WRITE_PATIENCE)?;
                self.challenge = put.map(|put| Challenge::seen_now(put.revision));
            }
            (Some(led), Some(challenged), Some(last)) if last.written_at == challenged => {
                if last.first_seen.elapsed() >= self.turnover.patience() {
                    return self.claim(led, challenged);
                }
            }
            (Some(_), Some(challenged), _) => self.challenge = Some(Challenge::seen_now(challenged)),
        }
        Ok(None)
    }

    fn claim(
        &mut self,
        led: i64,
        challenged: i64,
    ) -> Result<Option<(Leading, Vec<RosterRecord>)>, EtcdError> {
        let Keys { leader, challenge, roster, roster_end } = &self.keys;
        let name = format!("{} {:032x}", self.address, fastrand::u128(..));
        let unchanged = [WrittenAt(leader, led), WrittenAt(challenge, challenged)];
        let take = [GetRange(roster, roster_end), Put(leader, name.as_bytes()), Delete(challenge)];
        let Some(taken) = self.client.transact(&unchanged, &take, CLAIM_PATIENCE)? else { return Ok(None) };
        let saved = taken.read.iter().flatten().flat_map(|batch| decode_records(&batch.value).0).collect();
        info!(term = taken.revision, "this head leads");
        Ok(Some((Leading::begin(self.client.clone(), self.keys.clone(), name, taken.revision), saved)))
    }
}
