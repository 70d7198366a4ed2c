//! Frames that carry file bytes: a tag, a message, then a payload that is not copied on the way.

use std::io;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::sync::mpsc;
use varve_proto::codec::{append_encoded, decode_next};
use varve_proto::limits::MAX_FRAME_BYTES;

use crate::{FRAME_HEADER_BYTES, FrameError};

/// Parts that are smaller than this share TLS records and system calls.
const COALESCING_BYTES: usize = 64 << 10;

/// A large received frame ends on a multiple of this address. A payload of whole blocks is then
/// aligned for direct I/O.
pub const PAYLOAD_ALIGNMENT: usize = 4096;

/// An encoded frame to send. `guard` is dropped once the frame is written.
#[derive(Debug)]
pub struct BulkFrame<Guard = ()> {
    header: Vec<u8>,
    payload: Vec<Bytes>,
    _guard: Guard,
}

impl<Guard> BulkFrame<Guard> {
    /// # Panics
    /// If the frame exceeds `MAX_FRAME_BYTES`.
    pub fn new(tag: u64, message: &impl Serialize, payload: Vec<Bytes>, guard: Guard) -> Self {
        let mut header = Vec::with_capacity(64);
        header.extend_from_slice(&[0; FRAME_HEADER_BYTES]);
        append_encoded(&(tag, message), &mut header);
        let byte_count =
            header.len() - FRAME_HEADER_BYTES + payload.iter().map(Bytes::len).sum::<usize>();
        assert!(byte_count <= MAX_FRAME_BYTES, "{}", FrameError { byte_count });
        header[..FRAME_HEADER_BYTES].copy_from_slice(&(byte_count as u32).to_le_bytes());
        Self { header, payload, _guard: guard }
    }
}

/// Writes `frames` until their senders are gone, and flushes whenever none is waiting.
pub async fn write_bulk_frames<Guard>(
    writer: impl AsyncWrite + Unpin,
    mut frames: mpsc::UnboundedReceiver<BulkFrame<Guard>>,
) -> io::Result<()> {
    let mut writer = BufWriter::with_capacity(COALESCING_BYTES, writer);
    while let Some(frame) = frames.recv().await {
        writer.write_all(&frame.header).await?;
        for part in &frame.payload {
            writer.write_all(part).await?;
        }
        if frames.is_empty() {
            writer.flush().await?;
        }
    }
    Ok(())
}

/// Returns the next frame's tag, message and payload. Not cancel-safe.
pub async fn read_bulk_frame<Message: DeserializeOwned>(
    reader: &mut (impl AsyncRead + Unpin),
) -> io::Result<(u64, Message, Bytes)> {
    let byte_count = reader.read_u32_le().await? as usize;
    if byte_count > MAX_FRAME_BYTES {
        return Err(FrameError { byte_count }.into());
    }
    let slack_bytes = if byte_count >= COALESCING_BYTES { PAYLOAD_ALIGNMENT } else { 0 };
    let mut frame = Vec::<u8>::with_capacity(byte_count + slack_bytes);
    let padding_bytes = (frame.as_ptr().addr() + byte_count).wrapping_neg() % slack_bytes.max(1);
    frame.resize(padding_bytes, 0);
    let mut reader = reader.take(byte_count as u64);
    while reader.limit() > 0 {
        if reader.read_buf(&mut frame).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    let frame = Bytes::from(frame);
    let mut remainder = &frame[padding_bytes..];
    let (tag, message) = decode_next(&mut remainder)
        .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
    Ok((tag, message, frame.slice_ref(remainder)))
}
