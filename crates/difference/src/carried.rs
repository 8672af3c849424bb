//! What has been carried to a sister. Nothing else tells a change that it has undone since from one that it has never had,
//! so each edit that carries some lists their prints in a post.

use loft_layout::{Field, Id, Layout, Piece, Request, Value};
use rustc_hash::FxHashMap;

use crate::gist_of;

const PREFIX: &str = "carried/";
const THING_DIGITS: usize = 12;
const STATE_DIGITS: usize = 6;
const PRINTS_IN_A_POST: usize = 50_000;
/// Past this, the oldest posts end, so that branches keep most of their room.
const MOST_BYTES: usize = 16 << 20;

/// The hash of a shape, a tie or an attribute, and then that of what became of it. It is the same in every layout.
pub(crate) struct Print(String);

impl Print {
    fn new(thing: &str, state: &str) -> Self {
        let [thing, state] = [thing, state].map(|it| blake3::hash(it.as_bytes()).to_hex());
        Self([&thing[..THING_DIGITS], &state[..STATE_DIGITS]].concat())
    }

    pub fn of_shape(origin: Id, is_there: bool) -> Self {
        Self::new(&format!("{origin:?}"), &is_there.to_string())
    }

    pub fn of_tie(tie: &Piece, is_there: bool) -> Self {
        Self::new(&gist_of(tie), &is_there.to_string())
    }

    pub fn of_value(origin: Id, field: &Field, value: &Value) -> Self {
        let state = if let Value::Text(text) = value { text.clone() } else { crate::in_words(value) };
        Self::new(&format!("{origin:?} {}", field.name()), &state)
    }
}

pub(crate) struct Carried<'a> {
    sister: &'a Layout,
    /// The last print of each thing.
    lasts: FxHashMap<&'a str, &'a str>,
}

impl<'a> Carried<'a> {
    pub fn to(sister: &'a Layout) -> Self {
        let prints = posts(sister).into_iter().flat_map(|post| post.body.split(' '));
        Self { sister, lasts: prints.filter_map(|print| Some((print.get(..THING_DIGITS)?, print))).collect() }
    }

    pub fn has(&self, Print(print): &Print) -> bool {
        self.lasts.get(&print[..THING_DIGITS]).is_some_and(|last| last == print)
    }

    /// The requests that add some prints.
    pub fn adding(&self, prints: impl Iterator<Item = Print>) -> Vec<Request> {
        let most = MOST_BYTES / (THING_DIGITS + STATE_DIGITS + 1);
        let prints = Vec::from_iter(prints.filter(|it| !self.has(it)).map(|it| it.0).take(most));
        let (mut requests, mut size_bytes) = (Vec::new(), 0);
        for body in prints.chunks(PRINTS_IN_A_POST).map(|some| some.join(" ")) {
            size_bytes += body.len();
            requests.push(Request::Post {
                name: format!("{PREFIX}{}", Print::new(&body, "").0),
                body: body.into(),
            });
        }
        let old = posts(self.sister).into_iter().rev().skip_while(|post| {
            size_bytes += post.body.len();
            size_bytes <= MOST_BYTES
        });
        old.map(|post| Request::Unpost { name: post.name.into() }).chain(requests).collect()
    }
}

/// Oldest first.
fn posts(sister: &Layout) -> Vec<loft_layout::PostView<'_>> {
    let mut posts = Vec::from_iter(sister.all_posts_under(PREFIX));
    posts.sort_unstable_by_key(|post| post.id);
    posts
}
