//! Reading a directory: a merge of its stripes' snapshots.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use varve_proto::{
    Attributes, ClientMessage, DirectoryEntry, DirectoryHandle, Listing, ListingCursor, ListingId,
    Name, Node, Query, QueryOutput,
};

use crate::engine::{CallRequest, Engine, PendingCall};
use crate::{Client, Error};

/// The snapshot of one large stripe.
struct Stripe {
    listing: ListingId,
    page: std::vec::IntoIter<DirectoryEntry>,
    /// Where the page after `page` starts, unless that is the last one.
    next_cursor: Option<ListingCursor>,
    /// The read of the page at `next_cursor`.
    next_page: Option<PendingCall<Arc<Engine>>>,
}

/// The entries of a directory at one instant, without `.` and `..`, in the order of [`Name`].
///
/// It holds at most two pages per stripe. After a retryable error, reading again continues at the
/// same entry. `ESTALE` means that a server lost its snapshot and the directory has changed since.
/// Dropping the reader releases the snapshots.
pub struct DirectoryReader {
    client: Client,
    attributes: Attributes,
    /// The entries of all small stripes, kept for seeking.
    small_entries: Vec<DirectoryEntry>,
    small_index: usize,
    stripes: Vec<Stripe>,
    /// The next entry of each stripe that has one and is not in `unread_stripes`, with its index.
    heads: BinaryHeap<Reverse<(Name, usize, Node)>>,
    /// Stripes whose next entry has to be read before the merge can continue.
    unread_stripes: Vec<usize>,
}

impl Client {
    /// Takes a snapshot of `directory`, and returns a reader of its entries.
    pub async fn read_directory_of(
        &self,
        directory: DirectoryHandle,
    ) -> Result<DirectoryReader, Error> {
        DirectoryReader::from_output(self, self.query(Query::OpenListing { directory }).await?)
    }
}

impl Stripe {
    fn request_page(&mut self, client: &Client) -> Result<(), Error> {
        if let (None, Some(cursor)) = (&self.next_page, &self.next_cursor) {
            let request = CallRequest::Query(Query::ReadListing {
                listing: self.listing,
                cursor: cursor.clone(),
            });
            let (engine, deadline) = (client.shared.engine.clone(), client.compute_deadline());
            self.next_page =
                Some(PendingCall::start_call(engine, request, &client.credentials, deadline)?);
        }
        Ok(())
    }

    fn poll_entry(
        &mut self,
        client: &Client,
        context: &mut Context<'_>,
    ) -> Poll<Result<Option<DirectoryEntry>, Error>> {
        loop {
            if let Some(entry) = self.page.next() {
                return Poll::Ready(Ok(Some(entry)));
            }
            self.request_page(client)?;
            let Some(call) = &mut self.next_page else { return Poll::Ready(Ok(None)) };
            let result = ready!(Pin::new(call).poll(context));
            self.next_page = None;
            let (entries, is_last) = match result?.into_output()? {
                QueryOutput::Page { entries, is_last } if is_last || !entries.is_empty() => {
                    (entries, is_last)
                }
                output => return Poll::Ready(Err(Error::from_unexpected_reply(output))),
            };
            let last_entry = entries.last().filter(|_| !is_last);
            self.next_cursor = last_entry.map(|entry| ListingCursor::After(entry.name.clone()));
            self.page = entries.into_iter();
            self.request_page(client)?;
        }
    }
}

impl DirectoryReader {
    pub(crate) fn from_output(client: &Client, output: QueryOutput) -> Result<Self, Error> {
        let QueryOutput::Listing(listing) = output else {
            return Err(Error::from_unexpected_reply(output));
        };
        let Listing { attributes, entries, listings } = *listing;
        let create_stripe = |listing| Stripe {
            listing,
            page: Vec::new().into_iter(),
            next_cursor: None,
            next_page: None,
        };
        let mut reader = Self {
            client: client.clone(),
            attributes,
            small_entries: entries,
            small_index: 0,
            stripes: listings.into_iter().map(create_stripe).collect(),
            heads: BinaryHeap::new(),
            unread_stripes: Vec::new(),
        };
        reader.seek_to_hash(0);
        Ok(reader)
    }

    /// Returns the directory's attributes at the snapshot's instant. `size` is the entry count.
    pub fn get_attributes(&self) -> &Attributes {
        &self.attributes
    }

    /// Continues, in the same snapshot, at the first name whose hash is `hash` or more.
    pub fn seek_to_hash(&mut self, hash: u64) {
        self.small_index = self.small_entries.partition_point(|entry| entry.name.get_hash() < hash);
        self.heads.clear();
        self.unread_stripes = (0..self.stripes.len()).collect();
        for stripe in &mut self.stripes {
            stripe.page = Vec::new().into_iter();
            stripe.next_cursor = Some(ListingCursor::AtHash(hash));
            stripe.next_page = None;
        }
    }

    /// Returns the next entry, or `None` at the end. Dropping the future loses no entry.
    pub async fn read_entry(&mut self) -> Result<Option<DirectoryEntry>, Error> {
        poll_fn(|context| self.poll_entry(context)).await
    }

    /// Returns all remaining entries.
    pub async fn collect_entries(mut self) -> Result<Vec<DirectoryEntry>, Error> {
        if self.stripes.is_empty() {
            self.small_entries.drain(..self.small_index);
            return Ok(std::mem::take(&mut self.small_entries));
        }
        let mut entries = Vec::new();
        while let Some(entry) = self.read_entry().await? {
            entries.push(entry);
        }
        Ok(entries)
    }

    fn poll_entry(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<Option<DirectoryEntry>, Error>> {
        if self.unread_stripes.len() > 1 {
            for &index in &self.unread_stripes {
                self.stripes[index].request_page(&self.client)?;
            }
        }
        while let Some(&index) = self.unread_stripes.last() {
            let entry = ready!(self.stripes[index].poll_entry(&self.client, context))?;
            self.heads.extend(entry.map(|entry| Reverse((entry.name, index, entry.node))));
            self.unread_stripes.pop();
        }
        if let Some(entry) = self.small_entries.get(self.small_index)
            && self.heads.peek().is_none_or(|Reverse((name, ..))| entry.name < *name)
        {
            self.small_index += 1;
            return Poll::Ready(Ok(Some(entry.clone())));
        }
        Poll::Ready(Ok(self.heads.pop().map(|Reverse((name, index, node))| {
            self.unread_stripes.push(index);
            DirectoryEntry { name, node }
        })))
    }
}

impl futures::Stream for DirectoryReader {
    type Item = Result<DirectoryEntry, Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.poll_entry(context).map(Result::transpose)
    }
}

impl std::fmt::Debug for DirectoryReader {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut fields = formatter.debug_struct("DirectoryReader");
        fields.field("attributes", &self.attributes).finish_non_exhaustive()
    }
}

impl Drop for DirectoryReader {
    fn drop(&mut self) {
        for Stripe { listing, next_page, .. } in self.stripes.drain(..) {
            drop(next_page);
            let message = ClientMessage::CloseListing { listing };
            self.client.get_engine().send_message(listing.server, &message);
        }
    }
}
