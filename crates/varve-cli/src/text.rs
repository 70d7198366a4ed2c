//! Paths and names as text, and output to the standard streams.

use std::fmt;
use std::io::{self, Write};
use std::time::{Duration, SystemTime};

use serde::{Serialize, Serializer};
use varve_proto::{FileKind, Node, Timestamp};

/// A path as bytes. The library resolves it from the root of the cluster.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct VarvePath(pub Vec<u8>);

impl AsRef<[u8]> for VarvePath {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Display for VarvePath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&escape_bytes(&self.0))
    }
}

impl Serialize for VarvePath {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl VarvePath {
    pub(crate) fn join_name(&self, name: &[u8]) -> Self {
        let separator: &[u8] = if self.0.ends_with(b"/") { b"" } else { b"/" };
        Self([&self.0, separator, name].concat())
    }

    pub(crate) fn iterate_names(&self) -> impl Iterator<Item = &[u8]> {
        self.0.split(|&byte| byte == b'/').filter(|name| !name.is_empty())
    }

    /// Returns the path of the parent, which is `None` if that is the root, and the last component.
    pub(crate) fn split_last(&self) -> (Option<Self>, &[u8]) {
        let path = trim_trailing_slashes(&self.0);
        let name_start = path.iter().rposition(|&byte| byte == b'/').map_or(0, |index| index + 1);
        let parent = trim_trailing_slashes(&path[..name_start]);
        ((!parent.is_empty()).then(|| Self(parent.into())), &path[name_start..])
    }
}

fn trim_trailing_slashes(path: &[u8]) -> &[u8] {
    &path[..path.iter().rposition(|&byte| byte != b'/').map_or(0, |index| index + 1)]
}

/// Appends `bytes` as one field of one line: backslashes, control characters and invalid UTF-8
/// become `\\`, `\t`, `\n`, `\r` or `\xHH`, which `printf %b` reverses.
pub(crate) fn append_escaped(bytes: &[u8], output: &mut Vec<u8>) {
    // No early exit, so that the loop is vectorized.
    let is_plain = |byte: u8| (b' '..=b'~').contains(&byte) & (byte != b'\\');
    if bytes.iter().fold(true, |is_all_plain, &byte| is_all_plain & is_plain(byte)) {
        return output.extend_from_slice(bytes);
    }
    for chunk in bytes.utf8_chunks() {
        for character in chunk.valid().chars() {
            let mut buffer = [0; 4];
            let encoded = character.encode_utf8(&mut buffer).as_bytes();
            if character.is_control() || character == '\\' {
                output.extend(encoded.escape_ascii());
            } else {
                output.extend_from_slice(encoded);
            }
        }
        output.extend(chunk.invalid().escape_ascii());
    }
}

pub(crate) fn escape_bytes(bytes: &[u8]) -> String {
    let mut output = Vec::new();
    append_escaped(bytes, &mut output);
    String::from_utf8(output).expect("invalid bytes were escaped")
}

/// Appends `bytes` escaped and with a newline, or unchanged and with NUL.
pub(crate) fn append_record(bytes: &[u8], is_nul_terminated: bool, output: &mut Vec<u8>) {
    if is_nul_terminated {
        output.extend_from_slice(bytes);
        output.push(0);
    } else {
        append_escaped(bytes, output);
        output.push(b'\n');
    }
}

/// Returns the letter that find(1) uses for the type of `node`, and the name that stat(1) uses.
pub(crate) fn describe_type(node: Node) -> (char, &'static str) {
    let Node::File(file) = node else { return ('d', "directory") };
    match file.kind {
        FileKind::Regular => ('f', "regular file"),
        FileKind::Symlink => ('l', "symbolic link"),
        FileKind::Fifo => ('p', "fifo"),
        FileKind::Socket => ('s', "socket"),
        FileKind::CharacterDevice => ('c', "character special file"),
        FileKind::BlockDevice => ('b', "block special file"),
    }
}

/// Returns RFC 3339 text in UTC, or seconds for a time before 1970.
pub(crate) fn format_time(time: Timestamp) -> String {
    match u64::try_from(time.0) {
        Ok(nanoseconds) => {
            let time = SystemTime::UNIX_EPOCH + Duration::from_nanos(nanoseconds);
            humantime::format_rfc3339_seconds(time).to_string()
        }
        Err(_) => format!("@{}", time.0.div_euclid(1_000_000_000)),
    }
}

/// Returns text such as `3,7`.
pub(crate) fn join_servers(servers: &[impl ToString]) -> String {
    servers.iter().map(ToString::to_string).collect::<Vec<_>>().join(",")
}

/// Aligns the tab-separated columns of `table`.
pub(crate) fn align_columns(table: &str) -> String {
    let mut writer = tabwriter::TabWriter::new(Vec::new());
    writer.write_all(table.as_bytes()).expect("a Vec accepts all bytes");
    let bytes = writer.into_inner().expect("a Vec accepts all bytes");
    String::from_utf8(bytes).expect("padding keeps the text valid")
}

/// The reader of stdout has exited, as `head` does. The command ends without a message.
#[derive(Debug, thiserror::Error)]
#[error("stdout is closed")]
pub(crate) struct StdoutClosed;

/// Writes `bytes` in one piece, so that the lines of concurrent callers stay whole.
pub(crate) fn write_stdout(bytes: impl AsRef<[u8]>) -> anyhow::Result<()> {
    let mut stdout = io::stdout().lock();
    stdout.write_all(bytes.as_ref()).and_then(|()| stdout.flush()).map_err(|error| {
        match error.kind() {
            io::ErrorKind::BrokenPipe => StdoutClosed.into(),
            _ => anyhow::Error::new(error).context("cannot write to stdout"),
        }
    })
}

pub(crate) fn write_json(value: &impl Serialize) -> anyhow::Result<()> {
    write_stdout(serde_json::to_string(value)? + "\n")
}

/// Like `eprintln!`, but in one write, and without a panic if stderr is closed or full.
pub(crate) fn print_diagnostic(message: fmt::Arguments<'_>) {
    let _ = io::stderr().write_all(format!("{message}\n").as_bytes());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escaping_keeps_text_and_replaces_separators() {
        assert_eq!(escape_bytes("it's é".as_bytes()), "it's é");
        assert_eq!(escape_bytes(b"a\tb\nc\\d\x1b\xff'"), r"a\tb\nc\\d\x1b\xff'");
    }

    #[test]
    fn split_last_ignores_repeated_slashes() {
        for (path, expected_parent, expected_name) in
            [("/a//b//", Some("/a"), "b"), ("/a", None, "a"), ("a", None, "a"), ("//", None, "")]
        {
            let path = VarvePath(path.into());
            let expected_parent = expected_parent.map(|parent| VarvePath(parent.into()));
            assert_eq!(path.split_last(), (expected_parent, expected_name.as_bytes()));
        }
    }
}
