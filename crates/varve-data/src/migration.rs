//! Converts a directory of an earlier format. After an interruption, the next start continues.

mod format_1;
mod format_2;

pub(crate) use format_1::convert_format_1;
pub(crate) use format_2::convert_format_2;
