//! The wire format of a type, discovered from its `Deserialize` implementation. Only tests use this crate.
//!
//! Nothing here names a message, so a new variant or field is pinned and fuzzed as soon as it exists.
//!
//! | Module | Subject |
//! |---|---|
//! | `trace` | discovering a type's [`Schema`] |
//! | `describe` | its definitions as text, and a sample of each variant, for the protocol's pins |
//! | `mutate` | well-formed but hostile values, for fuzzing |

mod describe;
mod mutate;
mod trace;

pub use mutate::Mutator;

/// How postcard encodes a type.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Schema {
    /// Not visited yet. None is left once [`Schema::of`] returns.
    Untraced,
    Bool,
    Unsigned {
        bits: u32,
    },
    Signed {
        bits: u32,
    },
    Float {
        bits: u32,
    },
    Text,
    Bytes,
    Option(Box<Schema>),
    /// A map is a list of pairs.
    List(Box<Schema>),
    /// A struct, a tuple or an enum's variant. A name that it lacks is empty.
    Record {
        name: &'static str,
        fields: Vec<(&'static str, Schema)>,
    },
    Enum {
        name: &'static str,
        variants: Vec<Schema>,
    },
}

fn write_varint(number: u128, out: &mut Vec<u8>) {
    postcard::to_io(&number, out).expect("a Vec takes any number");
}

/// Postcard writes one byte as it is, and anything wider as a varint.
fn write_integer(number: u128, bits: u32, out: &mut Vec<u8>) {
    let number = number & (u128::MAX >> (128 - bits));
    if bits == 8 { out.push(number as u8) } else { write_varint(number, out) }
}
