//! One-line descriptions of operations. `5/a` is the name `a` in the directory with inode 5.

use varve_proto::{Attributes, Change, ChangeOutput, LinkSource, Permissions, Query, QueryOutput};

use super::operation::{Call, Operation};

pub(super) fn describe_operation(operation: &Operation<'_>) -> String {
    let (call, result) = match operation.call {
        Call::Change { change, result, .. } => {
            let result = match result {
                None => "unknown".into(),
                Some(Err(errno)) => format!("{errno:?}"),
                Some(Ok(ChangeOutput::Created { node, permissions, .. })) => {
                    format!("inode {} {}", node.get_inode(), describe_permissions(permissions))
                }
                Some(Ok(output)) => format!("{output:?}"),
            };
            (describe_change(change), result)
        }
        Call::Query { query, result } => (
            describe_query(query),
            result.as_ref().map_or_else(|errno| format!("{errno:?}"), describe_query_output),
        ),
    };
    let end_time = if operation.is_unknown() { "".into() } else { operation.end_time.to_string() };
    let Operation { start_time, caller, .. } = operation;
    format!("[{start_time}..{end_time}] uid {}: {call} -> {result}", caller.uid)
}

pub(super) fn describe_change(change: &Change) -> String {
    match change {
        Change::Create { parent, name, file, mode } => {
            format!("create {}/{name} {file:?} mode {mode:o}", parent.inode)
        }
        Change::Mkdir { parent, name, mode, layout } => {
            format!("mkdir {}/{name} {layout:?} mode {mode:o}", parent.inode)
        }
        Change::Link { source, parent, name, replaces_file, .. } => {
            let source = match source {
                LinkSource::File(file) => file.inode.to_string(),
                LinkSource::Entry(parent, name) => format!("{}/{name}", parent.inode),
                LinkSource::Symlink(target) => format!("\"{}\"", target.escape_ascii()),
            };
            let flag = if *replaces_file { " Replace" } else { "" };
            format!("link {source} {}/{name}{flag}", parent.inode)
        }
        Change::Remove { parent, name, is_directory, .. } => {
            format!("{} {}/{name}", if *is_directory { "rmdir" } else { "unlink" }, parent.inode)
        }
        Change::RemoveFiles { parent, names, .. } => format!("unlink {}/{names:?}", parent.inode),
        Change::Rename { source_parent, source_name, target_parent, target_name, mode, .. } => {
            let (source, target) = (source_parent.inode, target_parent.inode);
            format!("rename {source}/{source_name} {target}/{target_name} {mode:?}")
        }
        Change::UpdateInode { node, update, .. } => {
            format!("update {} {update:?}", node.get_inode())
        }
        Change::Data { inode, change } => format!("data {inode} {change:?}"),
        Change::SetAttributes { node, changes } => {
            format!("setattr {} {changes:?}", node.get_inode())
        }
        Change::ChangeXattr { node, name, change } => {
            format!("setxattr {} {} {change:?}", node.get_inode(), name.escape_ascii())
        }
    }
}

fn describe_query(query: &Query) -> String {
    match query {
        Query::Lookup { parent, name, .. } => format!("lookup {}/{name}", parent.inode),
        Query::Stat { parent, name } => format!("stat {}/{name}", parent.inode),
        Query::GetAttributes { node } => format!("getattr {}", node.get_inode()),
        Query::CheckAccess { node, access } => format!("access {access:o} {}", node.get_inode()),
        Query::GetPermissions { node } => format!("permissions {}", node.get_inode()),
        Query::ReadLink { file } => format!("readlink {}", file.inode),
        Query::GetXattr { node, name } => {
            format!("getxattr {} {}", node.get_inode(), name.escape_ascii())
        }
        Query::ListXattrs { node } => format!("listxattr {}", node.get_inode()),
        Query::OpenListing { directory } => format!("readdir {}", directory.inode),
        _ => format!("{query:?}"),
    }
}

fn describe_query_output(output: &QueryOutput) -> String {
    match output {
        QueryOutput::Entry { node, lease: None } => format!("inode {}", node.get_inode()),
        QueryOutput::Entry { node, lease: Some(permissions) } => {
            format!("inode {}, parent {}", node.get_inode(), describe_permissions(permissions))
        }
        QueryOutput::Attributes(attributes) => describe_attributes(attributes),
        QueryOutput::Bytes(bytes) => format!("\"{}\"", bytes.escape_ascii()),
        QueryOutput::Listing(listing) => {
            let entries: Vec<_> = (listing.entries.iter())
                .map(|entry| format!("{}={}", entry.name, entry.node.get_inode()))
                .collect();
            format!("{} [{}]", describe_attributes(&listing.attributes), entries.join(" "))
        }
        _ => format!("{output:?}"),
    }
}

fn describe_permissions(Permissions { mode, uid, gid }: &Permissions) -> String {
    format!("mode {mode:o} owner {uid}:{gid}")
}

fn describe_attributes(attributes: &Attributes) -> String {
    let Attributes { link_count, size, device, default_stripe_count, .. } = attributes;
    format!(
        "inode {} {} links {link_count} size {size} device {device} default stripe count \
         {default_stripe_count} atime {} mtime {}",
        attributes.node.get_inode(),
        describe_permissions(&attributes.permissions),
        attributes.access_time.0,
        attributes.modify_time.0,
    )
}
