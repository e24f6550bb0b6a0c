//! A process's one port, and the porch where callers wait until they have proven themselves.
//!
//! A stranger costs a bounded buffer for a bounded time. When the porch is full the caller that has
//! waited longest is put out, so silent connections cannot keep a member from getting in.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::net::{IpAddr, Shutdown, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fmt, io};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{Domain, SockRef, Socket, Type};
use tenure_store::ForkGuard;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tracing::{debug, warn};

use crate::budget::Budget;
use crate::greeting::{self, Answer, Greeting, Purpose, Rebuff};
use crate::identity::Unproven;
use crate::throttle::Throttle;
use crate::transport::{self, Transport};
use crate::wire::Wire;
use crate::{Credentials, DialError, Heads, Identity, Role, Versions};

const BACKLOG: i32 = 4096;
const PORCH_TIMEOUT: Duration = Duration::from_secs(10);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);
/// The first byte of every TLS connection.
const TLS_HANDSHAKE: u8 = 0x16;

#[derive(Debug, thiserror::Error)]
pub enum BindError {
    #[error("cannot listen on {address}: {error}; {}", remedy(error))]
    Listen { address: SocketAddr, error: io::Error },
    #[error("cannot find a way from this machine to {heads}: {error}; check the address")]
    NoRoute { heads: Heads, error: io::Error },
    #[error("cannot start the network's threads: {0}; {remedy}", remedy = remedy(.0))]
    Threads(io::Error),
}

fn remedy(error: &io::Error) -> &'static str {
    match error.kind() {
        io::ErrorKind::AddrInUse => "stop what has the port, or choose another (--port, or TENURE_PORT)",
        io::ErrorKind::AddrNotAvailable => "give --host one of this machine's own addresses",
        io::ErrorKind::PermissionDenied => "choose a port above 1023",
        _ => "check the limits on file descriptors and threads (`ulimit -n`, `ulimit -u`)",
    }
}

/// Raises the soft limit on file descriptors as far as it will go, and returns it.
pub fn raise_descriptor_limit() -> u64 {
    let limit = getrlimit(Resource::Nofile);
    let raised = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    raised.map_or(limit.current, |()| limit.maximum).unwrap_or(u64::MAX)
}

pub struct Listener {
    socket: Arc<TcpListener>,
    address: SocketAddr,
}

impl Listener {
    /// Listens on the current runtime. Port 0 is any free one.
    pub fn bind(host: IpAddr, port: u16) -> Result<Self, BindError> {
        let address = SocketAddr::new(host, port);
        let listen = || {
            let guard = ForkGuard::for_new_socket();
            let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
            guard.close_on_fork(&socket);
            socket.set_reuse_address(true)?;
            socket.bind(&address.into())?;
            socket.listen(BACKLOG)?;
            let socket = TcpListener::from_std(socket.into())?;
            Ok(Self { address: socket.local_addr()?, socket: Arc::new(socket) })
        };
        listen().map_err(|error| BindError::Listen { address, error })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub(crate) fn port_guard(&self) -> PortGuard {
        PortGuard(Arc::clone(&self.socket))
    }

    async fn accept(&self) -> io::Result<(TcpStream, SocketAddr)> {
        poll_fn(|cx| {
            let guard = ForkGuard::for_new_socket();
            self.socket.poll_accept(cx).map_ok(|(socket, from)| {
                guard.close_on_fork(&socket);
                (socket, from)
            })
        })
        .await
    }

    /// For ever, gives each proven call a task of its own. A caller that does not speak TLS is for `browse`,
    /// and never leaves the porch.
    pub(crate) async fn serve<Answering, Browsing>(
        self,
        credentials: Credentials,
        budget: Arc<Budget>,
        answer: impl Fn(Call) -> Answering + Clone + Send + 'static,
        browse: impl Fn(TcpStream) -> Browsing + Clone + Send + 'static,
    ) where
        Browsing: Future<Output = ()> + Send + 'static,
        Answering: Future<Output = ()> + Send + 'static,
    {
        let mut porch = VecDeque::<JoinHandle<()>>::new();
        let warnings = Throttle::new();
        loop {
            let (socket, from) = match self.accept().await {
                Ok(caller) => caller,
                // Its `PortGuard` has been dropped.
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => return,
                Err(error) => {
                    if warnings.allows() {
                        warn!("cannot take a connection: {error}; {}", remedy(&error));
                    }
                    porch.drain(..porch.len().div_ceil(2)).for_each(|caller| caller.abort());
                    sleep(PAUSE_AFTER_ERROR).await;
                    continue;
                }
            };
            porch.retain(|caller| !caller.is_finished());
            let excess = (porch.len() + 1).saturating_sub(budget.porch_places());
            for caller in porch.drain(..excess) {
                caller.abort();
                // Its descriptor is closed only once its task has ended.
                let _ = caller.await;
            }
            let (credentials, answer, browse) = (credentials.clone(), answer.clone(), browse.clone());
            let receive = async move {
                let mut first = [0];
                socket.peek(&mut first).await?;
                if first == [TLS_HANDSHAKE] {
                    let call = Call::prove(socket, credentials).await?;
                    tokio::spawn(answer(call));
                } else {
                    browse(socket).await;
                }
                io::Result::Ok(())
            };
            porch.push_back(tokio::spawn(async move {
                match timeout(PORCH_TIMEOUT, receive).await {
                    Ok(Ok(())) => {}
                    Ok(Err(error)) => debug!(%from, "turned a caller away: {error}"),
                    Err(_) => debug!(%from, "turned a silent caller away"),
                }
            }));
        }
    }
}

/// Dropping it frees a listener's port at once, though another thread or a new child has yet to close the socket.
pub(crate) struct PortGuard(pub(crate) Arc<TcpListener>);

impl Drop for PortGuard {
    fn drop(&mut self) {
        let _ = SockRef::from(&*self.0).shutdown(Shutdown::Both);
    }
}

/// A caller that has proven itself, may make this call, runs the same versions, and waits for an answer.
pub(crate) struct Call {
    pub(crate) purpose: Purpose,
    wire: Wire,
    versions: Arc<Versions>,
}

impl Call {
    async fn prove(socket: TcpStream, us: Credentials) -> io::Result<Self> {
        transport::tune(&socket)?;
        let (keys, from) = (us.keys(), socket.peer_addr()?);
        let accepted = TlsAcceptor::from(keys.server.clone()).accept(Transport::direct(socket)).await;
        let mut wire = Wire::new(accepted.inspect_err(|error| {
            Unproven::of(error).inspect(|why| warn_of_refusal(from, format_args!("its certificate {why}")));
        })?);
        match greeting::decode(&wire.expect_frame().await?, &us.versions)? {
            Greeting::Understood(purpose) => {
                wire.hold_to_proof(&us, keys)?;
                Self { purpose, wire, versions: us.versions.clone() }.admit(&us, from).await
            }
            Greeting::OtherVersions(theirs) => {
                warn_of_other_versions(wire.far_end(), &theirs, &us.versions);
                wire.queue(&us.versions);
                wire.close().await;
                Err(io::Error::other(format!("it runs {theirs}")))
            }
        }
    }

    async fn admit(self, us: &Credentials, from: SocketAddr) -> io::Result<Self> {
        let Some(caller) = self.identity() else { return Ok(self) };
        let only_looks = matches!(self.purpose, Purpose::Head | Purpose::Inquiry(_) | Purpose::Tunnel(_));
        let why = match (caller.principal.role, us.access()) {
            (_, Some(access)) if caller.is_revoked(&access) => Rebuff::Revoked,
            (Role::Task | Role::Agent, _) if !only_looks => Rebuff::NotAllowed,
            // It is not rebuffed, since it should call again.
            (Role::User, None) => return Err(io::Error::other("no head has said yet who is revoked")),
            _ => return Ok(self),
        };
        warn_of_refusal(from, format_args!("it is {}: {why:?}", caller.principal));
        self.rebuff(why).await;
        Err(io::Error::other(why))
    }

    /// `None` with a secret.
    pub(crate) fn identity(&self) -> Option<&Arc<Identity>> {
        self.wire.peer()
    }

    /// Returns when the caller has given up. It has nothing to say until it is answered.
    pub(crate) async fn abandoned(&mut self) {
        let _ = self.wire.expect_frame().await;
    }

    pub(crate) fn caller(&self) -> Option<SocketAddr> {
        self.wire.far_end()
    }

    /// The answer goes out with the wire's first turn.
    pub(crate) fn accept(self) -> Wire {
        self.answer(Ok(()))
    }

    pub(crate) async fn rebuff(self, why: Rebuff) {
        self.answer(Err(why)).close().await;
    }

    fn answer(mut self, answer: Answer) -> Wire {
        self.wire.queue(&(&self.versions, answer));
        self.wire
    }
}

fn warn_of_refusal(from: SocketAddr, why: fmt::Arguments) {
    static WARNINGS: Throttle = Throttle::new();
    if WARNINGS.allows() {
        warn!(%from, "refused a caller: {why}");
    }
}

/// A whole fleet may call again and again, so the same versions are reported once until others call.
fn warn_of_other_versions(caller: Option<SocketAddr>, theirs: &Versions, ours: &Versions) {
    static LAST_REPORTED: Mutex<Option<Versions>> = Mutex::new(None);
    let last = LAST_REPORTED.lock().expect("nothing panics with the lock").replace(theirs.clone());
    if last.as_ref() != Some(theirs) {
        let mismatch = DialError::OtherVersions { theirs: theirs.clone(), ours: ours.clone() };
        warn!(from = caller.map(display), "refused a caller: {mismatch}");
    }
}
