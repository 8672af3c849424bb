//! The shapes and ties that have been carried to a sister. Nothing else is left of one that it has taken away since, so each
//! edit that brings some lists their prints in a post.

use loft_layout::{Layout, Request};
use rustc_hash::FxHashSet;

use crate::{Change, gist_of};

const PREFIX: &str = "carried/";
const PRINT_DIGITS: usize = 12;
const PRINTS_IN_A_POST: usize = 100_000;

pub(crate) struct Carried<'a>(FxHashSet<&'a str>);

/// That of what a change makes, if it makes anything. It is the same in every layout.
pub(crate) fn print_of(change: &Change) -> Option<String> {
    let made = match change {
        Change::Creation(shape) => format!("{:?}", shape.origin()),
        Change::Tying(tie) => gist_of(tie),
        _ => return None,
    };
    Some(blake3::hash(made.as_bytes()).to_hex()[..PRINT_DIGITS].into())
}

impl<'a> Carried<'a> {
    pub fn to(sister: &'a Layout) -> Self {
        Self(sister.all_posts_under(PREFIX).flat_map(|post| post.body.split(' ')).collect())
    }

    pub fn has(&self, print: &str) -> bool {
        self.0.contains(print)
    }

    /// The posts that add some prints.
    pub fn adding(&self, mut prints: Vec<String>) -> Vec<Request> {
        prints.retain(|print| !self.has(print));
        let post = |all: &[String]| Request::Post {
            name: format!("{PREFIX}{}", all[0]),
            body: all.join(" ").into(),
        };
        prints.chunks(PRINTS_IN_A_POST).map(post).collect()
    }
}
