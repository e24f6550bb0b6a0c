//! A function and its options, defined to the node for as long as anything here can submit it.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyList, PyTuple, PyType};
use rustc_hash::FxHashMap;
use tenure_codec::{FunctionPickle, Program};
use tenure_core::{
    Affinity, BackupRule, Call, Cover, DormantGroup, DormantRequest, FunctionId, GPU, NodeAffinity, NodeId,
    Request, ResultId, StreamOptions, TaskSeq, TemplateId, WorkerGroup,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::channel::Channel;
use crate::handle::{self, Mention, ObjectRef};
use crate::holds::Claim;
use crate::session::Session;
use crate::streams::StreamReader;
use crate::value::{Encoded, Pickled};
use crate::worker::Activity;
use crate::{arguments, errors, holds, resources};

/// A larger function goes through the store, which has one copy for each node and a budget. A template is copied
/// for each worker, in memory that nothing limits.
const MAX_INLINE_BYTES: usize = 256 * 1024;

/// Forgetting where a function is stored only costs a second copy.
const STORED_FUNCTIONS_REMEMBERED: usize = 1024;

/// Forgetting a routed template only costs defining it again.
const AFFINITIES_REMEMBERED: usize = 1024;

thread_local! {
    /// The group that this thread's tasks join, if they are to be dormant.
    pub static DORMANT_GROUP: Cell<Option<DormantGroup>> = const { Cell::new(None) };
}

/// A pickled function. It holds the handles that the function closes over.
#[pyclass(frozen, module = "tenure._native")]
pub struct Code {
    pickle: Py<PyBytes>,
    handles: Vec<Py<ObjectRef>>,
    identity: u64,
    time: u64,
}

#[pymethods]
impl Code {
    #[new]
    fn new(function: &Bound<'_, PyAny>, name: &str, identity: u64, time: u64) -> PyResult<Self> {
        let Pickled { pickle, handles, .. } = Pickled::function(function).map_err(|error| {
            errors::unpicklable(
                function.py(),
                &format!("the function {name}, or something that it uses"),
                error,
            )
        })?;
        Ok(Self { pickle, handles, identity, time })
    }

    /// It is loaded without loading the function, so that a task can submit exactly what its caller did.
    fn __reduce__<'py>(slf: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        let Self { pickle, handles, identity, time } = slf.get();
        (slf.get_type().getattr("_of_parts")?, (pickle, handles, identity, time)).into_bound_py_any(slf.py())
    }

    #[classmethod]
    fn _of_parts(
        _class: &Bound<'_, PyType>,
        pickle: Py<PyBytes>,
        handles: Vec<Py<ObjectRef>>,
        identity: u64,
        time: u64,
    ) -> Self {
        Self { pickle, handles, identity, time }
    }

    #[getter]
    fn has_handles(&self) -> bool {
        !self.handles.is_empty()
    }

    /// Whether the two have equal pickles, which mention the same handles.
    fn has_pickle_of(&self, py: Python<'_>, other: &Self) -> bool {
        let is_same = |(ours, theirs): (&Py<ObjectRef>, &Py<ObjectRef>)| ours.is(theirs);
        self.pickle.as_bytes(py) == other.pickle.as_bytes(py)
            && self.handles.iter().zip(&other.handles).all(is_same)
    }
}

/// `tenure._api.options.Options`, which has been checked.
#[derive(FromPyObject)]
pub struct Options<'py> {
    /// -1 for a generator.
    num_returns: i64,
    backpressure: Option<NonZeroU32>,
    num_cpus: f64,
    num_gpus: f64,
    memory: f64,
    resources: Vec<(String, f64)>,
    max_retries: i64,
    retry_exceptions: Bound<'py, PyTuple>,
    is_spread: bool,
    node_affinity: Option<(u64, bool)>,
    calls_per_worker: u32,
    variables: BTreeMap<String, String>,
    verify: bool,
    keep: Option<bool>,
    hand_over: Option<bool>,
    backup: Option<bool>,
    timeout: Option<f64>,
    group: Option<(u64, bool)>,
    home: Option<u64>,
    has_sole_worker: bool,
    deferred_from: Option<u32>,
    role: String,
}

/// A function with its options, ready to be submitted.
#[pyclass(frozen, module = "tenure._native")]
pub struct Template {
    defined: Defined,
    /// The same template with each affinity that it has lately been submitted with.
    routed: Mutex<FxHashMap<Affinity, Arc<Defined>>>,
    name: String,
    num_returns: u32,
    carried: Vec<ResultId>,
    /// The function's pickle, if it is in the store.
    stored: Option<Py<ObjectRef>>,
    /// Keeps `carried` held.
    _code: Py<Code>,
    _retry_handles: Vec<Py<ObjectRef>>,
}

#[pymethods]
impl Template {
    /// Whether it holds a value in the store, which is its function's pickle.
    #[getter]
    fn is_stored(&self) -> bool {
        self.stored.is_some()
    }

    #[getter]
    fn function_id(&self) -> u64 {
        self.defined.template.function.0
    }
}

impl Template {
    pub fn define(
        session: &Session,
        code: Bound<'_, Code>,
        name: String,
        options: Options<'_>,
        submits: bool,
    ) -> PyResult<Self> {
        let (py, name) = (code.py(), crate::text::short_name(&name));
        let Options { num_returns, retry_exceptions, .. } = &options;
        let retry_on =
            (!retry_exceptions.is_empty()).then(|| Pickled::function(retry_exceptions)).transpose()?;
        let (function, stored) = match code.get().pickle.as_bytes(py) {
            pickle if pickle.len() <= MAX_INLINE_BYTES => (FunctionPickle::Inline(pickle), None),
            pickle => {
                let hash = xxh3_128(pickle);
                (FunctionPickle::LastInput { hash }, Some(store(session, &code, hash, &name)?))
            }
        };
        let program = Program {
            mentions: handle::mentions(&code.get().handles)?,
            function,
            identity: code.get().identity,
            time: code.get().time,
            retry_mentions: handle::mentions(retry_on.as_ref().map_or(&[], |classes| &classes.handles))?,
            retry_on: retry_on.as_ref().map(|classes| classes.pickle.as_bytes(py)),
            num_returns: (*num_returns).try_into().unwrap_or(1),
            deferred_from: options.deferred_from,
            keep: options.keep,
        };
        let named = [options.resources, vec![(GPU.to_owned(), options.num_gpus)]].concat();
        let mut template = tenure_core::Template {
            id: TemplateId(0),
            function: FunctionId(xxh3_64(
                &postcard::to_stdvec(&(session.job.id, &program.function, &name))
                    .expect("a Vec takes any function"),
            )),
            job: Arc::clone(&session.job),
            name: name.clone(),
            code: postcard::to_stdvec(&program).expect("a Vec takes any program").into(),
            returns: program.num_returns.max(1),
            stream: (options.num_returns < 0).then_some(StreamOptions { backpressure: options.backpressure }),
            needs: resources::from_amounts(options.num_cpus, options.memory, named),
            group: options.group.map(|(id, is_stateful)| WorkerGroup { id, is_stateful }),
            variables: (!options.variables.is_empty()).then(|| Arc::new(options.variables)),
            max_calls: NonZeroU32::new(options.calls_per_worker),
            node_affinity: options
                .node_affinity
                .map(|(node, is_soft)| NodeAffinity { node: NodeId(node), is_soft }),
            home: options.home.map(NodeId),
            affinity: None,
            max_retries: options.max_retries.try_into().ok(),
            spread: options.is_spread,
            verify: options.verify,
            backup: match options.backup {
                None => BackupRule::IfStuck,
                Some(true) => BackupRule::IfLate,
                Some(false) => BackupRule::Never,
            },
            role: match &*options.role {
                "task" => tenure_core::Role::Task,
                role => tenure_core::Role::Actor { is_named: role == "named actor" },
            },
            timeout: options.timeout.map(Duration::from_secs_f64),
            hand_over: options.hand_over,
            submits,
            has_sole_worker: options.has_sole_worker,
            renames: Default::default(),
        };
        template.id =
            TemplateId(xxh3_128(&postcard::to_stdvec(&template).expect("a Vec takes any template")));
        let carried = handle::live(&program.mentions).chain(handle::live(&program.retry_mentions)).collect();
        Ok(Self {
            defined: session.templates.define(template),
            routed: Mutex::default(),
            name,
            num_returns: program.num_returns,
            carried,
            stored,
            _retry_handles: retry_on.map(|classes| classes.handles).unwrap_or_default(),
            _code: code.unbind(),
        })
    }

    pub fn is_defined_in(&self, session: &Session) -> bool {
        Arc::ptr_eq(&self.defined.registry, &session.templates)
    }

    fn can_be_dormant(&self) -> bool {
        self.defined.template.role == tenure_core::Role::Task && self.defined.template.stream.is_none()
    }

    /// The template for a call that is given these per-worker objects.
    fn routed_by(&self, recipes: &[ResultId]) -> Arc<Defined> {
        let Defined { template, registry } = &self.defined;
        let affinity =
            Affinity(xxh3_64(&postcard::to_stdvec(&(recipes, template.group)).expect("a Vec takes any ids")));
        let mut routed = self.routed.lock();
        if routed.len() >= AFFINITIES_REMEMBERED {
            routed.clear();
        }
        let define = || {
            let id = TemplateId(xxh3_128(
                &postcard::to_stdvec(&(template.id, affinity)).expect("a Vec takes any ids"),
            ));
            Arc::new(registry.define(tenure_core::Template {
                id,
                affinity: Some(affinity),
                ..(**template).clone()
            }))
        };
        Arc::clone(routed.entry(affinity).or_insert_with(define))
    }

    /// Returns `None`, a handle, a list of them or a generator of them, as `num_returns` asks.
    pub fn submit<'py>(
        &self,
        session: &Session,
        activity: &Activity,
        args: &Bound<'py, PyTuple>,
        kwargs: &Bound<'py, PyDict>,
        is_current: impl FnOnce() -> PyResult<bool>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let py = args.py();
        session.channel.await_leave_to_submit(py)?;
        let mut is_outdated = false;
        let lineage = || {
            is_outdated = !is_current()?;
            Ok(if is_outdated { None } else { activity.next_child() })
        };
        let arguments::Encoded { args, mut inputs, mut carried, recipes, handles } =
            arguments::encode(session, &self.name, args, kwargs, lineage)?;
        if is_outdated {
            return Ok(py.NotImplemented().into_bound(py));
        }
        inputs.extend(self.stored.as_ref().map(|pickle| pickle.get().id()));
        if !self.carried.is_empty() {
            carried.extend(&self.carried);
            carried.sort_unstable();
            carried.dedup();
        }
        let site = session.sites.current(py, Some(&self.name), &session.channel)?;
        let seq = TaskSeq::of_first_output(session.number(self.defined.template.numbers()));
        let routed = (!recipes.is_empty()).then(|| self.routed_by(&recipes));
        let template = routed.as_deref().unwrap_or(&self.defined).template.id;
        let caller = activity.caller();
        let call = Call { seq, template, site, args, inputs, carried };
        let request = match DORMANT_GROUP.get().filter(|_| self.can_be_dormant()) {
            Some(group) => Request::Dormant(DormantRequest::Submit(group, call)),
            None => Request::Submit(call, caller),
        };
        session.channel.post_paced(py, request);
        drop(handles);
        if let Some(options) = self.defined.template.stream {
            return StreamReader::generator(py, session, session.first_handle(seq.first_output()), options);
        }
        match self.num_returns as usize {
            0 => {
                drop(session.first_handle(seq.first_output()));
                Ok(py.None().into_bound(py))
            }
            1 => session.first_handle(seq.first_output()).into_python(py)?.into_bound_py_any(py),
            count => {
                let handles = (0..count).map(|index| session.first_handle(seq.output(index))).collect();
                Ok(PyList::new(py, holds::into_python(py, handles)?)?.into_any())
            }
        }
    }
}

/// Puts a function's pickle in the store, unless it is there already: a loop may call `remote(f)` each time round.
///
/// The stored value has no handles inside, because recipes keep it, and a recipe must hold nothing.
fn store(session: &Session, code: &Bound<'_, Code>, hash: u128, name: &str) -> PyResult<Py<ObjectRef>> {
    let (py, known) = (code.py(), session.templates.stored.lock().get(&hash).copied());
    if let Some(id) = known {
        let mut granted = Claim::new(&session.channel, vec![Mention::Live(id)], Cover::Name).wait(py)?;
        if !granted.any_refused {
            return Ok(granted.handles.remove(0));
        }
    }
    let value = Encoded::from_pickled(py, Pickled::bare(code.get().pickle.clone_ref(py)))?;
    let handle = session.put(py, value, &format!("the function {name}, with all that it uses"))?;
    let mut stored = session.templates.stored.lock();
    if stored.len() >= STORED_FUNCTIONS_REMEMBERED {
        stored.clear();
    }
    stored.insert(hash, handle.id());
    drop(stored);
    handle.into_python(py)
}

/// Keeps a template defined to the node.
pub struct Defined {
    pub template: Arc<tenure_core::Template>,
    registry: Arc<Registry>,
}

impl Drop for Defined {
    fn drop(&mut self) {
        self.registry.release(self.template.id);
    }
}

/// Counts the objects that stand for each template, since equal ones have one id.
pub struct Registry {
    channel: Arc<Channel>,
    users: Mutex<FxHashMap<TemplateId, usize>>,
    /// The results that large functions were last stored as, by the hashes of their pickles. It does not hold them.
    stored: Mutex<FxHashMap<u128, ResultId>>,
}

impl Registry {
    pub fn new(channel: Arc<Channel>) -> Arc<Self> {
        Arc::new(Self { channel, users: Mutex::default(), stored: Mutex::default() })
    }

    pub fn define(self: &Arc<Self>, template: tenure_core::Template) -> Defined {
        let template = Arc::new(template);
        let mut users = self.users.lock();
        let count = users.entry(template.id).or_default();
        *count += 1;
        if *count == 1 {
            self.channel.post(Request::Define(Arc::clone(&template)));
        }
        Defined { template, registry: Arc::clone(self) }
    }

    fn release(&self, id: TemplateId) {
        let mut users = self.users.lock();
        let Entry::Occupied(mut count) = users.entry(id) else { unreachable!("it was defined") };
        *count.get_mut() -= 1;
        if *count.get() == 0 {
            count.remove();
            self.channel.post(Request::Undefine(id));
        }
    }
}
