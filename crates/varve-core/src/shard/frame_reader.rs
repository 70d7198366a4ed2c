//! Decodes the frames of many senders in batches. With many shards or clients, a frame holds only
//! one or two messages, which are too few for prefetching to overlap their cache misses.

use smallvec::SmallVec;
use varve_proto::codec::DecodeError;

use crate::ProtocolError;

/// Enough to hide the memory latency, and few enough to stay in the L1 cache.
const BATCH_MESSAGE_COUNT: usize = 16;

pub(super) struct ReceivedMessage<'a, S, M> {
    pub(super) sender: S,
    pub(super) encoded: &'a [u8],
    pub(super) decoded: Result<M, DecodeError>,
}

pub(super) type Batch<'a, S, M> = SmallVec<[ReceivedMessage<'a, S, M>; BATCH_MESSAGE_COUNT]>;

pub(super) struct FrameReader<'a, S> {
    /// The frames that are not completely decoded.
    frames: &'a [(S, &'a [u8])],
    /// The decoded bytes of the first one.
    offset: usize,
    /// The first error of each sender.
    errors: Vec<(S, ProtocolError)>,
}

impl<'a, S: Copy + Eq> FrameReader<'a, S> {
    pub(super) fn new(frames: &'a [(S, &'a [u8])]) -> Self {
        Self { frames, offset: 0, errors: Vec::new() }
    }

    /// Fills the empty `batch`, and returns whether any message was left.
    #[inline]
    pub(super) fn decode_batch<M>(
        &mut self,
        batch: &mut Batch<'a, S, M>,
        decode_message: impl Fn(&mut &'a [u8]) -> Result<M, DecodeError>,
    ) -> bool {
        while batch.len() < BATCH_MESSAGE_COUNT
            && let Some((&(sender, frame), later_frames)) = self.frames.split_first()
        {
            let start = self.offset;
            let mut remainder = &frame[start..];
            if remainder.is_empty() {
                (self.frames, self.offset) = (later_frames, 0);
                continue;
            }
            let decoded = decode_message(&mut remainder);
            self.offset = frame.len() - if decoded.is_ok() { remainder.len() } else { 0 };
            batch.push(ReceivedMessage { sender, encoded: &frame[start..self.offset], decoded });
        }
        !batch.is_empty()
    }

    /// Empties `batch`. It skips the messages that follow an error of their sender.
    #[inline]
    pub(super) fn execute_batch<M>(
        &mut self,
        batch: &mut Batch<'a, S, M>,
        mut handle_message: impl FnMut(S, M, &[u8]) -> Result<(), ProtocolError>,
    ) {
        for ReceivedMessage { sender, encoded, decoded } in batch.drain(..) {
            if self.errors.iter().any(|(failed_sender, _)| *failed_sender == sender) {
                continue;
            }
            let result = match decoded {
                Ok(message) => handle_message(sender, message, encoded),
                Err(error) => Err(error.into()),
            };
            if let Err(error) = result {
                self.errors.push((sender, error));
            }
        }
    }

    pub(super) fn into_errors(self) -> Vec<(S, ProtocolError)> {
        self.errors
    }
}

#[cfg(test)]
mod tests {
    use varve_proto::codec::decode_next;

    use super::*;

    /// Returns the handled messages and the failed senders. The message 0 is invalid.
    fn execute_frames(frames: &[(char, &[u8])]) -> (Vec<(char, u16)>, String) {
        let (mut reader, mut batch) = (FrameReader::new(frames), Batch::new());
        let mut handled = Vec::new();
        while reader.decode_batch(&mut batch, decode_next::<u16>) {
            reader.execute_batch(&mut batch, |sender, message, encoded| {
                assert_eq!(encoded, varve_proto::codec::encode_value(&message));
                handled.push((sender, message));
                if message == 0 { Err(ProtocolError::Invalid("the message is 0")) } else { Ok(()) }
            });
        }
        (handled, reader.into_errors().iter().map(|(sender, _)| sender).collect())
    }

    #[test]
    fn messages_keep_their_order_across_frames_and_batches() {
        let long_frame = Vec::from_iter(1..=40);
        let frames = [('a', &[0x80, 1][..]), ('b', &[]), ('c', &long_frame), ('a', &[7])];
        let expected = [('a', 128)].into_iter().chain((1..=40).map(|it| ('c', it)));
        assert_eq!(execute_frames(&frames), (expected.chain([('a', 7)]).collect(), String::new()));
    }

    #[test]
    fn error_skips_only_the_later_messages_of_its_sender() {
        let truncated_frame = [1, 0x80];
        let frames = [
            ('a', &truncated_frame[..]),
            ('b', &[2, 0, 3]),
            ('a', &[4; 20]),
            ('b', &[0]),
            ('c', &[5]),
        ];
        let expected = vec![('a', 1), ('b', 2), ('b', 0), ('c', 5)];
        assert_eq!(execute_frames(&frames), (expected, "ab".into()));
    }
}
