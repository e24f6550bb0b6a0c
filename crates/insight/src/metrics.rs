//! The cluster in Prometheus's text format. All of it comes from the head, so a scrape troubles no node.

use std::fmt;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet, prometheus_text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use tenure_core::{JobId, JobStanding, ToLedger};

use crate::history::{AccountCounters, Counters, Record, State};
use crate::http::Response;
use crate::{Amount, Error, NodeStatus, Survey, Vitals};

/// Its name, its help, and how to read it. One whose name ends in `_total` is a counter.
type Metric<Of> = (&'static str, &'static str, fn(&Of) -> f64);

type Labels = Vec<(&'static str, String)>;

const OF_EACH_NODE: [Metric<NodeStatus>; 13] = [
    ("cpus", "CPUs that the node offers.", |node| node.cpus.into()),
    ("cpus_in_use", "CPUs that running tasks have.", |node| node.cpus_in_use.into()),
    ("workers", "Worker processes.", |node| node.workers.into()),
    ("attempts_queued", "Tasks that wait on the node for their turn.", |node| node.attempts_queued.into()),
    ("store_capacity_bytes", "Shared memory for results.", |node| node.store_capacity_bytes as f64),
    ("store_bytes", "Shared memory in use.", |node| node.store_bytes as f64),
    ("store_objects", "Copies in shared memory.", |node| node.store_objects as f64),
    ("disk_bytes", "Copies on disk.", |node| node.disk_bytes as f64),
    ("spilled_bytes_total", "Moved to disk for lack of room.", |node| node.spilled_bytes_total as f64),
    ("tasks_finished_total", "Tasks submitted on the node that have ended.", |node| {
        node.tasks_finished_total as f64
    }),
    ("tasks_failed_total", "Those that ended with no value.", |node| node.tasks_failed_total as f64),
    ("tasks_rebuilt_total", "Tasks that were started again for a lost value.", |node| {
        node.tasks_rebuilt_total as f64
    }),
    ("repairs_total", "Leaked copies that an audit freed. Any is a bug.", |node| node.repairs_total as f64),
];

const OF_EACH_JOB: [Metric<JobStanding>; 4] = [
    ("job_cpus", "CPUs that the job's tasks have.", |job| Amount(job.cpu).into()),
    ("job_cpus_entitled", "The job's fair share, up to what it wants.", |job| Amount(job.entitled).into()),
    ("job_cpus_wanted", "CPUs that the job could use.", |job| Amount(job.wanted).into()),
    ("job_priority", "Higher goes first.", |job| job.priority.into()),
];

const OF_EACH_ACCOUNT: [Metric<AccountCounters>; 3] = [
    ("cpu_seconds_total", "CPUs times the time for which tasks had them.", |account| {
        account.work.cpu_seconds.unwrap_or(0.0)
    }),
    ("gpu_seconds_total", "GPUs times the same time.", |account| account.work.gpu_seconds.unwrap_or(0.0)),
    ("last_job_failure_timestamp_seconds", "When a job last failed or was lost, or else 0.", |account| {
        account.last_failure
    }),
];

/// One scrape's answer.
pub(crate) struct Metrics(Registry);

/// One metric's values. They are read afresh for each scrape, so the library's live counters are of no use.
#[derive(Debug)]
struct Samples {
    kind: MetricType,
    values: Vec<(Labels, f64)>,
}

impl Metrics {
    pub fn new() -> Self {
        Self(Registry::with_prefix("tenure"))
    }

    /// The nodes and the running jobs, which only the head that leads knows. After an error nothing has been added.
    pub fn add_cluster(&mut self, survey: &Survey) -> Result<(), Error> {
        let records: Vec<(JobId, Record)> = survey.ask_ledger(ToLedger::Recent)?;
        let status = survey.status();
        self.add_nodes(&status.nodes);
        self.add_demand(&status.demand);
        let labelled = |(job, Record { id, name, user, account, .. }): (JobId, Record)| {
            // Prometheus has a label of its own called `job`.
            let labels = vec![("job_id", id), ("name", name), ("user", user), ("account", account)];
            Some((labels, survey.standing(job)?))
        };
        let jobs: Vec<_> = records.into_iter().filter_map(labelled).collect();
        self.add_each(&OF_EACH_JOB, &jobs);
        let waiting =
            jobs.iter().filter_map(|(labels, job)| Some((with(labels, "reason", job.waiting?), 1.0)));
        self.add("job_waiting", "1 for each job whose tasks are waiting, with the reason.", waiting);
        Ok(())
    }

    /// A head with no etcd, or no history, has no gauge for it.
    pub fn add_head(&mut self, vitals: &Vitals, is_history_ok: Option<bool>) {
        for (name, help, is_so) in [
            ("head_leads", "1 if this head leads.", Some(vitals.leads)),
            ("etcd_up", "1 if this head can read from a quorum of etcd.", vitals.is_etcd_up),
            ("policy_ok", "0 while this head cannot use its policy file.", Some(vitals.is_policy_ok)),
            ("history_ok", "0 while this head cannot write its history.", is_history_ok),
        ] {
            self.add(name, help, is_so.map(|is_so| (Labels::new(), f64::from(is_so))));
        }
    }

    pub fn add_certificate(&mut self, own: &tenure_link::Identity) {
        let expiry = [(Labels::new(), own.expires as f64)];
        self.add("certificate_expiry_timestamp_seconds", "When this head's certificate expires.", expiry);
    }

    pub fn add_accounts(&mut self, counters: &Counters) {
        let accounts = Vec::from_iter(counters.iter().map(|(name, it)| (vec![("account", name.into())], it)));
        self.add_each(&OF_EACH_ACCOUNT, &accounts);
        let jobs = accounts.iter().flat_map(|(labels, account)| {
            [State::Succeeded, State::Failed, State::Killed, State::Lost].map(|state| {
                let count = account.jobs_ended.get(&state).copied().unwrap_or(0);
                (with(labels, "outcome", state.word()), count as f64)
            })
        });
        self.add("jobs_ended_total", "Jobs that this head has seen end.", jobs);
        let tasks = accounts.iter().flat_map(|(labels, AccountCounters { work, .. })| {
            [("succeeded", work.succeeded), ("failed", work.failed)]
                .map(|(outcome, count)| (with(labels, "outcome", outcome), count as f64))
        });
        self.add("tasks_total", "Tasks that have ended while this head led.", tasks);
    }

    fn add_nodes(&mut self, nodes: &[NodeStatus]) {
        let count =
            |is_counted: fn(&NodeStatus) -> bool| nodes.iter().filter(|it| is_counted(it)).count() as f64;
        let by_state = [
            ("alive", count(|it| it.alive && !it.has_driver)),
            ("dead", count(|it| !it.alive && !it.has_driver)),
        ];
        self.add(
            "nodes",
            "Nodes that are alive, and that have lately died. Drivers are not counted.",
            by_state.map(|(state, count)| (vec![("state", state.into())], count)),
        );
        self.add(
            "nodes_missing",
            "Those of the dead that neither left by choice nor have been replaced.",
            [(Labels::new(), count(|it| it.missing))],
        );
        self.add("jobs", "Jobs that are running.", [(Labels::new(), count(|it| it.alive && it.has_driver))]);
        let labelled = nodes.iter().filter(|node| node.alive).map(|node| {
            let kind = if node.has_driver { "driver" } else { "node" };
            (vec![("node", node.id.clone()), ("host", node.hostname.clone()), ("kind", kind.into())], node)
        });
        self.add_each(&OF_EACH_NODE, &Vec::from_iter(labelled));
    }

    fn add_demand(&mut self, demand: &[crate::Demand]) {
        let mut totals = std::collections::BTreeMap::from([("CPU", 0.0)]);
        for class in demand {
            for (name, each) in
                class.resources.iter().map(|(name, it)| (&**name, it)).chain([("CPU", &class.cpus)])
            {
                *totals.entry(name).or_default() +=
                    class.tasks as f64 * each.0 as f64 / tenure_core::UNIT as f64;
            }
        }
        let samples = totals.into_iter().map(|(name, total)| (vec![("resource", name.into())], total));
        self.add(
            "demand",
            "What the tasks that wait for room need in all, within their accounts' caps.",
            samples,
        );
    }

    fn add_each<Of>(&mut self, metrics: &[Metric<Of>], subjects: &[(Labels, &Of)]) {
        for (name, help, read) in metrics {
            self.add(name, help, subjects.iter().map(|(labels, subject)| (labels.clone(), read(subject))));
        }
    }

    fn add(&mut self, name: &str, help: &str, values: impl IntoIterator<Item = (Labels, f64)>) {
        // The library puts back the counter's suffix and the help's full stop.
        let (name, kind) =
            name.strip_suffix("_total").map_or((name, MetricType::Gauge), |stem| (stem, MetricType::Counter));
        self.0.register(name, help.trim_end_matches('.'), Samples { kind, values: Vec::from_iter(values) });
    }
}

fn with(labels: &Labels, name: &'static str, value: impl ToString) -> Labels {
    labels.iter().cloned().chain([(name, value.to_string())]).collect()
}

impl EncodeMetric for Samples {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.values.iter().try_for_each(|(labels, value)| {
            let mut sample = encoder.encode_family(labels)?;
            match self.kind {
                MetricType::Counter => sample.encode_counter::<NoLabelSet, _, f64>(value, None),
                _ => sample.encode_gauge(value),
            }
        })
    }

    fn metric_type(&self) -> MetricType {
        self.kind
    }
}

impl From<Metrics> for Response {
    fn from(Metrics(registry): Metrics) -> Self {
        let mut text = String::new();
        prometheus_text::encode(&mut text, &registry).expect("writing to a string cannot fail");
        Self::ok("text/plain; version=0.0.4", text)
    }
}
