//! Relations that are [enforced in another form](loft_authoring::keeper_of), as the editor makes and changes them.

use std::borrow::Cow;

use loft_authoring::{may_imply_more, relating};
use loft_layout::{AsTyped, Layout, Reason, Refusal, Request, Value, format_mm};
use loft_piping::relations::MOST_ROUNDING;

use crate::length::{parse_equation, parse_length};
use crate::{Editor, Host};

/// The same request with all that it implies, which is what the history keeps notes on.
pub fn spelled_out<'a>(host: &mut impl Host, request: &'a Request) -> Result<Cow<'a, Request>, Refusal> {
    match may_imply_more(host.layout(), request) {
        true => host.spell_out(request).map(Cow::Owned),
        false => Ok(Cow::Borrowed(request)),
    }
}

/// A remark on a typed value that went through, and that a bound or a relation has kept from where it was asked to be.
pub fn stopped_short(layout: &Layout, request: &Request) -> Option<String> {
    let [Request::Set { values }, ..] = crate::items(request) else { return None };
    let (name, Value::Number(aim)) = values.first()? else { return None };
    let Value::Number(reached) = layout.attribute(name).filter(|it| it.is_locked())?.value() else {
        return None;
    };
    (reached.abs_diff(*aim) > MOST_ROUNDING as u64).then(|| {
        format!(
            "{name} is {}, and not {}: a bound or a relation holds it.",
            format_mm(reached),
            format_mm(*aim)
        )
    })
}

/// An equation that only two-way ties contradict is best shown as the loop that it would close.
pub fn reason_of(layout: &Layout, refusal: &Refusal) -> Reason {
    let mut others = layout.constraints_named(refusal.with.iter());
    let is_loop =
        refusal.freeze.is_none() && !refusal.with.is_empty() && others.all(|it| it.adjustable() > 1);
    if refusal.reason == Reason::Conflict && is_loop && refusal.more == 0 {
        Reason::Cycle
    } else {
        refusal.reason
    }
}

/// The length that a relation ends by adding or taking away, or that is all its right side, and what comes before that.
pub fn last_length(typed: &AsTyped) -> Option<(&str, i64)> {
    let before = typed.right.trim_end_matches(|char: char| char.is_ascii_digit() || char == '.');
    let length = parse_length(&typed.right[before.len()..]).ok()?;
    (before.is_empty() || before.ends_with("+ ") || before.ends_with("- ")).then_some((before, length))
}

impl Editor {
    /// States afresh the relation that a check keeps, on the ties that there are now, and with another length if one is typed.
    pub(crate) fn restate(&mut self, host: &mut impl Host, check: &str, length: Option<&str>) -> bool {
        let kept = host.layout().check(check).and_then(|it| Some((it.id(), it.kept()?)));
        let request = kept.ok_or_else(|| format!("{check} has been removed")).and_then(|(id, mut kept)| {
            self.has_seen_gap(host.layout(), id)?;
            if let Some((typed, (before, _))) = length.zip(last_length(&kept.typed)) {
                kept.typed.right = format!("{before}{}", format_mm(parse_length(typed)?));
            }
            let is_anothers = host.layout().constraint(check).is_some_and(|it| {
                loft_authoring::keeper_of(&it).is_none() && loft_authoring::wanted_by(&it).is_none()
            });
            let id = if is_anothers { self.names.fresh(host.layout(), "c") } else { check.into() };
            Ok(Request::Batch(vec![Request::Uncheck { check: check.into() }, relating(&kept, &id)]))
        });
        self.commit_parsed(host, if length.is_some() { "Change gap" } else { "Restate" }, request)
    }

    /// Adds what was typed as a check, which moves nothing.
    pub(crate) fn add_check(&mut self, host: &mut impl Host, rule: &str) -> bool {
        let check = self.names.fresh(host.layout(), "k");
        let request = parse_equation(rule).map(|rule| Request::Batch(vec![Request::Check { check, rule }]));
        self.focus.show_moving(&[]);
        let added = self.commit_parsed(host, "Add check", request);
        self.trouble.remark = added.then(|| ONLY_WATCHED.into());
        added
    }
}

pub const ONLY_WATCHED: &str =
    "Added as a check. It moves nothing, and is listed as a problem while it is broken.";
