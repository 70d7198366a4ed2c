//! Parsers for the values of command-line options.

use std::ops::RangeInclusive;
use std::time::Duration;

use clap::builder::RangedU64ValueParser;

pub(crate) fn create_count_parser() -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(1..=1_000_000)
}

fn parse_in_range(text: &str, range: RangeInclusive<f64>) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| range.contains(number));
    number.ok_or_else(|| format!("expected a number from {} to {}", range.start(), range.end()))
}

pub(crate) fn parse_seconds(text: &str) -> Result<Duration, String> {
    parse_in_range(text, 0.0..=4e9).map(Duration::from_secs_f64)
}

/// Accepts at least one interval of the timeline, and at most a week.
pub(crate) fn parse_duration(text: &str) -> Result<Duration, String> {
    parse_in_range(text, 0.1..=604_800.0).map(Duration::from_secs_f64)
}

pub(crate) fn parse_rate(text: &str) -> Result<f64, String> {
    parse_in_range(text, 0.1..=1e9)
}

pub(crate) fn parse_ratio(text: &str) -> Result<f64, String> {
    parse_in_range(text, 0.0..=1000.0)
}

/// Also accepts an exponent, as in `2e7`.
pub(crate) fn parse_count(text: &str) -> Result<u64, String> {
    let number = parse_in_range(text, 0.0..=1e13)?;
    if number.fract() == 0.0 { Ok(number as u64) } else { Err("expected an integer".to_owned()) }
}
