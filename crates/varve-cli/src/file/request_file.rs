//! The file behind `--request-file`: what each step of one command sent.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use varve_client::Request;
use varve_proto::Errno;

const REQUEST_FILE_VERSION: u32 = 1;
const MAX_REQUEST_FILE_BYTES: u64 = 64 << 20;

/// One change of a command.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Step {
    Request(Box<Request>),
    /// The step ended before it needed a request.
    Finished(Result<(), Errno>),
}

#[derive(Serialize, Deserialize)]
struct Contents {
    version: u32,
    /// The command's name and arguments, without the connection options.
    command: Value,
    /// The key is the index of the operand, a dot, and the index of the step. A preparatory change
    /// adds a dot and its own index, and each repetition after `ENOENT` a plus sign.
    steps: BTreeMap<String, Step>,
}

/// An open request file, locked against concurrent runs of the command.
pub(super) struct RequestFile {
    path: PathBuf,
    contents: Contents,
    locked_file: File,
}

impl RequestFile {
    /// Opens or creates the file. An empty file, as from mktemp(1), holds no request.
    pub(super) fn open(path: &Path, command: Value) -> anyhow::Result<Self> {
        Self::open_locked(path, command).with_context(|| format!("request file {path:?}"))
    }

    fn open_locked(path: &Path, command: Value) -> anyhow::Result<Self> {
        let locked_file = lock_current_file(path)?;
        let mut bytes = Vec::new();
        (&locked_file).take(MAX_REQUEST_FILE_BYTES).read_to_end(&mut bytes)?;
        let contents = if bytes.is_empty() {
            Contents { version: REQUEST_FILE_VERSION, command, steps: BTreeMap::new() }
        } else {
            parse_contents(&bytes, &command)?
        };
        Ok(Self { path: path.canonicalize()?, contents, locked_file })
    }

    pub(super) fn get_step(&self, key: &str) -> Option<Step> {
        self.contents.steps.get(key).cloned()
    }

    /// Returns when the step is durable.
    pub(super) fn save_step(&mut self, key: String, step: Step) -> anyhow::Result<()> {
        self.contents.steps.insert(key, step);
        self.replace_file().with_context(|| format!("cannot save request file {:?}", self.path))
    }

    fn replace_file(&mut self) -> anyhow::Result<()> {
        let bytes = serde_json::to_vec(&self.contents)?;
        let size = bytes.len() as u64;
        ensure!(size <= MAX_REQUEST_FILE_BYTES, "it exceeds {MAX_REQUEST_FILE_BYTES} bytes");
        let directory = self.path.parent().context("it has no parent directory")?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.as_file().lock()?;
        file.write_all(&bytes)?;
        file.as_file().sync_all()?;
        self.locked_file = file.persist(&self.path)?;
        Ok(File::open(directory)?.sync_all()?)
    }
}

/// Repeats if the holder of the lock replaced the file meanwhile.
fn lock_current_file(path: &Path) -> anyhow::Result<File> {
    loop {
        let file = File::options().read(true).append(true).create(true).mode(0o600).open(path)?;
        ensure!(file.metadata()?.is_file(), "it is not a regular file");
        file.lock()?;
        if file.metadata()?.ino() == path.metadata()?.ino() {
            return Ok(file);
        }
    }
}

fn parse_contents(bytes: &[u8], command: &Value) -> anyhow::Result<Contents> {
    const MALFORMED: &str = "it is damaged, or not a request file";
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    let value: Value = serde_json::from_slice(bytes).context(MALFORMED)?;
    let version = value["version"].as_u64().context(MALFORMED)?;
    ensure!(
        version == u64::from(REQUEST_FILE_VERSION),
        "it has version {version}, but this program supports {REQUEST_FILE_VERSION}"
    );
    let contents: Contents = serde_json::from_value(value).context(MALFORMED)?;
    ensure!(
        contents.command == *command,
        "it holds the request of a command with different arguments: {}",
        contents.command
    );
    Ok(contents)
}
