//! The one call that heads make to etcd, a transaction, through its JSON gateway.
//!
//! Every transaction is linearizable, whichever member takes it, unless it has only [`Operation::GetLocally`].

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{fmt, fs, thread};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::de::{Error as _, IgnoredAny};
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};
use ureq::Agent;
use ureq::http::Uri;
use ureq::tls::{Certificate, ClientCert, PemItem, PrivateKey, RootCerts, TlsConfig, parse_pem};
use ureq::unversioned::transport::DefaultConnector;

use super::EtcdOptions;
use super::names::Names;

const ANSWER_LIMIT_BYTES: u64 = 256 << 20;

/// The client URLs of an etcd's members.
#[derive(Clone, Debug)]
pub struct Endpoints(Arc<[String]>);

#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not a URL of etcd; write as in http://10.0.0.1:2379, or several with commas between")]
pub struct EndpointsError(String);

#[derive(Debug, thiserror::Error)]
pub enum EtcdError {
    #[error(
        "cannot reach etcd at {url}: {error}; start it (Debian's package is etcd-server), check that \
         --etcd has its client URLs and that most of its members are up, or leave --etcd out for one head"
    )]
    Unreachable { url: String, error: ureq::Error },
    #[error("etcd at {url} answers {answer:?}; {}", advice(answer))]
    Refused { url: String, answer: String },
    #[error("cannot use {}: {problem}; give a PEM file with {wanted}", path.display())]
    Pem { path: PathBuf, problem: String, wanted: &'static str },
    #[error("--etcd has an https URL; name the authority that signed its certificate with --etcd-ca")]
    NoAuthority,
}

/// The gateway is a client of its own member, and passes on that member's errors.
fn advice(answer: &str) -> &'static str {
    let has = |words: &[&str]| words.iter().any(|it| answer.contains(it));
    if has(&["404", "Not Found"]) {
        "its JSON gateway is off, or it is older than 3.4; with --config-file, add `enable-grpc-gateway: true`"
    } else if has(&["CommonName", "user name", "permission denied"]) {
        "its gateway cannot be used with etcd's own users, so run `etcdctl auth disable`, or use another etcd"
    } else if has(&["connection closed", "connection error", "bad certificate", "SubConns", "transport"]) {
        "its gateway cannot call its own member; with --client-cert-auth, etcd's own certificate needs the usage clientAuth"
    } else {
        "it must be etcd 3.4 or later, with space and no passwords"
    }
}

pub(super) enum Condition {
    Holds(String, Vec<u8>),
    /// The key was last written at this revision. 0 is a key that is not there.
    WrittenAt(String, i64),
}

pub(super) enum Operation {
    Get(String),
    /// From the member's own copy, which it can do with no leader.
    GetLocally(String),
    /// From the first key, up to but not including the second.
    GetRange(String, String),
    Put(String, Vec<u8>),
    Delete(String),
    DeleteRange(String, String),
}

pub struct Outcome {
    /// What each operation read, in the order of the keys.
    pub(super) read: Vec<Vec<Entry>>,
}

#[derive(Deserialize)]
pub(super) struct Entry {
    #[serde(default, deserialize_with = "bytes")]
    pub(super) value: Vec<u8>,
    #[serde(rename = "mod_revision", deserialize_with = "number")]
    pub(super) written_at: i64,
}

/// It keeps to one member, and moves on to the next when that one fails.
#[derive(Clone)]
pub(super) struct Client {
    agent: Agent,
    endpoints: Endpoints,
    current: usize,
    options: Arc<EtcdOptions>,
    /// What its authority's and its identity's files had when `agent` was made.
    files: [Option<Vec<u8>>; 2],
}

impl Client {
    pub(super) fn new(options: &EtcdOptions) -> Result<Self, EtcdError> {
        let files = read_files(options);
        let config =
            Agent::config_builder().proxy(None).http_status_as_error(false).tls_config(tls(options)?);
        let agent = Agent::with_parts(config.build(), DefaultConnector::default(), Names::default());
        Ok(Self {
            agent,
            endpoints: options.endpoints.clone(),
            current: 0,
            options: options.clone().into(),
            files,
        })
    }

    pub(super) fn members(&self) -> usize {
        self.endpoints.0.len()
    }

    /// Does all of the operations if all of the conditions hold, and otherwise none, which is `None`.
    pub(super) fn transact(
        &mut self,
        conditions: &[Condition],
        operations: &[Operation],
        patience: Duration,
    ) -> Result<Option<Outcome>, EtcdError> {
        let answer = self.post(request(conditions, operations), patience);
        answer.inspect_err(|_| self.prepare_next_try())
    }

    /// A certificate may have been renewed. Files that cannot be used leave the last good ones in use.
    fn prepare_next_try(&mut self) {
        let current = (self.current + 1) % self.endpoints.0.len();
        if read_files(&self.options) != self.files
            && let Ok(renewed) = Self::new(&self.options)
        {
            *self = renewed;
        }
        self.current = current;
    }

    /// Gives the transaction to every member at once, and says whether its conditions hold for most.
    pub(super) fn most_agree(
        &self,
        conditions: &[Condition],
        operations: &[Operation],
        patience: Duration,
    ) -> bool {
        let (members, (sender, answers)) = (self.endpoints.0.len(), mpsc::channel());
        for current in 0..members {
            let (member, body, sender) =
                (Self { current, ..self.clone() }, request(conditions, operations), sender.clone());
            // One that is dead takes all its time, and is not waited for. With no thread, a member counts as silent.
            let _ = thread::Builder::new()
                .spawn(move || sender.send(matches!(member.post(body, patience), Ok(Some(_)))));
        }
        drop(sender);
        answers.into_iter().filter(|&holds| holds).nth(members / 2).is_some()
    }

    fn post(&self, body: String, patience: Duration) -> Result<Option<Outcome>, EtcdError> {
        let url = &self.endpoints.0[self.current];
        let request = self.agent.post(format!("{url}/v3/kv/txn")).config().timeout_global(Some(patience));
        let text = (request.build().send(body))
            .and_then(|mut answer| answer.body_mut().with_config().limit(ANSWER_LIMIT_BYTES).read_to_string())
            .map_err(|error| EtcdError::Unreachable { url: url.clone(), error })?;
        let excerpt = || text.trim().chars().take(200).collect();
        decode_answer(&text).map_err(|_| EtcdError::Refused { url: url.clone(), answer: excerpt() })
    }
}

fn request(conditions: &[Condition], operations: &[Operation]) -> String {
    let request = json!({
        "compare": conditions.iter().map(Condition::json).collect::<Value>(),
        "success": operations.iter().map(Operation::json).collect::<Value>(),
    });
    request.to_string()
}

/// `None` if the transaction's conditions did not hold.
pub fn decode_answer(text: &str) -> serde_json::Result<Option<Outcome>> {
    let Answer { succeeded, responses, .. } = serde_json::from_str(text)?;
    let read = responses.into_iter().map(|response| response.response_range.kvs).collect();
    Ok(succeeded.then_some(Outcome { read }))
}

impl Condition {
    fn json(&self) -> Value {
        match self {
            Self::Holds(key, value) => json!({"key": text(key), "target": "VALUE", "value": text(value)}),
            Self::WrittenAt(key, at) => json!({"key": text(key), "target": "MOD", "mod_revision": at}),
        }
    }
}

impl Operation {
    fn json(&self) -> Value {
        let range = |from, to| json!({"key": text(from), "range_end": text(to)});
        match self {
            Self::Get(key) => json!({"request_range": {"key": text(key)}}),
            Self::GetLocally(key) => json!({"request_range": {"key": text(key), "serializable": true}}),
            Self::GetRange(from, to) => json!({"request_range": range(from, to)}),
            Self::Put(key, value) => json!({"request_put": {"key": text(key), "value": text(value)}}),
            Self::Delete(key) => json!({"request_delete_range": {"key": text(key)}}),
            Self::DeleteRange(from, to) => json!({"request_delete_range": range(from, to)}),
        }
    }
}

// The gateway leaves out every field that has its default, and writes bytes and wide numbers as text.

#[derive(Deserialize)]
struct Answer {
    /// An error has none.
    #[serde(rename = "header")]
    _header: IgnoredAny,
    #[serde(default)]
    succeeded: bool,
    #[serde(default)]
    responses: Vec<Response>,
}

#[derive(Deserialize)]
struct Response {
    #[serde(default)]
    response_range: Range,
}

#[derive(Default, Deserialize)]
struct Range {
    #[serde(default)]
    kvs: Vec<Entry>,
}

fn text(bytes: impl AsRef<[u8]>) -> String {
    BASE64_STANDARD.encode(bytes)
}

fn bytes<'de, D: Deserializer<'de>>(field: D) -> Result<Vec<u8>, D::Error> {
    BASE64_STANDARD.decode(String::deserialize(field)?).map_err(D::Error::custom)
}

fn number<'de, D: Deserializer<'de>>(field: D) -> Result<i64, D::Error> {
    String::deserialize(field)?.parse().map_err(D::Error::custom)
}

fn read_files(options: &EtcdOptions) -> [Option<Vec<u8>>; 2] {
    [&options.authority, &options.identity].map(|path| fs::read(path.as_ref()?).ok())
}

fn tls(EtcdOptions { endpoints, authority, identity, .. }: &EtcdOptions) -> Result<TlsConfig, EtcdError> {
    let roots = match authority {
        Some(path) => read_pem(path, "the authority's certificate", |certificates, _| Some(certificates))?,
        None if endpoints.0.iter().any(|url| url.starts_with("https:")) => {
            return Err(EtcdError::NoAuthority);
        }
        None => Vec::new(),
    };
    let pair = |chain: Vec<_>, key: Option<_>| Some(ClientCert::new_with_certs(&chain, key?));
    let identity = identity.as_ref().map(|path| read_pem(path, "a certificate and its private key", pair));
    #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds with a C compiler alone")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    Ok(TlsConfig::builder()
        .unversioned_rustls_crypto_provider(provider)
        .root_certs(RootCerts::new_with_certs(&roots))
        .client_cert(identity.transpose()?)
        .build())
}

fn read_pem<T>(
    path: &Path,
    wanted: &'static str,
    make: impl FnOnce(Vec<Certificate<'static>>, Option<PrivateKey<'static>>) -> Option<T>,
) -> Result<T, EtcdError> {
    let failure = |problem: &dyn fmt::Display| EtcdError::Pem {
        path: path.to_owned(),
        problem: problem.to_string(),
        wanted,
    };
    let (mut certificates, mut key) = (Vec::new(), None);
    for item in parse_pem(&fs::read(path).map_err(|error| failure(&error))?) {
        match item.map_err(|error| failure(&error))? {
            PemItem::Certificate(certificate) => certificates.push(certificate),
            PemItem::PrivateKey(found) => key = Some(found),
            _ => {}
        }
    }
    let made = if certificates.is_empty() { None } else { make(certificates, key) };
    made.ok_or_else(|| failure(&"something is missing from it"))
}

impl FromStr for Endpoints {
    type Err = EndpointsError;

    fn from_str(urls: &str) -> Result<Self, EndpointsError> {
        let is_sound = |uri: Uri| matches!(uri.scheme_str(), Some("http" | "https")) && uri.path() == "/";
        let parse = |url: &str| match url.parse().is_ok_and(is_sound) {
            true => Ok(url.trim_end_matches('/').to_owned()),
            false => Err(EndpointsError(url.to_owned())),
        };
        urls.split(',').map(str::trim).map(parse).collect::<Result<_, _>>().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_member_needs_a_scheme_and_a_host() {
        let endpoints: Endpoints = "http://a:1/, https://[::1]:2".parse().unwrap();
        assert_eq!(*endpoints.0, ["http://a:1", "https://[::1]:2"]);
        for bad in ["", "a:1", "http://", "ftp://a:1", "http://a:1,", "http://a:1/v3"] {
            assert!(bad.parse::<Endpoints>().is_err(), "{bad:?}");
        }
    }
}

#[test]
fn what_etcd_3_4_answers_when_its_gateway_fails_is_explained() {
    assert!(advice("404 page not found").contains("enable-grpc-gateway"));
    assert!(
        advice(r#"{"error":"connection closed","message":"connection closed","code":14}"#)
            .contains("clientAuth")
    );
}
