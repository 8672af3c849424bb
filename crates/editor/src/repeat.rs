//! Several copies of some shapes at a pitch, with their tags numbered on.

use std::collections::{BTreeMap, BTreeSet};

use loft_formats::{FormatError, Object};
use loft_layout::{Layout, MAX_LENGTH, Reason, Refusal, Request, Value, attribute_name};
use loft_piping::relations::MOST_ROUNDING;
use loft_piping::spec::ROW_KIND;
use loft_piping::{LayoutPiping, ShapePiping, TAGS, is_a_grade};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::bulk::MAX_HANDLED;
use crate::clipboard::both;
use crate::figure::axis_of;
use crate::geometry::Point;
use crate::gesture::Originals;
use crate::length::parse_length;
use crate::{Editor, Host, Solo, count, items};

const MOST_COPIES: usize = 1_000;
/// The most memory that the requests for all copies may take. Making the edit takes several times as much.
const MOST_BYTES: usize = 128 << 20;
const TOO_MUCH: &str = "that is too much for one edit: make fewer copies";

/// The tag with one added to its last number that is no size, rating or material. That keeps its leading zeros. One with no such
/// number gets `-2`.
fn following(tag: &str) -> String {
    let (mut start, mut last) = (0, None);
    for word in tag.split(['-', ' ']) {
        let digit = word.rfind(|it: char| it.is_ascii_digit()).filter(|_| !is_a_grade(word));
        (last, start) = (digit.map(|at| start + at).or(last), start + word.len() + 1);
    }
    let Some(last) = last else { return format!("{tag}-2") };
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

/// Refuses too many copies of so many shapes, and a pitch that will not do.
fn check(copies: u64, pitch: Point, shapes: usize) -> Result<(), String> {
    if !(1..=MOST_COPIES as u64).contains(&copies) {
        Err(format!("say how many to make, from 1 to {}", count(MOST_COPIES, "repeat")))
    } else if pitch == Point::default() {
        Err("give a pitch along X or Y, or the copies would lie on each other".into())
    } else if copies as usize * shapes > MAX_HANDLED {
        Err(format!("at most {} can be made at once", count(MAX_HANDLED, "shape")))
    } else if pitch.0.iter().any(|it| it.unsigned_abs().saturating_mul(copies) > MAX_LENGTH as u64) {
        Err("the last copy would be over a thousand kilometres away".into())
    } else {
        Ok(())
    }
}

/// About the memory that one request of a clip takes.
fn size_bytes(item: &Request) -> usize {
    let value_bytes = |pair @ (field, value): &(String, Value)| {
        size_of_val(pair) + field.len() + if let Value::Text(text) = value { text.len() } else { 0 }
    };
    size_of_val(item)
        + match item {
            Request::Create { kind, values, .. } => {
                kind.len() + values.iter().map(value_bytes).sum::<usize>()
            }
            _ => item.stated().map_or(0, |(id, text)| id.len() + text.len()),
        }
}

/// For each copy, the ids of its shapes by those of their originals.
pub type Copies = Vec<BTreeMap<String, String>>;

/// A script's request for copies.
pub struct Repeat {
    /// The ids of the originals.
    pub shapes: Vec<String>,
    copies: u64,
    pitch: Point,
}

/// What a repeat comes to.
pub struct Repeated {
    /// The edit that makes the copies.
    pub request: Request,
    /// What it makes.
    pub copies: Copies,
    /// What they lack, in words.
    pub left_out: Vec<String>,
}

impl Repeat {
    /// The `op` that asks for it.
    pub const OP: &str = "repeat";

    /// Takes its fields from a request.
    pub fn read(object: &mut Object) -> Result<Self, FormatError> {
        let (shapes, copies) =
            (object.require("shapes", Object::take_strs)?, object.require("copies", Object::take_u64)?);
        let [dx, dy] = ["dx", "dy"].map(|name| object.take_thousandths(name));
        Ok(Self { shapes, copies, pitch: Point([dx?.unwrap_or(0), dy?.unwrap_or(0)]) })
    }

    /// Has an editor make the copies in a clone of a layout, and gives all that it did as one edit. `seed` chooses the new ids.
    pub fn work_out(&self, layout: &Layout, seed: u64) -> Result<Repeated, Refusal> {
        if let Some(name) = self.shapes.iter().find(|it| layout.shape(it).is_none()) {
            return Err(Refusal::new(Reason::Unknown, format!("there is no shape {name:.200}")));
        }
        if let Some(name) =
            self.shapes.iter().find(|it| layout.shape(it).is_some_and(|it| it.kind() == ROW_KIND))
        {
            return Err(Refusal::malformed(format!(
                "{name} is a row of a specification, and cannot be repeated"
            )));
        }
        if self.shapes.is_empty() {
            return Err(Refusal::malformed("name the shapes to repeat"));
        }
        let (mut editor, mut host) = (Editor::new(seed), Solo::new(seed));
        (host.layout, host.requests) = (layout.clone(), Some(Vec::new()));
        editor.select_named(&host.layout, &self.shapes);
        check(self.copies, self.pitch, editor.selection.len()).map_err(Refusal::malformed)?;
        editor.layout_reloaded(&host.layout);
        let too_much = || Refusal::new(Reason::Limit, TOO_MUCH);
        let (requests, copies, remark) =
            editor.copies(&mut host, self.copies, self.pitch).ok_or_else(too_much)?;
        host.rehearse(&Request::Batch(requests.clone())).map_err(|it| Refusal { item: None, ..it })?;
        if !editor.put_down_repeats(&mut host, requests, &copies, remark) {
            return Err(too_much());
        }
        let edits = host.requests.take().unwrap_or_default();
        drop(host);
        let items = edits.iter().flat_map(items).filter(|it| !matches!(it, Request::Gesture(_)));
        Ok(Repeated {
            request: Request::Batch(items.cloned().collect()),
            copies,
            left_out: Vec::from_iter(editor.trouble.remark),
        })
    }
}

impl Editor {
    /// Makes the copies as one step of the history, and selects them.
    pub(crate) fn repeat(&mut self, host: &mut impl Host, copies: &str, pitch: [&str; 2]) -> bool {
        if self.selection.len() == 0 || !self.can_be("repeated") {
            return false;
        }
        let copies = copies.trim().parse().unwrap_or(0);
        let [across, down] = pitch.map(|it| if it.trim().is_empty() { Ok(0) } else { parse_length(it) });
        let pitch = across.and_then(|across| Ok(Point([across, down?])));
        let made = pitch.and_then(|pitch| {
            check(copies, pitch, self.selection.len())?;
            self.copies(host, copies, pitch).ok_or_else(|| TOO_MUCH.into())
        });
        match made {
            Ok((requests, copies, remark)) => self.put_down_repeats(host, requests, &copies, remark),
            Err(message) => self.commit_parsed(host, "", Err(message)),
        }
    }

    fn put_down_repeats(
        &mut self,
        host: &mut impl Host,
        requests: Vec<Request>,
        copies: &Copies,
        remark: Option<String>,
    ) -> bool {
        let pairs = copies.iter().flatten().map(|(original, copy)| (copy.clone(), original.clone()));
        let names = Vec::from_iter(pairs.clone().map(|it| it.0));
        let originals = Originals { names: pairs.collect(), are_aimed: false };
        self.put_down(host, "Repeat", requests, (&names, &originals), remark)
    }

    /// What makes so many copies of the selection, their ids, and a remark on what they lack. `None` if that is too much.
    fn copies(
        &mut self,
        host: &mut impl Host,
        copies: u64,
        pitch: Point,
    ) -> Option<(Vec<Request>, Copies, Option<String>)> {
        let layout = host.layout();
        let (clip, remark) = (self.clip(layout), self.left_out(layout));
        if items(&clip).iter().map(size_bytes).sum::<usize>() > MOST_BYTES / copies as usize {
            return None;
        }
        let mut taken = FxHashSet::from_iter(layout.tags().map(String::from));
        let tags =
            BTreeSet::from_iter(self.selection.shapes(layout).into_iter().filter_map(ShapePiping::tag));
        // Each tag of the original, with the latest that has followed it.
        let mut latest = Vec::from_iter(tags.into_iter().map(|it| (it.to_string(), it.to_string())));
        let originals = Vec::from_iter(self.selection.shapes(layout).iter().map(|it| it.name().into_owned()));
        let (mut requests, mut names) = (Vec::new(), Vec::new());
        for nth in 1..=copies as i64 {
            for (_, tag) in &mut latest {
                while !taken.insert(tag.clone()) {
                    *tag = following(tag);
                }
            }
            let mut copy = self.copy_of(host, &clip, Point(pitch.0.map(|it| it * nth)));
            retag(&mut copy.requests, &latest.iter().map(|(old, new)| (&**old, &**new)).collect());
            requests.append(&mut copy.requests);
            names.push(originals.iter().cloned().zip(copy.names).collect());
        }
        let astray = off_their_pitch(host, &requests);
        Some((requests, names, both(remark, astray)))
    }
}

/// A remark on the new shapes that a bound or a step keeps from where they are made.
fn off_their_pitch(host: &mut impl Host, requests: &[Request]) -> Option<String> {
    let may_hold = |it: &Request| {
        matches!(it, Request::Restate { .. }) || it.stated().is_some_and(|it| it.1.contains("round("))
    };
    requests.iter().any(may_hold).then_some(())?;
    let mut astray = 0;
    _ = host.foresee(&Request::Batch(requests.into()), &mut |layout| {
        for request in requests {
            let Request::Create { shape, values, .. } = request else { continue };
            let mut places = values.iter().filter(|it| axis_of(&it.0).is_some());
            let is_off =
                |(field, value): &(String, Value)| match (layout.get(&attribute_name(shape, field)), value) {
                    (Some(Value::Number(now)), Value::Number(made)) => {
                        now.abs_diff(*made) > MOST_ROUNDING as u64
                    }
                    _ => false,
                };
            astray += usize::from(places.any(is_off));
        }
    });
    (astray > 0).then(|| format!("A bound or a rule keeps {} off the pitch.", count(astray, "new shape")))
}

/// A text that has its tag, alone or among other words, gets the new one too.
fn retag(requests: &mut [Request], new: &FxHashMap<&str, &str>) {
    for request in requests {
        let Request::Create { values, .. } = request else { continue };
        for (_, value) in values.iter_mut().filter(|(field, _)| TAGS.contains(&&**field)) {
            let Value::Text(text) = value else { continue };
            let following = |old: &str| new.get(&*loft_layout::tidied(old)).copied();
            let in_word = |word: &str| {
                let old = word.trim_matches(|it: char| !it.is_alphanumeric());
                // A tag that is a plain word or number is too easily something else.
                let is_clear =
                    old.contains(char::is_alphabetic) && old.contains(|it: char| it.is_ascii_digit());
                following(old)
                    .filter(|_| is_clear)
                    .map_or_else(|| word.into(), |tag| word.replacen(old, tag, 1))
            };
            let in_words = || text.split_inclusive(char::is_whitespace).map(in_word).collect::<String>();
            *text = following(text.trim()).map_or_else(in_words, Into::into);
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
        ["V-101-DN50", "V-102-DN50"],
        ["XV-101-2\"", "XV-102-2\""],
        ["Н-101", "Н-102"],
    ] {
        assert_eq!(following(tag), next);
    }
}
