//! The commands that list, evict and admit nodes, and that finalize an upgrade. They need the server credentials.

mod administrator;
mod clients;
mod credentials;
mod eviction;
mod inventory;
mod upgrade;

pub(crate) use self::clients::{ClientsArgs, run_clients};
pub(crate) use self::credentials::{CredentialsCommand, run_credentials};
pub(crate) use self::eviction::{EvictArgs, run_evict};
pub(crate) use self::upgrade::{UpgradeCommand, run_upgrade};
