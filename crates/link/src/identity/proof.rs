//! What the peer of an open connection proved as it opened, and whether that still holds.
//!
//! It is looked at before each frame is passed on. So nothing more is heard from a peer that has been revoked, whose
//! certificate has expired, or whose authority or secret has been removed. One that has newer keys simply calls again.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::CertificateDer;
use tokio::time::Instant;

use super::keys::Trust;
use super::{Identity, Keys, unix_now};
use crate::Credentials;

/// An `Instant` cannot be as late as some certificates' ends.
const LONGEST_LIFE_S: u64 = 1 << 32;

pub(crate) struct Proof {
    /// `None` with a secret.
    pub peer: Option<Arc<Identity>>,
    us: Credentials,
    /// The last that were found to trust the peer.
    keys: Arc<Keys>,
    /// How often this process's keys and policy had changed at the last look.
    changes: Option<u64>,
    expires: Option<Instant>,
}

impl Proof {
    /// For a handshake in which `keys` have accepted `chain`.
    pub fn new(us: &Credentials, keys: Arc<Keys>, chain: &[CertificateDer]) -> io::Result<Self> {
        let peer = match &keys.trust {
            Trust::Keys(_) => None,
            Trust::Authorities { anchors, .. } => {
                Some(Identity::read(chain).map_err(io::Error::other)?.without_spares(chain, anchors))
            }
        };
        let life_s = peer.as_ref().map(|it| (it.expires + 1).saturating_sub(unix_now()).min(LONGEST_LIFE_S));
        let expires = life_s.map(|it| Instant::now() + Duration::from_secs(it));
        Ok(Self { peer: peer.map(Arc::new), us: us.clone(), keys, changes: None, expires })
    }

    pub fn check<'a>(
        &mut self,
        now: Instant,
        chain: impl FnOnce() -> &'a [CertificateDer<'a>],
    ) -> io::Result<()> {
        if self.expires.is_some_and(|expires| now >= expires) {
            return Err(io::Error::other("its certificate has expired"));
        }
        let changes = Some(self.us.changes());
        if self.changes != changes {
            let keys = self.us.keys();
            if keys.trust != self.keys.trust {
                keys.trust.check(chain()).map_err(io::Error::other)?;
            }
            if self.peer.as_ref().zip(self.us.access()).is_some_and(|(peer, access)| peer.is_revoked(&access))
            {
                return Err(io::Error::other("it has been revoked"));
            }
            (self.keys, self.changes) = (keys, changes);
        }
        Ok(())
    }
}
