//! The patterns of `varve purge --exclude`.

use std::ffi::{CString, OsString};
use std::os::unix::ffi::OsStrExt;

use anyhow::ensure;

use crate::text::{VarvePath, escape_bytes};
use crate::tree::pattern::matches_pattern;

const CLUSTER_PREFIX: &[u8] = b"varve:";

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

impl Exclusions {
    /// Fails if a pattern can match nothing below `top_paths`, because its files would then be removed.
    pub(super) fn new(patterns: &[OsString], top_paths: &[Vec<u8>]) -> anyhow::Result<Self> {
        let top_paths = Vec::from_iter(top_paths.iter().map(|it| VarvePath(normalize_path(it))));
        let (mut name_patterns, mut path_patterns) = (Vec::new(), Vec::new());
        for text in patterns {
            let pattern = normalize_path(text.as_bytes());
            let literal = pattern.split(|byte| b"*?[\\".contains(byte)).next().unwrap_or_default();
            let is_related = |top: &VarvePath| {
                top.0.starts_with(literal) || literal.starts_with(&top.join_name(b"").0)
            };
            let has_parent = pattern.split(|byte| *byte == b'/').any(|it| it == b"..");
            ensure!(
                !pattern.is_empty()
                    && (!pattern.starts_with(b"/") && !has_parent
                        || top_paths.iter().any(is_related)),
                "--exclude '{}' can match nothing in PATH",
                escape_bytes(text.as_bytes())
            );
            let patterns =
                if pattern.contains(&b'/') { &mut path_patterns } else { &mut name_patterns };
            patterns.push(CString::new(pattern)?);
        }
        Ok(Self { name_patterns, path_patterns, top_paths })
    }

    fn matches_path(&self, path: &[u8]) -> bool {
        self.path_patterns.iter().any(|pattern| matches_pattern(pattern, path))
    }

    /// Returns whether a pattern matches the purged directory's name or path, or an ancestor's path.
    pub(super) fn excludes_top(&self) -> bool {
        self.top_paths.iter().any(|top| {
            let mut paths = std::iter::successors(Some(top.clone()), |path| path.split_last().0);
            self.name_patterns.iter().any(|pattern| matches_pattern(pattern, top.split_last().1))
                || paths.any(|path| self.matches_path(&path.0))
        })
    }

    /// `create_path` returns the path of `name` below the purged directory.
    pub(super) fn excludes_entry(
        &self,
        name: &[u8],
        create_path: impl FnOnce() -> Vec<u8>,
    ) -> bool {
        if self.name_patterns.iter().any(|pattern| matches_pattern(pattern, name)) {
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
        Exclusions::new(&[pattern.into()], &top_paths)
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
        for (pattern, expected) in [("scratch", true), ("/mnt/varve", true), ("/scratch/a", false)]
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
