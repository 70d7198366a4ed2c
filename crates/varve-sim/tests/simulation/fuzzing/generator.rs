//! Random values of any decodable type, without a description of the type.
//!
//! A type's `Deserialize` asks for its parts. Each is a known value of the part's type, such as a
//! handle that exists in the cluster, or else is built from uniformly chosen variants and from small,
//! known and extreme numbers.

use std::any::type_name;
use std::collections::BTreeMap;
use std::marker::PhantomData;

use fastrand::Rng;
use postcard::Error;
use serde::de::{
    DeserializeOwned, DeserializeSeed, EnumAccess, IntoDeserializer, SeqAccess, VariantAccess,
    Visitor,
};
use serde::{Deserialize, Deserializer, Serialize};
use varve_proto::codec::{decode_value, encode_value};
use varve_proto::{DataServerId, MAX_FILE_BYTES, STRIPE_UNIT_BYTES};

const MAX_TOKEN_COUNT: usize = 48;
const LIMITS: [u64; 12] = [
    1 << 7,
    1 << 8,
    1 << 12,
    1 << 16,
    STRIPE_UNIT_BYTES,
    1 << 31,
    1 << 32,
    MAX_FILE_BYTES,
    MAX_FILE_BYTES,
    1 << 63,
    u64::MAX,
    u64::MAX,
];
const BYTE_STRINGS: [&[u8]; 16] = [
    b"",
    b"a",
    b"1",
    b"2",
    b"7",
    b"4294967295",
    b"18446744073709551615",
    b"user.name",
    varve_proto::PROJECT_XATTR,
    varve_proto::IMMUTABLE_XATTR,
    varve_proto::COPY_COUNT_XATTR,
    varve_proto::ACCESS_ACL_XATTR,
    varve_proto::DEFAULT_ACL_XATTR,
    // An access control list with a named user.
    b"\x02\0\0\0\x01\0\x07\0\xff\xff\xff\xff\x02\0\x07\0\xe8\x03\0\0\x04\0\x05\0\xff\xff\xff\xff\
      \x10\0\x07\0\xff\xff\xff\xff\x20\0\x05\0\xff\xff\xff\xff",
    &[0xff; 255],
    &[b'x'; 70_000],
];

#[derive(Clone)]
pub(super) struct Generator {
    pub(super) random: Rng,
    /// The encodings of the known values of each type.
    known_values: BTreeMap<&'static str, Vec<Vec<u8>>>,
}

impl Generator {
    pub(super) fn new(seed: u64) -> Self {
        let mut generator = Self { random: Rng::with_seed(seed), known_values: BTreeMap::new() };
        generator.add_known_value(0u64);
        [0, 1, 2, 300].into_iter().for_each(|id| generator.add_known_value(DataServerId(id)));
        generator
    }

    /// Returns a generator with the same known values and other random numbers.
    pub(super) fn fork_generator(&mut self) -> Self {
        Self { random: self.random.fork(), known_values: self.known_values.clone() }
    }

    pub(super) fn add_known_value<T: Serialize>(&mut self, value: T) {
        self.known_values.entry(type_name::<T>()).or_default().push(encode_value(&value));
    }

    pub(super) fn generate_value<'a, T: Deserialize<'a>>(&'a mut self) -> T {
        // Most valid requests have at most one unusual part.
        let unusual_percent = self.random.choice([3, 15, 50]).unwrap();
        let Self { random, known_values } = self;
        let mut source = Source { random, known_values, unusual_percent };
        loop {
            if let Ok(value) = source.generate_part(PhantomData) {
                return value;
            }
        }
    }

    /// Returns a number beside one of `LIMITS`, or with `base` one that is near that.
    fn draw_extreme_number(random: &mut Rng, base: Option<u64>) -> u64 {
        let limit = base.unwrap_or_else(|| random.choice(LIMITS).unwrap());
        limit.saturating_add_signed(random.choice([-4096, -2, -1, -1, 0, 0, 1, 4096]).unwrap())
    }

    fn append_token(&mut self, bytes: &mut Vec<u8>) {
        match self.random.u32(..100) {
            ..35 => bytes.push(self.random.u8(..2)),
            35..55 => bytes.push(self.random.u8(..48)),
            55..70 => {
                bytes.extend(encode_value(&Self::draw_extreme_number(&mut self.random, None)))
            }
            _ => {
                let values = self.random.choice(self.known_values.values()).unwrap();
                bytes.extend(self.random.choice(values).unwrap())
            }
        }
    }

    /// Returns numbers and encodings of known values, which need not decode.
    pub(super) fn generate_bytes(&mut self) -> Vec<u8> {
        let mut bytes = Vec::new();
        (0..MAX_TOKEN_COUNT).for_each(|_| self.append_token(&mut bytes));
        bytes
    }

    /// Returns `value` with a few bytes of its encoding replaced.
    pub(super) fn mutate_value<T: Serialize + DeserializeOwned>(&mut self, value: &T) -> T {
        let bytes = encode_value(value);
        loop {
            let start = self.random.usize(..bytes.len());
            let end = bytes.len().min(start + self.random.usize(1..=10));
            let mut mutated = bytes[..start].to_vec();
            self.append_token(&mut mutated);
            mutated.extend(&bytes[end..]);
            if let Ok(value) = decode_value(&mutated) {
                return value;
            }
        }
    }
}

struct Source<'de> {
    random: &'de mut Rng,
    known_values: &'de BTreeMap<&'static str, Vec<Vec<u8>>>,
    /// The probability that a part ignores the known values, or that a number is extreme.
    unusual_percent: u8,
}

impl<'de> Source<'de> {
    fn draw_is_unusual(&mut self) -> bool {
        self.random.u8(..100) < self.unusual_percent
    }

    fn choose_known_value(&mut self, name: &str) -> Option<&'de [u8]> {
        Some(self.random.choice(self.known_values.get(name)?)?)
    }

    fn generate_part<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        let name = type_name::<S::Value>();
        // A client keeps a link for each ID up to the highest, which would make a run slow.
        let is_restricted = name == type_name::<DataServerId>();
        let uses_known_value = is_restricted || (name != "u64" && !self.draw_is_unusual());
        match self.choose_known_value(name).filter(|_| uses_known_value) {
            Some(bytes) => seed.deserialize(&mut postcard::Deserializer::from_bytes(bytes)),
            None => seed.deserialize(self),
        }
    }

    /// A narrower integer takes the low bits, so that extreme numbers stay extreme.
    fn draw_number(&mut self, bit_count: u32) -> u64 {
        let known_number = decode_value(self.choose_known_value("u64").unwrap()).unwrap();
        let is_wide = bit_count == u64::BITS;
        match (self.draw_is_unusual(), self.random.u8(..10)) {
            (true, ..2) => Generator::draw_extreme_number(self.random, Some(known_number)),
            (true, 2) => self.random.u64(..),
            (true, _) | (false, 0) => Generator::draw_extreme_number(self.random, None),
            (false, ..7) if is_wide => known_number,
            (false, ..9) => self.random.u64(..3),
            (false, _) => self.random.u64(..16),
        }
    }

    fn draw_length(&mut self) -> usize {
        if self.draw_is_unusual() { self.random.usize(..6) } else { self.random.usize(..3) }
    }
}

macro_rules! generate_numbers {
    ($($method:ident $visit:ident $type:ty,)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.draw_number(<$type>::BITS) as $type)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Source<'de> {
    type Error = Error;

    generate_numbers! {
        deserialize_u8 visit_u8 u8,
        deserialize_u16 visit_u16 u16,
        deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64,
        deserialize_i8 visit_i8 i8,
        deserialize_i16 visit_i16 i16,
        deserialize_i32 visit_i32 i32,
        deserialize_i64 visit_i64 i64,
    }

    serde::forward_to_deserialize_any! { f32 char unit_struct map identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        panic!("the generator cannot build {}", type_name::<V::Value>())
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.random.bool())
    }

    fn deserialize_u128<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_u128(u128::from(self.draw_number(64)) << (64 * self.random.u8(..2)))
    }

    fn deserialize_i128<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_i128(i128::from(self.draw_number(64)) << (64 * self.random.u8(..2)))
    }

    /// Timestamps and ranks are encoded as the bits of a float.
    fn deserialize_f64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_f64(f64::from_bits(self.draw_number(64)))
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_borrowed_bytes(self.random.choice(BYTE_STRINGS).unwrap())
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.random.bool() { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        match self.choose_known_value(type_name::<V::Value>()).filter(|_| self.random.bool()) {
            Some(bytes) => {
                visitor.visit_newtype_struct(&mut postcard::Deserializer::from_bytes(bytes))
            }
            None => visitor.visit_newtype_struct(self),
        }
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let length = self.draw_length();
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Elements { source: self, remaining_count: length })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let index = self.random.u32(..variants.len() as u32);
        visitor.visit_enum(Variant { source: self, index })
    }
}

struct Elements<'a, 'de> {
    source: &'a mut Source<'de>,
    remaining_count: usize,
}

impl<'de> SeqAccess<'de> for Elements<'_, 'de> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(remaining_count) = self.remaining_count.checked_sub(1) else { return Ok(None) };
        self.remaining_count = remaining_count;
        self.source.generate_part(seed).map(Some)
    }
}

struct Variant<'a, 'de> {
    source: &'a mut Source<'de>,
    index: u32,
}

impl<'de> EnumAccess<'de> for Variant<'_, 'de> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(IntoDeserializer::<Error>::into_deserializer(self.index))?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_, 'de> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        self.source.generate_part(seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.source.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.source.deserialize_tuple(fields.len(), visitor)
    }
}
