//! Encoding. A frame or a log batch is a concatenation of encoded values.

use serde::{Deserialize, Serialize};

/// Bytes that are not a valid encoding of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("malformed {type_name}: {cause}")]
pub struct DecodeError {
    type_name: &'static str,
    cause: postcard::Error,
}

struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Appends the encoding of `value` to `output`.
#[inline]
pub fn append_encoded<T: Serialize + ?Sized>(value: &T, output: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(output)).expect("every type is encodable");
}

/// Returns the encoding of `value`.
pub fn encode_value<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut output = Vec::with_capacity(128);
    append_encoded(value, &mut output);
    output
}

/// Decodes the first value of `input` and advances `input` past it.
#[inline]
pub fn decode_next<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Result<T, DecodeError> {
    let (value, remainder) = postcard::take_from_bytes(input).map_err(create_error::<T>)?;
    *input = remainder;
    Ok(value)
}

/// Decodes a value that fills `input` exactly.
#[inline]
pub fn decode_value<'a, T: Deserialize<'a>>(mut input: &'a [u8]) -> Result<T, DecodeError> {
    let value = decode_next(&mut input)?;
    if !input.is_empty() {
        return Err(create_error::<T>(postcard::Error::DeserializeBadEncoding));
    }
    Ok(value)
}

#[cold]
fn create_error<T>(cause: postcard::Error) -> DecodeError {
    DecodeError { type_name: std::any::type_name::<T>(), cause }
}

/// For `#[serde(with)]`: the encoding of `postcard::fixint::le`, in one copy instead of eight.
pub(crate) mod fixed_i64 {
    use serde::{Deserialize, Deserializer, Serializer};

    #[inline]
    pub(crate) fn serialize<S: Serializer>(value: &i64, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return postcard::fixint::le::serialize(value, serializer);
        }
        // Postcard writes a float's bits unchanged, in little-endian order.
        serializer.serialize_f64(f64::from_bits(value.cast_unsigned()))
    }

    #[inline]
    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<i64, D::Error> {
        if deserializer.is_human_readable() {
            return postcard::fixint::le::deserialize(deserializer);
        }
        Ok(f64::deserialize(deserializer)?.to_bits().cast_signed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Timestamp;

    #[test]
    fn timestamp_is_little_endian_also_with_the_bits_of_a_nan() {
        for value in [0, -1, i64::MIN, i64::MAX, 0x7ff0_0000_0000_0001, 0x0102_0304_0506_0708] {
            assert_eq!(encode_value(&Timestamp(value)), value.to_le_bytes());
            assert_eq!(decode_value(&value.to_le_bytes()), Ok(Timestamp(value)));
        }
    }
}
