//! Gives the core's standby and leader the time, and carries their transactions to etcd.
//!
//! A standby runs on the head's own thread, so a head whose loop is stuck does not contend. A leader has
//! a thread to itself, so a head that is only busy still answers challenges.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tenure_core::election::{Answer, DOUBT_LIMIT, Deposed, Guard, Leader, Standby, Step, Transaction};
use tenure_core::{Origin, RosterRecord, Time};
use tokio::time::sleep;
use tracing::{info, warn};

use super::keys::Keys;
use super::{EtcdError, EtcdOptions, Support};
use crate::term::Term;

/// How long a head that is starting waits for etcd, which may be starting too.
const START_PATIENCE: Duration = Duration::from_secs(5);
const START_PAUSE: Duration = Duration::from_millis(100);

pub(crate) struct Contender {
    standby: Standby,
    courier: Courier,
    clock: Clock,
}

pub(crate) struct Leading(Arc<Shared>);

struct Shared {
    leader: Mutex<Leader>,
    /// There is something to save, or an answer has come, or the term is over.
    changed: Condvar,
    /// More members call a challenger than this head, and cannot talk to this one.
    is_outvoted: AtomicBool,
    clock: Clock,
}

#[derive(Clone)]
struct Courier {
    keys: Keys,
    /// Whether etcd has been reported as out of reach.
    is_troubled: bool,
}

#[derive(Clone, Copy)]
struct Clock(Instant);

impl Contender {
    /// Fails unless etcd answers within a few seconds.
    pub(crate) fn connect(
        options: &EtcdOptions,
        address: SocketAddr,
        support: Support,
    ) -> Result<Self, EtcdError> {
        let (mut keys, clock) = (Keys::new(options, address, support)?, Clock(Instant::now()));
        while let Err(error) = keys.ask(Transaction::LOOK, Transaction::LOOK.patience()) {
            if clock.0.elapsed() > START_PATIENCE {
                return Err(error);
            }
            thread::sleep(START_PAUSE);
        }
        let standby = Standby::new(fastrand::u128(..), clock.now());
        Ok(Self { standby, courier: Courier { keys, is_troubled: false }, clock })
    }

    /// Takes one step towards the lead, and returns the term if that was the last.
    pub(crate) async fn step(&mut self) -> Option<(Leading, Origin)> {
        let answer = match self.standby.poll(self.clock.now()) {
            Step::Ask(transaction, patience) => self.courier.ask(transaction, patience),
            Step::Wait(until) => {
                sleep(until - self.clock.now()).await;
                return None;
            }
        };
        let (leader, origin) = self.standby.on_answer(self.clock.now(), answer)?;
        info!("this head leads");
        let shared = Arc::new(Shared {
            leader: leader.into(),
            changed: Condvar::new(),
            is_outvoted: false.into(),
            clock: self.clock,
        });
        let (courier, term) = (self.courier.clone(), Arc::downgrade(&shared));
        if let Err(error) =
            thread::Builder::new().name("tenure-etcd".into()).spawn(move || courier.serve(&term))
        {
            warn!("cannot start a thread, so this term will lapse: {error}; check `ulimit -u`");
        }
        Some((Leading(shared), origin))
    }
}

impl Leading {
    fn save(&self, write: impl FnOnce(&mut Leader)) -> Result<(), Deposed> {
        let Shared { leader, changed, clock, .. } = &*self.0;
        let mut leader = leader.lock();
        write(&mut leader);
        changed.notify_all();
        while !leader.is_saved(clock.now())? {
            changed.wait_for(&mut leader, DOUBT_LIMIT);
        }
        Ok(())
    }
}

impl Term for Leading {
    fn append(&mut self, records: &[RosterRecord]) -> Result<(), Deposed> {
        self.save(|leader| leader.append(records))
    }

    fn replace(&mut self, records: &[RosterRecord]) -> Result<(), Deposed> {
        self.save(|leader| leader.replace(records))
    }

    fn go_on(&mut self, hears_most: bool) -> Result<(), Deposed> {
        let mut leader = self.0.leader.lock();
        leader.go_on(self.0.clock.now(), hears_most && !self.0.is_outvoted.load(Ordering::Relaxed))
    }
}

impl Courier {
    /// Until the term is over, or dropped.
    fn serve(mut self, term: &Weak<Shared>) {
        while let Some(Shared { leader, changed, is_outvoted, clock }) = term.upgrade().as_deref() {
            let mut leader = leader.lock();
            let step = leader.poll(clock.now());
            changed.notify_all();
            match step {
                Ok(Step::Ask(transaction, patience)) => {
                    let answer = MutexGuard::unlocked(&mut leader, || self.ask(transaction, patience));
                    leader.on_answer(clock.now(), answer);
                    is_outvoted.store(self.keys.is_outvoted, Ordering::Relaxed);
                    if self.keys.is_outvoted {
                        // The next poll would dismiss the challenge. If the term is over, it says so too.
                        let _ = leader.go_on(clock.now(), false);
                    }
                }
                Ok(Step::Wait(until)) => drop(changed.wait_for(&mut leader, until - clock.now())),
                Err(_) => return,
            }
        }
    }

    fn ask(&mut self, transaction: Transaction, patience: Duration) -> Answer {
        if let Some(guard @ Guard::IsRemembered(_)) = transaction.guard {
            return self.keys.canvass(guard, patience);
        }
        let outcome = self.keys.ask(transaction, patience);
        match (&outcome, std::mem::replace(&mut self.is_troubled, outcome.is_err())) {
            (Err(error), false) => warn!("{error} (still trying)"),
            (Ok(_), true) => info!("reached etcd"),
            _ => {}
        }
        outcome.unwrap_or(Answer::Unknown)
    }
}

impl Clock {
    fn now(self) -> Time {
        Time::default() + self.0.elapsed()
    }
}
