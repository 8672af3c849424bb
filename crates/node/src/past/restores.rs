//! What tells a restored layout from the one that was backed up, and from others that were restored from that backup.
//!
//! Every server's seed must be the same, so it has only an empty record. The first that needs a mark draws one.

use bytes::Bytes;
use loft_server::{Register, RegisterError};

use crate::process::Node;

/// No backup takes it along.
const KEY: &str = "restore/mark";

/// What a restored register begins with.
pub(super) fn unmarked() -> (String, Bytes) {
    (KEY.into(), Bytes::new())
}

/// This restore's mark, or 0 if the layout is not from one.
pub(super) async fn mark(node: &Node) -> Result<u64, RegisterError> {
    if mark_in(&*node.register.read()?).is_none() {
        let drawn = Bytes::copy_from_slice(&rand::random::<u64>().max(1).to_le_bytes());
        let marking = |it: &Register| mark_in(it).is_none().then(|| it.replacing(KEY, Some(drawn.clone())));
        node.register.update(|it| Ok::<_, RegisterError>(Vec::from_iter(marking(it)))).await?;
    }
    mark_in(&*node.register.read()?).ok_or(RegisterError::Unavailable)
}

fn mark_in(register: &Register) -> Option<u64> {
    register.get(KEY).map_or(Some(0), |it| it.value.first_chunk().copied().map(u64::from_le_bytes))
}
