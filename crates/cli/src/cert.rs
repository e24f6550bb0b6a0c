//! `tenure cert`: a small certificate authority, for a site that has none.

use std::fs::{self, OpenOptions, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use clap::Subcommand;
use tenure_insight::format_date;
use tenure_link::{Identity, Principal, Role};

const PRIVATE: u32 = 0o600;
const MOST_DAYS: f64 = 36_500.0;

#[derive(Debug, Subcommand)]
pub(crate) enum Cert {
    /// Make an authority, and print its certificate, which is what TENURE_AUTHORITY must have
    Authority {
        /// The cluster's name
        cluster: String,
        /// A new file for the authority's key and certificate. Keep it off the cluster
        file: PathBuf,
    },
    /// Make the key and certificate of a person, node or head, which is what TENURE_IDENTITY must have
    Issue {
        /// user/NAME, node/NAME or head/NAME
        #[arg(value_parser = holder)]
        holder: Principal,
        /// The file to write. An earlier identity of the same holder is overwritten in place
        file: PathBuf,
        /// The file that `tenure cert authority` made
        #[arg(long, value_name = "FILE")]
        issuer: PathBuf,
        /// How long it is valid
        #[arg(long, default_value = "90", value_parser = days)]
        days: Duration,
    },
    /// Show whose a certificate is, its serial number, and when it expires
    Show { file: PathBuf },
}

pub(crate) fn run(command: Cert) -> Result<()> {
    match command {
        Cert::Authority { cluster, file } => {
            let issued = tenure_link::new_authority(&cluster, days_to_duration(MOST_DAYS));
            let issued = issued.map_err(|why| anyhow!("cannot make an authority: {why}"))?;
            write_private(&file, &issued.private, OpenOptions::new().create_new(true))?;
            Ok(write!(io::stdout(), "{}", issued.public)?)
        }
        Cert::Issue { holder, file, issuer, days } => {
            let issued = read(&issuer, |text| tenure_link::issue(text, &holder, days))?;
            // A slip must not destroy the issuer, or somebody else's key.
            let is_renewal = || read(&file, Identity::of_file).is_ok_and(|it| it.principal == holder);
            let is_empty = fs::metadata(&file).ok().is_none_or(|it| it.len() == 0);
            ensure!(
                is_empty || is_renewal(),
                "{} exists, and is not an identity of {holder}",
                file.display()
            );
            write_private(&file, &issued.private, OpenOptions::new().create(true).truncate(true))?;
            show(&Identity::of_file(&issued.public).map_err(anyhow::Error::msg)?)
        }
        Cert::Show { file } => show(&read(&file, Identity::of_file)?),
    }
}

fn show(Identity { cluster, principal, serial, expires, .. }: &Identity) -> Result<()> {
    let expires = format_date(*expires as f64);
    Ok(writeln!(io::stdout(), "{principal} of the cluster {cluster}, serial/{serial}, until {expires}")?)
}

fn read<T>(file: &Path, parse: impl FnOnce(&str) -> Result<T, String>) -> Result<T> {
    let text = fs::read_to_string(file).map_err(|why| why.to_string());
    text.and_then(|text| parse(&text)).map_err(|why| anyhow!("cannot use {}: {why}", file.display()))
}

fn write_private(path: &Path, text: &str, options: &mut OpenOptions) -> Result<()> {
    let written = options.write(true).mode(PRIVATE).open(path).and_then(|mut file| {
        if file.metadata()?.is_file() {
            file.set_permissions(Permissions::from_mode(PRIVATE))?;
        }
        file.write_all(text.as_bytes())
    });
    written.map_err(|why| anyhow!("cannot write {}: {why}", path.display()))
}

fn holder(text: &str) -> Result<Principal, String> {
    let principal: Principal = text.parse()?;
    let can_hold = matches!(principal.role, Role::User | Role::Node | Role::Head);
    can_hold.then_some(principal).ok_or_else(|| "give user/NAME, node/NAME or head/NAME".into())
}

fn days(text: &str) -> Result<Duration, String> {
    let days = text.parse().ok().filter(|&days: &f64| days > 0.0 && days <= MOST_DAYS);
    days.map(days_to_duration).ok_or_else(|| format!("give a number above 0, and at most {MOST_DAYS}"))
}

fn days_to_duration(days: f64) -> Duration {
    Duration::from_secs_f64(days * 86_400.0)
}
