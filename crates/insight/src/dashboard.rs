//! The dashboard and the metrics, over plain HTTP. It is a client of the cluster like any command.
//!
//! Nothing is shown without the viewing key, which is the first part of the path, or a bearer token. It is in
//! no cookie, so no other page can make a browser use it. No request changes anything.
//! Nothing is encrypted, so only callers on the same machine are answered.

use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, ToSocketAddrs};
use std::sync::mpsc;
use std::{io, thread};

use hyper::StatusCode;
use serde::Serialize;
use tenure_core::{TaskList, TaskQuery};
use tenure_link::{Credentials, is_this_machine};
use tokio::net::TcpStream;

use crate::http::{self, Response, Turns, Visit};
use crate::metrics::Metrics;
use crate::{ALL_TASK_LISTS, Cluster, Error};

const CALLERS_AT_ONCE: usize = 512;
const LOG_LINES: u32 = 500;
const TASKS: u32 = 50;
const PAST_JOBS: u32 = 50;
const FROM_AFAR: &str =
    "This would cross the network unencrypted. Run `tenure dashboard --serve` on your own machine.\n";

macro_rules! assets {
    ($($file:literal: $kind:literal,)*) => { &[$(($file, $kind, include_str!(concat!("../assets/", $file))),)*] };
}

const ASSETS: &[(&str, &str, &str)] = assets! {
    "index.html": "text/html",
    "style.css": "text/css",
    "main.js": "text/javascript",
    "parts.js": "text/javascript",
    "overview.js": "text/javascript",
    "plot.js": "text/javascript",
    "map.js": "text/javascript",
    "lists.js": "text/javascript",
    "history.js": "text/javascript",
    "tasks.js": "text/javascript",
    "result.js": "text/javascript",
};

#[derive(Clone)]
pub struct Dashboard {
    cluster: Cluster,
    /// For pages that need only the roster, so that a scrape never waits for a timeline.
    roster_turns: Turns,
    survey_turns: Turns,
}

impl Dashboard {
    pub fn new(cluster: Cluster) -> Self {
        Self { cluster, roster_turns: Turns::new(), survey_turns: Turns::new() }
    }

    /// What to open in a browser, for a dashboard that is served at `host:port`.
    pub fn url(address: impl std::fmt::Display, credentials: &Credentials) -> String {
        format!("http://{address}/{}/", credentials.viewing_key().reveal())
    }

    /// The heads' own dashboards, if all of them are on this machine. Their keys come from the secret, so it needs one.
    pub fn urls_of_heads(Cluster { heads, credentials }: &Cluster) -> Option<Vec<String>> {
        credentials.secret()?;
        let is_here =
            |head: &str| head.to_socket_addrs().is_ok_and(|mut all| all.all(|it| is_this_machine(it.ip())));
        heads.iter().map(|head| is_here(head).then(|| Self::url(head, credentials))).collect()
    }

    /// Serves on this machine's loopback for as long as the process lives, and returns what to open.
    pub fn serve_in_background(self) -> io::Result<String> {
        let ((tell, told), credentials) = (mpsc::channel(), self.cluster.credentials.clone());
        thread::Builder::new().name("tenure-dashboard".into()).spawn(move || {
            let Err(error) = self.serve_at(0, |address| _ = tell.send(Ok(address)));
            let _ = tell.send(Err(error));
        })?;
        Ok(Self::url(told.recv().map_err(io::Error::other)??, &credentials))
    }

    /// Answers one request. The caller bounds how long that may take.
    pub async fn serve(self, socket: TcpStream) {
        if socket.peer_addr().is_ok_and(|it| is_this_machine(it.ip().to_canonical())) {
            http::answer_one(socket, move |visit| self.clone().respond(visit)).await;
        } else {
            http::answer_one(socket, |_| async { Response::refusal(StatusCode::FORBIDDEN, FROM_AFAR) }).await;
        }
    }

    /// Serves on a port of this machine's loopback, for ever. `listening` is told where.
    pub fn serve_at(self, port: u16, listening: impl FnOnce(SocketAddr)) -> io::Result<Infallible> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port))?;
        listener.set_nonblocking(true)?;
        let _keys = self.cluster.credentials.follow()?;
        listening(listener.local_addr()?);
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let listener = tokio::net::TcpListener::from_std(listener)?;
            Ok(http::accept(listener, CALLERS_AT_ONCE, |socket, _| self.clone().serve(socket)).await)
        })
    }

    async fn respond(self, visit: Visit) -> Response {
        let Some(page) = self.admit(&visit).map(str::to_owned) else {
            return Response::refusal(
                StatusCode::FORBIDDEN,
                "Open the address that `tenure dashboard` prints.\n",
            );
        };
        let file = if page.is_empty() { "index.html" } else { &page };
        if let Some((_, kind, text)) = ASSETS.iter().find(|(name, ..)| *name == file) {
            return Response::ok(kind, *text);
        }
        let turns =
            if matches!(&*page, "metrics" | "api/status") { self.roster_turns } else { self.survey_turns };
        turns.work_out(move || answer(&self.cluster, &page, &visit).unwrap_or_else(Response::from)).await
    }

    /// The rest of the path, for a caller that has the key.
    fn admit<'a>(&self, visit: &'a Visit) -> Option<&'a str> {
        let (key, path) = (self.cluster.credentials.viewing_key(), visit.path.strip_prefix('/')?);
        match path.split_once('/') {
            Some((first, page)) if key.is(first) => Some(page),
            _ => visit.bearer.as_ref().is_some_and(|bearer| key.is(bearer)).then_some(path),
        }
    }
}

fn answer(cluster: &Cluster, page: &str, visit: &Visit) -> Result<Response, Error> {
    let mut survey = cluster.survey()?;
    let named = visit.parameter("job");
    let job = named.map(|job| survey.find_job(job)).transpose();
    Ok(match page {
        "metrics" => {
            let mut metrics = Metrics::new();
            metrics.add_cluster(&survey)?;
            metrics.into()
        }
        "api/status" => json(&survey.status()),
        "api/jobs" => json(&survey.jobs()?),
        "api/memory" => json(&survey.memory(job?)),
        "api/timeline" => json(&survey.timeline(job?)),
        "api/logs" => json(&survey.logs(named, visit.parameter("task").map(String::from), LOG_LINES)?),
        "api/tasks" => {
            let task = visit.parameter("task").map(Into::into);
            let is_wanted = |list: &TaskList| {
                visit.parameter("list").is_none_or(|it| it.contains(&format!("{list:?}").to_lowercase()))
            };
            let lists = Vec::from_iter(ALL_TASK_LISTS.into_iter().filter(is_wanted));
            json(&survey.tasks(&lists, &TaskQuery { job: job?, task, count: TASKS, with_arguments: false }))
        }
        "api/past" => json(&survey.past(named.map(String::from), PAST_JOBS)?),
        "api/explain" => match visit.parameter("handle").unwrap_or_default().parse() {
            Ok(result) => json(&survey.explain(result)),
            Err(error) => Response::refusal(StatusCode::BAD_REQUEST, error),
        },
        _ => Response::refusal(StatusCode::NOT_FOUND, "There is no such page."),
    })
}

fn json(answer: &impl Serialize) -> Response {
    Response::ok("application/json", serde_json::to_vec(answer).expect("every key is text"))
}

impl From<Error> for Response {
    fn from(error: Error) -> Self {
        match error {
            Error::NoSuchJob(_) | Error::SeveralJobs(_) => Self::refusal(StatusCode::NOT_FOUND, error),
            _ => Self::refusal(StatusCode::SERVICE_UNAVAILABLE, error),
        }
    }
}
