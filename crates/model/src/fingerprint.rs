//! Tells a node's states apart by its `Debug` text, so that every field counts, whenever it was added.
//!
//! Lists keep their order. The items between braces are a struct's fields or a map's entries, and their
//! order is ignored. Nothing else is merged, but for the few items that [`is_inert`] names.

use std::fmt::Debug;

use xxhash_rust::xxh3::{xxh3_128, xxh3_128_with_seed};

pub fn fingerprint(state: &impl Debug) -> u128 {
    sequence(&mut format!("({state:?})").as_bytes())
}

/// Hashes the text up to the comma or bracket that ends it.
fn sequence(text: &mut &[u8]) -> u128 {
    let (mut hash, mut depth) = (0, 0);
    loop {
        let end = text.iter().position(|&byte| match byte {
            b'(' | b'[' => {
                depth += 1;
                false
            }
            b')' | b']' => {
                depth -= 1;
                false
            }
            b',' => depth == 0,
            _ => matches!(byte, b'{' | b'}'),
        });
        let (plain, rest) = text.split_at(end.unwrap_or(text.len()));
        hash = mix(hash, xxh3_128(plain.trim_ascii()));
        *text = rest;
        let Some(inside) = rest.strip_prefix(b"{") else { return hash };
        *text = inside;
        hash = mix(hash, unordered(text));
    }
}

/// Hashes the items up to the closing brace, and takes that too.
fn unordered(text: &mut &[u8]) -> u128 {
    let mut sum = 0_u128;
    loop {
        let start = *text;
        let hash = sequence(text);
        if !is_inert(start[..start.len() - text.len()].trim_ascii()) {
            sum = sum.wrapping_add(hash);
        }
        if *text.split_off_first().expect("braces are balanced") == b'}' {
            return sum;
        }
    }
}

/// What cannot change how a node behaves in the model. If one is renamed, there are only more states.
fn is_inert(item: &[u8]) -> bool {
    // Each brings the next tick forward, and here a tick may come at any time.
    let hastens_tick = item.starts_with(b"is_runnable:") || item.starts_with(b"has_had_events:");
    // Only a heartbeat carries it, and here the head reads none.
    let is_statistic = item.starts_with(b"messages_total:");
    // It starts the wait before a ping, and here the clock moves only in leaps that a node excuses.
    let is_young_watch = item.starts_with(b"NodeId(") && item.ends_with(b"stage: Waiting }");
    // Only an attempt that follows another reads it, and here none does.
    let is_recent_output = item.starts_with(b"recent:");
    // It only steers tasks, and here each one's place is given. A loan's `claims` must count.
    let is_demand = item.starts_with(b"claims: Claims {");
    // It matters only when four peers are late, and here a node has three at most.
    let is_last_heard = item.starts_with(b"last_heard:");
    // It matters only with hundreds of messages on dozens of links.
    let is_beat = item.starts_with(b"beats: Beats {");
    item.is_empty()
        || is_beat
        || is_last_heard
        || is_demand
        || is_recent_output
        || hastens_tick
        || is_statistic
        || is_young_watch
}

fn mix(hash: u128, item: u128) -> u128 {
    xxh3_128_with_seed([hash.to_le_bytes(), item.to_le_bytes()].as_flattened(), 1)
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

    use tenure_core::Blob;

    use super::*;

    #[test]
    fn the_order_of_a_hash_map_does_not_count() {
        let map =
            || (0..50).map(|key| (key, vec![(0..key).collect::<HashSet<_>>()])).collect::<HashMap<_, _>>();
        assert_eq!(fingerprint(&map()), fingerprint(&map()));
    }

    #[test]
    fn a_loans_claims_count_though_the_schedulers_do_not() {
        let loan = |claims| fingerprint(&format_args!("Loan {{ claims: {claims} }}"));
        assert_ne!(loan("[]"), loan("[Claim]"));
        assert_ne!(loan("0"), loan("1"));
        assert_eq!(loan("Claims { by_id: 0 }"), loan("Claims { by_id: 1 }"));
    }

    #[test]
    fn all_else_counts() {
        let map = |pairs: [(u8, [u8; 2]); 2]| fingerprint(&BTreeMap::from(pairs));
        let sets = |first: &[u8], second: &[u8]| fingerprint(&[first, second].map(BTreeSet::from_iter));
        let all = [
            map([(1, [1, 2]), (2, [3, 4])]),
            map([(1, [2, 1]), (2, [3, 4])]),
            map([(2, [1, 2]), (1, [3, 4])]),
            map([(1, [1, 4]), (2, [3, 2])]),
            sets(&[1], &[2]),
            sets(&[2], &[1]),
            sets(&[1, 2], &[]),
            fingerprint(&Blob::from([1])),
            fingerprint(&Blob::from([2])),
        ];
        assert_eq!(HashSet::from(all).len(), all.len());
    }
}
