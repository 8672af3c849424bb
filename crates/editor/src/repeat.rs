//! Several copies of the selection at a pitch, with their tags numbered on.

use std::collections::BTreeSet;

use loft_layout::{MAX_LENGTH, Request, Value};
use loft_piping::{LayoutPiping, ShapePiping, TAGS};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::bulk::MAX_HANDLED;
use crate::geometry::Point;
use crate::length::parse_length;
use crate::{Editor, Host, count};

const MOST_COPIES: usize = 1_000;

/// The tag with one added to its last number, which keeps its leading zeros. One with no number gets `-2`.
fn following(tag: &str) -> String {
    let Some(last) = tag.rfind(|it: char| it.is_ascii_digit()) else { return format!("{tag}-2") };
    let (head, suffix) = tag.split_at(last + 1);
    let stem = head.trim_end_matches('9');
    let zeros = "0".repeat(head.len() - stem.len());
    match stem.bytes().last() {
        Some(digit @ b'0'..=b'8') => {
            format!("{}{}{zeros}{suffix}", &stem[..stem.len() - 1], char::from(digit + 1))
        }
        _ => format!("{stem}1{zeros}{suffix}"),
    }
}

/// How many copies, and how far apart.
fn read(copies: &str, pitch: [&str; 2], shapes: usize) -> Result<(i64, Point), String> {
    let copies = copies.trim().parse().ok().filter(|it| (1..=MOST_COPIES).contains(it));
    let copies =
        copies.ok_or_else(|| format!("type how many to make, from 1 to {}", count(MOST_COPIES, "repeat")))?;
    let [across, down] = pitch.map(|it| if it.trim().is_empty() { Ok(0) } else { parse_length(it) });
    let pitch = [across?, down?];
    if pitch == [0, 0] {
        Err("type a pitch along X or Y, or the copies would lie on each other".into())
    } else if copies * shapes > MAX_HANDLED {
        Err(format!("at most {} can be made at once", count(MAX_HANDLED, "shape")))
    } else if pitch.iter().any(|it| it.abs() * copies as i64 > MAX_LENGTH) {
        Err("the last copy would be over a thousand kilometres away".into())
    } else {
        Ok((copies as i64, Point(pitch)))
    }
}

impl Editor {
    /// Makes the copies as one step of the history, and selects them.
    pub(crate) fn repeat(&mut self, host: &mut impl Host, copies: &str, pitch: [&str; 2]) -> bool {
        if self.selection.len() == 0 || !self.can_be("repeated") {
            return false;
        }
        let (copies, pitch) = match read(copies, pitch, self.selection.len()) {
            Ok(read) => read,
            Err(message) => return self.commit_parsed(host, "", Err(message)),
        };
        let layout = host.layout();
        let (clip, remark) = (self.clip(layout), self.left_out(layout));
        let mut taken = FxHashSet::from_iter(layout.tags().map(String::from));
        let tags =
            BTreeSet::from_iter(self.selection.shapes(layout).into_iter().filter_map(ShapePiping::tag));
        // Each tag of the original, with the latest that has followed it.
        let mut latest = Vec::from_iter(tags.into_iter().map(|it| (it.to_string(), it.to_string())));
        let (mut requests, mut names) = (Vec::new(), Vec::new());
        for nth in 1..=copies {
            for (_, tag) in &mut latest {
                while !taken.insert(tag.clone()) {
                    *tag = following(tag);
                }
            }
            let mut copy = self.copy_of(host, &clip, Point(pitch.0.map(|it| it * nth)));
            retag(&mut copy.requests, &latest.iter().map(|(old, new)| (&**old, &**new)).collect());
            requests.append(&mut copy.requests);
            names.append(&mut copy.names);
        }
        self.put_down(host, "Repeat", requests, &names, remark)
    }
}

/// A text beside the equipment that has its tag gets the new one too.
fn retag(requests: &mut [Request], new: &FxHashMap<&str, &str>) {
    for request in requests {
        let Request::Create { values, .. } = request else { continue };
        for (_, value) in values.iter_mut().filter(|(field, _)| TAGS.contains(&&**field)) {
            if let Value::Text(text) = value
                && let Some(&tag) = new.get(&*loft_layout::tidied(text.trim()))
            {
                *text = tag.into();
            }
        }
    }
}

#[test]
fn a_tag_counts_on_in_its_last_number() {
    for [tag, next] in [
        ["P-101", "P-102"],
        ["10-V-009A", "10-V-010A"],
        ["T99", "T100"],
        ["9", "10"],
        ["Größe 19 aft", "Größe 20 aft"],
        ["Main", "Main-2"],
    ] {
        assert_eq!(following(tag), next);
    }
}
