//! How nodes reach each other and the head. Every connection is TLS 1.3, with both ends proven by the
//! cluster's [`Secret`] or by certificates, and arrives on a process's one listening port.
//!
//! | Layer | Modules |
//! |---|---|
//! | A proven, framed connection | `secret`, `identity`, `credentials`, `transport`, [`frame`], `wire`, [`greeting`] |
//! | Making and taking them | `dial`, `route`, `search`, `listener`, `tunnel`, `callback`, `budget` |
//! | Deciding when to | [`policy`], with what `delivery` and `black_holes` learn from the kernel |
//! | What they carry | [`control`] messages, [`bulk`] bytes, an `inquiry`, talk with the `head`, `heartbeats`, and its `roster` |
//! | A node's end of it all | [`Network`] |

mod address;
mod alarm;
mod black_holes;
mod budget;
pub mod bulk;
mod callback;
pub mod control;
mod credentials;
mod delivery;
mod departed;
mod dial;
pub mod frame;
pub mod greeting;
mod head;
mod heartbeats;
mod identity;
mod inbound_lag;
mod inbox;
mod inquiry;
mod listener;
mod network;
pub mod policy;
mod present_head;
mod read_ahead;
mod roster;
mod route;
mod search;
mod secret;
mod throttle;
mod transport;
mod tunnel;
mod wire;

pub use address::{AddressError, Heads, is_this_machine};
pub use callback::{check_loopback, check_loopback_nodes};
pub use credentials::{Credentials, Follower, PROTOCOL, PythonVersion, Versions, ViewingKey};
pub use dial::{Absence, DialError, probe};
pub use head::{HeadError, NodeCall, call_head, serve_as_head};
pub use identity::{
    CredentialsError, Identity, Issued, Principal, PrivateTexts, Role, Voucher, WorkerPass,
    identity_as_input, is_revoked, issue, new_authority, register_script,
};
pub use inbound_lag::InboundLagGauge;
pub use inquiry::{Inquirer, Interview};
pub use listener::{BindError, Listener, raise_descriptor_limit};
pub use network::{Network, NetworkOptions, Notice};
pub use roster::{Roster, ask_ledger, drain, release_name, roster};
pub use secret::{Secret, SecretError};
pub use tunnel::Permit;
pub use wire::was_closed_by_kernel;
