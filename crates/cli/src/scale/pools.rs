//! The file of pools. `docs/scaling.md` describes it. Every refusal names its line.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use bytesize::ByteSize;
use serde::Deserialize;
use tenure_core::{AMOUNT_LIMIT, GPU, Resources, to_units};
use toml::Spanned;

/// A node of a pool offers one of the resource that has this name, followed by the pool's.
pub(crate) const POOL_RESOURCE: &str = "pool:";
pub(super) const MEMORY: &str = "memory";
const MOST_MACHINES: u64 = 100_000;

#[derive(Debug, PartialEq)]
pub(super) struct Pool {
    pub name: String,
    /// What each of its nodes offers at least.
    pub offer: Resources,
    pub max: u64,
    pub start: String,
    pub count: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    pool: Vec<Spanned<Entry>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table that starts with [[pool]]")]
struct Entry {
    name: String,
    cpus: f64,
    #[serde(default)]
    gpus: u8,
    memory: Option<String>,
    #[serde(default)]
    resources: BTreeMap<String, f64>,
    max: u64,
    start: String,
    count: String,
}

pub(crate) fn check_name(name: &str) -> Result<String, String> {
    let is_plain = |it: char| it.is_ascii_alphanumeric() || "-_.".contains(it);
    let is_name = (1..=40).contains(&name.len()) && name.chars().all(is_plain);
    is_name
        .then(|| name.to_owned())
        .ok_or("a pool's name must be 1 to 40 ASCII letters, digits or any of -_.".into())
}

pub(super) fn read(path: &Path) -> Result<Vec<Pool>, String> {
    parse(&fs::read_to_string(path).map_err(|why| why.to_string())?)
}

fn parse(text: &str) -> Result<Vec<Pool>, String> {
    let at = |offset: usize, why: &str| {
        format!(
            "line {}: {}",
            1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count(),
            why.trim_end()
                .replace("expected f64", "expected a number")
                .replace("expected u64", "expected a whole number")
        )
    };
    let file: File =
        toml::from_str(text).map_err(|why| at(why.span().unwrap_or_default().start, why.message()))?;
    let mut pools = Vec::<Pool>::new();
    for entry in file.pool {
        let offset = entry.span().start;
        let pool = entry.into_inner().check().map_err(|why| at(offset, &why))?;
        if pools.iter().any(|it| it.name == pool.name) {
            return Err(at(offset, &format!("there are two pools called {}", pool.name)));
        }
        pools.push(pool);
    }
    if pools.is_empty() { Err("it has no [[pool]]".into()) } else { Ok(pools) }
}

impl Entry {
    fn check(self) -> Result<Pool, String> {
        let Self { name, cpus, gpus, memory, mut resources, max, start, count } = self;
        if let Some(own_key) = ["CPU", GPU, MEMORY].into_iter().find(|it| resources.contains_key(*it)) {
            return Err(format!("give {own_key} with `cpus`, `gpus` or `memory`, and not among `resources`"));
        }
        if let Some(memory) = memory {
            let ByteSize(bytes) = memory.parse().map_err(|_| "memory must be a size such as \"64GiB\"")?;
            resources.insert(MEMORY.into(), bytes as f64);
        }
        resources
            .extend([(GPU.into(), gpus.into()), (format!("{POOL_RESOURCE}{}", check_name(&name)?), 1.0)]);
        let units = |name: &str, amount: f64| {
            let is_in_range = (0.0..=AMOUNT_LIMIT as f64).contains(&amount);
            is_in_range
                .then(|| to_units(amount))
                .ok_or_else(|| format!("{name} must be between 0 and {AMOUNT_LIMIT}"))
        };
        let named = resources
            .iter()
            .filter(|it| *it.1 != 0.0)
            .map(|(name, &it)| Ok((name.clone(), units(name, it)?)));
        let offer = Resources { cpu: units("cpus", cpus)?, named: named.collect::<Result<_, String>>()? };
        if max > MOST_MACHINES {
            return Err(format!("max must be at most {MOST_MACHINES}"));
        }
        if start.trim().is_empty() || count.trim().is_empty() {
            return Err("`start` and `count` must each have a command".into());
        }
        // The shell would take a Windows line end for a part of a word.
        let [start, count] = [start, count].map(|it| it.replace("\r\n", "\n"));
        Ok(Pool { name, offer, max, start, count })
    }
}

#[cfg(test)]
mod tests {
    use tenure_core::UNIT;

    use super::*;

    const SAMPLE: &str = "[[pool]]\nname = 'a'\ncpus = 2\nmax = 3\nstart = 'go'\ncount = 'echo 0'\n";

    #[test]
    fn a_pool_offers_what_it_names_and_its_own_name() {
        let [pool] = &parse(&format!("{SAMPLE}gpus = 1\nmemory = '1KiB'")).unwrap()[..] else { panic!() };
        let named = [("GPU", 1), ("memory", 1024), ("pool:a", 1)].map(|(name, it)| (name.into(), it * UNIT));
        assert_eq!(pool.offer, Resources { cpu: 2 * UNIT, named: named.into() });
    }

    #[test]
    fn the_shipped_example_is_sound_and_reads_the_same_as_windows_saves_it() {
        let example = include_str!("../../../../deploy/pools.toml");
        assert_eq!(parse(example).unwrap().len(), 3);
        assert_eq!(parse(&example.replace('\n', "\r\n")), parse(example));
    }

    #[test]
    fn a_mistake_is_refused_with_its_line() {
        for (text, why) in [
            (format!("{SAMPLE}min = 1"), "line 7: unknown field `min`"),
            (format!("{SAMPLE}{SAMPLE}"), "line 7: there are two pools"),
            (format!("{SAMPLE}resources.GPU = 1"), "line 1: give GPU with"),
            (format!("{SAMPLE}memory = 'lots'"), "line 1: memory must be"),
            (SAMPLE.replace("= 2", "= nan"), "line 1: cpus must be"),
            (SAMPLE.replace("= 3", "= -1"), "line 4: "),
            (SAMPLE.replace("'a'", "'a b'"), "line 1: a pool's name"),
            (SAMPLE.replace("max = 3\n", ""), "line 1: missing field `max`"),
            (String::new(), "it has no [[pool]]"),
        ] {
            assert!(parse(&text).unwrap_err().starts_with(why), "{text}: {:?}", parse(&text));
        }
    }
}
