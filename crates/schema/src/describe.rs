//! A schema as text, and sample values that between them take every variant in it.

use std::collections::BTreeSet;

use crate::{Schema, write_integer, write_varint};

impl Schema {
    /// Returns the type's name. Adds a line for each struct and each enum's variant that it contains.
    pub fn define(&self, lines: &mut BTreeSet<String>) -> String {
        match self {
            Self::Untraced => unreachable!("the schema is complete"),
            Self::Bool => "bool".into(),
            Self::Unsigned { bits } => format!("u{bits}"),
            Self::Signed { bits } => format!("i{bits}"),
            Self::Float { bits } => format!("f{bits}"),
            Self::Text => "text".into(),
            Self::Bytes => "bytes".into(),
            Self::Option(inner) => format!("Option<{}>", inner.define(lines)),
            Self::List(item) => format!("[{}]", item.define(lines)),
            Self::Record { name: "", .. } => self.outline(lines),
            Self::Record { name, .. } => {
                let line = self.outline(lines);
                lines.insert(line);
                (*name).into()
            }
            Self::Enum { name, variants } => {
                for (index, variant) in variants.iter().enumerate() {
                    let line = format!("{name} {index:02} {}", variant.outline(lines));
                    lines.insert(line);
                }
                (*name).into()
            }
        }
    }

    fn outline(&self, lines: &mut BTreeSet<String>) -> String {
        let Self::Record { name, fields } = self else { unreachable!("only a record has an outline") };
        let fields = fields.iter().map(|(label, field)| match *label {
            "" => field.define(lines),
            _ => format!("{label}: {}", field.define(lines)),
        });
        format!("{name}({})", fields.collect::<Vec<_>>().join(", "))
    }

    /// Encoded values. Every variant of every enum, in every place where it can occur, is in one of them.
    pub fn samples(&self) -> Vec<Vec<u8>> {
        (0..self.sample_count())
            .map(|nth| {
                let mut bytes = Vec::new();
                self.write_sample(nth, &mut bytes);
                bytes
            })
            .collect()
    }

    fn sample_count(&self) -> usize {
        match self {
            Self::Option(inner) | Self::List(inner) => inner.sample_count(),
            Self::Record { fields, .. } => fields.iter().map(|(_, it)| it.sample_count()).max().unwrap_or(1),
            Self::Enum { variants, .. } => variants.iter().map(Self::sample_count).sum(),
            _ => 1,
        }
    }

    fn write_sample(&self, nth: usize, out: &mut Vec<u8>) {
        match self {
            Self::Untraced => unreachable!("the schema is complete"),
            Self::Bool => out.push(1),
            // Each field gets another number, and one that is too large for a varint of one byte.
            Self::Unsigned { bits } | Self::Signed { bits } => {
                write_integer(128 + out.len() as u128 % 128, *bits, out);
            }
            Self::Float { bits } => out.extend((0..bits / 8).map(|byte| byte as u8)),
            Self::Text | Self::Bytes => out.extend(b"\x01a"),
            Self::Option(inner) | Self::List(inner) => {
                out.push(1);
                inner.write_sample(nth, out);
            }
            Self::Record { fields, .. } => fields.iter().for_each(|(_, field)| field.write_sample(nth, out)),
            Self::Enum { variants, .. } => {
                let choices = (0..).zip(variants).flat_map(|(index, variant)| {
                    (0..variant.sample_count()).map(move |nth| (index, variant, nth))
                });
                let (index, variant, nth) = choices.cycle().nth(nth).expect("an enum has a variant");
                write_varint(index, out);
                variant.write_sample(nth, out);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde::{Deserialize, Serialize};

    use super::*;

    #[derive(Debug, Serialize, Deserialize)]
    enum Outer {
        Empty,
        Nested { first: u8, rest: Vec<Option<Inner>> },
    }

    #[derive(Debug, Serialize, Deserialize)]
    enum Inner {
        Id(Id),
        Table(BTreeMap<String, i32>, bool),
    }

    #[derive(Debug, Serialize, Deserialize)]
    struct Id(u64);

    #[test]
    fn nested_variants_are_found_with_their_order_names_and_types() {
        let mut lines = BTreeSet::new();
        assert_eq!(Schema::of::<Outer>().define(&mut lines), "Outer");
        let expected = [
            "Id(u64)",
            "Inner 00 Id(Id)",
            "Inner 01 Table([(text, i32)], bool)",
            "Outer 00 Empty()",
            "Outer 01 Nested(first: u8, rest: [Option<Inner>])",
        ];
        assert_eq!(Vec::from_iter(lines), expected);
    }

    #[test]
    fn the_samples_take_every_variant() {
        let decode = |bytes: &Vec<u8>| format!("{:?}", postcard::from_bytes::<Outer>(bytes).unwrap());
        let expected = [
            "Empty",
            "Nested { first: 129, rest: [Some(Id(Id(133)))] }",
            r#"Nested { first: 129, rest: [Some(Table({"a": 68}, true))] }"#,
        ];
        assert_eq!(Vec::from_iter(Schema::of::<Outer>().samples().iter().map(decode)), expected);
    }
}
