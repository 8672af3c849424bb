//! Queries: which shapes have these attributes, this kind, or lie in this region. `docs/queries.md` has the language.
//!
//! A [`Query`] is read once, and knows no layout. A [`Matcher`] binds it to one: names are looked up then, and a text
//! that many shapes share is judged once. There is no index, so queries cost edits nothing.
//!
//! ```
//! use loft_authoring::Authoring;
//! use loft_layout::{Layout, Request, Value, Writer};
//! use loft_query::Query;
//!
//! let mut layout = Layout::new();
//! for (id, bore) in [("P1", 50_000), ("P2", 150_000)] {
//!     let values = vec![("bore".into(), Value::Number(bore)), ("system".into(), Value::Text("ballast".into()))];
//!     let pipe = Request::Create { shape: id.into(), kind: "pipe".into(), values };
//!     layout.author(Writer::from_random(7), 1_000, &pipe).unwrap();
//! }
//!
//! let query: Query = r#"system = "ballast" and bore >= 100"#.parse().unwrap();
//! assert_eq!(Vec::from_iter(query.shapes(&layout).map(|shape| shape.name())), ["P2"]);
//! ```

mod area;
mod census;
mod choices;
mod condition;
mod lexer;
mod matcher;
mod parser;
mod text;

use std::fmt;
use std::str::FromStr;

use loft_layout::{Field, Layout, ShapeView, name_key};
use loft_piping::{LayoutPiping, Problem, ProblemKind, with_their_fittings};
use serde::{Deserialize, Serialize};

pub use area::Area;
pub use census::{Share, census};
pub use choices::{choosing, chosen};
use condition::{Condition, Reach, Region, Subject, Test};
pub use loft_layout::Leash;
pub use matcher::Matcher;
pub use text::{fold, quoted};

/// The longest query.
pub const MAX_QUERY_BYTES: usize = 64 << 10;
/// The most conditions in one. A list counts as one, however long it is.
pub const MAX_CONDITIONS: usize = 256;
/// How deep brackets and `not` may nest.
pub const MAX_NESTING: usize = 32;
/// Room for a dozen conditions.
const QUICK_BYTES: usize = 200;

/// A condition that each shape meets or does not. It prints as text that reads as the same query.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Query {
    text: String,
    condition: Condition,
    leash: Option<Leash>,
    is_of_old_release: bool,
}

/// Why a text is not a query.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("at character {position}: {cause}")]
pub struct QueryError {
    /// Where, in characters from 1. It is one past the last if the query ends too soon.
    pub position: usize,
    /// What is wrong there.
    pub cause: String,
}

impl QueryError {
    fn at(text: &str, byte: usize, cause: impl Into<String>) -> Self {
        Self { position: text[..byte].chars().count() + 1, cause: cause.into() }
    }
}

impl FromStr for Query {
    type Err = QueryError;

    fn from_str(text: &str) -> Result<Self, QueryError> {
        Ok(Self {
            condition: parser::parse(text)?,
            text: text.trim().into(),
            leash: None,
            is_of_old_release: false,
        })
    }
}

impl TryFrom<String> for Query {
    type Error = QueryError;

    fn try_from(text: String) -> Result<Self, QueryError> {
        text.parse()
    }
}

impl From<Query> for String {
    fn from(query: Query) -> Self {
        query.text
    }
}

impl PartialEq for Query {
    fn eq(&self, other: &Self) -> bool {
        self.text == other.text
    }
}

impl Eq for Query {}

impl fmt::Display for Query {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(&self.text)
    }
}

impl Query {
    /// The shapes that reach into an area.
    pub fn touching(area: Area) -> Self {
        Self {
            text: format!("touches({area})"),
            condition: Condition::Place(Reach::Touches, Region::Area(area)),
            leash: None,
            is_of_old_release: false,
        }
    }

    /// The shapes that have some words in their id, their kind or any text.
    pub fn mentioning(words: &str) -> Self {
        Self {
            text: format!("mentions {}", quoted(words)),
            condition: Condition::mentions(words),
            leash: None,
            is_of_old_release: false,
        }
    }

    /// The same, and all that is made of it, on a leash.
    pub fn on(self, leash: Leash) -> Self {
        Self { leash: Some(leash), ..self }
    }

    /// The shapes that match both.
    pub fn and(self, other: Self) -> Self {
        let part = |it: &Self| match it.condition {
            Condition::Any(_) => format!("({it})"),
            _ => it.to_string(),
        };
        let text = format!("{} and {}", part(&self), part(&other));
        Self {
            text,
            condition: Condition::All(vec![self.condition, other.condition]),
            leash: self.leash.or(other.leash),
            is_of_old_release: self.is_of_old_release || other.is_of_old_release,
        }
    }

    /// What a query and a region ask for together, where either may be left out.
    pub fn within(query: Option<Self>, region: Option<Area>) -> Option<Self> {
        region.map(Self::touching).into_iter().chain(query).reduce(Self::and)
    }

    /// What is `asked` of a part of a layout, where either may be everything. The part gives it no [region](Self::region).
    pub fn of_part(part: Option<Self>, asked: Option<Self>) -> Option<Self> {
        let part = part.map(|part| Self { condition: Condition::Any(vec![part.condition]), ..part });
        part.into_iter().chain(asked).reduce(Self::and)
    }

    /// The same as it was read before 0.5.0, when a text was rounded to meet a number. Releases of that time need it.
    pub fn rounding_texts(mut self) -> Self {
        self.condition.round_texts();
        Self { is_of_old_release: true, ..self }
    }

    /// Whether it has the [query of such a release](Self::rounding_texts) in it.
    pub fn is_of_old_release(&self) -> bool {
        self.is_of_old_release
    }

    /// The first rectangle that it asks every shape to touch. A picture is cut to that.
    pub fn region(&self) -> Option<Area> {
        self.condition.region()
    }

    /// Whether it asks which freezes a shape is in, which a layout file does not say.
    pub fn needs_freezes(&self) -> bool {
        self.condition.find(&|it| matches!(it, Condition::Is(Subject::Freeze, _)).then_some(())).is_some()
    }

    /// Whether it is sure to take about one pass over the shapes: it is short, and looks into no text.
    pub fn is_quick(&self) -> bool {
        let looks_into_text =
            |it: &Condition| matches!(it, Condition::Is(_, Test::Contains(_) | Test::Like(_))).then_some(());
        self.text.len() <= QUICK_BYTES && self.condition.find(&looks_into_text).is_none()
    }

    /// The shapes that match, oldest first, which is the same order on every copy.
    pub fn shapes<'a>(&self, layout: &'a Layout) -> impl Iterator<Item = ShapeView<'a>> + use<'a> {
        let mut matcher = Matcher::new(self, layout);
        let blocks: Vec<u64> = (0..layout.shape_blocks()).map(|block| matcher.block(block)).collect();
        let matches = move |slot: u32| blocks[(slot / u64::BITS) as usize] >> (slot % u64::BITS) & 1 != 0;
        layout.shapes().filter(move |shape| matches(shape.slot()))
    }

    /// The shapes that its papers depend on: those that match, those that a bill counts, and the fittings of their pipes.
    pub fn on_papers<'a>(&self, layout: &'a Layout) -> Vec<ShapeView<'a>> {
        let mut matchers = [Matcher::new(self, layout), Matcher::by_middles(self, layout)];
        let shapes = layout.shapes().filter(|shape| matchers.iter_mut().any(|it| it.matches(shape.slot())));
        with_their_fittings(layout, shapes.collect())
    }

    /// The layout's problems, [narrowed](Self::narrow). It searches only near the shapes that match.
    pub fn problems(&self, layout: &Layout) -> Vec<Problem> {
        let matchers = [Matcher::new(self, layout), Matcher::by_middles(self, layout)];
        let mut slots = Vec::from_iter(matchers.into_iter().flat_map(Matcher::slots));
        slots.sort_unstable();
        slots.dedup();
        let mut problems = layout.problems_around(&slots);
        self.narrow(layout, &mut problems);
        problems
    }

    /// Keeps the problems that concern a shape which matches, or which a bill of it counts.
    pub fn narrow(&self, layout: &Layout, problems: &mut Vec<Problem>) {
        let mut matchers = [Matcher::new(self, layout), Matcher::by_middles(self, layout)];
        // A shape that spells one of its names otherwise may have been meant to match.
        let is_misspelt = |problem: &Problem| {
            let is_like = |it: &Condition| {
                matches!(it, Condition::Is(Subject::Attribute(name), _) if name_key(name) == name_key(&problem.subject)).then_some(())
            };
            problem.kind == ProblemKind::Twin
                && !layout.is_as_in_0_6_0()
                && self.condition.find(&is_like).is_some()
        };
        problems.retain(|problem| is_misspelt(problem) || matchers.iter_mut().any(|it| it.concerns(problem)));
    }

    /// A sentence about the first name in it that a layout lacks, and which is perhaps misspelt.
    pub fn doubt(&self, layout: &Layout) -> Option<String> {
        let mut names = vec!["id", "kind", "left", "right", "top", "bottom", "cx", "cy"];
        names.extend(["box", "pipe"].into_iter().flat_map(Field::standard).map(|it| it.name()));
        names.extend(layout.further_names());
        let known = || names.iter().copied();
        self.condition.find(&|condition| match condition {
            Condition::Is(Subject::Attribute(name), test) => {
                if let Some(text) = test.only_text().filter(|_| !Field::named(name, true).is_text()) {
                    return Some(format!("{:.80} is not a length, such as 50 or 50mm", quoted(text)));
                }
                let stem = loft_layout::underived(name).map_or(&**name, |(stem, _)| stem);
                let unknown = known().all(|it| it != stem).then(|| {
                    let meant = known().filter(|it| name_key(it) == name_key(name)).min();
                    let advice =
                        meant.map(|it| format!("; did you mean {}?", quoted(it))).unwrap_or_default();
                    format!("no shape has an attribute {:.80}{advice}", quoted(name))
                });
                unknown.or_else(|| {
                    let twins = layout.further_fields(|it| it != stem && name_key(it) == name_key(stem));
                    let twin = quoted(twins.into_iter().min()?.name());
                    Some(format!(
                        "some shapes have {twin:.80}, which is not the attribute {:.80}",
                        quoted(name)
                    ))
                })
            }
            other => missing(other, layout),
        })
    }

    /// A sentence about the first shape or freeze in it that a layout lacks.
    pub fn missing_from(&self, layout: &Layout) -> Option<String> {
        self.condition.find(&|condition| missing(condition, layout))
    }
}

fn missing(condition: &Condition, layout: &Layout) -> Option<String> {
    match condition {
        Condition::Place(_, Region::Shape(id)) if layout.shape(id).is_none() => {
            Some(format!("there is no shape {:.80}", quoted(id)))
        }
        Condition::Is(Subject::Freeze, test @ Test::Among(_)) => {
            let is_known = layout.freezes().any(|it| test.passes_text(&it.sign().name, &mut String::new()));
            (!is_known).then(|| "there is no such freeze".into())
        }
        _ => None,
    }
}
