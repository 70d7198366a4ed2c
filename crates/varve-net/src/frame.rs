//! Framing: a 4-byte little-endian payload length, then the payload.

use varve_proto::limits::MAX_FRAME_BYTES;

pub const FRAME_HEADER_BYTES: usize = 4;
/// Small, because one process may hold tens of thousands of idle connections.
const MIN_READ_BYTES: usize = 2 << 10;
const MAX_READ_BYTES: usize = 256 << 10;
const MAX_RETAINED_BYTES: usize = 4 << 20;

/// A frame header that announces more than `MAX_FRAME_BYTES`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("frame of {byte_count} bytes exceeds the limit of {MAX_FRAME_BYTES} bytes")]
pub struct FrameError {
    pub byte_count: usize,
}

impl From<FrameError> for std::io::Error {
    fn from(error: FrameError) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, error)
    }
}

/// Appends to `output` one frame with the payload that `append_payload` appends. If that is empty,
/// appends nothing and returns false.
///
/// # Panics
/// If the payload exceeds `MAX_FRAME_BYTES`.
#[inline]
pub fn append_frame_with(output: &mut Vec<u8>, append_payload: impl FnOnce(&mut Vec<u8>)) -> bool {
    let start = output.len();
    output.extend_from_slice(&[0; FRAME_HEADER_BYTES]);
    append_payload(output);
    let byte_count = output.len() - start - FRAME_HEADER_BYTES;
    assert!(byte_count <= MAX_FRAME_BYTES, "{}", FrameError { byte_count });
    if byte_count == 0 {
        output.truncate(start);
        return false;
    }
    output[start..][..FRAME_HEADER_BYTES].copy_from_slice(&(byte_count as u32).to_le_bytes());
    true
}

/// Appends to `output` one frame with `payload`, unless that is empty.
pub fn append_frame(output: &mut Vec<u8>, payload: &[u8]) {
    append_frame_with(output, |output| output.extend_from_slice(payload));
}

/// Splits a byte stream into frames. Memory grows with the bytes received, not with the length
/// that a header announces.
///
/// ```
/// let mut stream = Vec::new();
/// varve_net::append_frame(&mut stream, b"payload");
/// let mut decoder = varve_net::FrameDecoder::default();
/// decoder.push_bytes(&stream[..5]);
/// assert_eq!(decoder.pop_frame(), Ok(None));
/// decoder.push_bytes(&stream[5..]);
/// assert_eq!(decoder.pop_frame(), Ok(Some(&b"payload"[..])));
/// ```
#[derive(Debug, Default)]
pub struct FrameDecoder {
    /// `buffer[start..end]` is received and not yet returned.
    buffer: Vec<u8>,
    start: usize,
    end: usize,
    /// Doubles whenever a read fills the buffer.
    read_bytes: usize,
}

impl FrameDecoder {
    /// Returns non-empty space to read into. Report the result with [`Self::commit_read`].
    #[inline]
    pub fn get_read_buffer(&mut self) -> &mut [u8] {
        self.reserve_bytes(self.read_bytes.max(MIN_READ_BYTES))
    }

    /// Records that the first `byte_count` bytes of the read buffer were filled.
    #[inline]
    pub fn commit_read(&mut self, byte_count: usize) {
        self.end += byte_count;
        if self.end == self.buffer.len() {
            self.read_bytes = (2 * byte_count).clamp(self.read_bytes, MAX_READ_BYTES);
        }
    }

    /// Copies in received bytes.
    #[inline]
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.reserve_bytes(bytes.len())[..bytes.len()].copy_from_slice(bytes);
        self.end += bytes.len();
    }

    /// Returns the count of received bytes that no returned frame contained.
    #[inline]
    pub fn get_buffered_byte_count(&self) -> usize {
        self.end - self.start
    }

    /// Returns whether [`Self::pop_frame`] would return a frame.
    #[inline]
    pub fn has_frame(&self) -> Result<bool, FrameError> {
        Ok(self.get_complete_payload_length()?.is_some())
    }

    /// Returns the next payload, if it is complete. After an error, close the connection.
    #[inline]
    pub fn pop_frame(&mut self) -> Result<Option<&[u8]>, FrameError> {
        Ok(self.get_complete_payload_length()?.map(|byte_count| {
            self.start += FRAME_HEADER_BYTES + byte_count;
            &self.buffer[self.start - byte_count..self.start]
        }))
    }

    #[inline]
    fn get_complete_payload_length(&self) -> Result<Option<usize>, FrameError> {
        let Some((header, payload)) = self.buffer[self.start..self.end].split_first_chunk() else {
            return Ok(None);
        };
        let byte_count = u32::from_le_bytes(*header) as usize;
        if byte_count > MAX_FRAME_BYTES {
            return Err(FrameError { byte_count });
        }
        Ok((payload.len() >= byte_count).then_some(byte_count))
    }

    fn reserve_bytes(&mut self, byte_count: usize) -> &mut [u8] {
        if self.start == self.end {
            (self.start, self.end) = (0, 0);
            if self.buffer.len() > MAX_RETAINED_BYTES {
                self.buffer = Vec::new();
            }
        }
        if self.buffer.len() - self.end < byte_count {
            if self.start > 0 {
                self.buffer.copy_within(self.start..self.end, 0);
                (self.start, self.end) = (0, self.end - self.start);
            }
            self.buffer.resize(self.buffer.len().max(self.end + byte_count), 0);
        }
        &mut self.buffer[self.end..]
    }
}
