//! The `tenure` command. It is a library, so that one wheel can hold it and the Python package.
//!
//! Results go to stdout, and logs and hints to stderr. `TENURE_LOG` sets what is logged.

mod arguments;
mod cert;
mod drain;
mod kill;
mod local;
mod look;
mod overnight;
mod policy;
mod release;
mod scale;
mod serve;

use std::backtrace::Backtrace;
use std::ffi::OsString;
use std::io::{self, IsTerminal, Write};
use std::panic;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use clap::Parser;
use tenure_core::Platform;
use tenure_link::{Credentials, Versions};
use tenure_node::QueuedStderr;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

use crate::arguments::{Arguments, Command};
pub use crate::local::decode_processes;

/// Runs the command, and returns its exit code. `interpreter` is the Python that this process runs in.
pub fn run(argv: Vec<OsString>, interpreter: PathBuf, versions: Versions, platform: Platform) -> i32 {
    let arguments = match Arguments::try_parse_from(argv) {
        Ok(arguments) => arguments,
        Err(error) => {
            let _ = error.print();
            return error.exit_code();
        }
    };
    let log = match start_logging() {
        Ok(log) => log,
        Err(error) => {
            eprintln!("error: cannot start a thread: {error}");
            return 1;
        }
    };
    let code = match dispatch(arguments, interpreter, versions, platform) {
        Ok(()) => 0,
        // Whoever reads the output, such as `head`, has had enough.
        Err(error) if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) => 0,
        Err(error) => {
            let _ = (&*log).write_all(format!("error: {error}\n").as_bytes());
            1
        }
    };
    log.drain();
    code
}

fn dispatch(
    arguments: Arguments,
    interpreter: PathBuf,
    versions: Versions,
    platform: Platform,
) -> Result<()> {
    if arguments.new_session {
        rustix::process::setsid()?;
    }
    let credentials = || Credentials::load(versions);
    match arguments.command {
        Command::Head(options) => serve::head(options, credentials()?, interpreter),
        Command::Policy { file } => policy::check(&file),
        Command::Cert(command) => cert::run(command),
        Command::Node(options) => serve::node(options, credentials()?, interpreter, platform),
        Command::Look(look) => look::run(look, credentials()?, &interpreter),
        Command::Overnight(command) => overnight::run(command, || Ok(credentials()?), &interpreter),
        Command::Adopt(options) => {
            overnight::hand_over(&interpreter, "tenure._adopt.command", &serde_json::json!(options))
        }
        Command::Drain(options) => drain::run(&options.nodes, &options.target.cluster(credentials()?)?),
        Command::Scale(options) => scale::run(options, credentials()?),
        Command::Kill(options) => kill::run(options, credentials()?),
        Command::Release(options) => release::run(options, credentials()?),
        Command::Up(options) => local::up(&options, &credentials()?, &interpreter),
        Command::Down => local::down(),
    }
}

/// Neither a log line nor a panic waits for stderr, or a head or node would stop when nobody reads it.
fn start_logging() -> io::Result<Arc<QueuedStderr>> {
    let log = Arc::new(QueuedStderr::start()?);
    let for_panics = Arc::clone(&log);
    panic::set_hook(Box::new(move |panic| {
        let _ = (&*for_panics).write_all(format!("{panic}\n{}\n", Backtrace::capture()).as_bytes());
        for_panics.drain();
    }));
    let filter =
        EnvFilter::builder().with_env_var("TENURE_LOG").with_default_directive(LevelFilter::INFO.into());
    // It fails only if the process has a logger already, and then that one is used.
    let _ = tracing_subscriber::fmt()
        .with_env_filter(filter.from_env_lossy())
        .with_writer(Arc::clone(&log))
        .with_ansi(io::stderr().is_terminal())
        .with_target(false)
        .log_internal_errors(false)
        .try_init();
    Ok(log)
}
