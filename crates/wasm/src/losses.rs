//! Losses for the page, and what a later tab needs to go on watching, and to bring back a shape that is deleted meanwhile.

use loft_copy::LocalCopy;
use loft_editor::Editor;
use loft_layout::{Id, Layout, Loss, Note, Noted, Request, Watch};
use serde_json::{Value as Json, json};

/// Longer than the pauses in a drag.
const STILL_US: u64 = 200_000;
const RENEW_US: u64 = 10_000_000;

fn parsed(text: &str) -> Json {
    serde_json::from_str(text).expect("the formats write JSON")
}

pub fn describe(layout: &Layout, loss: &Loss) -> Json {
    let mut described = parsed(&loft_formats::event::loss(loss, None, None).finish());
    // It is fitted to the layout when it is taken back.
    described["restore"] = loss.request().map(|request| parsed(&loft_formats::edit_json(&request))).into();
    described["identity"] = format!("{:?}", loss.identity).into();
    described["neighbours"] = json!(Editor::neighbours(layout, loss));
    if let Some(as_of_us) = loss.as_of_us {
        described["asOfUs"] = as_of_us.into();
    }
    json!({"type": "lost", "loss": described})
}

/// When the page was last given a keepsake of the claims, for a later tab.
#[derive(Default)]
pub struct Bequest {
    /// The number of claims, the time of the latest own edit and what was last told, when last looked at.
    claims: (usize, u64, [Option<Id>; 2]),
    changed_us: u64,
    editors_mark: (Option<Id>, [bool; 2]),
    due_us: Option<u64>,
    /// The last keepsake had edits that are later than the copy's last contact with every site.
    was_apart: bool,
    is_key_held: bool,
    is_put_off: bool,
}

impl Bequest {
    pub fn hurry(&mut self) {
        self.due_us = Some(0);
    }

    /// Says that a key has begun to repeat, or has been let go.
    pub fn hold_key(&mut self, is_held: bool) {
        if std::mem::replace(&mut self.is_key_held, is_held) && !is_held && self.is_put_off {
            self.hurry();
        }
    }

    /// One is due when the claims have changed, but not at each step of a drag or of a held key. It is renewed, since it says how long they were watched.
    pub fn is_due(&mut self, copy: &LocalCopy, editor: &Editor, now_us: u64) -> bool {
        let claims = Self::claims_of(copy.watch());
        let is_apart = claims.1 > copy.in_touch_us();
        if self.was_apart && !is_apart {
            self.hurry();
        }
        self.follow(claims, editor.is_dragging(), now_us);
        if std::mem::replace(&mut self.editors_mark, editor.keepsake_mark()) != self.editors_mark {
            self.hurry();
        }
        self.due_us.is_some_and(|due_us| due_us <= now_us) && copy.in_touch_us() > 0
    }

    /// Puts a keepsake off while changes come quickly. An own edit waits only for the end of a drag or a held key.
    fn follow(&mut self, claims: (usize, u64, [Option<Id>; 2]), is_dragging: bool, now_us: u64) {
        let before = std::mem::replace(&mut self.claims, claims);
        if before != claims {
            let was_still = now_us >= std::mem::replace(&mut self.changed_us, now_us) + STILL_US;
            let may_be_last = before.1 != claims.1 && !is_dragging && !self.is_key_held;
            self.is_put_off = !was_still && !may_be_last && self.due_us != Some(0);
            self.due_us = Some(if self.is_put_off { now_us + STILL_US } else { 0 });
        }
    }

    /// The keepsake that is due. The losses must have been reported.
    pub fn make(&mut self, copy: &LocalCopy, editor: &Editor, now_us: u64) -> Json {
        let watch = copy.watch();
        (self.was_apart, self.is_put_off) = (watch.latest_time() > copy.in_touch_us(), false);
        self.due_us = (watch.claims() > 0).then_some(now_us + RENEW_US);
        (self.claims, self.editors_mark) = (Self::claims_of(watch), editor.keepsake_mark());
        json!({"type": "watched", "keepsake": editor.keepsake(&copy.keepsake())})
    }

    fn claims_of(watch: &Watch) -> (usize, u64, [Option<Id>; 2]) {
        (watch.claims(), watch.latest_time(), watch.last_told())
    }
}

/// As many as the page keeps.
const MOST_NOTED: usize = 1_000;

/// While edits cannot be saved, the shapes that they have newly changed.
pub fn notes(noted: &mut Noted, copy: &LocalCopy) -> Option<Json> {
    if copy.unsaved() == 0 {
        noted.forget();
    }
    if copy.is_live() {
        return None;
    }
    let describe = |Note { identity, shape, remake }| {
        let remake = parsed(&loft_formats::edit_json(&Request::Batch(remake)));
        json!({"identity": format!("{identity:?}"), "shape": shape, "remake": remake, "asOfUs": copy.in_touch_us()})
    };
    let notes: Vec<_> =
        noted.news(copy.watch(), copy.layout(), MOST_NOTED).into_iter().map(describe).collect();
    (!notes.is_empty()).then(|| json!({"type": "noted", "notes": notes}))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a keepsake is due at once after each of some own edits that are 30 ms apart.
    fn dues(bequest: &mut Bequest, is_dragging: bool) -> [bool; 3] {
        [1_000_000, 1_030_000, 1_060_000].map(|now_us| {
            bequest.follow((1, now_us, [None; 2]), is_dragging, now_us);
            bequest.due_us.take_if(|due_us| *due_us <= now_us).is_some()
        })
    }

    #[test]
    fn a_keepsake_is_due_as_soon_as_a_run_of_edits_ends() {
        assert_eq!(dues(&mut Bequest::default(), false), [true; 3], "the last edit is in no keepsake yet");
        assert_eq!(dues(&mut Bequest::default(), true), [true, false, false]);
        let mut bequest = Bequest::default();
        bequest.hold_key(true);
        assert_eq!(dues(&mut bequest, false), [true, false, false]);
        bequest.hold_key(false);
        // A colleague's edit takes a claim just then.
        bequest.follow((0, 1_060_000, [None; 2]), false, 1_070_000);
        assert_eq!(bequest.due_us, Some(0));
    }
}
