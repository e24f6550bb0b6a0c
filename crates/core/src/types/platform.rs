//! A kind of platform: what may make one node's arithmetic differ from another's in its last bits.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// Words of the form `name=value`: the processor's features, and the versions and settings of numeric libraries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Platform(pub String);

impl Platform {
    /// What differs in the other, for people to read.
    pub fn differences(&self, other: &Self) -> String {
        let names: BTreeSet<_> = self.traits().chain(other.traits()).map(|(name, _)| name).collect();
        let changes = names.into_iter().filter_map(|name| {
            let (was, is) = (self.value(name), other.value(name));
            (was != is).then(|| format!("{name} was {was} and is {is}"))
        });
        changes.collect::<Vec<_>>().join("; ")
    }

    fn traits(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.split(' ').filter_map(|word| word.split_once('='))
    }

    fn value(&self, name: &str) -> &str {
        self.traits().find(|(each, _)| *each == name).map_or("absent", |(_, value)| value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_differs_is_named() {
        let first = Platform("cpu=AVX512_ICL numpy=2.4.6 scipy=1.16".into());
        let second = Platform("cpu=AVX2 numpy=2.4.6 XLA_FLAGS=--a=b".into());
        assert_eq!(
            first.differences(&second),
            "XLA_FLAGS was absent and is --a=b; cpu was AVX512_ICL and is AVX2; scipy was 1.16 and is absent"
        );
    }
}
