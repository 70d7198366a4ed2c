//! Random values of any encodable type, without a description of the type.
//!
//! A value is decoded from random tokens: small numbers, which select
//! variants and lengths; extreme numbers; and encodings of things that exist in the cluster.

use fastrand::Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;
use varve_proto::codec::{decode_next, encode_value};

const MAX_TOKEN_COUNT: usize = 48;
const EXTREME_NUMBERS: [u64; 14] = [
    63,
    127,
    128,
    255,
    256,
    0xfffe,
    0xffff,
    1 << 31,
    u32::MAX as u64,
    1 << 50,
    i64::MAX as u64,
    1 << 63,
    u64::MAX - 1,
    u64::MAX,
];

pub(super) struct Generator {
    pub(super) random: Rng,
    known_values: Vec<Vec<u8>>,
}

impl Generator {
    pub(super) fn new(seed: u64) -> Self {
        Self { random: Rng::with_seed(seed), known_values: vec![vec![0]] }
    }

    pub(super) fn add_known_value(&mut self, value: impl Serialize) {
        self.known_values.push(encode_value(&value));
    }

    fn append_token(&mut self, bytes: &mut Vec<u8>) {
        match self.random.u32(..100) {
            ..35 => bytes.push(self.random.u8(..2)),
            35..55 => bytes.push(self.random.u8(..16)),
            55..70 => bytes.extend(encode_value(&self.random.choice(EXTREME_NUMBERS).unwrap())),
            _ => bytes.extend(self.random.choice(&self.known_values).unwrap()),
        }
    }

    /// Returns tokens after `prefix`. They need not decode.
    pub(super) fn generate_bytes(&mut self, prefix: &[u8]) -> Vec<u8> {
        let mut bytes = prefix.to_vec();
        (0..MAX_TOKEN_COUNT).for_each(|_| self.append_token(&mut bytes));
        bytes
    }

    /// Returns a value of the enum `T`. The variant is chosen first, or the simplest would dominate.
    pub(super) fn generate_variant<T: DeserializeOwned>(&mut self) -> T {
        loop {
            let prefix = [self.random.u8(..16)];
            let mut attempts =
                (0..200).map(|_| decode_next(&mut self.generate_bytes(&prefix).as_slice()));
            if let Some(value) = attempts.find_map(Result::ok) {
                return value;
            }
        }
    }

    /// Returns `value` with a few bytes of its encoding replaced by tokens.
    pub(super) fn mutate_value<T: Serialize + DeserializeOwned>(&mut self, value: &T) -> T {
        let bytes = encode_value(value);
        loop {
            let start = self.random.usize(..bytes.len());
            let end = bytes.len().min(start + self.random.usize(1..=10));
            let mut mutated = bytes[..start].to_vec();
            self.append_token(&mut mutated);
            mutated.extend(&bytes[end..]);
            if let Ok(value) = varve_proto::codec::decode_value(&mutated) {
                return value;
            }
        }
    }
}
