//! The port of `tenure head --metrics`, for probes and Prometheus. Standbys answer too.
//!
//! Only `/metrics` needs a token. That is not the cluster's secret or the viewing key, so it opens nothing else.

use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io, thread};

use hyper::StatusCode;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tenure_link::Secret;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;

use crate::http::{self, Place, Response, Turns, Visit};
use crate::metrics::Metrics;
use crate::{Cluster, Ledger};

/// The head's descriptors are for its members, so this port takes few.
const CALLERS_AT_ONCE: usize = 32;
const READ_IDENTITY_EVERY: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub struct MonitoringOptions {
    pub address: SocketAddr,
    /// The file that has the token.
    pub token: PathBuf,
    /// A PEM certificate chain and its key. With none, the port speaks plain HTTP.
    pub identity: Option<PathBuf>,
}

#[derive(Debug, thiserror::Error)]
pub enum MonitoringError {
    #[error("cannot serve --metrics on {address}: {error}; give a free port, on an address of this machine")]
    Listen { address: SocketAddr, error: io::Error },
    #[error("cannot use --metrics-token {}: {why}", path.display())]
    Token { path: PathBuf, why: String },
    #[error(
        "cannot use --metrics-identity {}: {why}; it must have a certificate and its private key, as PEM",
        path.display()
    )]
    Identity { path: PathBuf, why: String },
}

/// What a head knows of itself without asking anybody.
pub struct Vitals {
    pub leads: bool,
    /// Whether etcd answers. `None` for a head that has none.
    pub is_etcd_up: Option<bool>,
    /// False while the policy file is not the one in force.
    pub is_policy_ok: bool,
    /// The accounts of the policy in force.
    pub accounts: Vec<String>,
}

/// A port that has been opened, and does not answer yet.
pub struct Monitoring {
    listener: TcpListener,
    address: SocketAddr,
    token: Secret,
    /// With the file that it was read from.
    tls: Option<(PathBuf, TlsAcceptor)>,
}

struct Pages {
    token: Secret,
    cluster: Cluster,
    ledger: Arc<Ledger>,
    vitals: Box<dyn Fn() -> Vitals + Send + Sync>,
    turns: Turns,
}

impl Monitoring {
    pub fn open(options: &MonitoringOptions, secret: Option<&Secret>) -> Result<Self, MonitoringError> {
        let token = read_token(&options.token, secret)?;
        let tls =
            options.identity.clone().map(|path| read_identity(&path).map(|it| (path, it))).transpose()?;
        let listen = || {
            let listener = TcpListener::bind(options.address)?;
            listener.set_nonblocking(true)?;
            Ok(Self { address: listener.local_addr()?, listener, token, tls })
        };
        listen().map_err(|error| MonitoringError::Listen { address: options.address, error })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Answers for as long as the current runtime lasts. `cluster` has only this head's own address.
    pub fn serve(
        self,
        cluster: Cluster,
        ledger: Arc<Ledger>,
        vitals: impl Fn() -> Vitals + Send + Sync + 'static,
    ) -> io::Result<()> {
        let Self { listener, token, tls, .. } = self;
        let pages = Arc::new(Pages { token, cluster, ledger, vitals: Box::new(vitals), turns: Turns::new() });
        let tls = tls.map(|(path, first)| follow_identity(path, first)).transpose()?;
        let serve = move |socket, place| {
            pages.clone().serve(socket, place, tls.as_ref().map(|it| it.borrow().clone()))
        };
        tokio::spawn(http::accept(tokio::net::TcpListener::from_std(listener)?, CALLERS_AT_ONCE, serve));
        Ok(())
    }
}

impl Pages {
    async fn serve(self: Arc<Self>, socket: TcpStream, place: Place, tls: Option<TlsAcceptor>) {
        let respond = move |visit| self.clone().respond(visit, place.clone());
        let Some(tls) = tls else { return http::answer_one(socket, respond).await };
        if let Ok(encrypted) = tls.accept(socket).await {
            http::answer_one(encrypted, respond).await;
        }
    }

    async fn respond(self: Arc<Self>, visit: Visit, place: Place) -> Response {
        match &*visit.path {
            "/healthz" => Response::ok("text/plain", "This head is running.\n"),
            "/readyz" => match (self.vitals)() {
                Vitals { is_etcd_up: Some(false), .. } => {
                    Response::refusal(StatusCode::SERVICE_UNAVAILABLE, "This head cannot reach etcd.\n")
                }
                Vitals { leads: true, .. } => Response::ok("text/plain", "This head leads.\n"),
                Vitals { leads: false, .. } => Response::ok("text/plain", "This head stands by.\n"),
            },
            "/metrics" if visit.bearer.is_some_and(|bearer| self.token.is(&bearer)) => {
                place.keep();
                self.turns.clone().work_out(move || self.scrape().into()).await
            }
            "/metrics" => Response::refusal(
                StatusCode::FORBIDDEN,
                "Send the head's --metrics-token as a bearer token.\n",
            ),
            _ => Response::refusal(StatusCode::NOT_FOUND, "This port has /healthz, /readyz and /metrics.\n"),
        }
    }

    fn scrape(&self) -> Metrics {
        let (mut vitals, mut metrics) = ((self.vitals)(), Metrics::new());
        // A standby that asked itself for the roster would take that call for a sign that the leader is lost.
        // And a head that does not answer its own call leads nobody.
        vitals.leads = vitals.leads && self.cluster.survey().and_then(|it| metrics.add_cluster(&it)).is_ok();
        metrics.add_head(&vitals, self.ledger.is_history_ok());
        self.cluster.credentials.identity().inspect(|it| metrics.add_certificate(it));
        metrics.add_accounts(&self.ledger.counters(&vitals.accounts));
        metrics
    }
}

fn read_token(path: &Path, secret: Option<&Secret>) -> Result<Secret, MonitoringError> {
    const REMEDY: &str = "write the output of `openssl rand -hex 32` to it";
    let failure = |why| MonitoringError::Token { path: path.to_owned(), why };
    match Secret::read(path) {
        Err(error) => Err(failure(error.to_string())),
        Ok(token) if token.is_weak() => Err(failure(format!("it is easy to guess; {REMEDY}"))),
        Ok(token) if secret.into_iter().flat_map(Secret::lines).any(|it| token.is(it.reveal())) => {
            Err(failure(format!("it has the cluster's secret, which must not cross the network; {REMEDY}")))
        }
        Ok(token) => Ok(token),
    }
}

/// It has a thread of its own, since a shared folder may hang. A bad file leaves the last good one in use.
fn follow_identity(path: PathBuf, first: TlsAcceptor) -> io::Result<watch::Receiver<TlsAcceptor>> {
    let (sender, latest) = watch::channel(first);
    thread::Builder::new().name("tenure-metrics-key".into()).spawn(move || {
        while !sender.is_closed() {
            thread::sleep(READ_IDENTITY_EVERY);
            drop(read_identity(&path).map(|renewed| sender.send_replace(renewed)));
        }
    })?;
    Ok(latest)
}

fn read_identity(path: &Path) -> Result<TlsAcceptor, MonitoringError> {
    let failure =
        |why: &dyn fmt::Display| MonitoringError::Identity { path: path.into(), why: why.to_string() };
    let pem = std::fs::read(path).map_err(|error| failure(&error))?;
    let chain =
        CertificateDer::pem_slice_iter(&pem).collect::<Result<_, _>>().map_err(|error| failure(&error))?;
    let key = PrivateKeyDer::from_pem_slice(&pem).map_err(|error| failure(&error))?;
    #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds with a C compiler alone")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .and_then(|config| config.with_no_client_auth().with_single_cert(chain, key));
    Ok(Arc::new(config.map_err(|error| failure(&error))?).into())
}
