//! Well-formed but hostile values, as encoded bytes.
//!
//! Random ids would name nothing, and be ignored. So the mutator remembers the parts of the real values that it
//! is shown, by their type's name, and builds mostly from those. Numbers favour the edges of their range.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use fastrand::Rng;

use crate::{Schema, write_integer, write_varint};

/// How many of the latest values of each type are remembered.
const REMEMBERED: usize = 24;

#[derive(Clone)]
pub struct Mutator {
    pub rng: Rng,
    seen: BTreeMap<&'static str, VecDeque<Vec<u8>>>,
}

impl Mutator {
    pub fn new(seed: u64) -> Self {
        Self { rng: Rng::with_seed(seed), seen: BTreeMap::new() }
    }

    /// Remembers the named parts of an encoded value.
    pub fn observe(&mut self, schema: &Schema, bytes: &[u8]) {
        for (part, range) in parts(schema, bytes) {
            let Some(name) = type_name(part) else { continue };
            let (seen, value) = (self.seen.entry(name).or_default(), &bytes[range]);
            if seen.iter().all(|known| known != value) {
                seen.truncate(REMEMBERED - 1);
                seen.push_front(value.to_vec());
            }
        }
    }

    pub fn invent(&mut self, schema: &Schema) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.write_new(schema, &mut bytes);
        bytes
    }

    /// Changes one part of an encoded value.
    pub fn mutate(&mut self, schema: &Schema, bytes: &[u8]) -> Vec<u8> {
        let (part, range) = self.rng.choice(parts(schema, bytes)).expect("the whole is a part");
        let (mut out, mut old) = (bytes[..range.start].to_vec(), &bytes[range.clone()]);
        match part {
            Schema::Unsigned { bits: bits @ 16.. } if self.rng.bool() => {
                let nudged = read_varint(&mut old).wrapping_add_signed(self.rng.i128(-2..=2));
                write_integer(nudged, *bits, &mut out);
            }
            Schema::List(_) if self.rng.bool() => {
                let times = self.rng.choice([0, 2, 2, 2, 300]).expect("there are choices");
                write_varint(read_varint(&mut old) * times as u128, &mut out);
                out.extend(old.repeat(times));
            }
            _ => self.write(part, &mut out),
        }
        out.extend(&bytes[range.end..]);
        out
    }

    /// Writes a value that has been seen, or now and then a new one.
    fn write(&mut self, schema: &Schema, out: &mut Vec<u8>) {
        let reuse_percent = if matches!(schema, Schema::Enum { .. }) { 40 } else { 80 };
        match type_name(schema).and_then(|name| self.seen.get(name)) {
            Some(seen) if self.rng.u8(..100) < reuse_percent => {
                // The latest are the likeliest to be still in use.
                let oldest = self.rng.usize(..seen.len());
                out.extend(&seen[self.rng.usize(..=oldest)]);
            }
            _ => self.write_new(schema, out),
        }
    }

    fn write_new(&mut self, schema: &Schema, out: &mut Vec<u8>) {
        match schema {
            Schema::Untraced => unreachable!("the schema is complete"),
            Schema::Bool => out.push(self.rng.u8(..2)),
            Schema::Unsigned { bits } | Schema::Signed { bits } => {
                write_integer(self.number(*bits), *bits, out)
            }
            Schema::Float { bits } => out.extend((0..bits / 8).map(|_| self.rng.u8(..))),
            Schema::Text | Schema::Bytes => {
                let len = self.rng.choice([0, 1, 1, 1, 6, 200, 1024, 70_000]).expect("there are choices");
                write_varint(len as u128, out);
                out.resize(out.len() + len, b'a');
            }
            Schema::Option(inner) | Schema::List(inner) => {
                let len = self.rng.u8(..if matches!(schema, Schema::List(_)) { 4 } else { 2 });
                out.push(len);
                (0..len).for_each(|_| self.write(inner, out));
            }
            Schema::Record { fields, .. } => fields.iter().for_each(|(_, field)| self.write(field, out)),
            Schema::Enum { variants, .. } => {
                let index = self.rng.usize(..variants.len());
                write_varint(index as u128, out);
                self.write_new(&variants[index], out);
            }
        }
    }

    /// Any limit that is a power of two is hit exactly, and missed by one on each side.
    fn number(&mut self, bits: u32) -> u128 {
        match self.rng.u8(..8) {
            0..3 => self.rng.u128(..4),
            3 => self.rng.u128(..100_000),
            4 => u128::MAX - self.rng.u128(..2),
            5 => self.rng.u128(..) >> self.rng.u32(128 - bits..128),
            _ => (1 << self.rng.u32(..bits)) + self.rng.u128(..3) - 1,
        }
    }
}

fn type_name(schema: &Schema) -> Option<&'static str> {
    let (Schema::Record { name, .. } | Schema::Enum { name, .. }) = *schema else { return None };
    (!name.is_empty()).then_some(name)
}

/// Every part of an encoded value, the whole included, and where it lies.
fn parts<'s>(schema: &'s Schema, bytes: &[u8]) -> Vec<(&'s Schema, Range<usize>)> {
    let mut walk = Walk { len: bytes.len(), rest: bytes, parts: Vec::new() };
    walk.visit(schema);
    walk.parts
}

struct Walk<'s, 'b> {
    len: usize,
    rest: &'b [u8],
    parts: Vec<(&'s Schema, Range<usize>)>,
}

impl<'s> Walk<'s, '_> {
    fn visit(&mut self, schema: &'s Schema) {
        let start = self.len - self.rest.len();
        self.pass_over(schema);
        self.parts.push((schema, start..self.len - self.rest.len()));
    }

    fn pass_over(&mut self, schema: &'s Schema) {
        match schema {
            Schema::Untraced => unreachable!("the schema is complete"),
            Schema::Bool | Schema::Unsigned { bits: 8 } | Schema::Signed { bits: 8 } => self.skip(1),
            Schema::Unsigned { .. } | Schema::Signed { .. } => _ = read_varint(&mut self.rest),
            Schema::Float { bits } => self.skip(*bits as usize / 8),
            Schema::Text | Schema::Bytes => {
                let len = read_varint(&mut self.rest);
                self.skip(len as usize);
            }
            Schema::Option(inner) | Schema::List(inner) => {
                (0..read_varint(&mut self.rest)).for_each(|_| self.visit(inner));
            }
            Schema::Record { fields, .. } => fields.iter().for_each(|(_, field)| self.visit(field)),
            Schema::Enum { variants, .. } => {
                let index = read_varint(&mut self.rest);
                self.pass_over(&variants[index as usize]);
            }
        }
    }

    fn skip(&mut self, len: usize) {
        self.rest = &self.rest[len..];
    }
}

fn read_varint(bytes: &mut &[u8]) -> u128 {
    let number;
    (number, *bytes) = postcard::take_from_bytes(bytes).expect("the bytes follow the schema");
    number
}
