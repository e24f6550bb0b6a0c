//! From the policy's TOML to its accounts, admins and revocations. Every refusal names its line.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::Deserialize;
use tenure_core::{Access, AccountRules, Accounts, Priority, UNIT, to_units};
use tenure_link::{Principal, Role};
use toml::Spanned;

const SHARES: RangeInclusive<f64> = 0.001..=1e6;
const CAPS: RangeInclusive<f64> = 0.0..=1e6;
const QUOTED_CHARS: usize = 60;
const NAME_CHARS: RangeInclusive<usize> = 1..=100;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Policy {
    admins: Option<Vec<Spanned<String>>>,
    revoked: Option<Vec<Spanned<String>>>,
    #[serde(default)]
    accounts: BTreeMap<Spanned<String>, Account>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table such as [accounts.research]")]
struct Account {
    #[serde(default)]
    priority: Priority,
    share: Option<Spanned<f64>>,
    max_cpus: Option<Spanned<f64>>,
    users: Option<Vec<String>>,
}

pub(super) fn parse(text: &str) -> Result<Access, String> {
    let refusal = |offset: usize, why: &str| {
        let line = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        let why = why.trim_end().replace("expected i32", "expected a whole number");
        let is_misplaced =
            ["unknown field `admins`", "unknown field `revoked`"].iter().any(|it| why.starts_with(it));
        let why = if is_misplaced { "this key must come before the first account".into() } else { why };
        // Quoting shows an invisible character, such as a no-break space.
        let quoted: String =
            text.lines().nth(line - 1).unwrap_or_default().chars().take(QUOTED_CHARS).collect();
        format!("line {line}: {}, in {quoted:?}", why.replace("expected f64", "expected a number"))
    };
    let units = |key: &str, amount: Option<Spanned<f64>>, range: RangeInclusive<f64>| match amount {
        Some(it) if !range.contains(it.get_ref()) => Err(refusal(
            it.span().start,
            &format!("{key} must be between {} and {}", range.start(), range.end()),
        )),
        amount => Ok(amount.map(|it| to_units(it.into_inner()))),
    };
    let policy: Policy = toml::from_str(text)
        .map_err(|error| refusal(error.span().unwrap_or_default().start, error.message()))?;
    if policy.accounts.is_empty() && policy.admins.is_none() && policy.revoked.is_none() {
        return Err("it has no account, such as [accounts.default]".into());
    }
    let accounts = policy.accounts.into_iter().map(|(name, Account { priority, share, max_cpus, users })| {
        let (at, name) = (name.span().start, name.into_inner());
        if !NAME_CHARS.contains(&name.chars().count()) || name.contains(char::is_control) {
            return Err(refusal(at, "an account's name must have 1 to 100 printable characters"));
        }
        let (share, cap) =
            (units("share", share, SHARES)?.unwrap_or(UNIT), units("max_cpus", max_cpus, CAPS)?);
        Ok((name.into(), AccountRules { priority, share, cap, users }))
    });
    let list = |entries: Option<Vec<Spanned<String>>>, read: fn(&str) -> Result<String, String>| {
        let read = |it: Spanned<String>| read(it.get_ref()).map_err(|why| refusal(it.span().start, &why));
        entries.into_iter().flatten().map(read).collect::<Result<_, _>>()
    };
    Ok(Access {
        admins: list(policy.admins, |name| Principal::check_name(name).map(|()| name.to_owned()))?,
        revoked: list(policy.revoked, revocation)?,
        accounts: Accounts(accounts.collect::<Result<_, _>>()?),
    })
}

/// A name alone is a user's. A serial number may be written as `openssl` prints it.
fn revocation(text: &str) -> Result<String, String> {
    if let Some(serial) = text.strip_prefix("serial/") {
        let digits = serial.replace(':', "").trim_start_matches('0').to_ascii_lowercase();
        let is_hex = !digits.is_empty() && digits.chars().all(|it| it.is_ascii_hexdigit());
        return is_hex
            .then(|| format!("serial/{digits}"))
            .ok_or_else(|| format!("{serial:?} is not a number in hex"));
    }
    let principal: Principal =
        if text.contains('/') { text.parse() } else { format!("user/{text}").parse() }?;
    match principal.role {
        Role::User | Role::Node => Ok(principal.to_string()),
        _ => Err("only users and nodes can be revoked; to shut a head out, replace the authority".into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAMPLE: &str = "[accounts.production]\npriority = 10\nshare = 4\nusers = [\"riskbatch\"]\n\
                          [accounts.research]\nmax_cpus = 2.5\n";

    #[test]
    fn a_policy_reads_the_same_as_windows_saves_it() {
        let users = Some(vec!["riskbatch".into()]);
        let production = AccountRules { priority: 10, share: 4 * UNIT, cap: None, users };
        let research = AccountRules { cap: Some(UNIT * 5 / 2), ..AccountRules::DEFAULT };
        let expected = Accounts([("production".into(), production), ("research".into(), research)].into());
        let expected = Access { accounts: expected, ..Access::default() };
        assert_eq!(parse(SAMPLE).as_ref(), Ok(&expected));
        assert_eq!(parse(&format!("\u{feff}{}", SAMPLE.replace('\n', "\r\n"))), Ok(expected));
    }

    #[test]
    fn a_mistake_is_refused_with_its_line() {
        for (mistake, why) in [
            ("max_cpu = 5", "unknown field `max_cpu`"),
            ("priority = 1.5", "expected a whole number"),
            ("share = \"4\"", "expected a number"),
            ("share\u{a0}= 2", "\\u{a0}"),
            ("share = 0", "share must be between"),
            ("share = nan", "share must be between"),
            ("users = \"ann\"", "expected a sequence"),
            ("revoked = []", "must come before the first account"),
            ("[accounts.production]", "duplicate key"),
            ("[account.risk]", "unknown field `account`"),
            ("[accounts.\"\"]", "an account's name"),
        ] {
            let refusal = parse(&format!("{SAMPLE}{mistake}\n")).unwrap_err();
            assert!(refusal.starts_with("line 7: ") && refusal.contains(why), "{mistake}: {refusal}");
        }
    }

    #[test]
    fn a_revocation_names_a_user_a_node_or_a_serial_number() {
        let revoked =
            parse(r#"revoked = ["ada", "user/bob", "node/n7", "serial/00:0A:bc"]"#).unwrap().revoked;
        assert_eq!(Vec::from_iter(revoked), ["node/n7", "serial/abc", "user/ada", "user/bob"]);
        for mistake in ["head/h1", "ada ", "", "users/ada", "serial/xyz"] {
            assert!(
                parse(&format!("revoked = [{mistake:?}]")).unwrap_err().starts_with("line 1: "),
                "{mistake}"
            );
        }
    }

    #[test]
    fn an_empty_file_does_not_lift_every_cap() {
        assert!(parse("# to be written\n").unwrap_err().contains("no account"));
    }
}
