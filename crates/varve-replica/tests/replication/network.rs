//! Connections that deliver in order, can stall in either direction, and lose data when reset.

use std::collections::VecDeque;
use std::time::Duration;

use varve_proto::MetadataServerId;
use varve_replica::Message;

pub(crate) const MAX_SERVER_COUNT: usize = 20;

#[derive(Default)]
struct Link {
    is_blocked: bool,
    /// With their arrival times.
    messages: VecDeque<(Duration, Message)>,
}

#[derive(Default)]
pub(crate) struct Network {
    /// Indexed by receiver, then by sender.
    links: [[Link; MAX_SERVER_COUNT]; MAX_SERVER_COUNT],
}

impl Network {
    fn get_link(&mut self, sender: MetadataServerId, receiver: MetadataServerId) -> &mut Link {
        &mut self.links[receiver.to_index()][sender.to_index()]
    }

    pub(crate) fn send_message(
        &mut self,
        sender: MetadataServerId,
        receiver: MetadataServerId,
        arrival_time: Duration,
        message: Message,
    ) {
        self.get_link(sender, receiver).messages.push_back((arrival_time, message));
    }

    pub(crate) fn receive_message(
        &mut self,
        sender: MetadataServerId,
        receiver: MetadataServerId,
        now: Duration,
    ) -> Option<Message> {
        let Link { is_blocked: false, messages } = self.get_link(sender, receiver) else {
            return None;
        };
        messages.pop_front_if(|(time, _)| *time <= now).map(|(_, message)| message)
    }

    pub(crate) fn set_blocked(
        &mut self,
        sender: MetadataServerId,
        receiver: MetadataServerId,
        is_blocked: bool,
    ) {
        self.get_link(sender, receiver).is_blocked = is_blocked;
    }

    pub(crate) fn is_blocked(
        &mut self,
        sender: MetadataServerId,
        receiver: MetadataServerId,
    ) -> bool {
        self.get_link(sender, receiver).is_blocked
    }

    pub(crate) fn unblock_all(&mut self) {
        self.links.iter_mut().flatten().for_each(|link| link.is_blocked = false);
    }

    pub(crate) fn drop_messages(&mut self, first: MetadataServerId, second: MetadataServerId) {
        self.get_link(first, second).messages.clear();
        self.get_link(second, first).messages.clear();
    }
}
