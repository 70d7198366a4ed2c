//! Compares the bytes and sizes that calls returned with the updates that they may observe.
//!
//! No call's range starts or ends inside a segment, so a segment's offsets are checked together.

use std::ops::Range;

use super::updates::Update;
use super::{CoherenceReport, CoherenceViolation, FileCall, FileOperation, split_into_segments};

/// Bytes of a value that a violation's description shows.
const DESCRIBED_BYTE_COUNT: usize = 8;

#[derive(Clone, Copy)]
enum Register {
    Contents,
    IsBelowSize,
}

/// The value of one register over a segment.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Value<'a> {
    Bytes(&'a [u8]),
    Zeros,
    AnyByteOf(&'a [u8]),
    IsBelowSize(bool),
}

impl Value<'_> {
    fn allows_byte(self, index: usize, byte: u8) -> bool {
        match self {
            Self::Bytes(bytes) => bytes[index] == byte,
            Self::Zeros => byte == 0,
            Self::AnyByteOf(bytes) => bytes.contains(&byte),
            Self::IsBelowSize(_) => false,
        }
    }

    fn allows_value(self, observed: Self) -> bool {
        self == observed
            || matches!(observed, Self::Bytes(bytes)
                if bytes.iter().enumerate().all(|(index, &byte)| self.allows_byte(index, byte)))
    }

    fn describe_from(self, index: usize) -> String {
        match self {
            Self::Bytes(bytes) => {
                format!("{:02x?}", &bytes[index..bytes.len().min(index + DESCRIBED_BYTE_COUNT)])
            }
            Self::Zeros => "zeros".into(),
            Self::AnyByteOf(_) => "an append at an unknown offset".into(),
            Self::IsBelowSize(true) => "a size above the offset".into(),
            Self::IsBelowSize(false) => "a size of at most the offset".into(),
        }
    }
}

fn slice_segment<'a>(offset: u64, data: &'a [u8], segment: &Range<u64>) -> Option<Value<'a>> {
    let start = segment.start.checked_sub(offset)?;
    data.get(start as usize..(segment.end - offset) as usize).map(Value::Bytes)
}

fn ends_above_segment(offset: u64, data: &[u8], segment: &Range<u64>) -> bool {
    !data.is_empty() && segment.start < offset + data.len() as u64
}

impl Register {
    fn get_initial_value(self) -> Value<'static> {
        match self {
            Self::Contents => Value::Zeros,
            Self::IsBelowSize => Value::IsBelowSize(false),
        }
    }

    fn get_written_value<'a>(self, call: &'a FileCall, segment: &Range<u64>) -> Option<Value<'a>> {
        use FileOperation::{Append, Punch, Truncate, Write};
        match (&call.operation, self) {
            (Write { offset, data } | Append { offset: Some(offset), data }, Self::Contents) => {
                slice_segment(*offset, data, segment)
            }
            (Write { offset, data } | Append { offset: Some(offset), data }, Self::IsBelowSize) => {
                ends_above_segment(*offset, data, segment).then_some(Value::IsBelowSize(true))
            }
            (Append { offset: None, data }, Self::Contents) => Some(Value::AnyByteOf(data)),
            (Append { offset: None, .. }, Self::IsBelowSize) => Some(Value::IsBelowSize(true)),
            (Truncate { size }, Self::Contents) => (segment.start >= *size).then_some(Value::Zeros),
            (Punch { range }, Self::Contents) => {
                range.contains(&segment.start).then_some(Value::Zeros)
            }
            (Truncate { size }, Self::IsBelowSize) => {
                Some(Value::IsBelowSize(segment.start < *size))
            }
            _ => None,
        }
    }

    fn get_observed_value<'a>(self, call: &'a FileCall, segment: &Range<u64>) -> Option<Value<'a>> {
        use FileOperation::{Append, GetSize, Read};
        match (&call.operation, self) {
            (Read { offset, data, .. }, Self::Contents) => slice_segment(*offset, data, segment),
            (Read { offset, length, data }, Self::IsBelowSize) => {
                if ends_above_segment(*offset, data, segment) {
                    return Some(Value::IsBelowSize(true));
                }
                let is_short = (data.len() as u64) < *length;
                (is_short && segment.start >= *offset).then_some(Value::IsBelowSize(false))
            }
            (GetSize { size } | Append { offset: Some(size), .. }, Self::IsBelowSize) => {
                Some(Value::IsBelowSize(segment.start < *size))
            }
            _ => None,
        }
    }
}

/// An update of one register. The initial value has no `call_index`.
struct Version<'a> {
    call_index: Option<usize>,
    value: Value<'a>,
    /// `None` precedes all times.
    start_time: Option<u64>,
    end_time: Option<u64>,
    /// Each update that starts after this time replaces this one.
    order_time: Option<u64>,
    loss_time: Option<u64>,
    confirmation_time: Option<u64>,
    /// The end of a call that proved that a concurrent update replaced this one.
    replacement_time: u64,
}

impl Version<'_> {
    fn precedes_call(&self, call: &FileCall) -> bool {
        self.end_time < Some(call.start_time)
    }
}

/// The versions of one register that calls may still observe. Calls arrive by start time.
struct LiveVersions<'a>(Vec<Version<'a>>);

impl<'a> LiveVersions<'a> {
    fn new(value: Value<'a>) -> Self {
        Self(vec![Version {
            call_index: None,
            value,
            start_time: None,
            end_time: None,
            order_time: None,
            loss_time: None,
            confirmation_time: None,
            replacement_time: u64::MAX,
        }])
    }

    fn add_version(&mut self, update: &Update, value: Value<'a>) {
        let order_time = match value {
            Value::Bytes(_) | Value::AnyByteOf(_) => update.end_time.min(update.call.end_time),
            Value::Zeros | Value::IsBelowSize(_) => update.end_time,
        };
        self.0.push(Version {
            call_index: Some(update.call_index),
            value,
            start_time: Some(update.call.start_time),
            end_time: Some(update.end_time),
            order_time: Some(order_time),
            loss_time: update.loss_time,
            confirmation_time: update.confirmation_time,
            replacement_time: u64::MAX,
        });
    }

    /// Returns the latest start of a version that precedes `call` and is not lost by `time`.
    fn find_latest_start(&self, call: &FileCall, time: u64) -> Option<u64> {
        let versions = self.0.iter().filter(|version| {
            version.precedes_call(call) && version.loss_time.is_none_or(|loss| time < loss)
        });
        versions.filter_map(|version| version.start_time).max()
    }

    fn select_candidates(&mut self, call: &FileCall) -> Vec<&mut Version<'a>> {
        for version in &mut self.0 {
            if version.confirmation_time.is_some_and(|time| time < call.start_time) {
                version.loss_time = None;
            }
        }
        let permanent_start = self.find_latest_start(call, u64::MAX);
        self.0.retain(|version| {
            version.order_time >= permanent_start && version.replacement_time >= call.start_time
        });
        let visible_start = self.find_latest_start(call, call.end_time);
        let candidates = self.0.iter_mut().filter(|version| {
            version.order_time >= visible_start && version.start_time <= Some(call.end_time)
        });
        candidates.collect()
    }
}

/// Returns the first index in the segment at which no candidate explains `observed`.
fn find_mismatch(candidates: &[&mut Version], observed: Value) -> Option<usize> {
    if candidates.iter().any(|version| version.value.allows_value(observed)) {
        return None;
    }
    let Value::Bytes(bytes) = observed else { return Some(0) };
    (0..bytes.len()).find(|&index| {
        !candidates.iter().any(|version| version.value.allows_byte(index, bytes[index]))
    })
}

/// Once concurrent updates have all returned, the first observation fixes their order.
fn record_order(candidates: Vec<&mut Version>, call: &FileCall, observed: Value) {
    let (matching, mut others): (Vec<_>, Vec<_>) =
        candidates.into_iter().partition(|version| version.value.allows_value(observed));
    others.retain(|version| version.loss_time.is_none());
    let is_final =
        |version: &&mut Version| version.loss_time.is_none() && version.precedes_call(call);
    if !matching.is_empty() && matching.iter().all(is_final) && others.iter().all(is_final) {
        for version in others {
            version.replacement_time = version.replacement_time.min(call.end_time);
        }
    }
}

fn describe_candidates(candidates: &[&mut Version], index: usize) -> String {
    let descriptions = candidates.iter().map(|version| {
        let value = version.value.describe_from(index);
        match version.call_index {
            Some(call_index) => format!("{value} from call {call_index}"),
            None => format!("{value} from the empty file"),
        }
    });
    descriptions.collect::<Vec<_>>().join(" or ")
}

fn check_register(
    register: Register,
    segment: &Range<u64>,
    observers: &[(usize, &FileCall)],
    updates: &[Update],
    report: &mut CoherenceReport,
) -> Result<(), CoherenceViolation> {
    let mut versions = LiveVersions::new(register.get_initial_value());
    let mut updates = updates.iter().peekable();
    for &(call_index, call) in observers {
        let Some(observed) = register.get_observed_value(call, segment) else { continue };
        while let Some(update) = updates.next_if(|next| next.call.start_time <= call.end_time) {
            if let Some(value) = register.get_written_value(update.call, segment) {
                versions.add_version(update, value);
            }
        }
        let mut candidates = versions.select_candidates(call);
        // An append observes the size before its own update.
        candidates.retain(|version| version.call_index != Some(call_index));
        if let Some(index) = find_mismatch(&candidates, observed) {
            let cause = format!(
                "at offset {}, observed {}, expected {}",
                segment.start + index as u64,
                observed.describe_from(index),
                describe_candidates(&candidates, index)
            );
            return Err(CoherenceViolation::new(call_index, call, cause));
        }
        report.observation_count += 1;
        if candidates.len() == 1 {
            report.exact_observation_count += 1;
        } else {
            record_order(candidates, call, observed);
        }
    }
    Ok(())
}

fn get_boundaries(call: &FileCall) -> [u64; 2] {
    match &call.operation {
        FileOperation::Write { offset, data }
        | FileOperation::Append { offset: Some(offset), data }
        | FileOperation::Read { offset, data, .. } => [*offset, offset + data.len() as u64],
        FileOperation::Truncate { size } | FileOperation::GetSize { size } => [0, *size],
        FileOperation::Punch { range } => [range.start, range.end],
        _ => [0, 0],
    }
}

/// `updates` is ordered by start time.
pub(super) fn check_observations(
    calls: &[FileCall],
    updates: &[Update],
) -> Result<CoherenceReport, CoherenceViolation> {
    let mut observers: Vec<_> =
        calls.iter().enumerate().filter(|(_, call)| call.is_successful).collect();
    observers.sort_by_key(|(_, call)| call.start_time);
    let mut report = CoherenceReport::default();
    for segment in split_into_segments(calls.iter().flat_map(get_boundaries)) {
        for register in [Register::Contents, Register::IsBelowSize] {
            check_register(register, &segment, &observers, updates, &mut report)?;
        }
    }
    Ok(report)
}
