//! The shell round the head's core. It decides nothing: it carries nodes' messages, dials the nodes that
//! the core asks about, and saves the roster.
//!
//! The core has a thread to itself, which waits only for the roster's disk. Connections, probes and
//! tunnels are tasks on other threads, so no node, however slow, holds up another.

mod roster;
mod shell;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};

pub use roster::decode_records;
use tenure_link::{BindError, Credentials, Listener};
use tokio::runtime::Builder;
use tokio::sync::oneshot;

use crate::roster::{RosterFile, RosterStore, Unsaved};
use crate::shell::Shell;

const NETWORK_THREADS: usize = 2;

#[derive(Debug)]
pub struct HeadOptions {
    pub host: IpAddr,
    /// 0 is any free port.
    pub port: u16,
    /// Where the roster is saved. Without one, a restarted head has only the nodes' word.
    pub dir: Option<PathBuf>,
    pub credentials: Credentials,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot use {} as the head's folder: {error}; name another with --dir", path.display())]
    Folder { path: PathBuf, error: io::Error },
    #[error(transparent)]
    Bind(#[from] BindError),
    #[error("cannot start the head: {0}; check the limits on files and threads (`ulimit -n`, `ulimit -u`)")]
    System(#[from] io::Error),
}

/// A running head. Dropping it stops the head and frees its port.
#[derive(Debug)]
pub struct HeadServer {
    address: SocketAddr,
    ended: Arc<OnceLock<()>>,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl HeadServer {
    pub fn start(options: HeadOptions) -> Result<Self, StartError> {
        let HeadOptions { host, port, dir, credentials } = options;
        let (store, saved): (Box<dyn RosterStore>, _) = match dir {
            Some(path) => match RosterFile::open(&path) {
                Ok((file, saved)) => (Box::new(file), saved),
                Err(error) => return Err(StartError::Folder { path, error }),
            },
            None => (Box::new(Unsaved), Vec::new()),
        };
        let mut builder = Builder::new_multi_thread();
        let runtime =
            builder.worker_threads(NETWORK_THREADS).thread_name("tenure-head-io").enable_all().build()?;
        let listener = {
            let _within = runtime.enter();
            Listener::bind(host, port)?
        };
        let address = listener.address();
        let (stop, stopped) = oneshot::channel();
        let ended = Arc::<OnceLock<()>>::default();
        let end = EndSignal(ended.clone());
        let thread = thread::Builder::new().name("tenure-head".into()).spawn(move || {
            let _end = end;
            runtime.block_on(Shell::new(saved, store, credentials).run(listener, stopped));
        })?;
        Ok(Self { address, ended, running: Some((stop, thread)) })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// A function that blocks until the head has ended. Before it is dropped, only a panic ends it.
    pub fn end_waiter(&self) -> impl FnOnce() + Send + use<> {
        let ended = self.ended.clone();
        move || *ended.wait()
    }
}

struct EndSignal(Arc<OnceLock<()>>);

impl Drop for EndSignal {
    fn drop(&mut self) {
        self.0.get_or_init(|| ());
    }
}

impl Drop for HeadServer {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}
