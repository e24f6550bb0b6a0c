//! The one object through which the Python package talks to its node, in a driver or a worker.

use std::os::fd::{IntoRawFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyDict, PyString, PyTuple};
use tenure_core::{
    Cancellation, Cause, Cover, DormantGroup, DormantRequest, Failure, Got, Hint, JobOutcome, NodeId,
    ReadMode, Reply, Request, RequestId, SiteId, Whereabouts, WorkerGroup,
};
use tenure_insight::{Cluster, Dashboard};
use tenure_node::wire::Pass;

use crate::channel::{Channel, SIGNAL_CHECK, Topic};
use crate::completions::Completions;
use crate::driver::{self, Embedded};
use crate::handle::{self, Mention, ObjectRef};
use crate::holds::Claim;
use crate::notices::Notices;
use crate::resources::{self, Amounts};
use crate::roster::{self, NodeInfo};
use crate::session::Session;
use crate::template::{Code, DORMANT_GROUP, Options, Template};
use crate::value::Encoded;
use crate::worker::Activity;
use crate::{disruption, doubt, errors, insight, reads, sites, text};

/// How long a driver that is leaving waits for other nodes to report unread failures.
const LAST_WARNINGS_PATIENCE: Duration = Duration::from_secs(1);

/// Of a long error that ends a job, this many characters are recorded from each end.
const ERROR_END_CHARS: usize = 4000;

#[pyclass(frozen, module = "tenure._native")]
pub struct Client {
    pub session: Session,
    /// A driver's stays empty.
    pub activity: Arc<Activity>,
    role: Role,
    notices: Mutex<Notices>,
    dashboard_url: PyOnceLock<String>,
}

type Place = (Option<u64>, u64);

enum Role {
    Driver(Box<Embedded>),
    Worker(Pass),
}

impl Client {
    pub fn for_worker(session: Session, pass: Pass) -> Self {
        let activity = Arc::default();
        doubt::note_code_folder();
        session.channel.report_side_reads(&activity);
        Self {
            session,
            activity,
            role: Role::Worker(pass),
            notices: Mutex::default(),
            dashboard_url: PyOnceLock::new(),
        }
    }

    fn cluster(&self, py: Python<'_>) -> PyResult<Cluster> {
        self.open_session()?;
        Ok(match &self.role {
            Role::Driver(embedded) => embedded.cluster.clone(),
            Role::Worker(Pass { heads, proof, .. }) => {
                let versions = crate::versions::versions(py)?;
                let credentials =
                    py.detach(|| proof.credentials(versions)).map_err(driver::could_not_connect)?;
                Cluster { heads: heads.clone(), credentials }
            }
        })
    }

    /// Tells the node if the read that follows is an earlier task's, so that it does not show the error as this one's.
    fn session_for_read(&self) -> PyResult<&Session> {
        let session = self.open_session()?;
        if self.activity.is_stray_thread() {
            session.channel.post(Request::StrayRead);
        }
        Ok(session)
    }

    pub fn open_session(&self) -> PyResult<&Session> {
        self.session.channel.check_open().map(|()| &self.session)
    }
}

#[pymethods]
impl Client {
    #[staticmethod]
    #[pyo3(signature = (*, address, port, cpus, resources, store_bytes, name, account, priority, weight, setup, environment, hand_over))]
    #[expect(clippy::too_many_arguments, reason = "they are Python's keywords")]
    fn start_driver(
        py: Python<'_>,
        address: Option<&str>,
        port: u16,
        cpus: Option<f64>,
        resources: Vec<(String, f64)>,
        store_bytes: Option<u64>,
        name: Option<&str>,
        account: Option<&str>,
        priority: Option<tenure_core::Priority>,
        weight: f64,
        setup: &[u8],
        environment: &str,
        hand_over: Option<bool>,
    ) -> PyResult<Self> {
        let options = driver::Options {
            address,
            port,
            cpus,
            resources,
            store_bytes,
            name,
            account,
            priority,
            weight,
            setup,
            environment,
            hand_over,
        };
        let (session, embedded) = driver::start(py, options)?;
        Ok(Self {
            session,
            activity: Arc::default(),
            role: Role::Driver(embedded.into()),
            notices: Mutex::default(),
            dashboard_url: PyOnceLock::new(),
        })
    }

    /// Makes doubt the default for every method, also for one that is added later.
    fn __getattribute__<'py>(
        slf: &Bound<'py, Self>,
        name: &Bound<'py, PyString>,
    ) -> PyResult<Bound<'py, PyAny>> {
        static USUAL: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let py = slf.py();
        doubt::note_use(name.to_str()?);
        let usual = USUAL
            .get_or_try_init(py, || py.get_type::<PyAny>().getattr("__getattribute__").map(Bound::unbind))?;
        usual.bind(py).call1((slf, name))
    }

    /// A descriptor that the next forked child must keep open, for the views that it inherits to stay valid.
    fn expect_heir(&self) -> PyResult<Option<RawFd>> {
        Ok(self.session.channel.expect_heir()?.map(IntoRawFd::into_raw_fd))
    }

    /// Call it in a forked child. Unless that has inherited a view, it then keeps none of the store's memory or disk.
    fn leave_store(&self) -> PyResult<()> {
        Ok(self.session.leave_store()?)
    }

    /// Tells a worker's node that only the worker's exit lets these go.
    fn note_group_handles(&self, handles: Vec<Py<ObjectRef>>) -> PyResult<()> {
        let results = handle::live(&handle::mentions(&handles)?).collect();
        self.session.channel.post(Request::GroupHandles(results));
        Ok(())
    }

    /// Says how the job is ending, before `close`. If the process is exiting, its status decides instead of `error`.
    fn note_outcome(&self, error: Option<&str>, is_exiting: bool) {
        let error = error.map(|error| text::abridged(error, ERROR_END_CHARS, "\n...\n"));
        match &self.role {
            Role::Driver(embedded) if is_exiting => embedded.end_with_process(error),
            Role::Driver(embedded) => {
                _ = embedded.set_outcome(error.map_or(JobOutcome::Succeeded, JobOutcome::Failed))
            }
            Role::Worker(_) => {}
        }
    }

    #[getter]
    fn was_killed(&self) -> bool {
        matches!(&self.role, Role::Driver(embedded) if embedded.was_killed())
    }

    /// A driver that was paused or cut off may not have heard of its kill yet. `None` if no head answers.
    fn has_head_killed(&self, py: Python<'_>) -> Option<bool> {
        let job = self.session.job.id;
        self.cluster(py).ok().and_then(|cluster| py.detach(|| cluster.has_killed(job)))
    }

    /// Waits for a driver's repeated tasks and its workers' exit work. Returns the first failure of that work with its
    /// node, and the node of each worker that has not done it.
    #[allow(clippy::type_complexity)]
    fn wind_up(&self, py: Python<'_>) -> PyResult<(Option<(String, String)>, Vec<String>)> {
        let channel = &self.session.channel;
        let answer = post_question(channel, Request::FinishRepeats).map(|it| await_answer(py, channel, it));
        let Some(Reply::ExitLosses(_, losses)) = answer.transpose()?.flatten() else {
            return Ok((None, Vec::new()));
        };
        let failure = losses.failure.map(|(node, traceback)| (node.to_string(), traceback));
        Ok((failure, losses.owed.iter().map(ToString::to_string).collect()))
    }

    fn close(&self, py: Python<'_>) {
        if let Role::Driver(embedded) = &self.role {
            let channel = &self.session.channel;
            py.detach(|| {
                if channel.is_open() {
                    let request = channel.new_request();
                    channel.post(Request::CollectUnread(request));
                    drop(channel.receive(Topic::Answer(request), Some(LAST_WARNINGS_PATIENCE)));
                }
                embedded.stop();
            });
        }
    }

    #[getter]
    fn is_open(&self) -> bool {
        self.session.channel.is_open()
    }

    #[getter]
    fn job_id(&self) -> String {
        self.session.job.id.to_string()
    }

    #[getter]
    fn node_id(&self) -> String {
        self.session.owner.node.to_string()
    }

    #[getter]
    fn node_host(&self) -> String {
        match &self.role {
            Role::Driver(embedded) => embedded.host().to_string(),
            Role::Worker(pass) => pass.host.to_string(),
        }
    }

    #[getter]
    fn worker_id(&self) -> String {
        format!("{}{:08x}", self.session.owner.node, self.session.owner.process.0)
    }

    /// Tells this session from others, for the package's own use.
    #[getter]
    fn session_key(&self) -> (u64, u32) {
        (self.session.owner.node.0, self.session.owner.process.0)
    }

    #[getter]
    fn task_id(&self) -> Option<String> {
        self.activity.running().map(|(id, _)| id.to_string())
    }

    /// Its id, its name and its resources. A task is shown the id only through `task_id`, which causes doubt.
    fn running_task(&self) -> Option<(String, String, Amounts)> {
        let (id, template) = self.activity.running()?;
        Some((id.to_string(), template.name.clone(), resources::to_amounts(&template.needs)))
    }

    fn nodes(&self, py: Python<'_>) -> PyResult<Vec<NodeInfo>> {
        roster::nodes(py, &self.cluster(py)?)
    }

    /// As JSON, and as text.
    fn explain(&self, py: Python<'_>, handle: &str) -> PyResult<(String, String)> {
        let result =
            handle.parse().map_err(|error| PyValueError::new_err(format!("{handle:?}: {error}.")))?;
        self.open_session()?.catch_up(py)?;
        insight::explain(py, &self.cluster(py)?, result)
    }

    /// The node and the size of each value. A failed result has `None`, and one whose place is unknown has no node.
    fn whereabouts(&self, py: Python<'_>, handles: Vec<Py<ObjectRef>>) -> PyResult<Vec<Option<Place>>> {
        let results: Vec<_> = handle::live(&handle::mentions(&handles)?).collect();
        let channel = &self.open_session()?.channel;
        let reply = channel.ask(py, None, |request| Request::Whereabouts(request, results))?;
        let Reply::Whereabouts(_, found) = reply else { unreachable!("{reply:?} answers a Whereabouts") };
        let mut found = found.into_iter();
        let place = |mention: Mention| match mention.live().and_then(|_| found.next())? {
            Whereabouts::At { node, size } => Some((Some(node.0), size)),
            Whereabouts::Unknown => Some((None, 0)),
            Whereabouts::Failed => None,
        };
        Ok(handle::mentions(&handles)?.into_iter().map(place).collect())
    }

    fn provenance<'py>(&self, handle: &Bound<'py, ObjectRef>) -> PyResult<Bound<'py, PyAny>> {
        crate::provenance::of(handle.py(), self.open_session()?, handle.get().id())
    }

    fn timeline(&self, py: Python<'_>) -> PyResult<String> {
        insight::timeline(py, &self.cluster(py)?, self.session.job.id)
    }

    /// That of the first head, unless a head is on another machine. Then this process serves one.
    fn dashboard_url(&self, py: Python<'_>) -> PyResult<String> {
        let cluster = self.cluster(py)?;
        let find = || match Dashboard::urls_of_heads(&cluster) {
            Some(mut urls) => Ok(urls.remove(0)),
            None => Dashboard::new(cluster).serve_in_background(),
        };
        Ok(self.dashboard_url.get_or_try_init(py, || py.detach(find))?.clone())
    }

    #[pyo3(signature = (code, name, options, submits = false))]
    fn define(
        &self,
        code: Bound<'_, Code>,
        name: String,
        options: Options<'_>,
        submits: bool,
    ) -> PyResult<Template> {
        Template::define(self.open_session()?, code, name, options, submits).inspect_err(doubt::note_error)
    }

    /// Those of the nodes that take tasks, as far as this process's node knows. It needs no head.
    fn count_cpus(&self, py: Python<'_>) -> PyResult<u64> {
        let reply = self.open_session()?.channel.ask(py, None, Request::CountCpus)?;
        let Reply::Cpus(_, count) = reply else { unreachable!("{reply:?} answers a CountCpus") };
        Ok(count)
    }

    /// Whether the template is this client's, and not an earlier one's.
    fn defined(&self, template: &Template) -> bool {
        template.is_defined_in(&self.session)
    }

    /// The line of the user's code that is asking for this task, for `act_for`.
    fn site(&self, py: Python<'_>, task: &str) -> PyResult<u16> {
        let session = self.open_session()?;
        Ok(session.sites.current(py, Some(&text::short_name(task)), &session.channel)?.0)
    }

    /// Charges what this thread makes to that line, or with `None` to its own again.
    fn act_for(&self, site: Option<u16>) {
        sites::ON_BEHALF_OF.set(site.map(SiteId));
    }

    /// In a driver: this thread's next tasks join that dormant group, or with `None` run as usual.
    fn submit_to(&self, group: Option<u64>) {
        DORMANT_GROUP.set(group.map(DormantGroup));
    }

    /// In a driver: this thread's next tasks are for the checkpoint with this number, or with 0 for none. With `None` they
    /// go by `work_by_default_for`. Returns the last one.
    fn work_for(&self, checkpoint: Option<u32>) -> Option<u32> {
        crate::arguments::CHECKPOINT_OF_THREAD.replace(checkpoint)
    }

    /// In a driver: the same for all the other threads, which may be submitting for a checkpoint's function.
    fn work_by_default_for(&self, checkpoint: u32) {
        crate::arguments::CHECKPOINT_OF_TASK.store(checkpoint, std::sync::atomic::Ordering::Relaxed);
    }

    fn wake(&self, group: u64) -> PyResult<()> {
        self.open_session()?.channel.post(Request::Dormant(DormantRequest::Wake(DormantGroup(group))));
        Ok(())
    }

    /// Has the second handle's task make the first handle's result, for each pair, and drops the group's other tasks.
    /// False if something has used the group meanwhile, so that its own tasks run.
    fn replace(
        &self,
        py: Python<'_>,
        group: u64,
        pairs: Vec<(Py<ObjectRef>, Py<ObjectRef>)>,
    ) -> PyResult<bool> {
        let seqs =
            pairs.iter().map(|(original, load)| (original.get().id().seq, load.get().id().seq)).collect();
        let question =
            |request| Request::Dormant(DormantRequest::Replace(request, DormantGroup(group), seqs));
        let reply = self.open_session()?.channel.ask(py, None, question)?;
        Ok(matches!(reply, Reply::Waited { ready, .. } if !ready.is_empty()))
    }

    /// Lets the workers of a stateful group go. It does nothing once the session is over.
    fn end_group(&self, id: u64) {
        if self.is_open() {
            self.session.channel.post(Request::EndGroup(WorkerGroup { id, is_stateful: true }));
        }
    }

    /// Waits until those nodes have no worker of a stateful group left, or the session is over.
    fn await_group(&self, py: Python<'_>, id: u64, nodes: Vec<u64>) -> PyResult<()> {
        let (channel, group) = (&self.session.channel, WorkerGroup { id, is_stateful: true });
        // All are asked first, or the waits for silent nodes would add up.
        let post = |runner| post_question(channel, |request| Request::AwaitGroup { request, runner, group });
        let requests: Vec<_> = nodes.into_iter().map(NodeId).filter_map(post).collect();
        requests.into_iter().try_for_each(|request| await_answer(py, channel, request).map(drop))
    }

    /// If `is_current()` is false once the arguments are pickled, this submits nothing and returns `NotImplemented`.
    fn submit<'py>(
        &self,
        template: &Template,
        args: &Bound<'py, PyTuple>,
        kwargs: &Bound<'py, PyDict>,
        is_current: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PyAny>> {
        template
            .submit(self.open_session()?, &self.activity, args, kwargs, || is_current.call0()?.is_truthy())
            .inspect_err(doubt::note_error)
    }

    fn put(&self, value: &Bound<'_, PyAny>) -> PyResult<Py<ObjectRef>> {
        let (py, session, what) = (value.py(), self.open_session()?, "the value given to put()");
        let encoded = Encoded::new(value).map_err(|error| errors::unpicklable(py, what, error))?;
        session.put(py, encoded, what).inspect_err(doubt::note_error)?.into_python(py)
    }

    fn get<'py>(&self, refs: &Bound<'py, PyAny>, timeout: Option<f64>) -> PyResult<Vec<Bound<'py, PyAny>>> {
        if timeout.is_some() {
            doubt::note("its worker has called get with a timeout");
        }
        reads::get(self.session_for_read()?, refs, timeout).inspect_err(doubt::note_error)
    }

    fn wait<'py>(
        &self,
        refs: &Bound<'py, PyAny>,
        enough: usize,
        timeout: Option<f64>,
        fetch: bool,
    ) -> PyResult<(reads::Handles<'py>, reads::Handles<'py>)> {
        if timeout.is_some() || enough < refs.len()? {
            doubt::note("its worker has called wait with a timeout, or for only some results");
        }
        reads::wait(self.session_for_read()?, refs, enough, timeout, fetch).inspect_err(doubt::note_error)
    }

    fn cancel(&self, handle: &ObjectRef, force: bool, recursive: bool) -> PyResult<()> {
        if force && handle.is_of_call {
            return Err(PyValueError::new_err(
                "force=True is not for a call of an actor. To stop that, kill() the actor.",
            ));
        }
        if let Mention::Live(result) = handle.mention()? {
            self.open_session()?.channel.post(Request::Cancel(result, Cancellation { force, recursive }));
        }
        Ok(())
    }

    /// Starts a `get` for `next_watched` and `collect` to finish. Keep the handle until then.
    fn watch(&self, handle: &Bound<'_, ObjectRef>) -> PyResult<u64> {
        let session = self.session_for_read()?;
        let request = session.channel.new_request();
        reads::watch(session, handle, request, ReadMode::Get).map(|()| request.0)
    }

    /// The same for a `wait` that fetches nothing. `collect` gives `None` in place of the value.
    fn watch_until_ready(&self, handle: &Bound<'_, ObjectRef>) -> PyResult<u64> {
        let session = self.session_for_read()?;
        let request = session.channel.new_request();
        reads::watch(session, handle, request, ReadMode::Wait { fetch: false }).map(|()| request.0)
    }

    fn expire(&self, request: u64) {
        self.session.channel.post(Request::Expire(RequestId(request)));
    }

    #[getter]
    fn is_worker(&self) -> bool {
        matches!(self.role, Role::Worker(_))
    }

    /// The running task is blocked on its watched requests until `unblock`.
    fn block(&self) -> Option<u64> {
        self.session.channel.block().map(|request| request.0)
    }

    fn unblock(&self, py: Python<'_>, request: Option<u64>, is_ready: bool) -> PyResult<()> {
        self.session.channel.unblock(py, request.map(RequestId), is_ready)
    }

    /// Waits until a watched request can be collected. `None` if the session is over.
    fn next_watched(&self, py: Python<'_>) -> Option<u64> {
        let channel = &self.session.channel;
        // Getting the GIL back from a busy thread takes milliseconds, in which that thread may watch hundreds more.
        let at_hand = channel.mailbox().wait(Topic::Watched, Some(Duration::ZERO)).ok()?;
        let reply = at_hand.or_else(|| py.detach(|| channel.receive_for_certain(Topic::Watched)))?;
        let (Reply::Got { request, .. } | Reply::Waited { request, .. }) = reply else {
            unreachable!("{reply:?} was watched")
        };
        channel.mailbox().file([reply]);
        Some(request.0)
    }

    /// A list of the one value. It is empty if the value was unreadable on disk, and the request is watched again.
    fn collect<'py>(&self, request: u64, handle: Bound<'py, ObjectRef>) -> PyResult<Vec<Bound<'py, PyAny>>> {
        let (py, request, handles) = (handle.py(), RequestId(request), [handle]);
        let channel = &self.session.channel;
        let at_hand = channel.mailbox().wait(Topic::Answer(request), Some(Duration::ZERO))?;
        let reply = at_hand.map_or_else(|| channel.answer(py, request, None), Ok)?;
        if matches!(reply, Reply::Got { got: Got::Expired, .. }) {
            // The node is not asked why the value is late, since nobody would see the answer.
            disruption::note_timed_out_read();
            return Err(errors::GetTimeoutError::new_err("The future was cancelled."));
        }
        if matches!(reply, Reply::Waited { .. }) {
            return Ok(vec![py.None().into_bound(py)]);
        }
        let values = reads::values(py, &self.session, &handles, reply, None)?;
        if values.is_none() {
            reads::watch(&self.session, &handles[0], request, ReadMode::Get)?;
        }
        Ok(values.unwrap_or_default())
    }

    fn completions(&self, fetch: bool) -> PyResult<Completions> {
        Ok(Completions::new(self.open_session()?, fetch))
    }

    /// In a driver: answers the workers that want this key, now and from now on. False if it is too late for that.
    fn offer(&self, key: String, blob: &[u8]) -> bool {
        matches!(&self.role, Role::Driver(embedded) if self.is_open() && embedded.offers.add(key, blob.into()))
    }

    /// In a driver: waits for a key that is wanted and must be offered. `None` if the session is over.
    fn next_wanted(&self, py: Python<'_>) -> Option<String> {
        let reply = py.detach(|| self.session.channel.receive_for_certain(Topic::Wanted))?;
        let Reply::Wanted(_, key) = reply else { unreachable!("{reply:?} is not a want") };
        Some(key)
    }

    /// In a worker: what its driver offers under this key.
    fn want<'py>(&self, py: Python<'py>, key: String) -> PyResult<Bound<'py, PyBytes>> {
        let reply = self.open_session()?.channel.ask(py, None, |request| Request::Want { request, key })?;
        let Reply::Supplied { blob, .. } = reply else { unreachable!("{reply:?} answers a Want") };
        Ok(PyBytes::new(py, &blob))
    }

    /// Whether the running task's submitter was lately heard to have no task waiting for a CPU.
    fn submitter_has_no_backlog(&self, py: Python<'_>) -> PyResult<bool> {
        let Some((task, _)) = self.activity.running() else { return Ok(false) };
        is_hinted(py, self.open_session()?, Hint::HasNoBacklog(task.owner.node))
    }

    /// Whether a task that the running one has submitted has yet to finish.
    fn has_unfinished_children(&self, py: Python<'_>) -> PyResult<bool> {
        if !self.activity.has_submitted() {
            return Ok(false);
        }
        let reply = self.open_session()?.channel.ask(py, None, Request::HasChildren)?;
        Ok(matches!(reply, Reply::Waited { ready, .. } if !ready.is_empty()))
    }

    /// Returns once the calling thread's task may publish a file. If its attempt cannot count, the node kills this worker.
    fn confirm_attempt(&self, py: Python<'_>) -> PyResult<()> {
        let Some(footprint) = crate::worker::footprint::of_this_process() else { return Ok(()) };
        // Exit handlers run in the task's thread, after the task has been stopped.
        let is_exit_work = footprint.must_wind_up() && self.activity.is_own_thread();
        if self.activity.caller() == tenure_core::Caller::Task && !is_exit_work {
            self.open_session()?.channel.ask(py, None, Request::ConfirmAttempt)?;
        }
        Ok(())
    }

    /// Whether the result of this name was lately heard to be freed. It takes no hold.
    fn is_freed(&self, py: Python<'_>, name: &[u8]) -> PyResult<bool> {
        is_hinted(py, self.open_session()?, Hint::IsFreed(handle::parse_name(name)?))
    }

    fn load_name(&self, py: Python<'_>, name: &[u8]) -> PyResult<Py<ObjectRef>> {
        let (channel, id) = (&self.open_session()?.channel, handle::parse_name(name)?);
        self.activity.note_loaded_name();
        let handle = Claim::new(channel, vec![Mention::Live(id)], Cover::Name).wait(py)?.handles.remove(0);
        // A task's value could otherwise keep the dead handle for good, though its owner comes back.
        if handle.get().is_unanswered() {
            let loss = Failure::of(id, Cause::OwnerLost).provisional();
            self.session.misses.on_failed([id].into_iter(), &loss.into());
        }
        Ok(handle)
    }

    /// A line is sent as soon as it is whole, so that it survives a crash that follows.
    fn print(&self, py: Python<'_>, data: &[u8], to_stderr: bool) {
        if let Some(lines) = self.activity.print(data, to_stderr, &self.session.channel) {
            py.detach(|| self.session.channel.send(Request::Print(lines)));
        }
    }

    /// Waits for something to show, and says whether it is for standard error. `None` after the last.
    fn next_notice(&self, py: Python<'_>) -> Option<(String, bool)> {
        py.detach(|| self.notices.lock().next(&self.session.channel))
    }
}

/// Waits for an answer that says nothing else, or for the channel's end. An error is a signal's exception.
fn post_question(channel: &Channel, question: impl FnOnce(RequestId) -> Request) -> Option<RequestId> {
    let request = channel.is_open().then(|| channel.new_request())?;
    channel.post(question(request));
    Some(request)
}

/// `None` if the channel has been closed.
fn await_answer(py: Python<'_>, channel: &Channel, request: RequestId) -> PyResult<Option<Reply>> {
    loop {
        match py.detach(|| channel.receive(Topic::Answer(request), Some(SIGNAL_CHECK))) {
            Ok(None) => py.check_signals()?,
            answer => return Ok(answer.ok().flatten()),
        }
    }
}

fn is_hinted(py: Python<'_>, session: &Session, hint: Hint) -> PyResult<bool> {
    let reply = session.channel.ask(py, None, |request| Request::Hint(request, hint))?;
    Ok(matches!(reply, Reply::Waited { ready, .. } if !ready.is_empty()))
}
