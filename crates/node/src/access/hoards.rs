//! Holding back the posts of whoever has taken a board far past its limit.
//!
//! Authors keep to the limit, but one who was offline may pass it in good faith, and that work must be saved. So nodes step in
//! only at twice the limit, and only for those who have much of it. Their edits wait, and are not lost.

use std::collections::BTreeMap;
use std::sync::{Arc, RwLock};
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use bytes::Bytes;
use loft_access::{Author, Denied, User};
use loft_layout::{Board, Edit, Layout, Op};
use serde::{Deserialize, Serialize};

use crate::directory::require_machine;
use crate::process::Node;
use crate::relay::Upstream;

/// Anybody may have one such part of a board's limit, however full it is.
const SHARES: usize = 16;
const ASKING_INTERVAL: Duration = Duration::from_secs(1);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// A user who may add no more to a board.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Hoard(Author, Board);

/// Those that were last found.
#[derive(Default)]
pub struct Hoards(RwLock<Vec<Hoard>>);

impl Hoard {
    pub fn all_in(layout: &Layout) -> Vec<Self> {
        let is_overfull = |board: &Board| layout.board_bytes(*board) > 2 * board.max_bytes();
        let hoards_on = |board: Board| {
            let mut sizes = BTreeMap::<_, usize>::new();
            for post in layout.all_posts_under("").filter(|post| Board::of(post.name) == board) {
                *sizes.entry(Author::of_writer(post.id.writer_number())).or_default() += post.size_bytes();
            }
            sizes.retain(|_, size_bytes| *size_bytes > board.max_bytes() / SHARES);
            sizes.into_keys().flatten().map(move |author| Self(author, board))
        };
        [Board::Comments, Board::Branches].into_iter().filter(is_overfull).flat_map(hoards_on).collect()
    }
}

impl Hoards {
    pub fn set(&self, hoards: Vec<Hoard>) {
        *self.0.write().expect("a panic ends the process") = hoards;
    }

    fn get(&self) -> Vec<Hoard> {
        self.0.read().expect("a panic ends the process").clone()
    }

    /// Checks that none of a user's edits adds to a hoard.
    pub fn check(&self, user: &User, edits: &[Bytes]) -> Result<(), Denied> {
        let adds_to = |board| {
            let mut ops = edits.iter().flat_map(|it| Edit::decode_new(it)).flat_map(|edit| edit.ops);
            ops.any(|op| matches!(op, Op::Post(post) if Board::of(&post.name) == board))
        };
        let hoard = self.get().into_iter().find(|it| it.0 == user.author && adds_to(it.1));
        hoard.map_or(Ok(()), |Hoard(_, board)| Err(Denied::TooMany(board.fullness())))
    }
}

pub async fn list(State(node): State<Arc<Node>>, user: User) -> Result<Json<Vec<Hoard>>, Denied> {
    require_machine(&user).map(|()| Json(node.hoards.get()))
}

/// A relay has no layout, so it asks its server.
pub async fn follow(node: Arc<Node>, upstream: Upstream) {
    loop {
        tokio::time::sleep(ASKING_INTERVAL).await;
        let Some(address) = upstream.borrow().clone() else { continue };
        if let Ok(answer) =
            node.connector.at(&address).get("peer/hoards").timeout(ANSWER_TIMEOUT).send().await
            && let Ok(hoards) = answer.json().await
        {
            node.hoards.set(hoards);
        }
    }
}
