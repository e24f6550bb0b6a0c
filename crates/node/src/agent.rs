//! Relays requests to this node's agent, the Python process that supervises the scripts of `tenure submit`.
//!
//! The agent starts with the first request that needs it, and ends when its input does. Requests and answers are
//! lines that start with a number, so one that waits for storage holds up no other. A request's second word says who makes
//! it. The node reads nothing else in them. A line that starts with `failed` is a [`FailedLaunch`].

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use tenure_core::{
    Accounts, AgentAnswer, JobDescription, JobId, JobOutcome, JobReport, Moment, NodeId, Part, Report,
};
use tenure_link::{Inquirer, Voucher};

use crate::NodeOptions;
use crate::folder::Folder;

/// More are refused, so that a stopped agent cannot fill the node's memory.
const MOST_UNANSWERED: usize = 1024;
/// The agent gives up on its storage sooner than this.
const FINISH_PATIENCE: Duration = Duration::from_secs(65);

pub struct Agent {
    /// A driver's node has none.
    command: Option<Command>,
    /// With certificates. It serves the node's workers too.
    voucher: Option<Voucher>,
    running: Option<Running>,
    next_number: u64,
    finishing_since: Option<Instant>,
    failures: (mpsc::Sender<FailedLaunch>, mpsc::Receiver<FailedLaunch>),
}

/// A submitted job has failed in a way that no driver has told the head of, as in its script's imports.
#[derive(Deserialize)]
struct FailedLaunch {
    id: u64,
    name: String,
    user: String,
    account: Option<String>,
    hostname: String,
    started_us: u64,
    reason: String,
}

struct Running {
    /// `None` once it has been told to end.
    lines: Option<mpsc::Sender<String>>,
    unanswered: Arc<Mutex<BTreeMap<u64, Inquirer>>>,
    reader: JoinHandle<()>,
}

impl Agent {
    pub fn new(options: &NodeOptions, node: NodeId, folder: &Folder, voucher: Option<Voucher>) -> Self {
        let mut command = Command::new(&options.interpreter);
        command
            .args(["-P", "-m", "tenure._submit.agent", &node.to_string()])
            .arg(folder.scripts_path())
            .env("TENURE_ADDRESS", options.heads.to_string())
            .envs(voucher.as_ref().and_then(|it| it.pass().variable()))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            // Out of the terminal's foreground group, so Ctrl-C reaches the node alone.
            .process_group(0);
        Self {
            command: options.driver.is_none().then_some(command),
            voucher,
            running: None,
            next_number: 0,
            finishing_since: None,
            failures: mpsc::channel(),
        }
    }

    /// Tells it to stop its scripts, save what they have written, and hand its jobs on. Returns whether it has.
    pub fn finish(&mut self) -> bool {
        self.command = None;
        let began = *self.finishing_since.get_or_insert_with(Instant::now);
        let Some(running) = &mut self.running else { return true };
        running.lines = None;
        running.reader.is_finished() || began.elapsed() >= FINISH_PATIENCE
    }

    /// The policy has killed this driver's job. If a submitted script ran it, that ends too, however it treats the error.
    pub fn note_kill_by_policy(&self, job: JobId, by: &str) {
        if let Some(Running { lines: Some(lines), .. }) = &self.running {
            let request = json!(["kill_owner_of", {"driver": job.to_string(), "by": by}]);
            // No request that is relayed has this number, so the answer is dropped.
            let _ = lines.send(format!("0 member {request}\n"));
        }
    }

    /// The last report that the driver of a failed launch would have given.
    pub fn take_failure(&self, accounts: &Accounts) -> Option<JobReport> {
        let FailedLaunch { id, name, user, account, hostname, started_us, reason } =
            self.failures.1.try_recv().ok()?;
        let admitted = [account.as_deref(), None]
            .into_iter()
            .find_map(|it| accounts.admit(&user.as_str().into(), it, None).ok());
        let account = admitted.as_ref().map_or(&*user, |it| accounts.name_of(it)).to_owned();
        let description =
            JobDescription { name, user, account, hostname, pid: 0, started: Moment(started_us) };
        Some(JobReport {
            job: JobId::of_driver(NodeId(id)),
            part: Part { node: NodeId(id), number: 0 },
            description: Some(description),
            outcome: Some(JobOutcome::Failed(reason)),
            ended_at: Some(crate::calendar::date()),
            ..JobReport::default()
        })
    }

    /// An inquirer that is dropped is hung up on.
    pub fn relay(&mut self, request: &str, may_start: bool, inquirer: Inquirer) {
        self.running.take_if(|it| it.reader.is_finished());
        if let (None, Some(command), true) = (&self.running, &mut self.command, may_start) {
            let started = Running::start(command, self.voucher.as_ref(), self.failures.0.clone());
            self.running = started.inspect_err(|error| tracing::warn!(%error, "cannot start the agent")).ok();
        }
        match &self.running {
            Some(Running { lines: Some(lines), unanswered, .. })
                if !request.contains('\n') && unanswered.lock().len() < MOST_UNANSWERED =>
            {
                self.next_number += 1;
                let line = format!("{} {} {request}\n", self.next_number, inquirer.rank());
                unanswered.lock().insert(self.next_number, inquirer);
                let _ = lines.send(line);
            }
            _ => inquirer.tell(Report::Agent(AgentAnswer(None))),
        }
    }
}

impl Running {
    fn start(
        command: &mut Command,
        voucher: Option<&Voucher>,
        failures: mpsc::Sender<FailedLaunch>,
    ) -> io::Result<Self> {
        let mut process = command.spawn()?;
        voucher.inspect(|it| it.note_agent(process.id()));
        let (mut input, output) = process.stdin.take().zip(process.stdout.take()).expect("both are piped");
        let (lines, unsent) = mpsc::channel::<String>();
        let write = move || unsent.iter().try_for_each(|line| input.write_all(line.as_bytes()));
        thread::Builder::new().name("tenure-to-agent".into()).spawn(write)?;
        let unanswered = Arc::<Mutex<BTreeMap<u64, Inquirer>>>::default();
        let inquirers = Arc::clone(&unanswered);
        let reader = thread::Builder::new().name("tenure-agent".into()).spawn(move || {
            for line in BufReader::new(output).lines().map_while(Result::ok) {
                if let Some(fields) = line.strip_prefix("failed ") {
                    drop(serde_json::from_str(fields).map(|it| failures.send(it).is_ok()));
                } else if let Some((number, answer)) = line.split_once(' ')
                    && let Some(inquirer) = number.parse().ok().and_then(|it| inquirers.lock().remove(&it))
                {
                    inquirer.tell(Report::Agent(AgentAnswer(Some(answer.to_owned()))));
                }
            }
            let _ = process.wait();
            inquirers.lock().clear();
        })?;
        Ok(Self { lines: Some(lines), unanswered, reader })
    }
}
