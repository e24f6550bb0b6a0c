//! The addresses of etcd's members. A lookup can outlast a transaction's patience, so none waits for one but the first.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustc_hash::FxHashMap;
use ureq::Error;
use ureq::config::Config;
use ureq::http::Uri;
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{NextTimeout, time};

const FRESH_FOR: Duration = Duration::from_secs(1);

/// Gives the last addresses that each name had, and looks it up again in the background.
#[derive(Clone, Debug, Default)]
pub(super) struct Names(Arc<(Mutex<FxHashMap<Uri, Name>>, Condvar)>);

#[derive(Debug, Default)]
struct Name {
    addresses: Option<ResolvedSocketAddrs>,
    found_at: Option<Instant>,
    is_being_looked_up: bool,
}

impl Names {
    fn look_up(&self, uri: &Uri, config: &Config, timeout: NextTimeout) {
        let patient = NextTimeout { after: time::Duration::NotHappening, ..timeout };
        let found = DefaultResolver::default().resolve(uri, config, patient);
        let (names, changed) = &*self.0;
        let mut names = names.lock();
        let name = names.entry(uri.clone()).or_default();
        name.is_being_looked_up = false;
        if let Ok(addresses) = found {
            (name.addresses, name.found_at) = (Some(addresses), Some(Instant::now()));
        }
        changed.notify_all();
    }
}

impl Resolver for Names {
    fn resolve(
        &self,
        uri: &Uri,
        config: &Config,
        timeout: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, Error> {
        let (names, changed) = &*self.0;
        let mut names = names.lock();
        let name = names.entry(uri.clone()).or_default();
        if !name.is_being_looked_up && name.found_at.is_none_or(|at| at.elapsed() > FRESH_FOR) {
            let (this, uri, config) = (self.clone(), uri.clone(), config.clone());
            let thread = thread::Builder::new().spawn(move || this.look_up(&uri, &config, timeout));
            name.is_being_looked_up = thread.is_ok();
        }
        let is_awaited = |it: &Name| it.addresses.is_none() && it.is_being_looked_up;
        if changed.wait_while_for(&mut names, |names| is_awaited(&names[uri]), *timeout.after).timed_out() {
            return Err(Error::Timeout(timeout.reason));
        }
        names[uri].addresses.clone().ok_or(Error::HostNotFound)
    }
}
