//! The structure of every type that a metadata server stores, as its decoder asks for it.
//!
//! `disk-schema.txt` has one line for each struct and each enum variant. A stored value stays readable
//! while all lines stay, so `VARVE_SAVE_FIXTURE=1` only adds lines. Edit one by hand only to rename
//! a type or a field, or if no released format has it.

use std::collections::BTreeSet;

use serde::de::value::{Error, U32Deserializer};
use serde::de::{DeserializeSeed, EnumAccess, SeqAccess, VariantAccess, Visitor};
use serde::{Deserialize, Deserializer};
use varve_core::{LogRecord, ShardState};
use varve_host::LogEntry;
use varve_namespace::{Inode, Stripe};
use varve_proto::{Capabilities, ChangeReply, FileLock};
use varve_replica::ClusterMap;

/// A deserializer that returns minimal values, and describes what was asked of it.
#[derive(Default)]
struct Tracer {
    lines: BTreeSet<String>,
    /// The description of the innermost unfinished struct or variant.
    line: String,
    /// The variant index for each enum that this run meets. Later enums get variant 0.
    choices: Vec<u32>,
    choice_count: usize,
    remaining_runs: Vec<Vec<u32>>,
    /// The names and Rust types of the enums whose variants all have a run.
    known_enums: BTreeSet<(&'static str, &'static str)>,
}

impl Tracer {
    fn trace_type<T: Deserialize<'static>>(&mut self) {
        self.remaining_runs.push(Vec::new());
        while let Some(choices) = self.remaining_runs.pop() {
            (self.choices, self.choice_count) = (choices, 0);
            // A type may refuse the minimal values. It has described its parts by then.
            _ = T::deserialize(&mut *self);
        }
    }

    fn trace_line<T>(
        &mut self,
        name: &str,
        title: String,
        trace: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let outer_line = std::mem::replace(&mut self.line, title);
        let result = trace(self);
        self.lines.insert(std::mem::replace(&mut self.line, format!("{outer_line} {name}")));
        result
    }

    fn trace_elements<V: Visitor<'static>>(
        &mut self,
        [start, end]: [&str; 2],
        count: usize,
        names: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.line += start;
        let result = visitor.visit_seq(Elements { tracer: self, names, indexes: 0..count });
        self.line += end;
        result
    }
}

macro_rules! trace_primitives {
    ($($method:ident $visit:ident $value:expr,)*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            self.line += &stringify!($method).replace("deserialize_", " ");
            visitor.$visit($value)
        }
    )*};
}

impl Deserializer<'static> for &mut Tracer {
    type Error = Error;

    trace_primitives! {
        deserialize_bool visit_bool false,
        deserialize_u8 visit_u8 0,
        deserialize_u16 visit_u16 0,
        deserialize_u32 visit_u32 0,
        deserialize_u64 visit_u64 0,
        deserialize_u128 visit_u128 0,
        deserialize_i16 visit_i16 0,
        deserialize_i64 visit_i64 0,
        deserialize_i128 visit_i128 0,
        deserialize_f64 visit_f64 0.0,
        deserialize_string visit_borrowed_str "a",
        deserialize_bytes visit_borrowed_bytes b"a",
        deserialize_byte_buf visit_borrowed_bytes b"a",
    }

    serde::forward_to_deserialize_any! {
        <W: Visitor<'static>> i8 i32 f32 char str unit unit_struct identifier ignored_any
    }

    fn deserialize_any<V: Visitor<'static>>(self, _: V) -> Result<V::Value, Error> {
        panic!("the tracer lacks the type that follows {:?}", self.line)
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.line += " optional";
        visitor.visit_some(self)
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.trace_elements([" [", " ]"], 1, &[], visitor)
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.line += " map";
        visitor.visit_map(Elements { tracer: self, names: &[], indexes: 0..2 })
    }

    fn deserialize_tuple<V: Visitor<'static>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.trace_elements([" (", " )"], count, &[], visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.trace_line(name, name.into(), |tracer| visitor.visit_newtype_struct(tracer))
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.trace_line(name, name.into(), |tracer| tracer.deserialize_tuple(count, visitor))
    }

    fn deserialize_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.trace_line(name, name.into(), |tracer| tracer.struct_variant(fields, visitor))
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        if self.choice_count == self.choices.len() {
            if self.known_enums.insert((name, std::any::type_name::<V::Value>())) {
                let create_run = |index| [&self.choices[..], &[index]].concat();
                self.remaining_runs.extend((1..variants.len() as u32).map(create_run));
            }
            self.choices.push(0);
        }
        let index = self.choices[self.choice_count];
        self.choice_count += 1;
        let title = format!("{name} {index:02} {}", variants[index as usize]);
        self.trace_line(name, title, |tracer| visitor.visit_enum(tracer))
    }
}

impl EnumAccess<'static> for &mut Tracer {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.choices[self.choice_count - 1]))?, self))
    }
}

impl VariantAccess<'static> for &mut Tracer {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'static>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn struct_variant<V: Visitor<'static>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.trace_elements([" {", " }"], fields.len(), fields, visitor)
    }
}

struct Elements<'a> {
    tracer: &'a mut Tracer,
    names: &'a [&'a str],
    indexes: std::ops::Range<usize>,
}

impl SeqAccess<'static> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(index) = self.indexes.next() else { return Ok(None) };
        self.tracer.line.extend(self.names.get(index).map(|name| format!(" {name}:")));
        seed.deserialize(&mut *self.tracer).map(Some)
    }
}

impl serde::de::MapAccess<'static> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<S::Value, Error> {
        Ok(self.next_element_seed(seed)?.expect("a value follows its key"))
    }
}

#[test]
fn stored_types_only_gain_enum_variants_at_the_end() {
    let mut tracer = Tracer::default();
    tracer.trace_type::<Inode>();
    tracer.trace_type::<Stripe>();
    tracer.trace_type::<FileLock>();
    tracer.trace_type::<ChangeReply>();
    tracer.trace_type::<Capabilities>();
    tracer.trace_type::<ShardState>();
    tracer.trace_type::<LogRecord>();
    tracer.trace_type::<LogEntry>();
    tracer.trace_type::<ClusterMap>();

    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/disk-schema.txt");
    let text = std::fs::read_to_string(path).unwrap();
    let saved_lines = BTreeSet::from_iter(text.lines().map(String::from));
    let changed_lines = Vec::from_iter(saved_lines.difference(&tracer.lines));
    assert!(changed_lines.is_empty(), "existing disks need these types: {changed_lines:#?}");
    if std::env::var_os("VARVE_SAVE_FIXTURE").is_some() {
        let text = String::from_iter(tracer.lines.iter().map(|line| format!("{line}\n")));
        return std::fs::write(path, text).unwrap();
    }
    let new_lines = Vec::from_iter(tracer.lines.difference(&saved_lines));
    assert!(new_lines.is_empty(), "set VARVE_SAVE_FIXTURE=1 to save these types: {new_lines:#?}");
}
