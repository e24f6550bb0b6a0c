//! As much HTTP as looking takes: one `GET` on a connection, with no body, and then it closes.

use std::io;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const REQUEST_BYTES: usize = 16 << 10;
const HEADERS: usize = 64;

/// The page may load nothing from elsewhere, be framed by nobody, and pass its address to nobody.
const SAFEGUARDS: &str = "Content-Security-Policy: default-src 'self'; img-src data:; frame-ancestors 'none'\r\n\
    Referrer-Policy: no-referrer\r\nX-Content-Type-Options: nosniff\r\nCache-Control: no-store\r\n";

/// What a caller asks to see.
#[derive(Debug, PartialEq, Eq)]
pub struct Visit {
    pub(super) path: String,
    query: Vec<(String, String)>,
    pub(super) bearer: Option<String>,
}

pub(super) struct Response {
    pub status: &'static str,
    pub kind: &'static str,
    pub body: Vec<u8>,
}

impl Visit {
    /// `None` if more must be read.
    pub fn parse(bytes: &[u8]) -> io::Result<Option<Self>> {
        let mut headers = [httparse::EMPTY_HEADER; HEADERS];
        let mut request = httparse::Request::new(&mut headers);
        if request.parse(bytes).map_err(io::Error::other)?.is_partial() {
            return Ok(None);
        }
        let (Some("GET"), Some(target)) = (request.method, request.path) else {
            return Err(io::ErrorKind::Unsupported.into());
        };
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let authorization =
            request.headers.iter().find(|header| header.name.eq_ignore_ascii_case("authorization"));
        let bearer = authorization.and_then(|header| header.value.strip_prefix(b"Bearer "));
        Ok(Some(Self {
            path: path.to_owned(),
            query: form_urlencoded::parse(query.as_bytes()).into_owned().collect(),
            bearer: bearer.map(|key| String::from_utf8_lossy(key).into_owned()),
        }))
    }

    pub(super) async fn read(socket: &mut TcpStream) -> io::Result<Self> {
        let (mut bytes, mut len) = (vec![0; REQUEST_BYTES], 0);
        loop {
            match socket.read(&mut bytes[len..]).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                more => len += more,
            }
            if let Some(visit) = Self::parse(&bytes[..len])? {
                return Ok(visit);
            }
        }
    }

    pub(super) fn parameter(&self, name: &str) -> Option<&str> {
        self.query.iter().find(|(each, value)| each == name && !value.is_empty()).map(|(_, value)| &**value)
    }
}

impl Response {
    pub fn ok(kind: &'static str, body: impl Into<Vec<u8>>) -> Self {
        Self { status: "200 OK", kind, body: body.into() }
    }

    pub fn refusal(status: &'static str, why: impl ToString) -> Self {
        Self { status, kind: "text/plain", body: why.to_string().into() }
    }

    pub async fn write(self, socket: &mut TcpStream) -> io::Result<()> {
        let Self { status, kind, body } = self;
        let head = format!(
            "HTTP/1.1 {status}\r\nContent-Type: {kind}; charset=utf-8\r\nContent-Length: {}\r\n\
             Connection: close\r\n{SAFEGUARDS}\r\n",
            body.len()
        );
        socket.write_all(head.as_bytes()).await?;
        socket.write_all(&body).await?;
        socket.shutdown().await
    }
}
