//! User and group names of this machine.

pub(crate) fn parse_user(text: &str) -> Result<u32, String> {
    let uid = text.parse().ok().or_else(|| Some(uzers::get_user_by_name(text)?.uid()));
    uid.ok_or_else(|| format!("there is no user {text:?}"))
}

pub(crate) fn parse_group(text: &str) -> Result<u32, String> {
    let gid = text.parse().ok().or_else(|| Some(uzers::get_group_by_name(text)?.gid()));
    gid.ok_or_else(|| format!("there is no group {text:?}"))
}
