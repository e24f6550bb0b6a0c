//! Resources as users count them, and in the core's whole units.

use std::collections::BTreeMap;

use tenure_core::{Resources, to_units};
use tenure_insight::Amount;

/// By name, with CPUs as `"CPU"`. An amount of zero is left out.
pub type Amounts = BTreeMap<String, f64>;

pub fn from_amounts(cpus: f64, memory_bytes: f64, others: Vec<(String, f64)>) -> Resources {
    let named = others.into_iter().chain([("memory".to_owned(), memory_bytes)]);
    let named = named.filter(|(_, amount)| *amount > 0.0).map(|(name, amount)| (name, to_units(amount)));
    Resources { cpu: to_units(cpus), named: named.collect() }
}

pub fn to_amounts(resources: &Resources) -> Amounts {
    amounts(resources.cpu, resources.named.iter().map(|(name, units)| (name.as_str(), *units)))
}

pub fn amounts<'a>(cpu_units: u64, named_units: impl Iterator<Item = (&'a str, u64)>) -> Amounts {
    let all = named_units.chain([("CPU", cpu_units)]).filter(|(_, units)| *units > 0);
    all.map(|(name, units)| (name.to_owned(), Amount(units).into())).collect()
}
