//! What the dashboard and the monitoring port need of HTTP: one request on each connection, whose body is ignored.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use http_body_util::Full;
use hyper::body::{Bytes, Incoming};
use hyper::header::AUTHORIZATION;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

const REQUEST_BYTES: usize = 16 << 10;
const VISIT_TIMEOUT: Duration = Duration::from_secs(60);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
/// How many answers of each kind exist at once, from when a thread starts to work one out until it is sent.
const ANSWERS_AT_ONCE: usize = 4;

/// The page may load nothing from elsewhere, be framed by nobody, and pass its address to nobody.
const SAFEGUARDS: [(&str, &str); 4] = [
    ("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"),
    ("Referrer-Policy", "no-referrer"),
    ("X-Content-Type-Options", "nosniff"),
    ("Cache-Control", "no-store"),
];

/// What a caller asks to see.
pub(crate) struct Visit {
    pub path: String,
    query: Vec<(String, String)>,
    pub bearer: Option<String>,
}

pub(crate) struct Response {
    status: StatusCode,
    kind: &'static str,
    body: Vec<u8>,
    /// It is given up once the body has been sent, so that callers who do not read cannot pile up answers.
    turn: Option<OwnedSemaphorePermit>,
}

/// Bounds the threads that work out one kind of answer, and the memory that those answers take.
#[derive(Clone)]
pub(crate) struct Turns(Arc<Semaphore>);

/// One caller's place at a port.
#[derive(Clone, Default)]
pub(crate) struct Place {
    is_kept: Arc<AtomicBool>,
}

/// Answers one request. The caller bounds how long that may take.
pub(crate) async fn answer_one<Answering: Future<Output = Response>>(
    connection: impl AsyncRead + AsyncWrite + Unpin,
    respond: impl Fn(Visit) -> Answering,
) {
    let service = service_fn(|request| {
        let answering = respond(Visit::of(&request));
        async { answering.await.into_http() }
    });
    let mut server = http1::Builder::new();
    server.keep_alive(false).half_close(true).title_case_headers(true).max_buf_size(REQUEST_BYTES);
    // Whoever has hung up needs no telling.
    let _ = server.serve_connection(TokioIo::new(connection), service).await;
}

/// Gives each caller a task of its own. With all `places` taken, the oldest whose place is not kept goes. So idle
/// connections keep nobody out, and end no answer to a caller that has shown a token.
pub(crate) async fn accept<Serving: Future<Output = ()> + Send + 'static>(
    listener: TcpListener,
    places: usize,
    serve: impl Fn(TcpStream, Place) -> Serving,
) -> Infallible {
    let mut visits = VecDeque::<(JoinHandle<_>, Place)>::new();
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            // The process has no descriptors left. They come back as visits end.
            sleep(ACCEPT_RETRY).await;
            continue;
        };
        visits.retain(|(visit, _)| !visit.is_finished());
        let oldest_stranger = visits.iter().position(|(_, place)| !place.is_kept.load(Relaxed));
        if visits.len() >= places
            && let Some((oldest, _)) = visits.remove(oldest_stranger.unwrap_or(0))
        {
            oldest.abort();
            // Its descriptor is closed only once its task has ended.
            let _ = oldest.await;
        }
        let place = Place::default();
        visits.push_back((tokio::spawn(timeout(VISIT_TIMEOUT, serve(socket, place.clone()))), place));
    }
}

impl Place {
    pub fn keep(&self) {
        self.is_kept.store(true, Relaxed);
    }
}

impl Visit {
    fn of(request: &Request<Incoming>) -> Self {
        let query = request.uri().query().unwrap_or_default();
        let authorization = request.headers().get(AUTHORIZATION);
        let bearer = authorization.and_then(|header| header.as_bytes().strip_prefix(b"Bearer "));
        Self {
            path: request.uri().path().to_owned(),
            query: form_urlencoded::parse(query.as_bytes()).into_owned().collect(),
            bearer: bearer.map(|key| String::from_utf8_lossy(key).into_owned()),
        }
    }

    pub fn parameter(&self, name: &str) -> Option<&str> {
        self.query.iter().find(|(each, value)| each == name && !value.is_empty()).map(|(_, value)| &**value)
    }
}

impl Response {
    pub fn ok(kind: &'static str, body: impl Into<Vec<u8>>) -> Self {
        Self { status: StatusCode::OK, kind, body: body.into(), turn: None }
    }

    pub fn refusal(status: StatusCode, why: impl ToString) -> Self {
        Self { status, ..Self::ok("text/plain", why.to_string()) }
    }

    fn into_http(self) -> hyper::http::Result<hyper::Response<Full<Bytes>>> {
        let head = hyper::Response::builder()
            .status(self.status)
            .header("Content-Type", format!("{}; charset=utf-8", self.kind));
        let head = SAFEGUARDS.into_iter().fold(head, |head, (name, value)| head.header(name, value));
        head.body(Full::new(Bytes::from_owner(self)))
    }
}

impl AsRef<[u8]> for Response {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

impl Turns {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(ANSWERS_AT_ONCE)))
    }

    /// Waits for a turn, and calls `answer` on a thread of its own, where it may block.
    pub async fn work_out(self, answer: impl FnOnce() -> Response + Send + 'static) -> Response {
        let turn = self.0.acquire_owned().await.expect("it is never closed");
        let (done, response) = oneshot::channel();
        // If there is no thread to be had, `done` is dropped.
        let _ = thread::Builder::new().name("tenure-answer".into()).spawn(move || {
            let mut response = answer();
            response.turn = Some(turn);
            let _ = done.send(response);
        });
        let failed = |_| Response::refusal(StatusCode::INTERNAL_SERVER_ERROR, "It could not be worked out.");
        response.await.unwrap_or_else(failed)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn strangers_end_each_others_visits_and_not_one_whose_place_is_kept() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(accept(listener, 2, |mut socket, place| async move {
            while let Ok(byte) = socket.read_u8().await {
                place.keep();
                socket.write_u8(byte).await.unwrap();
            }
        }));
        let echo = async |socket: &mut TcpStream| socket.write_u8(7).await.and(socket.read_u8().await);
        let mut scraper = TcpStream::connect(address).await.unwrap();
        echo(&mut scraper).await.unwrap();
        let mut stranger = TcpStream::connect(address).await.unwrap();
        let _another = TcpStream::connect(address).await.unwrap();
        tokio::select! {
            _ = stranger.read_u8() => {}
            _ = scraper.read_u8() => panic!("the scrape was ended"),
        }
        assert_eq!(echo(&mut scraper).await.unwrap(), 7);
    }
}
