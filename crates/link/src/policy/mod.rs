//! Every decision about when to dial, dial again, use a relay or close, with no sockets or clock.
//!
//! The rule behind them all is that **lateness must not add load**. A new connection helps only if a path has failed.
//! If the network or a peer is merely slow, each dial slows it further, and the overload outlasts its cause.
//!
//! Time is a parameter, and jitter comes from the thread's `fastrand`, so `tests/overload` can simulate these types.

mod backoff;
mod congestion;
mod idle;
mod queue;
mod redial;
mod relays;

pub use backoff::Backoff;
pub use congestion::Congestion;
pub use idle::{IdleTimeout, LONGEST_IDLE};
pub use queue::{DialQueue, Priority, Ticket};
pub use redial::{PATIENCE_WHILE_DELIVERING, Path, Reason, Redials};
pub use relays::{Advice, Relay, Relays};
