//! Text for the trace: one line for each message or log record.

use std::fmt::Debug;

use serde::Deserialize;
use varve_core::{LogRecord, PeerMessage};
use varve_host::{HostMessage, LogEntry, LogPrefix};
use varve_proto::codec::{decode_next, decode_value};
use varve_proto::{
    ChangeBody, ChannelHeader, ClientMessage, DataReply, DataRequest, LogPosition, SectionKind,
    ShardId, ShardMessage,
};

use crate::data_server::DataFrame;
use crate::scheduler::Machine;

/// Decodes a frame or a log batch that production code has encoded.
pub fn decode_all<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        (!bytes.is_empty()).then(|| decode_next(&mut bytes).expect("the encoding is valid"))
    })
}

/// Returns the encoded records in a batch of a physical log, each after the prefix that it extends.
pub(crate) fn decode_log_batch(batch: &[u8]) -> impl Iterator<Item = (LogPrefix, &[u8])> {
    // Only a batch of disk version 1 needs the first two arguments.
    let entries = LogEntry::decode_batch(ShardId::default(), LogPosition::default(), batch);
    entries.expect("the encoding is valid").into_iter().filter_map(|entry| match entry {
        LogEntry::Records { shard, epoch, position, records } => {
            Some((LogPrefix { shard, epoch, position }, records))
        }
        _ => None,
    })
}

/// Returns the `Debug` text of `value` without the names that add nothing to it.
fn describe_value(value: impl Debug) -> String {
    const OMITTED: [&str; 12] = [
        "TransactionRecord ",
        "TransactionId ",
        "DirectoryHandle ",
        "FileHandle ",
        "RequestRecord ",
        "RequestId ",
        "Credentials ",
        "Header ",
        "ShardId",
        "InodeId",
        "SessionId",
        ", expected_errno: None",
    ];
    OMITTED.iter().fold(format!("{value:?}"), |text, omitted| text.replace(omitted, ""))
}

pub(crate) fn describe_records(records: &[u8]) -> Vec<String> {
    decode_all::<LogRecord>(records).map(describe_value).collect()
}

fn describe_data_frame<Message: Debug + serde::de::DeserializeOwned>(frame: &[u8]) -> String {
    let (tag, message, payload): DataFrame<Message> =
        decode_value(frame).expect("the encoding is valid");
    format!("tag {tag}: {} with {} bytes", describe_value(message), payload.len())
}

pub(crate) fn describe_frame(source: Machine, destination: Machine, frame: &[u8]) -> Vec<String> {
    if let Machine::DataServer(_) = destination {
        return vec![describe_data_frame::<DataRequest>(frame)];
    } else if let Machine::DataServer(_) = source {
        return vec![describe_data_frame::<DataReply>(frame)];
    } else if let (Machine::Server(_), Machine::Server(_)) = (source, destination) {
        let describe_message = |message| match message {
            HostMessage::ShardFrame { frame, .. } => describe_messages(source, destination, frame),
            HostMessage::EarlyFrame { stamp, frame, .. } => {
                [vec![describe_value(stamp)], describe_messages(source, destination, frame)]
                    .concat()
            }
            message => vec![describe_value(message)],
        };
        return decode_all(frame).flat_map(describe_message).collect();
    }
    match ChannelHeader::split_frame(frame).expect("the encoding is valid") {
        (ChannelHeader { kind: SectionKind::Data, .. }, body) => {
            describe_messages(source, destination, body)
        }
        (header, _) => vec![describe_value(header)],
    }
}

/// Leaves out heartbeats, and the contents of a record, which its coordinator's log write shows.
fn describe_messages(source: Machine, destination: Machine, frame: &[u8]) -> Vec<String> {
    match (source, destination) {
        (Machine::Server(_), Machine::Server(_)) => decode_all(frame)
            .filter_map(|message| match message {
                PeerMessage::Handshake(_) => None,
                PeerMessage::Prepare(record) => Some(format!("Prepare {}", record.header.id)),
                PeerMessage::Engine(message) => Some(describe_value(message)),
                message => Some(describe_value(message)),
            })
            .collect(),
        (Machine::Client(_), _) => decode_all(frame)
            .map(|message| match message {
                ClientMessage::Change { tag, id, body, lease, .. } => {
                    format!(
                        "Change {}",
                        describe_value((tag, id, decode_value::<ChangeBody>(body), lease))
                    )
                }
                message => describe_value(message),
            })
            .collect(),
        _ => decode_all::<ShardMessage>(frame).map(describe_value).collect(),
    }
}
