//! Converts a directory of an earlier format. After an interruption, the next start continues.
//!
//! The conversion cannot be undone. Earlier CRC-32C checksums stay valid until the scrub replaces them.
//! They are too weak to prove that a removed copy of a changed unit has the right bytes for a bad
//! block. From format 1 or 2, the conversion rewrites the index, and reads every block that has no
//! checksum yet: all of format 1, and those of format 2 that no scrub has reached. It takes their bytes
//! as they are.

mod format_1;
mod format_2;

pub(crate) use format_1::convert_format_1;
pub(crate) use format_2::convert_format_2;
