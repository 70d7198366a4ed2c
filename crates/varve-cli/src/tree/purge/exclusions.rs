//! The patterns of `varve purge --exclude`.

use std::ffi::{CString, OsStr, OsString};
use std::os::unix::ffi::OsStrExt;

use anyhow::{Context, ensure};
use varve_client::Client;

use super::{create_cluster_path, resolve_directory};
use crate::client::find_client_error;
use crate::operand::{CLUSTER_PREFIX, Operand, OperandResolver};
use crate::text::{VarvePath, escape_bytes};
use crate::tree::pattern::matches_pattern;

const SPECIAL_BYTES: &[u8] = b"*?[\\";

pub(super) struct Exclusions {
    name_patterns: Vec<CString>,
    /// Those with a slash.
    path_patterns: Vec<CString>,
    /// The ways to write the purged directory.
    top_paths: Vec<VarvePath>,
}

/// Removes empty and `.` components, so that equal paths have equal text.
fn normalize_path(path: &[u8]) -> Vec<u8> {
    let path = path.strip_prefix(CLUSTER_PREFIX).filter(|it| it.starts_with(b"/")).unwrap_or(path);
    let components = path.split(|byte| *byte == b'/').filter(|it| !matches!(*it, b"" | b"."));
    let root: &[u8] = if path.starts_with(b"/") { b"/" } else { b"" };
    [root, &Vec::from_iter(components).join(&b'/')].concat()
}

/// Returns the pattern that matches only `text`.
fn escape_pattern(text: &[u8]) -> Vec<u8> {
    let escape_byte =
        |&byte: &u8| SPECIAL_BYTES.contains(&byte).then_some(b'\\').into_iter().chain([byte]);
    text.iter().flat_map(escape_byte).collect()
}

/// Returns `pattern` with each leading part that names a directory, from the working directory or
/// from any of `top_paths`, replaced by that directory's path in the cluster. So `..` and symbolic links apply.
async fn resolve_pattern(
    client: &Client,
    resolver: &OperandResolver,
    top_paths: &[Vec<u8>],
    pattern: &[u8],
) -> anyhow::Result<Vec<Vec<u8>>> {
    let mut patterns = Vec::new();
    let is_absolute = normalize_path(pattern).starts_with(b"/");
    let mut pattern = pattern.to_vec();
    if !is_absolute && normalize_path(&pattern).contains(&b'/') {
        // Its first component may have a wildcard, and the working directory be outside the cluster.
        pattern.splice(..0, *b"./");
        let directory = std::env::current_dir().context("cannot get the working directory")?;
        patterns.push([&escape_pattern(directory.as_os_str().as_bytes()), &pattern[1..]].concat());
    }
    for end in (1..=pattern.len()).filter(|&end| pattern.get(end).is_none_or(|it| *it == b'/')) {
        let (prefix, remainder) = pattern.split_at(end);
        let tops = top_paths.iter().filter(|_| !is_absolute);
        let below_top = tops.map(|top| VarvePath(top.clone()).join_name(prefix));
        for path in below_top.chain([VarvePath(prefix.into())]) {
            match resolve_directory(client, resolver, &Operand(path)).await {
                Ok(directory) => {
                    let path = escape_pattern(&create_cluster_path(&directory).0);
                    patterns.extend(
                        [remainder, &escape_pattern(remainder)].map(|it| [&path, it].concat()),
                    )
                }
                Err(error) if find_client_error(&error).is_some_and(|it| it.is_retryable()) => {
                    return Err(error);
                }
                Err(_) => {}
            }
        }
    }
    Ok(patterns)
}

impl Exclusions {
    fn new(top_paths: &[Vec<u8>]) -> Self {
        let top_paths = top_paths.iter().map(|it| VarvePath(normalize_path(it))).collect();
        Self { name_patterns: Vec::new(), path_patterns: Vec::new(), top_paths }
    }

    /// `top_paths` are the ways to write the purged directory.
    pub(super) async fn resolve_patterns(
        client: &Client,
        resolver: &OperandResolver,
        top_paths: &[Vec<u8>],
        patterns: &[OsString],
    ) -> anyhow::Result<Self> {
        let mut exclusions = Self::new(top_paths);
        for text in patterns {
            exclusions.add_pattern(
                text,
                resolve_pattern(client, resolver, top_paths, text.as_bytes()).await?,
            )?;
        }
        Ok(exclusions)
    }

    /// Returns false if `pattern` can match neither the purged directory, nor anything above or below it.
    fn can_match(&self, pattern: &[u8]) -> bool {
        let literal = pattern.split(|byte| SPECIAL_BYTES.contains(byte)).next().unwrap_or_default();
        let is_related = |top: &VarvePath| {
            top.0.starts_with(literal) || literal.starts_with(&top.join_name(b"").0)
        };
        !pattern.is_empty()
            && pattern.split(|byte| *byte == b'/').all(|component| component != b"..")
            && (!pattern.starts_with(b"/") || self.top_paths.iter().any(is_related))
    }

    /// Fails if no form of `text` can match, because the files that it means would then be removed.
    fn add_pattern(&mut self, text: &OsStr, mut forms: Vec<Vec<u8>>) -> anyhow::Result<()> {
        forms.extend([text.as_bytes().into(), escape_pattern(text.as_bytes())]);
        let forms = forms.iter().map(|form| normalize_path(form)).filter(|it| self.can_match(it));
        let forms = std::collections::BTreeSet::from_iter(forms);
        ensure!(
            !forms.is_empty(),
            "--exclude '{}' can match nothing in PATH",
            escape_bytes(text.as_bytes())
        );
        for form in forms {
            let patterns = if form.contains(&b'/') {
                &mut self.path_patterns
            } else {
                &mut self.name_patterns
            };
            patterns.push(CString::new(form)?);
        }
        Ok(())
    }

    fn matches_name(&self, name: &[u8]) -> bool {
        self.name_patterns.iter().any(|pattern| matches_pattern(pattern, name))
    }

    fn matches_path(&self, path: &[u8]) -> bool {
        self.path_patterns.iter().any(|pattern| matches_pattern(pattern, path))
    }

    /// Returns whether a pattern matches the purged directory or an ancestor.
    pub(super) fn excludes_top(&self) -> bool {
        self.top_paths.iter().any(|top| {
            let mut paths = std::iter::successors(Some(top.clone()), |path| path.split_last().0);
            paths.any(|path| match path.split_last().1 {
                b"" | b".." => false,
                name => self.matches_name(name) || self.matches_path(&path.0),
            })
        })
    }

    /// `create_path` returns the path of `name` below the purged directory.
    pub(super) fn excludes_entry(
        &self,
        name: &[u8],
        create_path: impl FnOnce() -> Vec<u8>,
    ) -> bool {
        if self.matches_name(name) {
            return true;
        } else if self.path_patterns.is_empty() {
            return false;
        }
        let path = create_path();
        self.matches_path(&path)
            || self.top_paths.iter().any(|top| self.matches_path(&top.join_name(&path).0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_pattern(pattern: &str) -> anyhow::Result<Exclusions> {
        let top_paths = ["scratch/", "varve:/scratch", "/mnt/varve/scratch"].map(Vec::from);
        let mut exclusions = Exclusions::new(&top_paths);
        exclusions.add_pattern(pattern.as_ref(), Vec::new()).map(|()| exclusions)
    }

    #[test]
    fn pattern_matches_a_name_or_any_form_of_a_path() {
        let is_excluded = |pattern| {
            parse_pattern(pattern).unwrap().excludes_entry(b"keep", || b"alice/keep".into())
        };
        for pattern in [
            "keep",
            "k*/",
            "alice/keep",
            "./alice//keep/",
            "*/keep",
            "scratch/*/keep",
            "/scratch/alice/keep",
            "varve:/scratch/alice/*",
            "/mnt/varve/scratch/alice/keep",
        ] {
            assert!(is_excluded(pattern), "{pattern}");
        }
        for pattern in ["kee", "bob/keep", "/scratch/keep"] {
            assert!(!is_excluded(pattern), "{pattern}");
        }
    }

    #[test]
    fn pattern_for_the_top_or_an_ancestor_excludes_everything() {
        for (pattern, expected) in
            [("scratch", true), ("mnt", true), ("/mnt/varve", true), ("/scratch/a", false)]
        {
            assert_eq!(parse_pattern(pattern).unwrap().excludes_top(), expected, "{pattern}");
        }
    }

    #[test]
    fn pattern_that_can_match_nothing_is_refused() {
        for pattern in ["", ".", "/alice/keep", "/scratch2/keep", "../scratch/keep"] {
            assert!(parse_pattern(pattern).is_err(), "{pattern}");
        }
    }
}
