//! A deserializer that reads nothing, and records what it is asked for.
//!
//! Each pass makes one value. At an enum it takes a variant with something still untraced, so repeated
//! passes reach every variant, however deeply it is nested.

use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeSeed, Visitor};
use serde::{Deserialize, Deserializer};

use crate::Schema;

/// A recursive type would let a peer overflow the stack of whoever decodes it.
const MOST_DEPTH: usize = 64;

impl Schema {
    /// Panics if the type is recursive, or refuses the number 1 or the text "a".
    pub fn of<T: Deserialize<'static>>() -> Self {
        let mut schema = Self::Untraced;
        while !schema.is_traced() {
            if let Err(error) = T::deserialize(Tracer { schema: &mut schema, depth: 0 }) {
                panic!("cannot trace {}: {error}", std::any::type_name::<T>());
            }
        }
        schema
    }

    fn is_traced(&self) -> bool {
        match self {
            Self::Untraced => false,
            Self::Option(inner) | Self::List(inner) => inner.is_traced(),
            Self::Record { fields, .. } => fields.iter().all(|(_, field)| field.is_traced()),
            Self::Enum { variants, .. } => variants.iter().all(Self::is_traced),
            _ => true,
        }
    }
}

struct Tracer<'a> {
    schema: &'a mut Schema,
    depth: usize,
}

impl<'a> Tracer<'a> {
    /// Records the outline on the first visit, and returns tracers for the parts.
    fn enter(self, outline: Schema) -> Parts<'a> {
        assert!(self.depth < MOST_DEPTH, "a type that crosses the network must not be recursive");
        if *self.schema == Schema::Untraced {
            *self.schema = outline;
        }
        let parts: Vec<_> = match self.schema {
            Schema::Option(inner) | Schema::List(inner) => vec![&mut **inner],
            Schema::Record { fields, .. } => fields.iter_mut().map(|(_, field)| field).collect(),
            Schema::Enum { variants, .. } => variants.iter_mut().collect(),
            _ => Vec::new(),
        };
        let tracer = |schema| Tracer { schema, depth: self.depth + 1 };
        Parts(parts.into_iter().map(tracer).collect::<Vec<_>>().into_iter())
    }

    fn record(self, name: &'static str, fields: &[&'static str]) -> Parts<'a> {
        self.enter(Schema::Record { name, fields: fields.iter().map(|&it| (it, Schema::Untraced)).collect() })
    }
}

macro_rules! leaves {
    ($($method:ident: $schema:expr, $visit:ident($value:expr);)*) => {
        $(fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            *self.schema = $schema;
            visitor.$visit($value)
        })*
    };
}

impl Deserializer<'static> for Tracer<'_> {
    type Error = Error;

    leaves! {
        deserialize_bool: Schema::Bool, visit_bool(true);
        deserialize_u8: Schema::Unsigned { bits: 8 }, visit_u8(1);
        deserialize_u16: Schema::Unsigned { bits: 16 }, visit_u16(1);
        deserialize_u32: Schema::Unsigned { bits: 32 }, visit_u32(1);
        deserialize_u64: Schema::Unsigned { bits: 64 }, visit_u64(1);
        deserialize_u128: Schema::Unsigned { bits: 128 }, visit_u128(1);
        deserialize_i8: Schema::Signed { bits: 8 }, visit_i8(1);
        deserialize_i16: Schema::Signed { bits: 16 }, visit_i16(1);
        deserialize_i32: Schema::Signed { bits: 32 }, visit_i32(1);
        deserialize_i64: Schema::Signed { bits: 64 }, visit_i64(1);
        deserialize_i128: Schema::Signed { bits: 128 }, visit_i128(1);
        deserialize_f32: Schema::Float { bits: 32 }, visit_f32(1.0);
        deserialize_f64: Schema::Float { bits: 64 }, visit_f64(1.0);
        deserialize_char: Schema::Text, visit_char('a');
        deserialize_str: Schema::Text, visit_borrowed_str("a");
        deserialize_string: Schema::Text, visit_borrowed_str("a");
        deserialize_bytes: Schema::Bytes, visit_borrowed_bytes(b"a");
        deserialize_byte_buf: Schema::Bytes, visit_borrowed_bytes(b"a");
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self.enter(Schema::Option(Box::new(Schema::Untraced))).next())
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.enter(Schema::List(Box::new(Schema::Untraced))))
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.enter(Schema::List(Box::new(Schema::Untraced))).next().record("", &["", ""]))
    }

    fn deserialize_unit<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_unit_struct("", visitor)
    }

    fn deserialize_unit_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.record(name, &[]);
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self.record(name, &[""]).next())
    }

    fn deserialize_tuple<V: Visitor<'static>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple_struct("", len, visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.record(name, &vec![""; len]))
    }

    fn deserialize_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.record(name, fields))
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        name: &'static str,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let variants = self.enter(Schema::Enum { name, variants: vec![Schema::Untraced; names.len()] });
        let variants = (0..).zip(names).zip(variants.0);
        let ((index, name), tracer) =
            variants.min_by_key(|(_, tracer)| tracer.schema.is_traced()).expect("an enum has a variant");
        visitor.visit_enum(Variant { index, name, tracer })
    }

    fn deserialize_any<V: Visitor<'static>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom("it needs a self-describing format"))
    }

    fn deserialize_identifier<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_any(visitor)
    }

    fn deserialize_ignored_any<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_any(visitor)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// The fields of a record, the one item of a list, or the key and value of a map's one entry.
struct Parts<'a>(std::vec::IntoIter<Tracer<'a>>);

impl<'a> Parts<'a> {
    fn next(&mut self) -> Tracer<'a> {
        self.0.next().expect("the outline has this part")
    }
}

impl de::SeqAccess<'static> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.0.next().map(|part| seed.deserialize(part)).transpose()
    }
}

impl de::MapAccess<'static> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.next())
    }
}

struct Variant<'a> {
    index: u32,
    name: &'static str,
    tracer: Tracer<'a>,
}

impl de::EnumAccess<'static> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.index))?, self))
    }
}

impl de::VariantAccess<'static> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.tracer.record(self.name, &[]);
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.tracer.record(self.name, &[""]).next())
    }

    fn tuple_variant<V: Visitor<'static>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.tracer.deserialize_tuple_struct(self.name, len, visitor)
    }

    fn struct_variant<V: Visitor<'static>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.tracer.deserialize_struct(self.name, fields, visitor)
    }
}
