//! The cluster in Prometheus's text format. All of it comes from heartbeats, so a scrape troubles no node.

use std::fmt::{self, Display, Formatter};

use tenure_core::{JobId, JobStanding, ToLedger};

use crate::history::Record;
use crate::{Amount, Error, NodeStatus, Status, Survey};

/// Its name, its help, and how to read it. One whose name ends in `_total` is a counter.
type Metric<Of> = (&'static str, &'static str, fn(&Of) -> f64);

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

pub(crate) struct Metrics {
    status: Status,
    /// Each running job's labels, and its share.
    jobs: Vec<(String, JobStanding)>,
}

impl Survey {
    pub(crate) fn metrics(&self) -> Result<Metrics, Error> {
        let records: Vec<(JobId, Record)> = self.ask_ledger(ToLedger::Recent)?;
        let labelled = |(job, record): (JobId, Record)| {
            let [name, user, account] = [record.name, record.user, record.account].map(|it| label(&it));
            // Prometheus has a label of its own called `job`.
            let labels = format!("job_id=\"{job}\",name=\"{name}\",user=\"{user}\",account=\"{account}\"");
            Some((labels, self.standing(job)?.clone()))
        };
        Ok(Metrics { status: self.status(), jobs: records.into_iter().filter_map(labelled).collect() })
    }
}

impl Display for Metrics {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let nodes = &self.status.nodes;
        let tally = |alive, has_driver| {
            nodes.iter().filter(move |it| (it.alive, it.has_driver) == (alive, has_driver))
        };
        introduce(f, "nodes", "Nodes that are alive, and that have lately died. Drivers are not counted.")?;
        writeln!(f, "tenure_nodes{{state=\"alive\"}} {}", tally(true, false).count())?;
        writeln!(f, "tenure_nodes{{state=\"dead\"}} {}", tally(false, false).count())?;
        introduce(
            f,
            "nodes_missing",
            "Those of the dead that neither left by choice nor have been replaced.",
        )?;
        writeln!(f, "tenure_nodes_missing {}", nodes.iter().filter(|it| it.missing).count())?;
        introduce(f, "jobs", "Jobs that are running.")?;
        writeln!(f, "tenure_jobs {}", tally(true, true).count())?;
        for (name, help, read) in OF_EACH_NODE {
            introduce(f, name, help)?;
            for node in nodes.iter().filter(|node| node.alive) {
                let (id, kind) = (&node.id, if node.has_driver { "driver" } else { "node" });
                let host = label(&node.hostname);
                writeln!(f, "tenure_{name}{{node=\"{id}\",host=\"{host}\",kind=\"{kind}\"}} {}", read(node))?;
            }
        }
        for (name, help, read) in OF_EACH_JOB {
            introduce(f, name, help)?;
            self.jobs
                .iter()
                .try_for_each(|(labels, job)| writeln!(f, "tenure_{name}{{{labels}}} {}", read(job)))?;
        }
        introduce(f, "job_waiting", "1 for each job whose tasks are waiting, with the reason.")?;
        let mut waiting = self.jobs.iter().filter_map(|(labels, job)| Some((labels, job.waiting?)));
        waiting.try_for_each(|(labels, why)| writeln!(f, "tenure_job_waiting{{{labels},reason=\"{why}\"}} 1"))
    }
}

fn label(text: &str) -> String {
    text.replace(['\\', '"', '\n'], "_")
}

fn introduce(f: &mut Formatter, name: &str, help: &str) -> fmt::Result {
    let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
    writeln!(f, "# HELP tenure_{name} {help}\n# TYPE tenure_{name} {kind}")
}
