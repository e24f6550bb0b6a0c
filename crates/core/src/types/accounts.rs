//! The operator's policy: which accounts there are, and what each may have of the cluster.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::BuildHasher;
use std::sync::Arc;

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use crate::{Job, UNIT};

/// Higher goes first. The default is 0.
pub type Priority = i32;

/// A [`Priority`], or none, which is lower than any and takes one byte in a message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Precedence(u32);

impl Precedence {
    pub(crate) const ORDINARY: Self = Self::of(0);

    pub const fn of(priority: Priority) -> Self {
        Self(priority.abs_diff(Priority::MIN))
    }
}

/// The accounts of the policy file, by name. With no policy there are none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Accounts(pub BTreeMap<Arc<str>, AccountRules>);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AccountRules {
    /// The default of its jobs, and the most that they may ask for.
    pub priority: Priority,
    /// Relative to the other accounts of its priority. [`UNIT`] is the default.
    pub share: u64,
    /// The most CPU that its tasks may use at once, in [`UNIT`]s.
    pub cap: Option<u64>,
    /// `None` is everybody.
    pub users: Option<Vec<String>>,
}

impl AccountRules {
    pub const DEFAULT: Self = Self { priority: 0, share: UNIT, cap: None, users: None };
}

/// What the policy means for one job, for as long as the policy stays the same.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct JobTerms {
    pub account: Arc<str>,
    pub priority: Priority,
    /// The account's share and cap, which all its jobs divide.
    pub share: u64,
    pub cap: Option<u64>,
}

impl Default for JobTerms {
    fn default() -> Self {
        Accounts::default().terms(&Arc::default(), None)
    }
}

/// Why a driver may not start its job.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AccountError {
    Unknown { account: Arc<str>, known: Vec<Arc<str>> },
    NotListed { account: Arc<str>, user: Arc<str> },
    PriorityTooHigh { account: Arc<str>, asked: Priority, most: Priority },
}

impl Accounts {
    /// If the policy has an account of this name, it takes the jobs that name none.
    const CATCH_ALL: &str = "default";

    /// A job that names no account has this and its user's name. No name in a policy has a control character.
    const OF_USER: char = '\0';

    /// Returns the account of a new job. With a shared secret, a job that is running is never refused.
    pub fn admit(
        &self,
        user: &Arc<str>,
        named: Option<&str>,
        priority: Option<Priority>,
    ) -> Result<Arc<str>, AccountError> {
        let claimed: Arc<str> = named.map_or_else(|| format!("{}{user}", Self::OF_USER).into(), Arc::from);
        let (rules, account) = (self.rules(&claimed), self.name_of(&claimed).into());
        if self.0.is_empty() {
            Ok(claimed)
        } else if named.is_some() && !self.0.contains_key(&claimed) {
            Err(AccountError::Unknown { account, known: self.0.keys().cloned().collect() })
        } else if !self.is_open_to(user, &claimed) {
            Err(AccountError::NotListed { account, user: user.clone() })
        } else if let Some(asked) = priority.filter(|&asked| asked > rules.priority) {
            Err(AccountError::PriorityTooHigh { most: rules.priority, account, asked })
        } else {
            Ok(claimed)
        }
    }

    /// Whether this user may have a job for which [`Self::admit`] has returned `account`.
    pub fn is_open_to(&self, user: &str, account: &str) -> bool {
        account.strip_prefix(Self::OF_USER).is_none_or(|holder| holder == user)
            && self.rules(account).users.as_ref().is_none_or(|users| users.iter().any(|it| it == user))
    }

    /// The account that a job uses under this policy, given what [`Self::admit`] returned for it.
    pub(crate) fn resolve<'a>(&'a self, account: &'a Arc<str>) -> &'a Arc<str> {
        self.entry(account).map_or(account, |(name, _)| name)
    }

    /// The same, for people.
    pub fn name_of<'a>(&'a self, account: &'a str) -> &'a str {
        self.entry(account).map_or(account, |(name, _)| name).trim_start_matches(Self::OF_USER)
    }

    pub(crate) fn terms(&self, account: &Arc<str>, asked: Option<Priority>) -> JobTerms {
        let &AccountRules { share, cap, .. } = self.rules(account);
        JobTerms {
            account: self.resolve(account).clone(),
            priority: self.priority(account, asked),
            share,
            cap,
        }
    }

    pub(crate) fn priority_of(&self, job: &Job) -> Priority {
        self.priority(&job.account, job.priority)
    }

    pub(crate) fn cap_of(&self, account: &str) -> Option<u64> {
        self.rules(account).cap
    }

    /// Zero with no policy.
    pub(crate) fn digest(&self) -> u64 {
        if self.0.is_empty() { 0 } else { FxBuildHasher.hash_one(self) | 1 }
    }

    fn priority(&self, account: &str, asked: Option<Priority>) -> Priority {
        if self.0.is_empty() {
            return asked.unwrap_or(0);
        }
        self.rules(account).priority.min(asked.unwrap_or(Priority::MAX))
    }

    fn rules(&self, account: &str) -> &AccountRules {
        self.entry(account).map_or(&AccountRules::DEFAULT, |(_, rules)| rules)
    }

    fn entry(&self, account: &str) -> Option<(&Arc<str>, &AccountRules)> {
        self.0.get_key_value(if account.starts_with(Self::OF_USER) { Self::CATCH_ALL } else { account })
    }
}

impl fmt::Display for AccountError {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        const MOST_LISTED: usize = 20;
        match self {
            Self::Unknown { account, known } => {
                let listed = known[..known.len().min(MOST_LISTED)].join(", ");
                let more = if known.len() > MOST_LISTED { ", and others" } else { "" };
                write!(f, "The cluster's policy has no account {account:?}. It has: {listed}{more}.")
            }
            Self::NotListed { account, user } => write!(
                f,
                "The cluster's policy does not list {user:?} among the users of account {account:?}. \
                 Name another with init(account=...), or ask the operator to add you."
            ),
            Self::PriorityTooHigh { account, asked, most } => write!(
                f,
                "The cluster's policy allows account {account:?} a priority of at most {most}, not {asked}. \
                 Ask for less, or name another with init(account=...)."
            ),
        }
    }
}

impl std::error::Error for AccountError {}

#[cfg(test)]
mod tests {
    use super::*;

    fn policy(names: &[&str]) -> Accounts {
        let rules = AccountRules { priority: 10, users: Some(vec!["ann".into()]), ..AccountRules::DEFAULT };
        Accounts(names.iter().map(|&name| (name.into(), rules.clone())).collect())
    }

    #[test]
    fn with_no_policy_a_user_is_an_account_and_may_ask_for_any_priority() {
        let (none, ann) = (Accounts::default(), "ann".into());
        assert_eq!(none.name_of(&none.admit(&ann, None, Some(Priority::MAX)).unwrap()), "ann");
        assert_eq!(none.terms(&ann, Some(1_000)).priority, 1_000);
    }

    #[test]
    fn a_job_that_names_no_account_gets_the_default_one_or_else_its_users_own() {
        let ann = "ann".into();
        let (with, without) = (policy(&["default", "risk"]), policy(&["ann", "risk"]));
        for account in [&with, &without].map(|it| it.admit(&ann, None, None).unwrap()) {
            assert_eq!((with.name_of(&account), with.terms(&account, None).priority), ("default", 10));
            assert_eq!((without.name_of(&account), without.terms(&account, None).priority), ("ann", 0));
        }
        let refusal = policy(&["risk"]).admit(&ann, None, Some(1));
        assert!(matches!(refusal, Err(AccountError::PriorityTooHigh { most: 0, .. })));
    }

    #[test]
    fn a_running_job_has_no_more_than_its_accounts_present_priority() {
        let priority = |account: &str, asked| policy(&["risk"]).terms(&account.into(), asked).priority;
        assert_eq!([None, Some(3), Some(20)].map(|asked| priority("risk", asked)), [10, 3, 10]);
        assert_eq!(priority("removed", Some(20)), 0);
    }

    #[test]
    fn precedence_keeps_the_order_of_priorities() {
        assert!([Priority::MIN, -1, 0, 1, Priority::MAX].map(Precedence::of).is_sorted_by(|a, b| a < b));
    }
}
