//! How a node that has a certificate stands in for the processes that it starts. None of them ever has the node's key.
//!
//! They call it on a Unix socket, and the kernel says which process is calling. So there is no token to copy.
//!
//! | The caller | Is vouched for as | Its handshakes are signed by |
//! |---|---|---|
//! | The agent | `agent/NODE` | The node |
//! | A script that the agent has registered, or its descendant | Its user, for an hour at a time | Itself, so that a paused node does not stop its job |
//! | Any other | `task/NODE` | The node |

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fs, iter, thread};

use rcgen::{KeyPair, SigningKey as _};
use rustls::sign::{Signer, SigningKey};
use rustls::{SignatureAlgorithm, SignatureScheme};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use socket2::SockRef;

use super::issuing::{VOUCHED_FOR, new_key, vouch};
use super::source::{Certified, Key, Material, Source};
use super::{Principal, Role, WorkerPass};
use crate::Credentials;

const PATIENCE: Duration = Duration::from_secs(30);
const REQUEST_BYTES: u64 = 4096;
const RETRY_AFTER: Duration = Duration::from_millis(20);
const RENEW_AFTER: Duration = Duration::from_secs(VOUCHED_FOR.as_secs() / 6);

#[derive(Serialize, Deserialize)]
enum Request {
    Certify,
    Sign(Vec<u8>),
    Register { script: u32, user: String },
    IsRevoked { user: String },
}

/// The node's end. It answers until it is dropped.
pub struct Voucher {
    desk: Arc<Desk>,
    listener: UnixListener,
}

struct Desk {
    socket: String,
    node: Credentials,
    /// The agent and the scripts.
    known: Mutex<BTreeMap<Process, Principal>>,
    vouched: Mutex<BTreeMap<Principal, Vouched>>,
}

/// With its start, since process ids are used again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Process {
    id: u32,
    started: u64,
}

struct Vouched {
    key: KeyPair,
    chain: Vec<Vec<u8>>,
    made: Instant,
}

impl Voucher {
    /// `None` unless these are a node's certificates.
    pub fn start(node: &Credentials) -> io::Result<Option<Self>> {
        if node.identity().is_none_or(|it| it.principal.role != Role::Node) {
            return Ok(None);
        }
        let socket = format!("tenure-{:032x}", fastrand::u128(..));
        let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(&socket)?)?;
        let (known, vouched) = Default::default();
        let desk = Arc::new(Desk { socket, node: node.clone(), known, vouched });
        let (calls, shared) = (listener.try_clone()?, desk.clone());
        thread::Builder::new().name("tenure-voucher".into()).spawn(move || shared.serve(&calls))?;
        Ok(Some(Self { desk, listener }))
    }

    pub fn pass(&self) -> WorkerPass {
        WorkerPass::AskNode(self.desk.socket.clone())
    }

    /// Call it before the agent is asked anything.
    pub fn note_agent(&self, id: u32) {
        self.desk.remember(id, self.desk.own(Role::Agent));
    }
}

impl Drop for Voucher {
    fn drop(&mut self) {
        let _ = SockRef::from(&self.listener).shutdown(Shutdown::Both);
    }
}

impl Desk {
    fn serve(self: Arc<Self>, listener: &UnixListener) {
        loop {
            match listener.accept() {
                Ok((call, _)) => {
                    let desk = self.clone();
                    // With no thread to be had, the caller is hung up on.
                    drop(thread::Builder::new().spawn(move || desk.answer(&call)));
                }
                // The voucher has been dropped.
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => return,
                Err(_) => thread::sleep(RETRY_AFTER),
            }
        }
    }

    fn answer(&self, mut call: &UnixStream) -> io::Result<()> {
        let caller = rustix::net::sockopt::socket_peercred(call)?;
        if caller.uid != rustix::process::geteuid() {
            return Ok(());
        }
        let request = receive(call, REQUEST_BYTES)?;
        let answer =
            self.identify(caller.pid.as_raw_pid().cast_unsigned()).and_then(|it| self.perform(it, request));
        call.write_all(&encode(&answer))
    }

    fn identify(&self, id: u32) -> Result<Principal, String> {
        let began = Instant::now();
        while began.elapsed() < PATIENCE / 2 {
            let ancestors =
                Vec::from_iter(iter::successors(Process::find(id), |&(_, parent)| Process::find(parent)));
            let nearest =
                ancestors.iter().find_map(|(it, _)| Some((it.id, lock(&self.known).get(it)?.clone())));
            match nearest {
                None => return Ok(self.own(Role::Task)),
                // The agent registers a script just after starting it.
                Some((agent, Principal { role: Role::Agent, .. })) if agent != id => {
                    thread::sleep(RETRY_AFTER)
                }
                Some((_, principal)) => return Ok(principal),
            }
        }
        Err("the node's agent has not said whose script this is".into())
    }

    fn perform(&self, caller: Principal, request: Request) -> Result<Vec<u8>, String> {
        match request {
            Request::Certify => self.certify(caller).map(|it| encode(&it)),
            Request::Sign(message) => {
                let vouched = lock(&self.vouched);
                let key = &vouched.get(&caller).ok_or("this process has no certificate")?.key;
                key.sign(&message).map(|it| encode(&it)).map_err(|why| why.to_string())
            }
            Request::Register { script, user } if caller.role == Role::Agent => {
                self.remember(script, format!("user/{user}").parse()?);
                Ok(Vec::new())
            }
            Request::Register { .. } => Err("only the node's agent registers scripts".into()),
            Request::IsRevoked { user } => {
                Ok(encode(&self.node.access().is_some_and(|it| it.revoked.contains(&format!("user/{user}")))))
            }
        }
    }

    fn certify(&self, principal: Principal) -> Result<Certified, String> {
        let keys = self.node.keys();
        let (Material::Certified(Certified { authorities, chain, key: Key::Own(nodes_key) }), Some(node)) =
            (&keys.material, &keys.identity)
        else {
            return Err("the node has no key of its own".into());
        };
        let mut all = lock(&self.vouched);
        // A principal keeps its key, so a handshake that is under way can still be signed.
        let vouched = match all.remove(&principal) {
            Some(old) if old.chain[1..] == *chain && old.made.elapsed() < RENEW_AFTER => old,
            old => {
                let key = old.map_or_else(new_key, |it| Ok(it.key))?;
                let chain = [&[vouch(&node.cluster, &principal, &key, nodes_key)?], &chain[..]].concat();
                Vouched { key, chain, made: Instant::now() }
            }
        };
        let key = match principal.role {
            Role::User => Key::Own(vouched.key.serialize_der()),
            _ => Key::AtNode(self.socket.clone()),
        };
        let chain = all.entry(principal).or_insert(vouched).chain.clone();
        Ok(Certified { authorities: authorities.clone(), chain, key })
    }

    fn remember(&self, id: u32, principal: Principal) {
        let mut known = lock(&self.known);
        known.retain(|&process, _| Process::find(process.id).is_some_and(|(now, _)| now == process));
        known.extend(Process::find(id).map(|(process, _)| (process, principal)));
    }

    fn own(&self, role: Role) -> Principal {
        Principal { role, name: self.node.identity().expect("it has a certificate").principal.name.clone() }
    }
}

impl Process {
    /// With its parent's id.
    fn find(id: u32) -> Option<(Self, u32)> {
        let status = fs::read(format!("/proc/{id}/stat")).ok()?;
        // Its name comes before, and may have any bytes.
        let fields = str::from_utf8(status.rsplit(|&byte| byte == b')').next()?).ok()?;
        let field = |number: usize| fields.split_whitespace().nth(number - 3);
        Some((Self { id, started: field(22)?.parse().ok()? }, field(4)?.parse().ok()?))
    }
}

pub(super) fn fetch(socket: &str) -> io::Result<Certified> {
    ask(socket, &Request::Certify)
}

/// For a node's agent: this child of its own is that user's script. It does nothing if the cluster has a secret.
pub fn register_script(script: u32, user: &str) -> io::Result<()> {
    ask_own_node(&Request::Register { script, user: user.to_owned() })
}

/// For a node's agent. It is false if the cluster has a secret.
pub fn is_revoked(user: &str) -> io::Result<bool> {
    ask_own_node(&Request::IsRevoked { user: user.to_owned() })
}

fn ask_own_node<T: DeserializeOwned + Default>(request: &Request) -> io::Result<T> {
    Source::socket_of_node().map_or_else(|| Ok(T::default()), |socket| ask(&socket, request))
}

fn ask<T: DeserializeOwned>(socket: &str, request: &Request) -> io::Result<T> {
    let mut call = UnixStream::connect_addr(&SocketAddr::from_abstract_name(socket)?)?;
    call.write_all(&encode(request))?;
    call.shutdown(Shutdown::Write)?;
    let answer = receive::<Result<Vec<u8>, String>>(&call, u64::MAX)?.map_err(io::Error::other)?;
    postcard::from_bytes(&answer).map_err(io::Error::other)
}

fn receive<T: DeserializeOwned>(call: &UnixStream, most_bytes: u64) -> io::Result<T> {
    let mut bytes = Vec::new();
    call.set_read_timeout(Some(PATIENCE))?;
    call.take(most_bytes).read_to_end(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(|_| io::Error::other("the node has not answered"))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it is plain data")
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics with the lock")
}

/// A key that stays in the node at this socket.
#[derive(Clone, Debug)]
pub(super) struct KeyAtNode(pub String);

impl SigningKey for KeyAtNode {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&self.scheme()).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for KeyAtNode {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rustls::Error> {
        ask(&self.0, &Request::Sign(message.to_vec())).map_err(|why| rustls::Error::General(why.to_string()))
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}
