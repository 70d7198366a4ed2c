//! User and group names of this machine.

/// To chown(2), the largest value means "unchanged", so no file can have it.
fn parse_id(text: &str) -> Option<u32> {
    text.parse().ok().filter(|&id| id != u32::MAX)
}

pub(crate) fn parse_user(text: &str) -> Result<u32, String> {
    let uid = parse_id(text).or_else(|| Some(uzers::get_user_by_name(text)?.uid()));
    uid.ok_or_else(|| format!("there is no user {text:?}"))
}

pub(crate) fn parse_group(text: &str) -> Result<u32, String> {
    let gid = parse_id(text).or_else(|| Some(uzers::get_group_by_name(text)?.gid()));
    gid.ok_or_else(|| format!("there is no group {text:?}"))
}

/// Returns the user's name, or else the number.
pub(crate) fn format_user(uid: u32) -> String {
    let user = uzers::get_user_by_uid(uid);
    user.map_or(uid.to_string(), |user| crate::text::escape_bytes(user.name().as_encoded_bytes()))
}

/// Returns the group's name, or else the number.
pub(crate) fn format_group(gid: u32) -> String {
    let group = uzers::get_group_by_gid(gid);
    group.map_or(gid.to_string(), |it| crate::text::escape_bytes(it.name().as_encoded_bytes()))
}
