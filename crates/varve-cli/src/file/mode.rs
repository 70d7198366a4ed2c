//! Modes in the notations of chmod(1) and ls(1).

use std::str::FromStr;

use rustix::fs::Mode;
use serde::Serialize;
use varve_proto::{Attributes, MODE_MASK, MODE_SETGID, MODE_SETUID, MODE_STICKY};

use crate::text::describe_type;

/// Returns the process's umask. Call it before other threads start: reading it sets it.
pub(crate) fn read_umask() -> u16 {
    let umask = rustix::process::umask(Mode::empty());
    rustix::process::umask(umask);
    umask.bits() as u16
}

/// An octal mode, or clauses such as `u+x,go=rX`.
#[derive(Debug, Clone, Serialize)]
pub(super) enum ModeChange {
    Octal(u16),
    Symbolic(Vec<Action>),
}

#[derive(Debug, Clone, Serialize)]
pub(super) struct Action {
    /// The bits of the named classes. `None` means all bits outside the umask.
    classes: Option<u16>,
    operator: char,
    /// Letters of `rwxXst`, or one of `ugo`.
    permissions: String,
}

const OPERATORS: [char; 3] = ['+', '-', '='];

impl FromStr for ModeChange {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let change = if text.starts_with(|character: char| character.is_ascii_digit()) {
            u16::from_str_radix(text, 8).ok().filter(|&mode| mode <= MODE_MASK).map(Self::Octal)
        } else {
            let clauses = text.split(',').map(parse_clause).collect::<Option<Vec<_>>>();
            clauses.map(|clauses| Self::Symbolic(clauses.concat()))
        };
        change.ok_or_else(|| "expected an octal mode up to 7777, or clauses like u+x,go=r".into())
    }
}

fn parse_clause(clause: &str) -> Option<Vec<Action>> {
    let (class_letters, actions) = clause.split_at(clause.find(OPERATORS)?);
    let mut classes = None;
    for letter in class_letters.chars() {
        *classes.get_or_insert(0) |= match letter {
            'u' => MODE_SETUID | 0o700,
            'g' => MODE_SETGID | 0o070,
            'o' => MODE_STICKY | 0o007,
            'a' => MODE_MASK,
            _ => return None,
        };
    }
    let operators = actions.chars().filter(|character| OPERATORS.contains(character));
    (operators.zip(actions.split(OPERATORS).skip(1)))
        .map(|(operator, permissions)| {
            let is_valid = matches!(permissions, "u" | "g" | "o")
                || permissions.chars().all(|letter| "rwxXst".contains(letter));
            is_valid.then(|| Action { classes, operator, permissions: permissions.into() })
        })
        .collect()
}

impl ModeChange {
    pub(super) fn compute_mode(&self, current_mode: u16, is_directory: bool, umask: u16) -> u16 {
        match self {
            Self::Octal(mode) => *mode,
            Self::Symbolic(actions) => actions
                .iter()
                .fold(current_mode, |mode, action| action.compute_mode(mode, is_directory, umask)),
        }
    }
}

impl Action {
    fn compute_mode(&self, mode: u16, is_directory: bool, umask: u16) -> u16 {
        let get_bits = |letter| match letter {
            'r' => 0o444,
            'w' => 0o222,
            'X' if !is_directory && mode & 0o111 == 0 => 0,
            'x' | 'X' => 0o111,
            's' => MODE_SETUID | MODE_SETGID,
            't' => MODE_STICKY,
            'u' => (mode >> 6 & 7) * 0o111,
            'g' => (mode >> 3 & 7) * 0o111,
            _ => (mode & 7) * 0o111,
        };
        let bits = self.permissions.chars().fold(0, |bits, letter| bits | get_bits(letter))
            & self.classes.unwrap_or(!umask);
        // As in GNU chmod, `=` keeps the set-ID bits of a directory.
        let kept_bits = if is_directory { MODE_SETUID | MODE_SETGID } else { 0 };
        match self.operator {
            '+' => mode | bits,
            '-' => mode & !bits,
            _ => mode & (kept_bits | !self.classes.unwrap_or(MODE_MASK)) | bits,
        }
    }
}

/// Returns text such as `drwxr-sr-x`.
pub(super) fn format_mode(attributes: &Attributes) -> String {
    let mode = attributes.permissions.mode;
    let mut text = describe_type(attributes.node).0.to_string().replace('f', "-");
    for (shift, special_bit, letter) in
        [(6, MODE_SETUID, 's'), (3, MODE_SETGID, 's'), (0, MODE_STICKY, 't')]
    {
        text.push(if mode >> shift & 4 != 0 { 'r' } else { '-' });
        text.push(if mode >> shift & 2 != 0 { 'w' } else { '-' });
        text.push(match (mode & special_bit != 0, mode >> shift & 1 != 0) {
            (true, true) => letter,
            (true, false) => letter.to_ascii_uppercase(),
            (false, true) => 'x',
            (false, false) => '-',
        });
    }
    text
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::PermissionsExt;
    use std::process::Command;

    use super::*;

    #[test]
    fn symbolic_modes_match_the_system_chmod() {
        let directory = tempfile::tempdir().unwrap();
        let (file_path, directory_path) = (directory.path().join("f"), directory.path().join("d"));
        fs::write(&file_path, "").unwrap();
        fs::create_dir(&directory_path).unwrap();
        let texts = "u+x go-w +w -r =r a=rX u=g o=u,g-r g+s u+s +t o=t u-x+w a= ug=rw,o= +X g=";
        for text in texts.split(' ') {
            for (path, initial_mode) in [0o644, 0o750, 0o2771, 0o1400]
                .into_iter()
                .flat_map(|mode| [(&file_path, mode), (&directory_path, mode)])
            {
                fs::set_permissions(path, PermissionsExt::from_mode(initial_mode.into())).unwrap();
                let mut chmod = Command::new("sh");
                chmod.args(["-c", r#"umask 027; chmod -- "$0" "$1""#, text]).arg(path);
                chmod.output().unwrap();
                let expected_mode =
                    path.metadata().unwrap().permissions().mode() as u16 & MODE_MASK;
                let change: ModeChange = text.parse().unwrap();
                let mode = change.compute_mode(initial_mode, path.is_dir(), 0o027);
                assert_eq!(mode, expected_mode, "{text} on {initial_mode:o} of {path:?}");
            }
        }
    }

    #[test]
    fn invalid_modes_are_refused() {
        for text in ["", "8", "10000", "u", "u+z", "x+r", "u+x,", "u=gr", "7a"] {
            assert!(text.parse::<ModeChange>().is_err(), "{text}");
        }
    }
}
