//! `ObjectRef`. Each live one is exactly one hold, which ends when the object does.
#![allow(unsafe_code)]

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};

use pyo3::basic::CompareOp;
use pyo3::exceptions::PyValueError;
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict};
use rustc_hash::FxBuildHasher;
pub use tenure_codec::Mention;
use tenure_core::{NodeId, OwnerId, ProcessId, Refusal, Request, ResultId, Seq};

use crate::channel::{Channel, Lease};
use crate::client::Client;
use crate::{doubt, gil};

/// A handle on a result, which is kept for as long as any handle on it lives.
#[pyclass(frozen, generic, module = "tenure")]
pub struct ObjectRef {
    // The parts of its id. A `ResultId` has padding, which would make every handle a quarter larger.
    node: NodeId,
    process: ProcessId,
    seq: Seq,
    /// A dead handle has one only if its name may be [loaded again](crate::holds::load_again).
    lease: Option<Lease>,
    /// An index into [`STATES`].
    state: AtomicU8,
    /// Its first load was not answered, and a later one was.
    was_answered_late: AtomicBool,
    /// It is from `tenure.per_worker`, so tasks that are given it are routed.
    is_recipe: AtomicBool,
    /// A call of an actor's method has returned this very object.
    pub is_of_call: bool,
}

/// A handle is live, or *dead*: a name that was loaded after its result had been freed, or while its owner was lost or
/// silent. A dead handle holds nothing, and is never named in a request.
const STATES: [Option<Refusal>; 5] =
    [None, Some(Refusal::Freed), Some(Refusal::Lapsed), Some(Refusal::OwnerLost), Some(Refusal::Unanswered)];

fn state_of(why_dead: Option<Refusal>) -> u8 {
    STATES.iter().position(|it| *it == why_dead).expect("every refusal is listed") as u8
}

const _: () = assert!(size_of::<ObjectRef>() <= 32);

impl ObjectRef {
    /// Takes charge of a hold that the node has been told of.
    pub fn holding(id: ResultId, channel: &Arc<Channel>) -> Self {
        Self::new(id, Some(Lease::new(channel)), None)
    }

    /// Only a driver loads a name again. In a worker the attempt does not count, and the next one loads it anew.
    pub fn dead(id: ResultId, why: Refusal, channel: &Arc<Channel>) -> Self {
        let may_revive = why == Refusal::Unanswered && channel.is_of_driver();
        Self::new(id, may_revive.then(|| Lease::new(channel)), Some(why))
    }

    fn new(id: ResultId, lease: Option<Lease>, why_dead: Option<Refusal>) -> Self {
        let ResultId { owner: OwnerId { node, process }, seq } = id;
        let (state, (was_answered_late, is_recipe)) = (AtomicU8::new(state_of(why_dead)), Default::default());
        Self { node, process, seq, lease, state, was_answered_late, is_recipe, is_of_call: false }
    }

    fn why_dead(&self) -> Option<Refusal> {
        STATES[usize::from(self.state.load(Ordering::Relaxed))]
    }

    /// The channel through which this dead handle's name may be loaded again.
    pub fn channel_for_another_load(&self) -> Option<&Arc<Channel>> {
        self.lease.as_ref().filter(|_| self.is_unanswered()).map(Lease::channel).filter(|it| it.is_open())
    }

    /// Takes over the hold or the refusal of a later load of its name, unless another thread has done so.
    pub fn take_over(&self, _gil: Python<'_>, later: &Self) {
        if self.is_unanswered() {
            let state = later.state.swap(state_of(Some(Refusal::Unanswered)), Ordering::Relaxed);
            self.state.store(state, Ordering::Relaxed);
            self.was_answered_late.store(!self.is_unanswered(), Ordering::Relaxed);
        }
    }

    pub fn was_answered_late(&self) -> bool {
        self.was_answered_late.load(Ordering::Relaxed)
    }

    pub fn id(&self) -> ResultId {
        OwnerId { node: self.node, process: self.process }.result(self.seq)
    }

    /// What `hash` gives, which is never -1.
    pub fn python_hash(&self) -> isize {
        Some(FxBuildHasher.hash_one(self.id()) as isize).filter(|&it| it != -1).unwrap_or(-2)
    }

    /// Whether it is dead only because its owner did not answer when its name was loaded.
    pub fn is_unanswered(&self) -> bool {
        self.why_dead() == Some(Refusal::Unanswered)
    }

    pub fn of_call(mut self) -> Self {
        self.is_of_call = true;
        self
    }

    pub fn is_recipe(&self) -> bool {
        self.is_recipe.load(Ordering::Relaxed)
    }

    /// The cycle collector is not told of it. It refers to no object, and a job may hold millions.
    pub fn into_python(self, py: Python<'_>) -> PyResult<Py<Self>> {
        let handle = Py::new(py, self)?;
        // SAFETY: the object is alive and of a collectable type, whose destructor accepts an untracked one.
        unsafe { ffi::PyObject_GC_UnTrack(handle.as_ptr().cast()) };
        Ok(handle)
    }

    /// For whatever Python can see of the id, which another run of a task would not repeat.
    fn shown_id(&self, py: Python<'_>) -> ResultId {
        doubt::note_id(py);
        self.id()
    }

    /// Fails for a handle of an earlier session or of a parent process. Only one channel is open at a
    /// time, so a handle that passes is the current session's.
    pub fn mention(&self) -> PyResult<Mention> {
        self.lease.iter().try_for_each(|lease| lease.channel().check_open())?;
        Ok(self.why_dead().map_or(Mention::Live(self.id()), |why| Mention::Dead(self.id(), why)))
    }
}

impl Drop for ObjectRef {
    fn drop(&mut self) {
        if let Some(lease) = self.lease.as_ref().filter(|_| self.why_dead().is_none()) {
            if let Some(cache) = lease.channel().read_cache() {
                cache.remove(self.id());
            }
            let backlog = lease.channel().post(Request::Release(vec![self.id()]));
            // A worker's other threads would otherwise queue behind the releases of a long list.
            gil::share_in_destructor(|| lease.channel().wait_if_behind(backlog));
        }
    }
}

#[pymethods]
impl ObjectRef {
    /// The result's name, as forty hex digits.
    fn hex(&self, py: Python<'_>) -> String {
        self.shown_id(py).to_string()
    }

    /// The result's name, as twenty bytes.
    fn binary(&self, py: Python<'_>) -> Vec<u8> {
        name_of(self.shown_id(py))
    }

    /// A `concurrent.futures.Future` of the value. Cancelling it does not cancel the task.
    fn future<'py>(slf: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        slf.py().import("tenure._api.futures")?.call_method1("future", (slf,))
    }

    fn _mark_as_recipe(&self) {
        self.is_recipe.store(true, Ordering::Relaxed);
    }

    fn _is_recipe(&self) -> bool {
        self.is_recipe()
    }

    fn _check_usable(&self) -> PyResult<()> {
        self.mention().map(drop)
    }

    fn __await__<'py>(slf: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        slf.py().import("tenure._api.futures")?.call_method1("awaited", (slf,))
    }

    fn __repr__(&self, py: Python<'_>) -> String {
        format!("ObjectRef({})", self.shown_id(py))
    }

    fn __hash__(&self, py: Python<'_>) -> isize {
        doubt::note_id(py);
        self.python_hash()
    }

    fn __richcmp__(&self, other: &Self, operator: CompareOp, py: Python<'_>) -> bool {
        let is_equality = matches!(operator, CompareOp::Eq | CompareOp::Ne);
        operator.matches(if is_equality { self.id() } else { self.shown_id(py) }.cmp(&other.id()))
    }

    fn __copy__(slf: Bound<'_, Self>) -> Bound<'_, Self> {
        slf
    }

    #[pyo3(signature = (memo, /))]
    fn __deepcopy__<'py>(slf: Bound<'py, Self>, memo: &Bound<'py, PyDict>) -> Bound<'py, Self> {
        let _ = memo;
        slf
    }

    /// Any pickler but the runtime's own gets a name, which keeps nothing alive.
    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<(Bound<'py, PyAny>, (Bound<'py, PyBytes>,))> {
        let client = py.import("tenure._api.session")?.getattr("current")?;
        if let Ok(client) = client.cast::<Client>()
            && client.get().session.channel.is_open()
        {
            client.get().session.make_known(py, self.id())?;
            py.import("tenure._script_globals.manifest")?
                .call_method1("note_escape", ([self.__hash__(py)],))?;
        }
        Ok((py.import("tenure._native")?.getattr("load_name")?, (PyBytes::new(py, &self.binary(py)),)))
    }
}

/// Unpickles a handle that was pickled outside the runtime.
#[pyfunction]
pub fn load_name<'py>(py: Python<'py>, name: &[u8]) -> PyResult<Bound<'py, PyAny>> {
    py.import("tenure._api.session")?.call_method0("client")?.call_method1("load_name", (name,))
}

pub fn name_of(ResultId { owner, seq }: ResultId) -> Vec<u8> {
    [&owner.node.0.to_be_bytes()[..], &owner.process.0.to_be_bytes(), &seq.0.to_be_bytes()].concat()
}

/// The inverse of [`name_of`].
pub fn parse_name(name: &[u8]) -> PyResult<ResultId> {
    let parse = || {
        let (node, rest) = name.split_first_chunk()?;
        let (process, seq) = rest.split_first_chunk()?;
        let (node, process) = (NodeId(u64::from_be_bytes(*node)), ProcessId(u32::from_be_bytes(*process)));
        Some(OwnerId { node, process }.result(Seq(u64::from_be_bytes(seq.try_into().ok()?))))
    };
    parse().ok_or_else(|| PyValueError::new_err("This is not a pickled handle."))
}

/// What stands for these handles on a journey.
pub fn mentions(handles: &[Py<ObjectRef>]) -> PyResult<Vec<Mention>> {
    handles.iter().map(|handle| handle.get().mention()).collect()
}

pub fn live(mentions: &[Mention]) -> impl Iterator<Item = ResultId> {
    mentions.iter().filter_map(|mention| mention.live())
}
