//! What each account's jobs have done since this head started, for Prometheus.
//!
//! A count never falls, though the ledger forgets its jobs. And what an earlier head has counted is not counted again,
//! so that the heads' rates can be added up.

use std::collections::BTreeMap;

use super::record::{Record, State, Totals};

/// With no policy, jobs may name any number of accounts. Those beyond this share one row.
const ACCOUNTS: usize = 1024;
const OTHER_ACCOUNTS: &str = "(other accounts)";

#[derive(Clone, Default)]
pub(crate) struct Counters(BTreeMap<String, AccountCounters>);

#[derive(Clone, Default)]
pub(crate) struct AccountCounters {
    pub jobs_ended: BTreeMap<State, u64>,
    pub work: Totals,
    /// When this head saw one of its jobs fail or be lost, in seconds since 1970. It is zero until then.
    pub last_failure: f64,
}

/// How much of one job is in the counters.
#[derive(Default)]
pub(super) struct Counted {
    /// `None` until the work that an earlier head has counted is known.
    pub work: Option<Totals>,
    pub has_ended: bool,
}

impl Counters {
    pub fn iter(&self) -> impl Iterator<Item = (&str, &AccountCounters)> {
        self.0.iter().map(|(account, counters)| (&**account, counters))
    }

    /// A new account's counters start at zero.
    pub(super) fn of(&mut self, account: &str) -> &mut AccountCounters {
        let has_room = self.0.len() < ACCOUNTS || self.0.contains_key(account);
        self.0.entry(if has_room { account } else { OTHER_ACCOUNTS }.to_owned()).or_default()
    }

    /// Adds what the job has done since the last call.
    pub(super) fn catch_up(&mut self, record: &Record, counted: &mut Counted) {
        let account = self.of(&record.account);
        if let Some(before) = &mut counted.work {
            let now = record.totals().at_least(*before);
            account.work = account.work.plus(now.minus(*before));
            *before = now;
        }
        if record.state.has_ended() && !std::mem::replace(&mut counted.has_ended, true) {
            *account.jobs_ended.entry(record.state).or_default() += 1;
            if matches!(record.state, State::Failed | State::Lost) {
                account.last_failure = crate::words::now();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tenure_core::{JobDescription, JobId};

    use super::*;

    fn record(account: &str, state: State, succeeded: u64) -> Record {
        let description = JobDescription { account: account.into(), ..JobDescription::default() };
        let functions = [("price".into(), Totals { succeeded, ..Totals::default() })].into();
        Record { functions, ..Record::new(JobId::default(), description, state) }
    }

    #[test]
    fn only_what_is_new_is_added() {
        let mut counters = Counters::default();
        let mut counted = Counted { work: Some(record("", State::Running, 3).totals()), has_ended: false };
        for (state, succeeded) in
            [(State::Running, 5), (State::Running, 4), (State::Failed, 9), (State::Failed, 9)]
        {
            counters.catch_up(&record("rates", state, succeeded), &mut counted);
        }
        let rates = counters.of("rates");
        assert_eq!((rates.work.succeeded, &rates.jobs_ended), (6, &[(State::Failed, 1)].into()));
    }

    #[test]
    fn accounts_beyond_the_limit_share_a_row() {
        let mut counters = Counters::default();
        for number in 0..ACCOUNTS + 7 {
            counters.catch_up(&record(&number.to_string(), State::Killed, 0), &mut Counted::default());
        }
        assert_eq!(counters.iter().count(), ACCOUNTS + 1);
        assert_eq!(counters.of(OTHER_ACCOUNTS).jobs_ended[&State::Killed], 7);
    }
}
