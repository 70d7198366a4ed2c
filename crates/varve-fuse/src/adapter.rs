//! Turns each kernel request into a call of one operation, and names its `RequestKind`.
//!
//! The requests that are absent here give `ENOSYS`, so the kernel uses its generic code (`copy_file_range`, `poll`).

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use fuser::{
    FallocateFlags, FileAttr, FileHandle as HandleNumber, FileType, Filesystem, FopenFlags,
    INodeNo, InitFlags, IoctlFlags, KernelConfig, LockOwner, LockType, Mode, OpenAccMode,
    OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty,
    ReplyEntry, ReplyIoctl, ReplyLock, ReplyLseek, ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr,
    Request, RequestId, SecurityContext, SetAttr, Whence, WriteFlags, XattrFlags,
};
use futures::{FutureExt, TryFutureExt};
use varve_client::engine::Clock;
use varve_client::proxy::{CLUSTER_XATTR_NAME, ConnectionRequest};
use varve_client::{BootClock, Client, Error, SOCKET_XATTR_NAME};
use varve_proto::{
    Errno, InodeId, LockClass, LockRequest, NewFile, VersionRange, WIRE_VERSIONS, XattrChange,
    is_acl_xattr,
};

use crate::attributes::ReplyAttributes;
use crate::call_stack::{KernelLock, observe_request};
use crate::caller::Caller;
use crate::convert::{convert_changes, convert_name, convert_new_file, convert_whence};
use crate::dispatch::{Dispatcher, wait_until_killed};
use crate::durability::LossReporter;
use crate::errno::RequestKind::{self, DataChange, DataRead, Lock, MetadataChange, MetadataRead};
use crate::file::WriteMode;
use crate::file_flags::permit_flag_open;
use crate::file_system::FileSystem;
use crate::inode_table::DentryKey;
use crate::lock::{check_lost_locks, convert_lock_type};
use crate::own_thread::is_own_thread;
use crate::page_cache::{
    AttributeRequest, InodeDirectory, MappingMode, OWN_HANDLE, OwnEntry, RequestType,
};
use crate::reply::{AllocationReply, Opened, PermanentEntryReply, Reply, XattrReply};
use crate::restart::connection::record_negotiation;
use crate::restart::control::answer_xattr;
use crate::restart::lock_waits::LockWait;
use crate::socket::connect_caller;
use crate::usage::{read_usage, wait_for_usage};
use crate::xattr::{change_xattr, convert_xattr_change, get_xattr, list_xattrs};

/// Linux 5.11 has all of these. `FUSE_ATOMIC_O_TRUNC` must stay off: the kernel checks for a running
/// program only after a read-only open, which would then have truncated it.
const REQUIRED_CAPABILITIES: InitFlags = InitFlags::FUSE_PARALLEL_DIROPS
    .union(InitFlags::FUSE_POSIX_LOCKS)
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    // A default ACL replaces the umask, so the servers apply it.
    .union(InitFlags::FUSE_DONT_MASK)
    .union(InitFlags::FUSE_HANDLE_KILLPRIV_V2);
const OPTIONAL_CAPABILITIES: InitFlags = InitFlags::FUSE_HAS_SYNCFS
    // Without it, `name_to_handle_at` returns handles that resolve only while the inode is cached.
    .union(InitFlags::FUSE_NO_EXPORT_SUPPORT);
/// The lowest protocol version that is known to keep a dentry after any failed revalidation.
const FIRST_ABI_THAT_KEEPS_DENTRIES: fuser::Version = fuser::Version(7, 46);
/// High enough that read-ahead for a dead server does not queue other files' requests behind it.
const MAX_BACKGROUND_REQUEST_COUNT: u16 = 8192;

pub(crate) struct Adapter {
    pub(crate) file_system: &'static FileSystem,
    pub(crate) dispatcher: Dispatcher,
}

pub(crate) fn choose_capabilities(
    client: &Client,
    mapping_mode: MappingMode,
    abi: fuser::Version,
    offered_flags: InitFlags,
) -> io::Result<InitFlags> {
    let optional_flags = OPTIONAL_CAPABILITIES & offered_flags;
    let mut flags = REQUIRED_CAPABILITIES | mapping_mode.get_capabilities(abi)? | optional_flags;
    flags.set(InitFlags::FUSE_POSIX_ACL, client.get_config().has_kernel_acls);
    Ok(flags)
}

fn create_key(parent: INodeNo, name: &OsStr) -> Result<DentryKey, Errno> {
    Ok(DentryKey { parent, name: convert_name(name)? })
}

impl Adapter {
    /// Returns the caller of a request on `number` that ends a path walk.
    fn end_lookups(&self, request: &Request, number: INodeNo) -> Caller {
        let caller = Caller::from(request);
        self.file_system.namespace.end_lookups(caller, number);
        caller
    }

    /// Returns `operation`, followed by `PageCache::prepare_reply`.
    fn prepare_reply<F: Future<Output = Result<ReplyAttributes, Error>>>(
        &self,
        request: AttributeRequest,
        operation: F,
    ) -> impl Future<Output = Result<FileAttr, Error>> + use<F> {
        let page_cache = &self.file_system.files.page_cache;
        operation.and_then(move |reply| page_cache.prepare_reply(request, reply).map(Ok))
    }

    /// Runs a change during which the kernel holds the lock of the inode `number`.
    fn run_change<R: Reply>(
        &self,
        request: &Request,
        number: INodeNo,
        reply: R,
        operation: impl Future<Output = Result<R::Value, Error>> + Send + 'static,
    ) {
        let call_label = Caller::from(request).call_label;
        let operation =
            self.file_system.limit_wait(call_label, number, || KernelLock::Inode, operation);
        self.run_protected_change(request, MetadataChange, reply, operation);
    }

    /// Runs a change that its caller must not make after the loss of a lock, which any step may reveal.
    fn run_protected_change<R: Reply>(
        &self,
        request: &Request,
        kind: RequestKind,
        reply: R,
        operation: impl Future<Output = Result<R::Value, Error>> + Send + 'static,
    ) {
        let (client, caller) = (&self.file_system.client, Caller::from(request));
        let mut operation = Box::pin(operation);
        let operation = std::future::poll_fn(move |context| {
            check_lost_locks(client, caller, None)?;
            operation.as_mut().poll(context)
        });
        self.dispatcher.run_operation(request, kind, reply, operation);
    }

    /// Runs a LOOKUP in the inode `number`, or its GETATTR. Any system call may have sent it.
    fn run_attribute_query<R: Reply<Value = FileAttr>>(
        &self,
        request: &Request,
        kind: RequestType,
        number: INodeNo,
        reply: R,
        operation: impl Future<Output = Result<ReplyAttributes, Error>> + Send + 'static,
    ) {
        let Caller { thread_id, call_label, .. } = request.into();
        let classifier = &self.file_system.classifier;
        let default_lock =
            if kind == RequestType::Lookup { KernelLock::Inode } else { KernelLock::None };
        let get_lock = move || classifier.find_kernel_lock(thread_id).unwrap_or(default_lock);
        let operation =
            self.file_system.limit_wait(call_label, number, get_lock, Box::pin(operation));
        let operation = self.prepare_reply(AttributeRequest::new(request, kind), operation);
        self.dispatcher.run_operation(request, MetadataRead, reply, operation);
    }

    fn run_xattr_change(
        &self,
        request: &Request,
        number: INodeNo,
        name: &OsStr,
        change: XattrChange,
        reply: ReplyEmpty,
    ) {
        let FileSystem { client, namespace, .. } = self.file_system;
        let caller = self.end_lookups(request, number);
        let operation = change_xattr(
            client,
            caller,
            namespace.get_node(number),
            name.as_bytes().into(),
            change,
        );
        self.run_change(request, number, reply, operation);
    }

    fn run_lock_request(
        &self,
        request: &Request,
        handle: HandleNumber,
        lock: LockRequest,
        is_blocking: bool,
        reply: ReplyEmpty,
    ) {
        let files = &self.file_system.files;
        if is_blocking && lock.mode.is_some() {
            let (request_id, thread_id) = (request.request_id().0, request.pid());
            let wait = LockWait { request_id, handle, thread_id, lock };
            self.dispatcher.run_interruptible(request, Lock, reply, |interrupt| {
                wait.wait_for_lock(files, interrupt.wait_for_signal())
            });
        } else {
            let operation =
                files.set_lock(handle, request.pid(), lock, None::<std::future::Pending<()>>);
            self.dispatcher.run_operation(request, Lock, reply, operation);
        }
    }
}

// The signatures are fuser's, and one line per argument would triple the length of this file.
#[rustfmt::skip]
impl Filesystem for Adapter {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let mapping_mode = self.file_system.files.page_cache.context.mapping_mode;
        let capabilities = choose_capabilities(&self.file_system.client, mapping_mode, config.kernel_abi(), config.capabilities())?;
        record_negotiation(config, capabilities);
        config.add_capabilities(capabilities).map_err(|missing| {
            io::Error::other(format!("the kernel lacks {missing:?}; Linux 5.11 or later is needed"))
        })?;
        // With it, the caller of a READ or WRITE may have left its system call, which the mount reads.
        config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
        if capabilities.contains(InitFlags::FUSE_HAS_SYNCFS) {
            self.file_system.files.durability.record_syncfs_capability();
        }
        self.file_system.files.durability.record_kernel_abi(config.kernel_abi());
        mapping_mode.check_durability(self.file_system.files.durability.receives_sync())?;
        if config.kernel_abi() < FIRST_ABI_THAT_KEEPS_DENTRIES {
            self.file_system.namespace.protect_dentries();
        }
        config.set_max_background(MAX_BACKGROUND_REQUEST_COUNT).expect("the count is not 0");
        Ok(())
    }

    fn destroy(&self) {
        self.dispatcher.block_on(self.file_system.flush_before_unmount());
    }

    fn interrupt(&self, _: &Request, id: RequestId) -> Result<(), fuser::Errno> {
        self.dispatcher.interrupt_request(id.0);
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let page_cache = &self.file_system.files.page_cache;
        if let Some(entry) = page_cache.context.inode_directory.find_entry(parent, name, request.pid()) {
            return self.dispatcher.run_operation(request, MetadataRead, PermanentEntryReply(reply), async move {
                let OwnEntry::File(number) = entry else { return Ok(InodeDirectory::get_attributes()) };
                Ok(page_cache.answer_own_request(number, None)?)
            });
        } else if parent == InodeDirectory::NUMBER {
            return reply.send_errno(Errno::EACCES);
        }
        let key = match create_key(parent, name) {
            Ok(key) => key,
            Err(errno) => return reply.send_errno(errno),
        };
        let revalidate = || self.file_system.namespace.revalidate_directory(request.into(), &key).map(|it| Ok(*it));
        let Some(reply) = self.dispatcher.try_walk_step(request, reply, revalidate) else { return };
        let operation = self.file_system.look_up_entry(request.into(), key);
        self.run_attribute_query(request, RequestType::Lookup, parent, reply, operation);
    }

    fn forget(&self, _: &Request, number: INodeNo, lookup_count: u64) {
        self.file_system.namespace.forget_lookups(number, lookup_count);
    }

    fn getattr(
        &self, request: &Request, number: INodeNo, handle: Option<HandleNumber>, reply: ReplyAttr,
    ) {
        let FileSystem { namespace, files, .. } = self.file_system;
        let thread_id = request.pid();
        // The kernel names a handle before a seek or a cached read.
        if let Some(handle) = handle {
            return self.dispatcher.run_operation(request, DataRead, reply, files.prepare_cached_call(number, handle, thread_id));
        } else if let Some(attributes) = InodeDirectory::find_internal_attributes(number) {
            return reply.send_value(attributes);
        } else if is_own_thread(thread_id) && files.page_cache.find_open_file(number).is_some() {
            let operation = async move { Ok(files.page_cache.answer_own_request(number, Some(thread_id))?) };
            return self.dispatcher.run_operation(request, MetadataRead, reply, operation);
        }
        observe_request(thread_id);
        if let Some(monitor) = &self.file_system.outage_monitor {
            monitor.record_thread(thread_id);
        }
        let find_attributes = || namespace.find_directory_attributes(request.into(), number).map(|it| Ok(*it));
        let Some(reply) = self.dispatcher.try_walk_step(request, reply, find_attributes) else { return };
        let operation = namespace.get_attributes(request.into(), number);
        self.run_attribute_query(request, RequestType::GetAttributes(number), number, reply, operation);
    }

    fn setattr(
        &self, request: &Request, number: INodeNo, changes: SetAttr, handle: Option<HandleNumber>,
        is_unprivileged: bool, reply: ReplyAttr,
    ) {
        let caller = self.end_lookups(request, number);
        // The kernel sends a size with no other change but the time, which truncation sets.
        let Some(size) = changes.size else {
            let operation = self.file_system.set_attributes(caller, number, convert_changes(&changes));
            let operation = self.prepare_reply(AttributeRequest::new(request, RequestType::Change), operation);
            return self.run_change(request, number, reply, operation);
        };
        let operation = self.file_system.truncate_file(caller, (number, handle), size, is_unprivileged);
        self.run_protected_change(request, DataChange, reply, operation);
    }

    fn readlink(&self, request: &Request, number: INodeNo, reply: ReplyData) {
        let operation = self.file_system.namespace.read_link(request.into(), number);
        self.dispatcher.run_operation(request, MetadataRead, reply, operation);
    }

    fn mknod(
        &self, request: &Request, parent: INodeNo, name: &OsStr, file_type: FileType, mode: Mode,
        umask: Mode, device: u32, _: Owner, _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let namespace = &self.file_system.namespace;
        let caller = self.end_lookups(request, parent);
        let key = create_key(parent, name);
        let file = convert_new_file(file_type, device);
        let operation = async move { namespace.create_node(caller, key?, file?, (mode.bits(), umask.bits())).await };
        self.run_change(request, parent, reply, operation);
    }

    fn symlink(
        &self, request: &Request, parent: INodeNo, name: &OsStr, target: &Path, _: Owner,
        _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let namespace = &self.file_system.namespace;
        let caller = self.end_lookups(request, parent);
        let key = create_key(parent, name);
        let file = NewFile::Symlink { target: target.as_os_str().as_bytes().into() };
        let operation = async move { namespace.create_node(caller, key?, file, (0o777, 0)).await };
        self.run_change(request, parent, reply, operation);
    }

    fn mkdir(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode, _: Owner,
        _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let namespace = &self.file_system.namespace;
        let caller = self.end_lookups(request, parent);
        let key = create_key(parent, name);
        let operation = async move { namespace.create_directory(caller, key?, (mode.bits(), umask.bits())).await };
        self.run_change(request, parent, reply, operation);
    }

    fn link(
        &self, request: &Request, number: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry,
    ) {
        let namespace = &self.file_system.namespace;
        let caller = self.end_lookups(request, parent);
        let key = create_key(parent, name);
        let operation = async move { namespace.create_link(caller, number, key?).await };
        let operation = self.prepare_reply(AttributeRequest::new(request, RequestType::Change), operation);
        self.run_change(request, parent, reply, operation);
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let namespace = &self.file_system.namespace;
        let caller = self.end_lookups(request, parent);
        let key = create_key(parent, name);
        let operation = async move { namespace.unlink_file(caller, key?).await };
        self.run_change(request, parent, reply, operation);
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let namespace = &self.file_system.namespace;
        let caller = self.end_lookups(request, parent);
        let key = create_key(parent, name);
        let operation = async move { namespace.remove_directory(caller, key?).await };
        self.run_change(request, parent, reply, operation);
    }

    fn rename(
        &self, request: &Request, parent: INodeNo, name: &OsStr, target_parent: INodeNo,
        target_name: &OsStr, flags: RenameFlags, _: Option<Owner>, reply: ReplyEmpty,
    ) {
        let namespace = &self.file_system.namespace;
        let caller = self.end_lookups(request, parent);
        let is_exchange = flags == RenameFlags::RENAME_EXCHANGE;
        if !is_exchange && !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return reply.send_errno(Errno::EINVAL);
        }
        let source = create_key(parent, name);
        let target = create_key(target_parent, target_name);
        let lock = if parent == target_parent { KernelLock::Inode } else { KernelLock::Rename };
        let operation = self.file_system.limit_wait(caller.call_label, parent, move || lock, async move {
            if is_exchange {
                return namespace.exchange_entries(caller, source?, target?).await;
            }
            namespace.rename_entry(caller, source?, target?, !flags.is_empty()).await
        });
        self.run_protected_change(request, MetadataChange, reply, operation);
    }

    fn statfs(&self, request: &Request, _: INodeNo, reply: ReplyStatfs) {
        let FileSystem { client, outage_monitor, .. } = self.file_system;
        let operation = match outage_monitor {
            Some(_) => wait_for_usage(client).left_future(),
            None => read_usage(client).right_future(),
        };
        self.dispatcher.run_operation(request, MetadataRead, reply, operation);
    }

    fn getxattr(
        &self, request: &Request, number: INodeNo, name: &OsStr, buffer_size: u32,
        reply: ReplyXattr,
    ) {
        let FileSystem { client, namespace, proxy_server, .. } = self.file_system;
        let caller = Caller::from(request);
        let reply = XattrReply { reply, buffer_size };
        let name = name.as_bytes().to_vec();
        if let Some(result) = answer_xattr(caller, &name) {
            return reply.send_result(MetadataRead, result.map_err(Into::into));
        } else if is_acl_xattr(&name) && client.get_config().has_kernel_acls {
            self.file_system.files.page_cache.discard_kernel_acl(number);
            let find_error = || namespace.find_acl_error(caller, number, &name).map(|it| Err(it.into()));
            let Some(reply) = self.dispatcher.try_walk_step(request, reply, find_error) else { return };
            let classifier = &self.file_system.classifier;
            let get_lock = move || classifier.find_kernel_lock(caller.thread_id).unwrap_or(KernelLock::None);
            let operation = self.file_system.limit_wait(caller.call_label, number, get_lock, self.file_system.read_acl(caller, number, name));
            return self.dispatcher.run_operation(request, MetadataRead, reply, operation);
        }
        let operation = async move {
            if name == SOCKET_XATTR_NAME.as_bytes() {
                let versions = VersionRange { max: client.get_active_version(), ..WIRE_VERSIONS };
                return Ok(versions.to_string().into());
            } else if name == CLUSTER_XATTR_NAME.as_bytes() {
                return Ok(client.get_config().cluster_id.to_string().into());
            } else if let Some(connection) = ConnectionRequest::from_xattr_name(&name) {
                let directory = namespace.get_directory(number)?;
                connect_caller(proxy_server, caller, connection, directory, false).await?;
                return Ok(Vec::new());
            }
            let read_value = |node| get_xattr(client, caller, node, &name);
            namespace.read_by_name(caller, number, read_value).await
        };
        self.dispatcher.run_operation(request, MetadataRead, reply, operation);
    }

    fn listxattr(&self, request: &Request, number: INodeNo, buffer_size: u32, reply: ReplyXattr) {
        let FileSystem { client, namespace, .. } = self.file_system;
        let caller = Caller::from(request);
        let read_names = move |node| list_xattrs(client, caller, node);
        let operation = namespace.read_by_name(caller, number, read_names);
        let reply = XattrReply { reply, buffer_size };
        self.dispatcher.run_operation(request, MetadataRead, reply, operation);
    }

    fn setxattr(
        &self, request: &Request, number: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags,
        _: u32, _: bool, reply: ReplyEmpty,
    ) {
        if let Some(connection) = ConnectionRequest::from_xattr_name(name.as_bytes()) {
            let FileSystem { namespace, proxy_server, .. } = self.file_system;
            let caller = self.end_lookups(request, number);
            return self.dispatcher.run_operation(request, MetadataRead, reply, async move {
                let directory = namespace.get_directory(number)?;
                connect_caller(proxy_server, caller, connection, directory, true).await
            });
        }
        self.run_xattr_change(request, number, name, convert_xattr_change(value, flags), reply);
    }

    fn removexattr(&self, request: &Request, number: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.run_xattr_change(request, number, name, XattrChange::Remove, reply);
    }

    fn opendir(&self, request: &Request, number: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let FileSystem { namespace, directories, .. } = self.file_system;
        let caller = self.end_lookups(request, number);
        self.dispatcher.run_operation(request, MetadataRead, reply, async move {
            let directory = namespace.get_directory(number)?;
            let open_directory = |client: Client| async move {
                let watch_owner = namespace.watch_owner(&client, number);
                directories.open_directory(client.clone(), caller.call_label, directory, watch_owner).await
            };
            permit_flag_open(caller, namespace.run_checked_read(caller, open_directory).await).await
        });
    }

    fn readdir(
        &self, request: &Request, number: INodeNo, handle: HandleNumber, offset: u64,
        reply: ReplyDirectory,
    ) {
        let FileSystem { namespace, directories, .. } = self.file_system;
        let parent = namespace.get_parent(number);
        let buffer_size = reply.remaining_capacity();
        let call_label = directories.get_call_label(handle);
        let operation = self.file_system.limit_wait(call_label, number, || KernelLock::Inode, async move {
            let entries = directories.read_directory(handle, parent, offset, buffer_size).await?;
            let named_entries = entries.iter().filter_map(|listed| listed.entry.as_ref());
            let inodes = (InodeId(parent.0), namespace.get_node(number).get_inode());
            namespace.prefetcher.record_listing(&directories.get_client(handle)?, inodes, offset == 0, named_entries);
            Ok(entries)
        });
        self.dispatcher.run_operation(request, MetadataRead, reply, operation);
    }

    fn fsyncdir(&self, _: &Request, _: INodeNo, _: HandleNumber, _: bool, reply: ReplyEmpty) {
        // Each change to a directory was durable before its reply.
        reply.ok();
    }

    fn releasedir(
        &self, _: &Request, _: INodeNo, handle: HandleNumber, _: OpenFlags, reply: ReplyEmpty,
    ) {
        let directories = &self.file_system.directories;
        self.dispatcher.run_release(reply, async move { directories.release_directory(handle) });
    }

    fn open(&self, request: &Request, number: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        let FileSystem { client, namespace, files, .. } = self.file_system;
        if LossReporter::has_file(number) {
            return reply.send_value(Opened { handle: OWN_HANDLE, flags: FopenFlags::empty() });
        } else if is_own_thread(request.pid()) {
            let flags = FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH;
            return reply.send_value(Opened { handle: OWN_HANDLE, flags });
        }
        let caller = Caller::from(request);
        // The kernel repeats a path walk only once, so a file that is replaced again and again
        // has to be opened as the lookup found it.
        let lookup = namespace.end_lookups(caller, number);
        self.dispatcher.run_operation(request, MetadataRead, reply, async move {
            let file = namespace.get_file(number)?;
            let open_file = |client| files.open_file(client, file, flags, caller.thread_id, lookup.map(|it| it.link_time));
            if flags.acc_mode() == OpenAccMode::O_RDONLY {
                permit_flag_open(caller, namespace.run_checked_read(caller, open_file).await).await
            } else {
                check_lost_locks(client, caller, Some(number))?;
                open_file(caller.create_client(client)?).await
            }
        });
    }

    fn create(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode,
        flags: OpenFlags, _: bool, _: Owner, _: &[SecurityContext<'_>], reply: ReplyCreate,
    ) {
        let file_system @ FileSystem { client, namespace, files, .. } = self.file_system;
        let caller = self.end_lookups(request, parent);
        let key = create_key(parent, name);
        self.run_change(request, parent, reply, async move {
            let name = key?.name;
            let start_time = BootClock.get_time();
            let client = caller.create_client(client)?.with_umask(umask.bits());
            let parent = namespace.get_directory(parent)?;
            let create = files.create_file(client, parent, name, mode.bits(), flags, caller.thread_id);
            file_system.register_creation(caller, create.await?, start_time)
        });
    }

    fn tmpfile(
        &self, request: &Request, parent: INodeNo, mode: Mode, umask: Mode, flags: OpenFlags, _: bool,
        _: Owner, _: &[SecurityContext<'_>], reply: ReplyCreate,
    ) {
        let file_system @ FileSystem { client, namespace, files, .. } = self.file_system;
        let caller = self.end_lookups(request, parent);
        // The kernel holds no lock.
        self.dispatcher.run_operation(request, MetadataChange, reply, async move {
            let start_time = BootClock.get_time();
            let client = caller.create_client(client)?.with_umask(umask.bits());
            let parent = namespace.get_directory(parent)?;
            let create = files.create_temporary_file(client, parent, mode.bits(), flags, caller.thread_id);
            file_system.register_creation(caller, create.await?, start_time)
        });
    }

    fn read(
        &self, request: &Request, number: INodeNo, handle: HandleNumber, offset: u64, length: u32,
        _: OpenFlags, owner: Option<LockOwner>, reply: ReplyData,
    ) {
        if LossReporter::has_file(number) {
            return reply.data(&[0]);
        }
        self.dispatcher.record_transfer(length);
        // Only a direct read names a lock owner.
        let operation = self.file_system.files.read_file(handle, offset, length, owner.is_none(), request.pid());
        self.dispatcher.run_operation(request, DataRead, reply, operation);
    }

    fn write(
        &self, request: &Request, number: INodeNo, handle: HandleNumber, offset: u64, data: &[u8],
        write_flags: WriteFlags, flags: OpenFlags, _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        let files = &self.file_system.files;
        if let Some(reporter) = files.durability.loss_reporter.get().filter(|_| LossReporter::has_file(number)) {
            let byte_count = data.len() as u32;
            let operation = async move { Ok(reporter.write_page(number).await.map(|()| byte_count.into())?) };
            return self.dispatcher.run_operation(request, DataChange, reply, operation);
        }
        let mode = WriteMode::new(request.into(), flags, write_flags);
        self.dispatcher.record_transfer(data.len() as u32);
        self.dispatcher.run_operation(request, DataChange, reply, files.write_file(handle, offset, data, mode));
    }

    fn fallocate(
        &self, request: &Request, _: INodeNo, handle: HandleNumber, offset: u64, length: u64,
        flags: FallocateFlags, reply: ReplyEmpty,
    ) {
        let range = offset..offset.saturating_add(length);
        let operation = self.file_system.files.allocate_range(handle, range, flags, request.into());
        self.dispatcher.run_operation(request, DataChange, AllocationReply(reply), operation);
    }

    fn lseek(
        &self, request: &Request, _: INodeNo, handle: HandleNumber, offset: u64, whence: Whence,
        reply: ReplyLseek,
    ) {
        let operation = self.file_system.files.seek_to_extent(handle, offset, convert_whence(whence));
        self.dispatcher.run_operation(request, DataRead, reply, operation);
    }

    fn fsync(
        &self, request: &Request, _: INodeNo, handle: HandleNumber, _: bool, reply: ReplyEmpty,
    ) {
        let operation = self.file_system.files.sync_file(handle);
        self.dispatcher.run_operation(request, DataRead, reply, operation);
    }

    fn syncfs(&self, request: &Request, _: INodeNo, reply: ReplyEmpty) {
        let operation = self.file_system.sync_all_files(request.pid());
        self.dispatcher.run_operation(request, DataRead, reply, operation);
    }

    fn flush(
        &self, request: &Request, _: INodeNo, handle: HandleNumber, owner: LockOwner,
        reply: ReplyEmpty,
    ) {
        let flush = self.file_system.files.flush_file(handle, owner.0, request.pid());
        let kill = wait_until_killed(request.into());
        self.dispatcher.run_operation(request, DataChange, reply, async move {
            tokio::select! {
                biased;
                result = flush => result,
                // The writes stay buffered, and the release waits for them.
                () = kill => Err(Errno::EIO.into()),
            }
        });
    }

    fn release(
        &self, _: &Request, _: INodeNo, handle: HandleNumber, _: OpenFlags, _: Option<LockOwner>,
        _: bool, reply: ReplyEmpty,
    ) {
        self.dispatcher.run_release(reply, self.file_system.files.release_file(handle));
    }

    fn getlk(
        &self, request: &Request, _: INodeNo, handle: HandleNumber, owner: LockOwner, start: u64,
        end: u64, lock_type: LockType, reply: ReplyLock,
    ) {
        let mode = convert_lock_type(lock_type);
        let lock = LockRequest { class: LockClass::Range, owner: owner.0, pid: 0, start, end, mode };
        let operation = self.file_system.files.find_lock_conflict(handle, request.pid(), lock);
        self.dispatcher.run_operation(request, Lock, reply, operation);
    }

    fn setlk(
        &self, request: &Request, _: INodeNo, handle: HandleNumber, owner: LockOwner,
        start: u64, end: u64, lock_type: LockType, pid: u32, is_blocking: bool, reply: ReplyEmpty,
    ) {
        let mode = convert_lock_type(lock_type);
        let lock = LockRequest { class: LockClass::Range, owner: owner.0, pid, start, end, mode };
        self.run_lock_request(request, handle, lock, is_blocking, reply);
    }

    fn flock(
        &self, request: &Request, _: INodeNo, handle: HandleNumber, owner: LockOwner,
        lock_type: LockType, pid: u32, is_blocking: bool, reply: ReplyEmpty,
    ) {
        let mode = convert_lock_type(lock_type);
        let end = i64::MAX as u64;
        let lock = LockRequest { class: LockClass::Flock, owner: owner.0, pid, start: 0, end, mode };
        self.run_lock_request(request, handle, lock, is_blocking, reply);
    }

    fn ioctl(
        &self, request: &Request, number: INodeNo, _: HandleNumber, _: IoctlFlags, command: u32,
        input: &[u8], _: u32, reply: ReplyIoctl,
    ) {
        if !crate::file_flags::is_flag_command(command) {
            return reply.error(fuser::Errno::ENOTTY);
        }
        let FileSystem { client, namespace, .. } = self.file_system;
        let node = namespace.get_node(number);
        let operation = crate::file_flags::run_flag_command(client, request.into(), node, command, input.into());
        self.run_change(request, number, reply, operation);
    }
}
