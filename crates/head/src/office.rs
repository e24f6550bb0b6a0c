//! How a head comes to lead: at once if it is alone, and otherwise whenever etcd says so.
//!
//! Each term starts a new core from what was saved, so nothing that a deposed head believed survives.

use std::net::{IpAddr, SocketAddr};

use tenure_core::Origin;
use tenure_core::election::Deposed;
use tenure_link::Credentials;
use tracing::warn;

use crate::etcd::{Contender, Support};
use crate::folder::RosterFile;
use crate::lobby::Lobby;
use crate::policy::Policies;
use crate::scribe::Scribe;
use crate::shell::Shell;
use crate::term::{Term, Unsaved};
use crate::{Keeping, StartError};

pub(crate) enum Office {
    Sole(Origin, Box<dyn Term>),
    Shared(Box<Contender>),
}

impl Office {
    /// `port` is the one that was asked for, and `address` what it came to.
    pub(crate) fn open(
        keeping: Keeping,
        port: u16,
        address: SocketAddr,
        support: Support,
    ) -> Result<Self, StartError> {
        let (term, saved): (Box<dyn Term>, _) = match keeping {
            Keeping::Etcd(options) => {
                return Ok(Self::Shared(Box::new(Contender::connect(&options, address, support)?)));
            }
            Keeping::Nowhere => (Box::new(Unsaved), Vec::new()),
            Keeping::Folder(path) => match RosterFile::open(&path, support.fingerprint) {
                Ok((file, saved)) => (Box::new(Scribe::start(file)?), saved),
                Err(error) => return Err(StartError::Folder { path, error }),
            },
        };
        // No node can be looking for a head at a port that has only just been picked.
        let origin = if port == 0 && saved.is_empty() { Origin::Founder } else { Origin::Successor(saved) };
        Ok(Self::Sole(origin, term))
    }

    /// For ever.
    pub(crate) async fn hold(
        self,
        lobby: &Lobby,
        host: IpAddr,
        credentials: Credentials,
        policies: Policies,
    ) {
        match self {
            Self::Sole(origin, term) => {
                let Err(_) = Shell::new(origin, host, term, credentials).run(lobby, &policies).await;
                unreachable!("a head with no standbys is never deposed");
            }
            Self::Shared(mut contender) => loop {
                lobby.stranded().await;
                if let Some((term, origin)) = contender.step().await {
                    let Err(why) = Shell::new(origin, host, Box::new(term), credentials.clone())
                        .run(lobby, &policies)
                        .await;
                    lobby.ledger.end_term();
                    match why {
                        Deposed::Replaced => warn!("this head stands by: another head has taken over"),
                        Deposed::InDoubt => {
                            warn!("this head stands by: etcd has not confirmed its term lately")
                        }
                    }
                }
            },
        }
    }
}
