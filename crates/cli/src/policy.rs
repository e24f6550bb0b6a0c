//! `tenure policy`: checks a policy file as a head would, and shows what it means.

use std::io::{self, Write};
use std::path::Path;

use anyhow::Result;
use tenure_core::{AccountRules, UNIT};

pub(crate) fn check(path: &Path) -> Result<()> {
    let amount = |units: u64| units as f64 / UNIT as f64;
    for (name, AccountRules { priority, share, cap, users }) in tenure_head::read_policy(path)?.0 {
        let cap = cap.map_or_else(|| "no cap".into(), |cap| format!("at most {} CPUs", amount(cap)));
        let users = users.map_or_else(|| "everybody".into(), |users| format!("{users:?}"));
        writeln!(io::stdout(), "{name}: priority {priority}, share {}, {cap}, for {users}", amount(share))?;
    }
    Ok(())
}
