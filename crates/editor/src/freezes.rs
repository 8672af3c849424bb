//! Freezing, thawing and mending, and what the panels say of freezes. None of the three is a step that undo takes back.

use loft_layout::{Breach, FreezeView, Layout, Request, ShapeView, Sign};
use loft_query::Query;
use serde::Serialize;

use crate::explain::Problem;
use crate::{Editor, Host};

/// How many of the ties that a mending has left out are named.
const MOST_NAMED: usize = 10;

/// A row of the list of freezes.
#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS), ts(rename = "Freeze"))]
#[serde(rename_all = "camelCase")]
pub struct Listed {
    identity: String,
    #[cfg_attr(test, ts(type = "{ name: string, owner: string, note: string }"))]
    sign: Sign,
    shapes: usize,
    time_ms: u64,
    is_pending: bool,
    is_thawing: bool,
    /// Its breaches, in words.
    breach: Option<String>,
    /// What may have been missed, if it was made without its cuts.
    caveat: Option<&'static str>,
    /// The query for its shapes.
    query: String,
}

impl Listed {
    fn of(freeze: FreezeView, breaches: &[Breach]) -> Self {
        Self {
            identity: format!("{:?}", freeze.id()),
            sign: freeze.sign().clone(),
            shapes: freeze.shape_count(),
            time_ms: freeze.id().time() / 1_000,
            is_pending: freeze.is_pending(),
            is_thawing: freeze.is_thawing(),
            breach: Breach::summary(breaches),
            caveat: freeze.caveat(),
            query: format!("freeze = {}", loft_query::quoted(&freeze.sign().name)),
        }
    }

    pub fn all(layout: &Layout) -> Vec<Self> {
        layout.freezes().map(|it| Self::of(it, &it.breaches())).collect()
    }

    /// Those that have lost shapes.
    pub fn breached(layout: &Layout) -> Vec<Self> {
        let all =
            layout.freezes().map(|it| (it, it.deletions())).filter(|(_, deletions)| !deletions.is_empty());
        all.map(|(it, deletions)| Self::of(it, &deletions)).collect()
    }

    /// The freeze of the first of some shapes that is frozen, and how many are.
    pub fn among(shapes: &[ShapeView]) -> Option<(Self, usize)> {
        let first = shapes.iter().find_map(ShapeView::freeze)?;
        Some((Self::of(first, &[]), shapes.iter().filter(|it| it.is_frozen()).count()))
    }
}

impl Editor {
    /// Freezes what a query picks, or else the selection.
    pub(crate) fn freeze(
        &mut self,
        host: &mut impl Host,
        sign: Sign,
        query: Option<Query>,
    ) -> Option<String> {
        let layout = host.layout();
        let shapes = query.map_or_else(|| self.selection.shapes(layout), |it| it.shapes(layout).collect());
        let shapes =
            loft_piping::with_all_that_cuts(layout, shapes).iter().map(|shape| shape.name().into()).collect();
        self.change_freeze(host, &Request::Freeze { sign: sign.into(), shapes })
    }

    /// Thaws the freeze with an identity, and never another that has got its name.
    pub(crate) fn thaw(&mut self, host: &mut impl Host, identity: &str) -> Option<String> {
        let freeze = loft_layout::parse_identity(identity).and_then(|id| host.layout().freeze_with(id));
        let Some(freeze) = freeze.map(|it| it.sign().name.clone()) else {
            return Some("That freeze has been thawed already.".into());
        };
        self.change_freeze(host, &Request::Thaw { freeze })
    }

    /// Says why it was refused, or what it left out.
    pub(crate) fn change_freeze(&mut self, host: &mut impl Host, request: &Request) -> Option<String> {
        self.end_drag();
        let outcome = host.edit_leaving_out(request).inspect(|(writer, _)| self.note_writer(*writer));
        self.trouble.problem = None;
        self.focus.invalidate();
        self.layout_changed(host.layout());
        match outcome {
            Err(refusal) => Some(Problem::sentence_of(&refusal)),
            Ok((_, left_out)) if left_out.is_empty() => None,
            Ok((_, left_out)) => {
                let (named, rest) = left_out.split_at(left_out.len().min(MOST_NAMED));
                let rest = if rest.is_empty() { String::new() } else { format!("; and {} more", rest.len()) };
                Some(format!("It is being mended, but not with every tie: {}{rest}.", named.join("; ")))
            }
        }
    }
}
