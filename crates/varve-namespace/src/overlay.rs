//! A store with some writes on top.

use std::collections::BTreeMap;
use std::io;
use std::ops::ControlFlow;

use crate::{ScanVisitor, StoreReader};

/// Values by key; `None` hides the key.
pub type Writes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

pub struct Overlay<'a> {
    pub base: &'a dyn StoreReader,
    pub writes: &'a Writes,
}

impl StoreReader for Overlay<'_> {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.writes.get(key).map_or_else(|| self.base.get_value(key), |value| Ok(value.clone()))
    }

    fn scan_range(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> io::Result<()> {
        let mut writes = self.writes.range(start.to_vec()..end.to_vec()).peekable();
        let mut merge_key = |key: &[u8], mut value: Option<&[u8]>| {
            while let Some((written_key, written)) = writes.next_if(|it| it.0.as_slice() <= key) {
                if written_key == key {
                    value = None;
                }
                written.as_ref().map_or(ControlFlow::Continue(()), |it| visit(written_key, it))?;
            }
            value.map_or(ControlFlow::Continue(()), |value| visit(key, value))
        };
        let mut flow = ControlFlow::Continue(());
        self.base.scan_range(start, end, &mut |key, value| {
            flow = merge_key(key, Some(value));
            flow
        })?;
        if flow.is_continue() {
            _ = merge_key(end, None);
        }
        Ok(())
    }
}
