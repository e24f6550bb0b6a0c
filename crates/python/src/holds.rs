//! Taking holds on the handles that arrive inside something else.
//!
//! A hold is asked for before anything is unpickled, and so before its cover can be let go.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use pyo3::prelude::*;
use rustc_hash::FxHashMap;
use tenure_core::timing::HICCUP;
use tenure_core::{Cover, Refusal, Reply, Request, RequestId, ResultId};

use crate::channel::{Channel, LONGEST_LIST, Topic};
use crate::errors::ObjectLostError;
use crate::handle::{self, Mention, ObjectRef};

/// Holds that need no answer, since a worker is killed rather than refused.
pub fn take(
    py: Python<'_>,
    channel: &Arc<Channel>,
    mentions: &[Mention],
    cover: Cover,
) -> PyResult<Vec<Py<ObjectRef>>> {
    let results: Vec<_> = handle::live(mentions).collect();
    for part in results.chunks(LONGEST_LIST) {
        channel.post(Request::Hold { request: None, results: part.to_vec(), cover });
    }
    into_python(py, adopt(channel, mentions, &[]))
}

/// Holds on the handles in a task's or a call's arguments. An actor is not killed for one that has been freed since its
/// caller's death, so it asks first, and that call does not start.
pub fn take_arguments(
    py: Python<'_>,
    channel: &Arc<Channel>,
    mentions: &[Mention],
) -> PyResult<Vec<Py<ObjectRef>>> {
    if mentions.is_empty() || mentions.len() > LONGEST_LIST || !crate::actors::is_serving() {
        return take(py, channel, mentions, Cover::Attempt);
    }
    match Claim::new(channel, mentions.to_vec(), Cover::Attempt).wait(py)? {
        Granted { handles, any_refused: false } => Ok(handles),
        _ => Err(ObjectLostError::new_err(
            "The call has not run, because a handle in its arguments has been freed.",
        )),
    }
}

/// Loads again the names of those handles whose owners did not answer before, which revives them in place.
/// A driver does that at each use, so a handle that it unpickled during a silence works once the owner is back.
pub fn load_again<'a>(
    py: Python<'_>,
    handles: impl IntoIterator<Item = &'a ObjectRef>,
    timeout: Option<Duration>,
) -> PyResult<()> {
    let dead: Vec<_> =
        handles.into_iter().filter_map(|it| Some((it, it.channel_for_another_load()?))).collect();
    for part in dead.chunks(LONGEST_LIST) {
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout.max(HICCUP)));
        let names = part.iter().map(|(handle, _)| Mention::Live(handle.id())).collect();
        let Some(granted) = Claim::new(part[0].1, names, Cover::Name).wait_until(py, deadline)? else {
            break;
        };
        part.iter().zip(&granted.handles).for_each(|((handle, _), later)| handle.take_over(py, later.get()));
    }
    Ok(())
}

/// Holds that the node has been asked for, and may refuse.
pub struct Claim {
    channel: Arc<Channel>,
    mentions: Vec<Mention>,
    unanswered: Option<RequestId>,
}

/// The handles of a [`Claim`]. Those that were refused are dead.
pub struct Granted {
    pub handles: Vec<Py<ObjectRef>>,
    pub any_refused: bool,
}

impl Claim {
    pub fn new(channel: &Arc<Channel>, mentions: Vec<Mention>, cover: Cover) -> Self {
        let request = channel.new_request();
        channel.post(Request::Hold {
            request: Some(request),
            results: handle::live(&mentions).collect(),
            cover,
        });
        Self { channel: Arc::clone(channel), mentions, unanswered: Some(request) }
    }

    pub fn wait(self, py: Python<'_>) -> PyResult<Granted> {
        Ok(self.wait_until(py, None)?.expect("it had no deadline"))
    }

    /// `None` if the deadline comes first.
    pub fn wait_until(mut self, py: Python<'_>, deadline: Option<Instant>) -> PyResult<Option<Granted>> {
        let request = self.unanswered.expect("only this method takes it");
        let Some(reply) = self.channel.answer_by(py, request, deadline)? else { return Ok(None) };
        let refused = refusals(reply);
        self.unanswered = None;
        let handles = into_python(py, adopt(&self.channel, &self.mentions, &refused))?;
        Ok(Some(Granted { handles, any_refused: !refused.is_empty() }))
    }
}

impl Drop for Claim {
    /// Only the answer says which holds to release. It cannot be hurried, so another thread waits for it.
    fn drop(&mut self) {
        let Some(request) = self.unanswered.filter(|_| self.channel.is_open()) else { return };
        let (channel, mentions) = (Arc::clone(&self.channel), std::mem::take(&mut self.mentions));
        thread::spawn(move || {
            if let Some(reply) = channel.receive_for_certain(Topic::Answer(request)) {
                drop(adopt(&channel, &mentions, &refusals(reply)));
            }
        });
    }
}

fn refusals(reply: Reply) -> Vec<(ResultId, Refusal)> {
    let Reply::Held { refused, .. } = reply else { unreachable!("{reply:?} answers a Hold") };
    refused
}

fn adopt(channel: &Arc<Channel>, mentions: &[Mention], refused: &[(ResultId, Refusal)]) -> Vec<ObjectRef> {
    let refused: FxHashMap<_, _> = refused.iter().copied().collect();
    let adopt = |mention: &Mention| match *mention {
        Mention::Live(id) => match refused.get(&id) {
            Some(&why) => ObjectRef::dead(id, why, channel),
            None => ObjectRef::holding(id, channel),
        },
        Mention::Dead(id, why) => ObjectRef::dead(id, why, channel),
    };
    mentions.iter().map(adopt).collect()
}

pub fn into_python(py: Python<'_>, handles: Vec<ObjectRef>) -> PyResult<Vec<Py<ObjectRef>>> {
    handles.into_iter().map(|handle| handle.into_python(py)).collect()
}
