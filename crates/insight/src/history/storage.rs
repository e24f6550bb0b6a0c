//! A folder or bucket, reached through `tenure._storage`, which saved runs use too.
//!
//! That runs in a process of its own. So the storage's client adds nothing to the head's memory, and a mount that hangs
//! cannot keep the head from exiting. The protocol is in `tenure/_storage/__main__.py`.

use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};

use serde::de::DeserializeOwned;

pub(super) struct Storage {
    interpreter: PathBuf,
    address: String,
    server: Option<Server>,
}

struct Server {
    process: Child,
    requests: ChildStdin,
    answers: BufReader<ChildStdout>,
}

impl Storage {
    /// It checks the address, and does not touch the storage.
    pub fn open(interpreter: PathBuf, address: String) -> io::Result<Self> {
        let mut storage = Self { interpreter, address, server: None };
        storage.address = storage.call(&["address"])?;
        Ok(storage)
    }

    /// It is absolute.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// It changes when the address leads to other files, as after a mount. `None` if it leads nowhere.
    pub fn identity(&mut self) -> io::Result<Option<String>> {
        self.call(&["identity"])
    }

    /// It fails if the address no longer leads to the files of that `identity`.
    pub fn write(&mut self, path: &str, text: &str, identity: Option<&str>) -> io::Result<()> {
        self.call(&["write", path, text, identity.unwrap_or_default()])
    }

    /// They are read in parallel. One that is absent gives `None`.
    pub fn read(&mut self, paths: &[String]) -> io::Result<Vec<Option<String>>> {
        self.call(&["read"].into_iter().chain(paths.iter().map(String::as_str)).collect::<Vec<_>>())
    }

    /// They are sorted.
    pub fn names(&mut self, folder: &str) -> io::Result<Vec<String>> {
        self.call(&["names", folder])
    }

    pub fn remove(&mut self, path: &str) -> io::Result<()> {
        self.call(&["remove", path])
    }

    fn call<T: DeserializeOwned>(&mut self, request: &[&str]) -> io::Result<T> {
        // A server that has died is not put back, so the next call starts another.
        let mut server = self.server.take().map_or_else(|| self.start(), Ok)?;
        server.requests.write_all((serde_json::to_string(request)? + "\n").as_bytes())?;
        let mut line = String::new();
        if server.answers.read_line(&mut line)? == 0 {
            return Err(io::Error::other("the process that reads and writes it has ended"));
        }
        let answer: Result<T, String> = serde_json::from_str(&line)?;
        self.server = Some(server);
        answer.map_err(io::Error::other)
    }

    fn start(&self) -> io::Result<Server> {
        let mut command = Command::new(&self.interpreter);
        command
            .args(["-P", "-m", "tenure._storage", &self.address])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped());
        // A terminal's Ctrl-C must not reach it, since the head saves once more as it stops.
        let mut process = command.process_group(0).spawn()?;
        let (requests, answers) = process.stdin.take().zip(process.stdout.take()).expect("both are piped");
        Ok(Server { process, requests, answers: BufReader::new(answers) })
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
