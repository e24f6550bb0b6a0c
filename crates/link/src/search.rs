//! Finding the head that leads, among several addresses.
//!
//! All are dialled at once, and only the leader takes the call. A standby keeps it waiting for a while,
//! so that the nodes are already there when it comes to lead. Each address is dialled again at its own
//! pace, so a paused head holds up no other.

use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;
use std::{io, thread};

use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::dial::{self, DialError};
use crate::greeting::Purpose;
use crate::policy::Backoff;
use crate::wire::Wire;
use crate::{Credentials, Heads};

const SHORTEST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(400);

/// Dropping it hangs up on every head but the one that it has returned.
pub(crate) struct Search {
    credentials: Credentials,
    heads: Vec<Candidate>,
    except: Option<SocketAddr>,
    dials: JoinSet<(usize, Result<Wire, DialError>)>,
}

struct Candidate {
    name: String,
    backoff: Backoff,
    /// Its latest, since the search last reported one.
    failure: Option<DialError>,
}

impl Search {
    pub(crate) fn begin(heads: &Heads, credentials: &Credentials) -> Self {
        Self::begin_except(None, heads, credentials)
    }

    pub(crate) fn begin_except(except: Option<SocketAddr>, heads: &Heads, credentials: &Credentials) -> Self {
        let candidate = |name: &str| Candidate {
            name: name.to_owned(),
            backoff: Backoff::new(SHORTEST_PAUSE, LONGEST_PAUSE),
            failure: None,
        };
        let heads = heads.iter().map(candidate).collect();
        let mut search = Self { credentials: credentials.clone(), heads, except, dials: JoinSet::new() };
        (0..search.heads.len()).for_each(|index| search.dial(index));
        search
    }

    /// The leader, else the most telling failure once every head has failed. It may then be asked again.
    pub(crate) async fn next(&mut self) -> Result<Wire, DialError> {
        while self.heads.iter().any(|head| head.failure.is_none()) {
            let dialled = self.dials.join_next().await.expect("each head is being dialled");
            let (index, outcome) = dialled.map_err(|panic| DialError::Broke(panic.into()))?;
            let head = &mut self.heads[index];
            match outcome {
                Ok(wire) => return Ok(wire),
                Err(error) => head.failure = Some(error),
            }
            head.backoff.lengthen();
            self.dial(index);
        }
        let mut failures: Vec<_> = self.heads.iter_mut().filter_map(|head| head.failure.take()).collect();
        failures.sort_by_key(|it| (it.is_standby(), it.is_mismatch()));
        let most_telling = failures.pop().expect("there is at least one head");
        // The standby may yet lead, so the caller is to wait as for that.
        Err(match failures.into_iter().rfind(DialError::is_mismatch).filter(|_| most_telling.is_standby()) {
            Some(mismatch) => DialError::StandsByBeside(mismatch.into()),
            None => most_telling,
        })
    }

    fn dial(&mut self, index: usize) {
        let Candidate { name, backoff, .. } = &self.heads[index];
        let pause = backoff.pause();
        let dial = dial_named(name.clone(), self.except, Purpose::Head, self.credentials.clone());
        self.dials.spawn(async move {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            (index, dial.await)
        });
    }
}

/// Whether the head's machine gave no sign of life.
pub(crate) fn is_silence(error: &DialError) -> bool {
    matches!(error, DialError::Unreachable(_) | DialError::OutOfDescriptors(_) | DialError::Broke(_))
}

/// For a tunnel. Whichever head knows of the member will do, so there is no waiting for a leader.
pub(crate) async fn dial_any(heads: &Heads, purpose: Purpose, us: &Credentials) -> Result<Wire, DialError> {
    let dials = heads.iter().map(|name| dial_named(name.to_owned(), None, purpose, us.clone()));
    dial::first_of(dials.collect::<Vec<_>>()).await
}

async fn dial_named(
    name: String,
    except: Option<SocketAddr>,
    purpose: Purpose,
    us: Credentials,
) -> Result<Wire, DialError> {
    let addresses =
        look_up(name).await.map_err(DialError::Unreachable)?.into_iter().filter(|&it| Some(it) != except);
    let dial = |address, us: Credentials| async move { dial::direct(address, purpose, &us).await };
    dial::first_of(addresses.map(|address| dial(address, us.clone())).collect::<Vec<_>>()).await
}

/// Tokio's own look-up panics if it can start no thread. Here that is a failed dial, which is made again.
async fn look_up(name: String) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = name.parse() {
        return Ok(vec![address]);
    }
    let (found, answer) = oneshot::channel();
    let look_up = move || drop(found.send(name.to_socket_addrs().map(Vec::from_iter)));
    thread::Builder::new().name("tenure-look-up".into()).spawn(look_up)?;
    answer.await.map_err(io::Error::other)?
}
