//! Whether etcd answers, for `--metrics`. The election cannot tell, since a standby calls etcd only when it contends.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use super::EtcdOptions;
use super::client::Client;
use super::client::Operation::Get;
use crate::StartError;

const PROBE_EVERY: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(2);

/// Keeps the flag up to date for as long as anybody has it. A read needs a quorum, so one member's answer is enough.
pub(crate) fn probe(options: &EtcdOptions) -> Result<Arc<AtomicBool>, StartError> {
    let mut client = Client::new(options)?;
    let read = [Get(format!("{}/leader", options.prefix.trim_end_matches('/')))];
    // A head starts only if etcd answers.
    let is_up = Arc::new(AtomicBool::new(true));
    let flag = Arc::downgrade(&is_up);
    thread::Builder::new().name("tenure-etcd-up".into()).spawn(move || {
        while let Some(is_up) = flag.upgrade() {
            let answers = (0..client.members()).any(|_| client.transact(&[], &read, PATIENCE).is_ok());
            is_up.store(answers, Ordering::Relaxed);
            thread::sleep(PROBE_EVERY);
        }
    })?;
    Ok(is_up)
}
