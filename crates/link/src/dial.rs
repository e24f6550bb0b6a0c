//! Making one connection, and telling apart the ways in which that fails.
//!
//! The difference matters. A refusal means that the process is gone or a firewall rejects, a failure to connect that the
//! path may be cut, and silence after connecting that the path is fine and the process is paused.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use rustls::{AlertDescription, PeerIncompatible};
use socket2::SockRef;
use tenure_core::{Peer, TermId};
use tenure_store::ForkGuard;
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use crate::address::is_this_machine;
use crate::greeting::{self, Answer, Greeting, Purpose, Rebuff};
use crate::identity::{Unproven, unix_now};
use crate::transport::{self, Transport};
use crate::wire::Wire;
use crate::{Credentials, Role, Versions};

/// Long enough for the kernel to repeat a lost SYN once. A new dial then beats its back-off.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long one of several ways to the same place is tried alone, before the next is tried too.
const STAGGER: Duration = Duration::from_millis(250);
const PROBE_TRIES: u32 = 3;
const PROBE_PAUSE: Duration = Duration::from_millis(20);

#[derive(Debug, thiserror::Error)]
pub enum DialError {
    #[error(
        "nothing listens there; check the address, or start the cluster with `tenure head` or `tenure up`"
    )]
    Refused,
    #[error("{0}; check the address, the network and any firewall")]
    Unreachable(io::Error),
    #[error("{0}; raise the limit on file descriptors (`ulimit -Hn`, or LimitNOFILE in a systemd unit)")]
    OutOfDescriptors(io::Error),
    #[error("it does not answer; it may be paused or overloaded")]
    Silent,
    #[error("the connection broke: {0}")]
    Broke(io::Error),
    #[error("what listens there is not tenure; check the port")]
    Foreign,
    #[error(
        "it has a different secret token; give every machine the same TENURE_TOKEN, \
         or the same ~/.config/tenure/token"
    )]
    WrongSecret,
    #[error("its certificate {0}; check TENURE_IDENTITY there, and TENURE_AUTHORITY here")]
    Unproven(String),
    #[error("it refuses this process's certificate; check TENURE_AUTHORITY there, and both machines' clocks")]
    Distrusted,
    #[error("this process's certificate has expired; put a new one in TENURE_IDENTITY")]
    Expired,
    #[error(
        "one end has certificates and the other a secret; set TENURE_IDENTITY and TENURE_AUTHORITY on both, or on neither"
    )]
    OtherProof,
    #[error("it refuses: {0}")]
    Denied(String),
    #[error("it runs {theirs}, and this is {ours}; install the same versions on every machine")]
    OtherVersions { theirs: Versions, ours: Versions },
    #[error(transparent)]
    Rebuffed(#[from] Rebuff),
    #[error("it stands by, and another head, which may be the leader, refuses: {0}")]
    StandsByBeside(Box<Self>),
}

impl DialError {
    /// Whether something answered, and is not what was dialled.
    pub(crate) fn is_mismatch(&self) -> bool {
        self.is_about_proof()
            || (matches!(self, Self::Foreign | Self::OtherVersions { .. } | Self::Rebuffed(_))
                && !self.is_standby())
    }

    /// Whether one end would not let the other in, which waiting does not mend.
    pub fn is_about_proof(&self) -> bool {
        self.is_about_certificate() || matches!(self, Self::WrongSecret | Self::OtherProof)
    }

    /// What was dialled may well be there, with a certificate that is about to be renewed.
    fn is_about_certificate(&self) -> bool {
        matches!(self, Self::Unproven(_) | Self::Distrusted | Self::Expired | Self::Rebuffed(Rebuff::Revoked))
    }

    /// Whether what was dialled is plainly not there.
    pub(crate) fn shows_absence(&self) -> bool {
        matches!(self, Self::Refused) || (self.is_mismatch() && !self.is_about_certificate())
    }

    pub(crate) fn is_standby(&self) -> bool {
        matches!(self, Self::Rebuffed(Rebuff::StandsBy) | Self::StandsByBeside(_))
    }
}

impl From<io::Error> for DialError {
    fn from(error: io::Error) -> Self {
        if let Some(why) = Unproven::of(&error) {
            return Self::Unproven(why.to_string());
        }
        match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(_)) => Self::WrongSecret,
            Some(rustls::Error::AlertReceived(AlertDescription::CertificateUnknown)) => Self::Distrusted,
            Some(
                rustls::Error::AlertReceived(AlertDescription::HandshakeFailure)
                | rustls::Error::PeerIncompatible(PeerIncompatible::IncorrectCertificateTypeExtension),
            ) => Self::OtherProof,
            Some(rustls::Error::InvalidMessage(_)) => Self::Foreign,
            _ => Self::Broke(error),
        }
    }
}

fn new_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let guard = ForkGuard::for_new_socket();
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    guard.close_on_fork(&socket);
    Ok(socket)
}

pub(crate) async fn connect(address: SocketAddr) -> Result<TcpStream, DialError> {
    let socket = match timeout(CONNECT_TIMEOUT, async { new_socket(address)?.connect(address).await }).await {
        Ok(Ok(socket)) => socket,
        Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused => return Err(DialError::Refused),
        Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionReset => {
            return Err(DialError::Broke(error));
        }
        // A relay would need a descriptor too.
        Ok(Err(error)) if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE)) => {
            return Err(DialError::OutOfDescriptors(error));
        }
        Ok(Err(error)) => return Err(DialError::Unreachable(error)),
        Err(elapsed) => return Err(DialError::Unreachable(elapsed.into())),
    };
    if socket.local_addr()? == address {
        // Dialling a free local port can connect a socket to itself. Leave the port free for its owner.
        SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
        return Err(DialError::Refused);
    }
    transport::tune(&socket)?;
    Ok(socket)
}

/// Proves both ends, and has the call accepted.
pub(crate) async fn greet(over: Transport, purpose: Purpose, us: &Credentials) -> Result<Wire, DialError> {
    let greeting = async {
        let keys = us.keys();
        if keys.identity.as_ref().is_some_and(|own| own.expires < unix_now()) {
            return Err(DialError::Expired);
        }
        // No host name is checked. An address stands in for it, and is not sent.
        let connector = TlsConnector::from(keys.client.clone());
        let mut wire = Wire::new(Box::pin(connector.connect(Ipv4Addr::UNSPECIFIED.into(), over)).await?);
        wire.queue(&(&us.versions, purpose));
        let body = wire.expect_frame().await?;
        match greeting::decode::<Answer>(&body, &us.versions).map_err(io::Error::from)? {
            Greeting::Understood(answer) => {
                wire.hold_to_proof(us, keys)?;
                let is_head = wire.peer().is_none_or(|peer| peer.principal.role == Role::Head);
                let answer =
                    if purpose == Purpose::Head && !is_head { Err(Rebuff::NotAHead) } else { answer };
                Ok(answer.map(|()| wire)?)
            }
            Greeting::OtherVersions(theirs) => {
                Err(DialError::OtherVersions { theirs, ours: Versions::clone(&us.versions) })
            }
        }
    };
    timeout(ANSWER_TIMEOUT, greeting).await.unwrap_or(Err(DialError::Silent))
}

pub(crate) async fn direct(
    address: SocketAddr,
    purpose: Purpose,
    us: &Credentials,
) -> Result<Wire, DialError> {
    greet(Transport::direct(connect(address).await?), purpose, us).await
}

/// The first dial to succeed, else the most telling failure. Each starts when one fails or is slow.
pub(crate) async fn first_of<Dial>(dials: impl IntoIterator<Item = Dial>) -> Result<Wire, DialError>
where
    Dial: Future<Output = Result<Wire, DialError>> + Send + 'static,
{
    let mut waiting = dials.into_iter();
    let mut running = JoinSet::new();
    let mut failure = DialError::Refused;
    loop {
        running.extend(waiting.next());
        match timeout(STAGGER, running.join_next()).await {
            Ok(None) => return Err(failure),
            Ok(Some(Ok(Ok(wire)))) => return Ok(wire),
            Ok(Some(Ok(Err(error)))) if !failure.is_mismatch() => failure = error,
            _ => {}
        }
    }
}

/// Why a node that a head has probed does not call it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Absence {
    /// Its port refuses on another machine, where a firewall could be the cause.
    Refused,
    /// Its port refuses on this machine, or has passed to another process.
    Certain,
    /// It runs, and is in touch with another head.
    HasAnotherHead,
}

/// `None` if the node answers or is only silent.
pub async fn probe(peer: Peer, term: TermId, credentials: &Credentials) -> Option<Absence> {
    for _ in 0..PROBE_TRIES {
        match direct(peer.address, Purpose::Probe(peer.incarnation.node, term), credentials).await {
            Ok(_) => return None,
            Err(DialError::Rebuffed(Rebuff::HasAnotherHead)) => return Some(Absence::HasAnotherHead),
            // A dying process resets the calls that it had not yet taken, and refuses the next.
            Err(DialError::Broke(_)) => sleep(PROBE_PAUSE).await,
            Err(DialError::Refused) if !is_this_machine(peer.address.ip()) => return Some(Absence::Refused),
            Err(error) => return error.shows_absence().then_some(Absence::Certain),
        }
    }
    None
}
