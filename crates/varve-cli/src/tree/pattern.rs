//! Shell patterns.

use std::ffi::{CStr, CString};

/// Call it before other threads start. `fnmatch` would otherwise take each byte of a multibyte
/// character for a character.
pub(super) fn load_locale() {
    // SAFETY: the string ends in NUL, and no other thread uses the locale yet.
    unsafe { libc::setlocale(libc::LC_CTYPE, c"".as_ptr()) };
}

/// A wildcard also matches a slash and a leading period.
pub(super) fn matches_pattern(pattern: &CStr, text: &[u8]) -> bool {
    // SAFETY: both strings end in NUL and outlive the call.
    CString::new(text)
        .is_ok_and(|text| unsafe { libc::fnmatch(pattern.as_ptr(), text.as_ptr(), 0) == 0 })
}
