//! Keeps a data server's access list current.
//!
//! The server polls one metadata server. After its start or a pause it may have missed an eviction, so
//! its clients wait until it has asked all of them.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{AccessConnection, AccessControl, AccessEnforcer};
use crate::{ConnectError, Purpose, ServerAddress, ServerTable};

/// An administrator's command waits longer than this for each server.
pub const MAX_UNDETECTED_PAUSE: Duration = Duration::from_secs(1);
const PAUSE_CHECK_INTERVAL: Duration = Duration::from_millis(200);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const POLL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a catch-up waits for a majority, after the first answer.
const MAJORITY_TIMEOUT: Duration = Duration::from_millis(500);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub struct ListFollower<E> {
    access: Arc<AccessControl>,
    servers: Arc<ServerTable>,
    enforcer: Arc<E>,
    /// Until then, the process has not been paused since it has caught up.
    expiry: watch::Sender<Instant>,
}

impl<E: AccessEnforcer> ListFollower<E> {
    /// Its tasks run on the current runtime. `enforcer` must have applied the list of `access`.
    pub fn start(
        access: Arc<AccessControl>,
        servers: Arc<ServerTable>,
        enforcer: Arc<E>,
    ) -> Arc<Self> {
        let expiry = watch::Sender::new(Instant::now());
        access.follower_expiry.set(expiry.subscribe()).expect("a server has one follower");
        let follower = Arc::new(Self { access, servers, enforcer, expiry });
        tokio::spawn(follower.clone().catch_up_after_pauses());
        tokio::spawn(follower.clone().poll_servers());
        follower
    }

    #[inline]
    pub fn is_current(&self) -> bool {
        Instant::now() < *self.expiry.borrow()
    }

    pub async fn wait_until_current(&self) {
        self.access.wait_until_current().await
    }

    async fn catch_up_after_pauses(self: Arc<Self>) {
        loop {
            // A pause also ends a catch-up, since its answers may precede that pause.
            let mut catch_up = pin!(async {
                while !self.catch_up().await {
                    sleep(RETRY_INTERVAL).await;
                }
            });
            let (mut check_time, mut has_caught_up) = (Instant::now(), false);
            while check_time.elapsed() < MAX_UNDETECTED_PAUSE {
                check_time = Instant::now();
                if has_caught_up {
                    self.expiry.send_replace(check_time + MAX_UNDETECTED_PAUSE);
                    sleep(PAUSE_CHECK_INTERVAL).await;
                } else {
                    has_caught_up = timeout(PAUSE_CHECK_INTERVAL, &mut catch_up).await.is_ok();
                }
            }
        }
    }

    /// Returns whether any metadata server has answered.
    async fn catch_up(self: &Arc<Self>) -> bool {
        let mut exchanges = JoinSet::new();
        for server in self.servers.list_metadata_servers() {
            let follower = self.clone();
            exchanges.spawn(async move {
                follower.exchange_lists(&mut follower.connect_server(server).await?).await
            });
        }
        let (server_count, mut answer_count) = (exchanges.len(), 0);
        let mut deadline = Instant::now() + CATCH_UP_TIMEOUT;
        while 2 * answer_count <= server_count
            && let Ok(Some(result)) = timeout_at(deadline, exchanges.join_next()).await
        {
            if let Ok(Ok(())) = result {
                answer_count += 1;
                deadline = deadline.min(Instant::now() + MAJORITY_TIMEOUT);
            }
        }
        answer_count > 0
    }

    async fn poll_servers(self: Arc<Self>) {
        loop {
            for server in self.servers.list_metadata_servers() {
                sleep(RETRY_INTERVAL).await;
                let Ok(Ok(mut connection)) =
                    timeout(POLL_TIMEOUT, self.connect_server(server)).await
                else {
                    continue;
                };
                while let Ok(Ok(())) =
                    timeout(POLL_TIMEOUT, self.exchange_lists(&mut connection)).await
                {
                    sleep(POLL_INTERVAL).await;
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn connect_server(
        &self,
        server: ServerAddress,
    ) -> Result<AccessConnection, ConnectError> {
        let (config, credentials) = (self.servers.get_config(), self.servers.get_credentials());
        let mut connection = AccessConnection::connect_server(&config, credentials, server).await?;
        let protocol = (connection.0.wire_version, Purpose::Access);
        self.access.admit_connection(&mut connection.0, protocol, None)?;
        Ok(connection)
    }

    /// Also sends what the metadata server lacks, as after the loss of all their disks.
    async fn exchange_lists(&self, connection: &mut AccessConnection) -> Result<(), ConnectError> {
        let digest = self.access.current.borrow().digest;
        if let Some(mut list) = connection.fetch_list(Some(digest)).await? {
            self.access.enforce_list(&list, &*self.enforcer).await?;
            let additions = list.merge_list(&self.access.get_list());
            if !additions.is_empty() {
                // This server's list is current even if the other one cannot store its own.
                let _ = timeout(MAJORITY_TIMEOUT, connection.extend_list(additions)).await;
            }
        }
        Ok(())
    }
}
