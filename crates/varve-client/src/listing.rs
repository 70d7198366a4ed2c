//! Reading a directory: a merge of its stripes' snapshots.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use varve_proto::{
    Attributes, DirectoryEntry, DirectoryHandle, Errno, Listing, ListingCursor, ListingId, Name,
    Node, Query, QueryOutput,
};

use crate::client::StartedCall;
use crate::engine::{CallRequest, Engine};
use crate::{Client, Error};

/// Lost snapshots after which `collect_entries` fails.
const MAX_RESTART_COUNT: usize = 16;

/// The snapshot of one large stripe.
struct Stripe {
    listing: ListingId,
    page: std::vec::IntoIter<DirectoryEntry>,
    /// Where the page after `page` starts, unless that is the last one.
    next_cursor: Option<ListingCursor>,
    /// The read of the page at `next_cursor`.
    next_page: Option<StartedCall<Arc<Engine>>>,
}

/// The entries of a directory at one instant, without `.` and `..`, in the order of [`Name`].
///
/// It holds at most two pages per stripe. After a retryable error, reading again continues at the
/// same entry. `ESTALE` means that a shard lost its snapshot and the directory has changed since;
/// [`Self::into_resumable`] avoids it. Dropping the reader releases the snapshots.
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
    /// The position of the next entry.
    cursor: ListingCursor,
    is_resumable: bool,
    /// The request for a snapshot that replaces a lost one.
    reopening: Option<StartedCall<Arc<Engine>>>,
}

impl Client {
    /// Takes a snapshot of `directory`, and returns a reader of its entries.
    pub async fn read_directory_of(
        &self,
        directory: DirectoryHandle,
    ) -> Result<DirectoryReader, Error> {
        DirectoryReader::from_output(self, self.query(Query::OpenListing { directory }).await?)
    }

    /// Releases a snapshot that `Query::OpenListing` returned. A [`DirectoryReader`] does that itself.
    pub fn close_listing(&self, listing: ListingId) {
        self.shared.backend.close_listing(self, listing);
    }
}

fn start_query(client: &Client, query: Query) -> Result<StartedCall<Arc<Engine>>, Error> {
    let engine = client.shared.engine.clone();
    client.start_call(engine, CallRequest::Query(query), client.compute_deadline())
}

fn extract_listing(output: QueryOutput) -> Result<Listing, Error> {
    match output {
        QueryOutput::Listing(listing) => Ok(*listing),
        output => Err(Error::from_unexpected_reply(output)),
    }
}

impl Stripe {
    fn request_page(&mut self, client: &Client, allows_newer: bool) -> Result<(), Error> {
        if let (None, Some(cursor)) = (&self.next_page, &self.next_cursor) {
            let query =
                Query::ReadListing { listing: self.listing, cursor: cursor.clone(), allows_newer };
            self.next_page = Some(start_query(client, query)?);
        }
        Ok(())
    }

    fn poll_entry(
        &mut self,
        client: &Client,
        allows_newer: bool,
        context: &mut Context<'_>,
    ) -> Poll<Result<Option<DirectoryEntry>, Error>> {
        loop {
            if let Some(entry) = self.page.next() {
                return Poll::Ready(Ok(Some(entry)));
            }
            self.request_page(client, allows_newer)?;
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
            self.request_page(client, allows_newer)?;
        }
    }
}

impl DirectoryReader {
    pub(crate) fn from_output(client: &Client, output: QueryOutput) -> Result<Self, Error> {
        let listing = extract_listing(output)?;
        let mut reader = Self {
            client: client.clone(),
            attributes: listing.attributes,
            small_entries: Vec::new(),
            small_index: 0,
            stripes: Vec::new(),
            heads: BinaryHeap::new(),
            unread_stripes: Vec::new(),
            cursor: ListingCursor::AtHash(0),
            is_resumable: false,
            reopening: None,
        };
        reader.replace_snapshot(listing.entries, listing.listings);
        Ok(reader)
    }

    /// Returns a reader that never gives `ESTALE`. If a shard loses its snapshot, it continues in
    /// a newer one after the last name. As with POSIX `readdir`, it returns each name at most once,
    /// and may omit only names that were added or removed since the first snapshot.
    #[must_use]
    pub fn into_resumable(mut self) -> Self {
        self.is_resumable = true;
        self
    }

    fn replace_snapshot(&mut self, small_entries: Vec<DirectoryEntry>, listings: Vec<ListingId>) {
        self.close_stripes();
        self.small_entries = small_entries;
        self.stripes.extend(listings.into_iter().map(|listing| Stripe {
            listing,
            page: Vec::new().into_iter(),
            next_cursor: None,
            next_page: None,
        }));
        self.seek_to_cursor();
    }

    fn close_stripes(&mut self) {
        for Stripe { listing, next_page, .. } in self.stripes.drain(..) {
            drop(next_page);
            self.client.close_listing(listing);
        }
    }

    /// Returns the directory's attributes in the first snapshot. `size` is the entry count.
    pub fn get_attributes(&self) -> &Attributes {
        &self.attributes
    }

    /// Continues, in the same snapshot, at the first name whose hash is `hash` or more.
    pub fn seek_to_hash(&mut self, hash: u64) {
        self.cursor = ListingCursor::AtHash(hash);
        self.seek_to_cursor();
    }

    fn seek_to_cursor(&mut self) {
        self.small_index = self.small_entries.partition_point(|entry| match &self.cursor {
            ListingCursor::AtHash(hash) => entry.name.get_hash() < *hash,
            ListingCursor::After(name) => entry.name <= *name,
        });
        self.heads.clear();
        self.unread_stripes = (0..self.stripes.len()).collect();
        for stripe in &mut self.stripes {
            stripe.page = Vec::new().into_iter();
            stripe.next_cursor = Some(self.cursor.clone());
            stripe.next_page = None;
        }
    }

    /// Returns the next entry, or `None` at the end. Dropping the future loses no entry.
    pub async fn read_entry(&mut self) -> Result<Option<DirectoryEntry>, Error> {
        poll_fn(|context| self.poll_entry(context)).await
    }

    /// Returns all remaining entries. If none has been read yet, a lost snapshot restarts the
    /// listing, so the result is still that of one instant.
    pub async fn collect_entries(mut self) -> Result<Vec<DirectoryEntry>, Error> {
        if self.stripes.is_empty() {
            self.small_entries.drain(..self.small_index);
            return Ok(std::mem::take(&mut self.small_entries));
        }
        let mut entries = Vec::new();
        let is_unread = matches!(self.cursor, ListingCursor::AtHash(0));
        let mut remaining_restarts = if is_unread { MAX_RESTART_COUNT } else { 0 };
        loop {
            match self.read_entry().await {
                Ok(Some(entry)) => entries.push(entry),
                Ok(None) => return Ok(entries),
                Err(error) if error == Errno::ESTALE && remaining_restarts > 0 => {
                    remaining_restarts -= 1;
                    entries.clear();
                    self.cursor = ListingCursor::AtHash(0);
                    self.request_snapshot()?;
                }
                Err(error) => return Err(error),
            }
        }
    }

    fn request_snapshot(&mut self) -> Result<(), Error> {
        let directory = self.stripes[0].listing.directory;
        self.reopening = Some(start_query(&self.client, Query::OpenListing { directory })?);
        Ok(())
    }

    fn poll_entry(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<Option<DirectoryEntry>, Error>> {
        loop {
            ready!(self.poll_reopening(context))?;
            match ready!(self.poll_merge(context)) {
                Err(error) if error == Errno::ESTALE && self.is_resumable => {
                    self.request_snapshot()?
                }
                Ok(Some(entry)) => {
                    self.cursor = ListingCursor::After(entry.name.clone());
                    return Poll::Ready(Ok(Some(entry)));
                }
                result => return Poll::Ready(result),
            }
        }
    }

    /// After an error, the lost snapshot stays, and the next read finds it stale again.
    fn poll_reopening(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Error>> {
        let Some(call) = &mut self.reopening else { return Poll::Ready(Ok(())) };
        let result = ready!(Pin::new(call).poll(context));
        self.reopening = None;
        match result.and_then(|answer| extract_listing(answer.into_output()?)) {
            Ok(listing) => self.replace_snapshot(listing.entries, listing.listings),
            // The directory was removed, and so were its remaining entries.
            Err(error) if error == Errno::ENOENT => self.replace_snapshot(Vec::new(), Vec::new()),
            Err(error) => return Poll::Ready(Err(error)),
        }
        Poll::Ready(Ok(()))
    }

    fn poll_merge(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<Option<DirectoryEntry>, Error>> {
        if self.unread_stripes.len() > 1 {
            for &index in &self.unread_stripes {
                self.stripes[index].request_page(&self.client, self.is_resumable)?;
            }
        }
        while let Some(&index) = self.unread_stripes.last() {
            let entry =
                ready!(self.stripes[index].poll_entry(&self.client, self.is_resumable, context))?;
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
        self.close_stripes();
    }
}
