//! The command line. The comments on its fields are its `--help`.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use clap::{Args, Parser, Subcommand, value_parser};
use tenure_core::{ResultId, TaskList};
use tenure_head::{Endpoints, EtcdOptions};
use tenure_insight::{Grouping, MonitoringOptions, SECONDS_IN_AN_HOUR, parse_date};
use tenure_link::Heads;

use crate::cert::Cert;
use crate::overnight::Overnight;

/// Run and inspect a tenure cluster.
#[derive(Debug, Parser)]
#[command(name = "tenure", bin_name = "tenure", version)]
#[command(
    after_help = "Every process needs the cluster's secret: TENURE_TOKEN, else ~/.config/tenure/token. \
                  In a cluster with certificates, it needs TENURE_IDENTITY and TENURE_AUTHORITY instead."
)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    pub(crate) command: Command,
    /// Leave the terminal's session. This is how `up` detaches what it starts.
    #[arg(long, hide = true, global = true)]
    pub(crate) new_session: bool,
}

#[derive(Debug, Subcommand)]
pub(crate) enum Command {
    /// Start a whole cluster on this machine, in the background, and print its address
    Up(Up),
    /// Stop the cluster that `up` started
    Down,
    /// Run the head, which says which nodes are alive and allocates them to jobs
    Head(Head),
    /// Check a policy file as the head would, and show its accounts
    Policy { file: PathBuf },
    /// Make and show the certificates of people, nodes and heads
    #[command(subcommand)]
    Cert(Cert),
    /// Run one node, which runs tasks and stores their results
    Node(Node),
    /// Have nodes finish their tasks, hand over their results and leave, and wait until they have
    Drain(Drain),
    /// Start the machines that waiting tasks lack, by the commands in a file of pools
    Scale(Scale),
    /// Stop a job: its tasks and their processes end, and its driver gets JobKilledError
    Kill(Kill),
    /// Run a script on this machine, and list the declarations that its variables need
    Adopt(Adopt),
    /// Free an actor's shared name, once you know that its silent machines have stopped
    Release(Release),
    #[command(flatten)]
    Look(Look),
    #[command(flatten)]
    Overnight(Overnight),
}

#[derive(Debug, Args, serde::Serialize)]
#[group(skip)]
pub(crate) struct Adopt {
    /// Add the declarations to the tenure.toml beside the script
    #[arg(long)]
    write: bool,
    /// The script, and then its arguments
    #[arg(value_name = "SCRIPT [ARGS]", required = true, trailing_var_arg = true)]
    script: Vec<String>,
}

#[derive(Debug, Subcommand)]
pub(crate) enum Look {
    /// Show a cluster's nodes
    Status(Asking),
    /// Show the jobs, and how their tasks are getting on
    Jobs {
        /// Show the jobs that have ended instead, from the head's history too
        #[arg(long)]
        past: bool,
        /// Only the runs of this name, side by side, or the job whose id starts so
        #[arg(long, requires = "past")]
        job: Option<String>,
        /// Only the last so many
        #[arg(long, short = 'n', default_value_t = 50, requires = "past", value_parser = value_parser!(u32).range(..=10_000))]
        count: u32,
        #[command(flatten)]
        asking: Asking,
    },
    /// Add up the CPU and GPU seconds of the jobs in the head's history
    Usage {
        /// From this day or hour, in UTC: 2027-01-01, or 2027-01-01T06:00:00Z
        #[arg(long, value_name = "DATE", value_parser = date)]
        since: Option<f64>,
        /// Up to the start of this day or hour
        #[arg(long, value_name = "DATE", value_parser = date)]
        until: Option<f64>,
        /// A row for each account, user or name
        #[arg(long, default_value = "account", value_parser = grouping)]
        by: Grouping,
        /// Print CSV
        #[arg(long, conflicts_with = "json")]
        csv: bool,
        #[command(flatten)]
        asking: Asking,
    },
    /// List the running, slowest, failed and waiting tasks, with their arguments
    Tasks {
        /// Only these lists: running, slowest, failed or waiting
        #[arg(value_name = "LIST", value_parser = task_list)]
        lists: Vec<TaskList>,
        #[command(flatten)]
        job: OfJob,
        /// Only the tasks of this name, or the one whose first result has this handle
        #[arg(long)]
        task: Option<String>,
        /// At most so many in each list
        #[arg(long, short = 'n', default_value_t = 10, value_parser = value_parser!(u32).range(1..=1000))]
        count: u32,
        #[command(flatten)]
        asking: Asking,
    },
    /// Show where a running task has got to. Its node needs py-spy
    Stack {
        /// Its handle, or a name for the task of that name that has been running longest
        task: String,
        #[command(flatten)]
        job: OfJob,
        #[command(flatten)]
        asking: Asking,
    },
    /// Show where a running job's tasks spend their time, and draw a flame graph. Its nodes need py-spy
    Profile {
        /// The start of its id, or its name. The default is every job
        job: Option<String>,
        /// How long to watch its workers
        #[arg(long, default_value_t = 10, value_parser = value_parser!(u32).range(1..=60))]
        seconds: u32,
        /// Where to write the flame graph
        #[arg(long, short, default_value = "profile.svg")]
        output: PathBuf,
        #[command(flatten)]
        asking: Asking,
    },
    /// Show what fills the stores, by job and by the line of code that made it
    Memory {
        #[command(flatten)]
        job: OfJob,
        #[command(flatten)]
        asking: Asking,
    },
    /// Say who owns and holds a result, where it is, what has happened to it, and what it waits for
    Explain {
        /// Its 40 hex digits, as in ref.hex(), an error, or `tenure memory`
        handle: ResultId,
        #[command(flatten)]
        asking: Asking,
    },
    /// Show what tasks have printed
    Logs {
        #[command(flatten)]
        job: OfJob,
        /// Only the tasks of this name, or the one whose first result has this handle
        #[arg(long)]
        task: Option<String>,
        /// Only the last so many lines
        #[arg(long, short = 'n', default_value_t = 1000)]
        lines: u32,
        /// Instead, show all that this submitted job and its tasks print, until it ends
        #[arg(long, short, value_name = "JOB", conflicts_with_all = ["job", "task", "lines", "json"])]
        follow: Option<String>,
        /// The --run that it was submitted with, in case no node remembers the job
        #[arg(long, value_name = "ADDRESS", requires = "follow")]
        run: Option<String>,
        #[command(flatten)]
        asking: Asking,
    },
    /// Print recent tasks as JSON, for Perfetto to open
    Timeline {
        #[command(flatten)]
        job: OfJob,
        #[command(flatten)]
        asking: Asking,
    },
    /// Print the dashboard's address, which has in it the key that lets a browser look
    Dashboard {
        /// Serve it from this machine's loopback instead, so that nothing crosses the network unencrypted
        #[arg(long, value_name = "PORT", num_args = 0..=1, default_missing_value = "0")]
        serve: Option<u16>,
        #[command(flatten)]
        asking: Asking,
    },
}

#[derive(Debug, Args)]
pub(crate) struct Up {
    /// How many nodes to start
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    pub(crate) nodes: u32,
    /// CPUs of each node [default: an equal share of this machine's]
    #[arg(long, value_parser = cpus)]
    pub(crate) cpus: Option<f64>,
    /// Shared memory of each node, in bytes or as in 4GiB [default: an equal share of 30% of memory]
    #[arg(long, value_name = "SIZE", value_parser = size)]
    pub(crate) store_memory: Option<u64>,
    /// The head's port [default: any free one]
    #[arg(long)]
    pub(crate) port: Option<u16>,
    /// Record every job and its logs here for 30 days: a folder, or s3://bucket/prefix
    #[arg(long, value_name = "FOLDER_OR_BUCKET")]
    pub(crate) history: Option<String>,
    #[command(flatten)]
    pub(crate) preload: Preload,
}

#[derive(Debug, Args)]
pub(crate) struct Preload {
    /// Modules to import once on each node instead of in each worker, with commas between
    #[arg(long = "preload", value_name = "MODULES", value_delimiter = ',', value_parser = module)]
    pub(crate) modules: Vec<String>,
}

#[derive(Debug, Args)]
pub(crate) struct Head {
    /// The address to listen on
    #[arg(long, default_value = "127.0.0.1", value_parser = host)]
    pub(crate) host: IpAddr,
    /// The port to listen on, or 0 for any free one
    #[arg(long, default_value_t = 7411)]
    pub(crate) port: u16,
    /// Where to save the roster, without --etcd [default: nowhere; a new head learns it from the nodes], and the jobs
    /// that --history cannot take yet [default: ~/.local/state/tenure]
    #[arg(long)]
    pub(crate) dir: Option<PathBuf>,
    /// Record every job and its logs here: a folder, or s3://bucket/prefix
    #[arg(long, value_name = "FOLDER_OR_BUCKET")]
    pub(crate) history: Option<String>,
    /// How long to keep a job in the history after it has ended
    #[arg(long, value_name = "DAYS", default_value_t = 30, requires = "history", value_parser = value_parser!(u32).range(1..))]
    pub(crate) history_days: u32,
    /// A TOML file of accounts with their priorities, shares and caps, and of admins and revocations, which is read again when it changes
    #[arg(long, value_name = "FILE")]
    pub(crate) policy: Option<PathBuf>,
    #[command(flatten)]
    pub(crate) etcd: Etcd,
    #[command(flatten)]
    pub(crate) metrics: Metrics,
}

#[derive(Debug, Args)]
#[command(next_help_heading = "Monitoring")]
pub(crate) struct Metrics {
    /// Serve /healthz, /readyz and /metrics here, also while standing by
    #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port, requires = "metrics_token")]
    metrics: Option<SocketAddr>,
    /// A file with the bearer token that /metrics asks for, which is not the cluster's secret
    #[arg(long, value_name = "FILE", requires = "metrics")]
    metrics_token: Option<PathBuf>,
    /// Serve them over HTTPS, with the certificate and its private key in this file (PEM)
    #[arg(long, value_name = "FILE", requires = "metrics")]
    metrics_identity: Option<PathBuf>,
}

impl Metrics {
    pub(crate) fn options(self) -> Option<MonitoringOptions> {
        Some(MonitoringOptions {
            address: self.metrics?,
            token: self.metrics_token?,
            identity: self.metrics_identity,
        })
    }
}

#[derive(Debug, Args)]
#[command(next_help_heading = "Standby heads")]
pub(crate) struct Etcd {
    /// Elect one of several heads through this etcd, and keep the roster there: URLs with commas between
    #[arg(long = "etcd", value_name = "URLS")]
    endpoints: Option<Endpoints>,
    /// What this cluster's keys start with, so that clusters can share an etcd
    #[arg(long = "etcd-prefix", default_value = "/tenure", requires = "endpoints")]
    prefix: String,
    /// The certificate of the authority that signed etcd's, for https (PEM)
    #[arg(long = "etcd-ca", value_name = "FILE", requires = "endpoints")]
    authority: Option<PathBuf>,
    /// A certificate to show to etcd, and its private key, in one file (PEM)
    #[arg(long = "etcd-identity", value_name = "FILE", requires = "authority")]
    identity: Option<PathBuf>,
}

impl Etcd {
    pub(crate) fn options(self) -> Option<EtcdOptions> {
        let Self { endpoints, prefix, authority, identity } = self;
        Some(EtcdOptions { endpoints: endpoints?, prefix, authority, identity })
    }
}

#[derive(Debug, Args)]
pub(crate) struct Node {
    /// The head's HOST:PORT, or several with commas between
    #[arg(long, env = "TENURE_ADDRESS")]
    pub(crate) address: Heads,
    /// The address to listen on and advertise [default: that of the interface that reaches the head]
    #[arg(long, value_parser = host)]
    pub(crate) host: Option<IpAddr>,
    /// The port to listen on [default: any free one]
    #[arg(long)]
    pub(crate) port: Option<u16>,
    /// The data centre or zone that this machine is in [default: none]
    #[arg(long, value_name = "NAME", env = "TENURE_SITE")]
    pub(crate) site: Option<String>,
    /// This machine may be taken away at any time: its tasks hand the handles that they return to their callers
    #[arg(long)]
    pub(crate) spot: bool,
    /// The pool of `tenure scale` that this machine belongs to
    #[arg(long, value_name = "NAME", env = "TENURE_POOL", value_parser = crate::scale::check_name)]
    pub(crate) pool: Option<String>,
    /// Drain and exit after this long with no task, actor or submitted script [default: never]
    #[arg(long, value_name = "SECONDS", value_parser = some_seconds)]
    pub(crate) idle_exit: Option<Duration>,
    /// Where to spill results [default: a temporary folder]
    #[arg(long)]
    pub(crate) dir: Option<PathBuf>,
    /// How many CPUs to offer [default: all]
    #[arg(long, value_parser = cpus)]
    pub(crate) cpus: Option<f64>,
    /// Shared memory for results, in bytes or as in 4GiB [default: 30% of memory]
    #[arg(long, value_name = "SIZE", value_parser = size)]
    pub(crate) store_memory: Option<u64>,
    /// How many GPUs to offer [default: the NVIDIA ones that CUDA_VISIBLE_DEVICES allows]
    #[arg(long)]
    pub(crate) gpus: Option<u8>,
    /// Other resources to offer, as in '{"licence": 2}'
    #[arg(long, value_name = "JSON", value_parser = resources)]
    pub(crate) resources: Option<BTreeMap<String, f64>>,
    #[command(flatten)]
    pub(crate) preload: Preload,
    /// How long to drain after SIGTERM. A second signal, or Ctrl-C, stops the node at once
    #[arg(long, value_name = "SECONDS", env = "TENURE_DRAIN_TIMEOUT", default_value = "30", value_parser = seconds)]
    pub(crate) drain_timeout: Duration,
}

#[derive(Debug, Args)]
pub(crate) struct Target {
    /// The head's HOST:PORT, or several with commas between [default: the cluster of `up`]
    #[arg(long, env = "TENURE_ADDRESS")]
    pub(crate) address: Option<Heads>,
}

#[derive(Debug, Args)]
pub(crate) struct OfJob {
    /// Only this job: the start of its id, or its name for the latest that has it
    #[arg(long)]
    pub(crate) job: Option<String>,
}

#[derive(Debug, Args)]
pub(crate) struct Asking {
    #[command(flatten)]
    pub(crate) target: Target,
    /// Print JSON
    #[arg(long)]
    pub(crate) json: bool,
}

#[derive(Debug, Args)]
pub(crate) struct Release {
    /// The actor's name
    pub(crate) name: String,
    /// The namespace that it was created in
    #[arg(long)]
    pub(crate) namespace: String,
    #[command(flatten)]
    pub(crate) target: Target,
}

#[derive(Debug, Args)]
pub(crate) struct Drain {
    /// A node's id, or a hostname for all the nodes there
    #[arg(value_name = "NODE", required = true)]
    pub(crate) nodes: Vec<String>,
    #[command(flatten)]
    pub(crate) target: Target,
}

#[derive(Debug, Args)]
pub(crate) struct Scale {
    /// A TOML file, which is read again each round
    pub(crate) file: PathBuf,
    /// The time between rounds
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = some_seconds)]
    pub(crate) every: Duration,
    /// Check the file and the pools' `count`, say what each lacks now, and start nothing
    #[arg(long)]
    pub(crate) dry_run: bool,
    #[command(flatten)]
    pub(crate) target: Target,
}

#[derive(Debug, Args)]
pub(crate) struct Kill {
    /// Its name, or the start of its id
    pub(crate) job: String,
    /// The --run that it was submitted with. No job of another run is killed
    #[arg(long, value_name = "ADDRESS")]
    pub(crate) run: Option<String>,
    #[command(flatten)]
    pub(crate) target: Target,
}

fn host(text: &str) -> Result<IpAddr, String> {
    let found = (text, 0).to_socket_addrs().ok().and_then(|all| all.min_by_key(SocketAddr::is_ipv6));
    found
        .map(|address| address.ip())
        .ok_or("give an IP address or a name of this machine, with no port".into())
}

fn host_and_port(text: &str) -> Result<SocketAddr, &'static str> {
    let found = text.to_socket_addrs().ok().and_then(|all| all.min_by_key(SocketAddr::is_ipv6));
    found.ok_or("give an address of this machine and a port, such as 0.0.0.0:7413")
}

fn task_list(text: &str) -> Result<TaskList, &'static str> {
    serde_json::from_value(text.into()).map_err(|_| "give running, slowest, failed or waiting")
}

fn grouping(text: &str) -> Result<Grouping, &'static str> {
    serde_json::from_value(text.into()).map_err(|_| "give account, user or name")
}

fn date(text: &str) -> Result<f64, &'static str> {
    let hour = parse_date(text).filter(|time| time % SECONDS_IN_AN_HOUR as f64 == 0.0);
    hour.ok_or("give a day or a whole hour in UTC, such as 2027-01-01 or 2027-01-01T06:00:00Z")
}

fn cpus(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|&cpus: &f64| cpus >= 0.0 && cpus.is_finite()).ok_or("give a number, 0 or more")
}

fn module(text: &str) -> Result<String, &'static str> {
    let is_name = |part: &str| !part.is_empty() && part.chars().all(|it| it.is_alphanumeric() || it == '_');
    let name = text.trim();
    name.split('.')
        .all(is_name)
        .then(|| name.to_owned())
        .ok_or("give names as in an import, such as scipy.stats")
}

fn seconds(text: &str) -> Result<Duration, &'static str> {
    let span = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    span.ok_or("give a number of seconds, 0 or more")
}

fn some_seconds(text: &str) -> Result<Duration, &'static str> {
    let span = seconds(text).ok().filter(|it| (0.1..=1e7).contains(&it.as_secs_f64()));
    span.ok_or("give a number of seconds, from 0.1 to 10,000,000")
}

fn size(text: &str) -> Result<u64, &'static str> {
    let bytes = text.parse().ok().map(|ByteSize(bytes)| bytes);
    bytes.filter(|&bytes| bytes > 0).ok_or("give a positive number of bytes, or a size such as 512MiB or 4GB")
}

fn resources(text: &str) -> Result<BTreeMap<String, f64>, String> {
    let named: BTreeMap<String, f64> = serde_json::from_str(text)
        .map_err(|error| format!(r#"{error}; give names and numbers, as in '{{"licence": 2}}'"#))?;
    if named.values().any(|amount| *amount < 0.0) {
        return Err("give amounts of 0 or more".into());
    }
    if named.contains_key("CPU") { Err("give CPUs with --cpus".into()) } else { Ok(named) }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn the_command_line_is_consistent() {
        Arguments::command().debug_assert();
    }

    #[test]
    fn a_size_is_bytes_or_has_a_unit() {
        assert_eq!(["1000", "4GiB", "1.5 MB"].map(size), [Ok(1000), Ok(4 << 30), Ok(1_500_000)]);
        assert!(["", "0", "-1", "4 apples"].map(size).iter().all(Result::is_err));
    }

    #[test]
    fn resources_are_names_and_numbers() {
        assert_eq!(resources(r#"{"a": 1, "b": 0.5}"#).unwrap()["b"], 0.5);
        assert!(["a=1", "[1]", r#"{"a": "1"}"#, r#"{"CPU": 1}"#].map(resources).iter().all(Result::is_err));
    }
}
