//! Reading a branch's steps within bounds. Any editor can post anything, and a post may inflate to a thousand times its size.

use std::io::Read;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use flate2::bufread::DeflateDecoder;
use loft_layout::{PostView, Reason, Refusal};

use crate::lay::MAX_TIME_US;
use crate::step::{Part, Step};

/// No more is saved, or read unless somebody asks for that. Earlier releases saved more.
pub(crate) const MAX_STEP_BYTES: u64 = 256 << 20;
const MAX_BRANCH_BYTES: u64 = 512 << 20;

/// The length of a step's JSON.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Size {
    Exactly(u64),
    /// It was not read any further, and is left out.
    Over(u64),
}

impl Default for Size {
    fn default() -> Self {
        Self::Exactly(0)
    }
}

/// Takes a branch's steps in order. One that cannot be read, or is too much, becomes a step that says so.
#[derive(Clone, Copy)]
pub(crate) struct Reader {
    step_bytes: u64,
    bytes_left: u64,
}

impl Reader {
    pub const BOUNDED: Self = Self { step_bytes: MAX_STEP_BYTES, bytes_left: MAX_BRANCH_BYTES };
    pub const UNLIMITED: Self = Self { step_bytes: u64::MAX, bytes_left: u64::MAX };

    pub fn all<'a>(mut self, posts: impl Iterator<Item = PostView<'a>>) -> impl Iterator<Item = Step> {
        posts.map(move |post| self.read(post, None))
    }

    /// `known` is what an earlier reading made of that post.
    pub fn read(&mut self, post: PostView, known: Option<Step>) -> Step {
        let most = self.step_bytes.min(self.bytes_left);
        let step = match known.map(|it| (it.size, it)) {
            Some((Size::Exactly(bytes), step)) => (bytes <= most).then_some(step),
            Some((Size::Over(bytes), _)) if bytes >= most => None,
            _ => decode(post.body, most),
        };
        let step = step.unwrap_or_else(|| {
            let what = match most == self.step_bytes {
                true => format!("a step of over {} MiB", most >> 20),
                false => format!("a step beyond the branch's first {} MiB", MAX_BRANCH_BYTES >> 20),
            };
            let message = format!("{what}, which an administrator can compare and publish with --unlimited");
            left_out(&message, Size::Over(most))
        });
        self.pass(&step);
        Step { name: post.name.into(), ..step }
    }

    /// Counts a step that has been read or made.
    pub fn pass(&mut self, step: &Step) {
        let (Size::Exactly(bytes) | Size::Over(bytes)) = step.size;
        self.bytes_left = self.bytes_left.saturating_sub(bytes);
    }

    /// Refuses a new step that it would leave out.
    pub fn check_room(&self, step: &Step) -> Result<(), Refusal> {
        if matches!(step.size, Size::Exactly(bytes) if bytes <= self.bytes_left) {
            return Ok(());
        }
        let most = MAX_BRANCH_BYTES >> 20;
        let message = format!(
            "a branch holds at most {most} MiB before it is compressed: publish it, or start another"
        );
        Err(Refusal::new(Reason::Limit, message))
    }
}

fn left_out(what: &str, size: Size) -> Step {
    Step { size, parts: vec![Part::Caution(format!("left out: {what}"))], ..Step::default() }
}

/// Unless it is too long.
fn decode(body: &str, most_bytes: u64) -> Option<Step> {
    let (packed, mut json) = (BASE64_STANDARD.decode(body).unwrap_or_default(), Vec::new());
    let is_whole =
        DeflateDecoder::new(&packed[..]).take(most_bytes.saturating_add(1)).read_to_end(&mut json).is_ok();
    let size = Size::Exactly(Some(json.len() as u64).filter(|&it| it <= most_bytes)?);
    let step = serde_json::from_slice(&json).ok().filter(|it: &Step| is_whole && it.time_us < MAX_TIME_US);
    Some(step.map_or_else(|| left_out("a step that cannot be read", size), |step| Step { size, ..step }))
}
