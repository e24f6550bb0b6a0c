//! Who is at each end of a connection. A cluster has either one shared secret, or a certificate for each head, node and person.
//!
//! | Module | Subject |
//! |---|---|
//! | `principal` | A role and a name |
//! | `certificate` | What a chain of certificates says, and whether to believe it |
//! | `source` | The variables and files that a process gets its keys from |
//! | `private_texts` | The secrets and keys that must not travel in a folder |
//! | `keys` | What it shows and accepts in a handshake |
//! | `proof` | Closing an open connection once its peer would no longer be let in |
//! | `voucher` | How a node stands in for its tasks and scripts, which never see its key |
//! | `issuing` | Making certificates |

mod certificate;
mod issuing;
mod keys;
mod principal;
mod private_texts;
mod proof;
mod source;
mod voucher;

pub use certificate::Identity;
pub(crate) use certificate::{Unproven, unix_now};
pub use issuing::{Issued, issue, new_authority};
pub(crate) use keys::Keys;
pub use principal::{Principal, Role};
pub use private_texts::PrivateTexts;
pub(crate) use proof::Proof;
pub use source::{CredentialsError, WorkerPass, identity_as_input};
pub(crate) use source::{Material, Source, unusable};
pub use voucher::{Voucher, is_revoked, register_script};
