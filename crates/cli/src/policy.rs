//! `tenure policy`: checks a policy file as a head would, and shows what it means.

use std::io::{self, Write};
use std::path::Path;

use anyhow::Result;
use tenure_core::{Access, AccountRules, UNIT};

pub(crate) fn check(path: &Path) -> Result<()> {
    let amount = |units: u64| units as f64 / UNIT as f64;
    let Access { admins, revoked, accounts } = tenure_head::read_policy(path)?;
    for (key, names) in [("admins", admins), ("revoked", revoked)].into_iter().filter(|it| !it.1.is_empty()) {
        writeln!(io::stdout(), "{key}: {}", Vec::from_iter(names).join(", "))?;
    }
    for (name, AccountRules { priority, share, cap, users }) in accounts.0 {
        let cap = cap.map_or_else(|| "no cap".into(), |cap| format!("at most {} CPUs", amount(cap)));
        let users = users.map_or_else(|| "everybody".into(), |users| format!("{users:?}"));
        writeln!(io::stdout(), "{name}: priority {priority}, share {}, {cap}, for {users}", amount(share))?;
    }
    Ok(())
}
