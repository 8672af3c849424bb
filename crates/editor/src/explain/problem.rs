//! A refusal or rejection in plain words, with what to highlight and the ways out.

use loft_authoring::{obstacles, wanted_by};
use loft_layout::{
    ConstraintView, Id, Layout, Piece, Reason, Refusal, Rejection, Request, Verdict, attributes_in,
    identity_in,
};
use rustc_hash::FxHashSet;
use serde::Serialize;

use super::describe::{Family, describe};
use crate::figure::{Figure, noun};
use crate::geometry::Rect;
use crate::named::Named;
use crate::relations::{ONLY_WATCHED, reason_of};
use crate::ties::{Tie, is_watched};
use crate::{Editor, Host, count, items, rules, slope};

const WHO_THAWS: &str = "Only its owner or an administrator can thaw it.";
const MOST_FIXES: usize = 3;
/// The most constraints whose shapes are marked.
const MOST_MARKED: usize = 300;

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Problem {
    reason: &'static str,
    title: String,
    message: String,
    /// The equation that was turned down.
    eq: Option<String>,
    /// The constraints responsible.
    #[serde(skip)]
    pub(super) with: Vec<String>,
    /// The attributes that the equation names.
    #[serde(skip)]
    pub(super) named: Vec<(String, String)>,
    #[serde(skip)]
    shapes: Vec<String>,
    /// Where it all is.
    bounds: Option<Rect>,
    fixes: Vec<Fix>,
    /// The rule of a check that can be had in its place.
    check: Option<String>,
    /// The shapes in that rule, and in the edit that a fix tries again.
    #[serde(skip)]
    meant: Named,
    /// For a rejection, the requests that take it out of the inbox.
    #[serde(skip)]
    dismissal: Vec<Request>,
}

/// A constraint to remove, after which the edit is tried again.
#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
struct Fix {
    label: String,
    constraint: String,
    eq: String,
    #[serde(skip)]
    identity: Id,
    /// The constraint's definition, and the shapes in it.
    #[serde(skip)]
    stated: (Request, Named),
    #[serde(skip)]
    retry: Request,
}

impl Fix {
    /// Its constraint, which may have been removed and made again on the same shapes.
    fn target<'a>(&self, layout: &'a Layout) -> Option<ConstraintView<'a>> {
        layout.constraint_with(self.identity).or_else(|| {
            let stated = self.stated.1.follow(layout, &self.stated.0);
            layout
                .constraint(&self.constraint)
                .filter(|it| definition(&stated, &self.constraint) == Some(&it.eq()))
        })
    }
}

#[derive(Default)]
pub struct Trouble {
    /// Why the last gesture was turned down. The next takes it away.
    pub problem: Option<Problem>,
    /// A rejection in the inbox, which stays until it is dealt with.
    rejection: Option<Problem>,
    /// What there is to say about a gesture that worked, but not quite as it seemed to.
    pub remark: Option<String>,
}

impl Trouble {
    /// The problem on show.
    pub fn shown(&self) -> Option<&Problem> {
        self.problem.as_ref().or(self.rejection.as_ref())
    }

    /// The slots of the shapes that the problem involves.
    pub fn slots(&self, layout: &Layout) -> FxHashSet<u32> {
        let shapes = self.shown().into_iter().flat_map(|problem| &problem.shapes);
        shapes.filter_map(|name| Some(layout.shape(name)?.slot())).collect()
    }
}

fn definition<'a>(request: &'a Request, name: &str) -> Option<&'a String> {
    items(request).iter().find_map(|item| match item {
        Request::Define { constraint, eq, .. } if constraint == name => Some(eq),
        _ => None,
    })
}

/// The constraints responsible for a clash, and how many they are. Of a long loop only some are named, so it is
/// traced here.
fn responsible<'a>(
    layout: &'a Layout,
    definition: Option<&Request>,
    with: &[String],
    more: usize,
) -> (Vec<ConstraintView<'a>>, usize) {
    let traced = definition.filter(|_| more > 0).and_then(|definition| obstacles(layout, definition));
    // The id of a rejected constraint passes to a rival that was given it too.
    let shown = with.iter().map(|name| {
        identity_in(name).and_then(|id| layout.constraint_with(id)).map_or(name.into(), |it| it.name())
    });
    (traced.unwrap_or_else(|| layout.constraints_named(shown).collect()), with.len() + more)
}

fn is_piping(constraint: &ConstraintView) -> bool {
    matches!(describe(constraint).family, Family::Joint | Family::Square)
}

impl Problem {
    fn new(reason: Reason, title: &str, message: String) -> Self {
        let (with, named, shapes, fixes) = Default::default();
        Self {
            reason: reason.as_str(),
            title: title.into(),
            message,
            eq: None,
            with,
            named,
            shapes,
            bounds: None,
            fixes,
            check: None,
            meant: Named::default(),
            dismissal: Vec::new(),
        }
    }

    /// Whether what was tried could never be a constraint, but is a sound check.
    pub fn is_inequality(&self) -> bool {
        self.check.is_some() && self.reason == Reason::Malformed.as_str()
    }

    /// Input that makes no sense.
    pub fn malformed(message: String) -> Self {
        Self::new(Reason::Malformed, "That did not work", sentence(&message))
    }

    /// A step that was held back, since it would cost what the warning says.
    pub fn warning(warning: String) -> Self {
        Self::new(Reason::Limit, "Nothing has changed yet", warning + " Do it again to go ahead.")
    }

    /// An edit that this copy has turned down.
    pub fn refused(layout: &Layout, request: &Request, refusal: &Refusal) -> Self {
        let item = refusal.item.and_then(|item| items(request).get(item)).unwrap_or(request);
        let plain = match item {
            Request::Restate { constraint, eq, adjust, computes } => Some(Request::Define {
                constraint: constraint.clone(),
                eq: eq.clone(),
                adjust: adjust.clone(),
                computes: computes.clone(),
            }),
            _ => None,
        };
        let (item, reason) = (plain.as_ref().unwrap_or(item), reason_of(layout, refusal));
        let explained = match (reason, item) {
            (Reason::Conflict, Request::Define { eq, .. }) if let Some(sign) = &refusal.freeze => {
                Some(Self::barred(eq, sign))
            }
            (Reason::Frozen, _) => {
                Some(Self::new(Reason::Frozen, "That is frozen", format!("{refusal}. {WHO_THAWS}")))
            }
            (Reason::Cycle | Reason::Conflict, Request::Define { eq, .. }) => {
                let others = responsible(layout, Some(item), &refusal.with, refusal.more);
                Some(Self::clash(layout, reason, Some((eq, request)), others))
            }
            (_, Request::Define { constraint, eq, .. }) => {
                // The id that the editor made up for it would mean nothing to the user.
                let place = format!("in {constraint}, `{eq:.120}`: ");
                let cause = refusal.message.strip_prefix(&place).unwrap_or(&refusal.message);
                let problem = Self::new(refusal.reason, "That constraint cannot be added", sentence(cause));
                Some(Self { eq: Some(eq.clone()), ..problem })
            }
            (Reason::Locked, Request::Set { values }) => {
                values.first().and_then(|it| Self::locked(layout, &it.0))
            }
            _ => None,
        };
        let title =
            if refusal.reason == Reason::Limit { "That would pass a limit" } else { "That did not work" };
        let problem =
            explained.unwrap_or_else(|| Self::new(refusal.reason, title, sentence(&refusal.message)));
        // Of a recipe's several equations, one alone is not what was asked for.
        let is_alone = items(request)
            .iter()
            .filter(|it| matches!(it, Request::Define { .. } | Request::Restate { .. }))
            .count()
            == 1;
        let check = refusal.rule.as_deref().filter(|_| is_alone).map(Into::into);
        Self { check, meant: Named::in_ties(layout, request), ..problem }
    }

    /// A refusal that needs no card.
    pub fn sentence_of(refusal: &Refusal) -> String {
        sentence(&refusal.message)
    }

    /// A constraint that could move only what is frozen.
    fn barred(eq: &str, sign: &loft_layout::Sign) -> Self {
        let message = format!("Nothing is left for it to move: all that it could adjust is held by {sign}.");
        Self { eq: Some(eq.into()), ..Self::new(Reason::Conflict, "That competes with a freeze", message) }
    }

    /// An attribute that cannot be written.
    pub fn locked(layout: &Layout, name: &str) -> Option<Self> {
        let attribute = layout.attribute(name)?;
        if let Some(freeze) = attribute.held_by() {
            let (shape, sign) = (attribute.shape().name(), freeze.sign());
            let (title, how) = match attribute.shape().is_frozen() {
                true => (format!("{shape} is frozen"), "It is in".into()),
                false => (
                    format!("{shape} is held by a freeze"),
                    format!("Its {} is tied to", noun(attribute.field().name())),
                ),
            };
            let mut problem = Self::new(Reason::Frozen, &title, format!("{how} {sign}. {WHO_THAWS}"));
            let path = attribute
                .derivation()
                .map(|step| step.0)
                .take_while(|it| !it.shapes().all(|it| it.is_frozen()));
            problem.involve(layout, &Vec::from_iter(path));
            return Some(problem);
        }
        let mut path = Vec::new();
        for (constraint, _) in attribute.derivation() {
            path.push(constraint);
            if constraint.adjustable() == 1 {
                break;
            }
        }
        let (holder, shape) = (path.last()?, attribute.shape().name());
        let title = describe(holder).title;
        let message = match path.len() - 1 {
            0 => format!("{title}."),
            steps => format!(
                "{title}, and {shape}’s {} is tied to that by {}.",
                noun(attribute.field().name()),
                count(steps, "constraint")
            ),
        };
        let mut problem = Self::new(Reason::Locked, &format!("{shape} is held in place"), message);
        if attribute.field().is_text() || crate::figure::axis_of(attribute.field().name()).is_none() {
            problem.title = format!("{name} is computed");
        }
        // The nearest ties come first, as they free least. The lock may hold half the ship.
        let ties = path[..path.len() - 1].iter().filter(|it| !is_piping(it));
        for constraint in ties.take(MOST_FIXES - 1).chain([holder]) {
            problem.add_fix(layout, constraint, &Request::Batch(Vec::new()));
        }
        problem.involve(layout, &path);
        Some(problem)
    }

    /// A cycle or a conflict. `tried` is the equation and the edit that it was in, if they are known.
    fn clash(
        layout: &Layout,
        reason: Reason,
        tried: Option<(&String, &Request)>,
        (mut others, total): (Vec<ConstraintView>, usize),
    ) -> Self {
        let named = tried.and_then(|(eq, _)| attributes_in(eq).ok()).unwrap_or_default();
        let mut shapes: Vec<&str> = named.iter().map(|it| &*it.0).collect();
        shapes.dedup();
        let subject =
            if shapes.is_empty() { "Its shapes".into() } else { shapes[..shapes.len().min(2)].join(" and ") };
        let locks = others.iter().filter(|it| it.adjustable() == 1).count();
        let mut problem = match reason {
            Reason::Conflict => {
                let holders =
                    if locks == 1 { "another constraint".into() } else { count(locks, "other constraint") };
                let message =
                    format!("Nothing is left for it to move: all that it could adjust is held by {holders}.");
                let is_bound = others.iter().any(|it| wanted_by(it).is_some());
                let title = if is_bound { "That competes with a bound" } else { "That competes with a lock" };
                Self::new(reason, title, message)
            }
            _ if total == 0 => {
                Self::new(reason, "That would close a loop", "It would make a value depend on itself.".into())
            }
            _ => {
                let are = if shapes.len() == 1 { "is" } else { "are" };
                let tied = count(total, "constraint");
                let message =
                    format!("{subject} {are} already tied by {tied}, so a value would depend on itself.");
                Self::new(reason, "That would close a loop", message)
            }
        };
        (problem.eq, problem.shapes) =
            (tried.map(|(eq, _)| eq.clone()), shapes.iter().map(|&it| it.into()).collect());
        problem.involve(layout, &others);

        // A lock is the thing to let go of in a conflict. In a loop any constraint will do, so offer the nearest
        // of those that leave the piping joined and square.
        let is_near = |it: &ConstraintView| it.terms().any(|term| shapes.contains(&&*term.shape().name()));
        others.retain(|it| reason == Reason::Cycle || it.adjustable() == 1);
        others.sort_by_cached_key(|it| (!is_near(it), std::cmp::Reverse(it.id())));
        others.truncate(MOST_MARKED);
        others.sort_by_cached_key(is_piping);
        for (other, (_, request)) in others.iter().take(MOST_FIXES).filter_map(|other| Some((other, tried?)))
        {
            problem.add_fix(layout, other, request);
        }
        Self { named, ..problem }
    }

    fn add_fix(&mut self, layout: &Layout, remove: &ConstraintView, retry: &Request) {
        let described = describe(remove);
        let verb = if items(retry).is_empty() { "Remove" } else { "Replace" };
        let label = format!("{verb} “{}”", described.title);
        let (identity, retry) = (remove.id(), retry.clone());
        let definition = remove.request_for(None);
        let named = Named::in_ties(layout, &definition);
        let stated = (definition, named);
        self.fixes.push(Fix { label, constraint: described.name, eq: described.eq, identity, stated, retry });
    }

    fn involve(&mut self, layout: &Layout, constraints: &[ConstraintView]) {
        self.with = constraints.iter().map(|constraint| constraint.name().into()).collect();
        let terms = constraints.iter().take(MOST_MARKED).flat_map(ConstraintView::terms);
        self.shapes.extend(terms.map(|term| term.shape().name().into()));
        self.shapes.sort_unstable();
        self.shapes.dedup();
        let shapes = self.shapes.iter().filter_map(|name| layout.shape(name));
        self.bounds = shapes.map(|shape| Figure::of(layout, shape).bounds()).reduce(Rect::union);
    }
}

fn sentence(message: &str) -> String {
    capitalised(message) + "."
}

pub(super) fn capitalised(message: &str) -> String {
    let mut chars = message.chars();
    let starts_with_word =
        message.split(' ').next().is_some_and(|word| word.chars().all(char::is_alphabetic));
    let first = chars.next().map(|first| if starts_with_word { first.to_ascii_uppercase() } else { first });
    first.into_iter().chain(chars).collect()
}

impl Editor {
    /// Takes the verdict on one of this person's definitions.
    pub fn hear(&mut self, verdict: &Verdict) {
        self.history.hear(verdict);
        self.live_history.iter_mut().for_each(|it| it.hear(verdict));
        self.focus.invalidate();
    }

    /// Says which rejection of the inbox is to be on show, if any: why, the definition, and the requests that dismiss it.
    pub fn show_rejection(&mut self, layout: &Layout, rejected: Option<(&Rejection, &Piece, Vec<Request>)>) {
        self.focus.invalidate();
        self.trouble.problem.take_if(|_| rejected.is_some());
        self.trouble.rejection = rejected.map(|(rejection, piece, dismissal)| {
            let shown = |name: &str, shape| match layout.shape_by(shape) {
                Some(shape) => shape.name().into(),
                None if layout.shape(name).is_some() => shape.lasting_id(name),
                None => name.into(),
            };
            let mut request = piece.restated(shown);
            if let Request::Define { constraint, .. } = &mut request
                && layout.constraint(constraint).is_some_and(|it| !rejection.with.contains(&it.name().into()))
            {
                *constraint = self.names.fresh(layout, "c");
            }
            let eq = request.stated().map_or(String::new(), |(_, eq)| eq.into());
            let others = responsible(layout, Some(&request), &rejection.with, rejection.more);
            let clash = match &rejection.freeze {
                Some(sign) => Problem::barred(&eq, sign),
                None => Problem::clash(layout, rejection.reason, Some((&eq, &request)), others),
            };
            if let Request::Check { .. } = request {
                let message = match &rejection.freeze {
                    Some(sign) => format!("It rests on a change that was kept out by {sign}."),
                    None if rejection.reason == Reason::Conflict => {
                        "It is that of a relation whose constraint was rejected.".into()
                    }
                    None => "A colleague turned or replaced it at the same time, and theirs stands.".into(),
                };
                return Problem { title: "Your check was rejected".into(), message, dismissal, ..clash };
            }
            let cause = if rejection.reason == Reason::Cycle {
                "closes a loop"
            } else if rejection.freeze.is_some() {
                "competes with a freeze"
            } else {
                "competes with a lock"
            };
            Problem {
                title: format!("Your constraint was rejected: it {cause}"),
                message: format!("A colleague’s change came first. {}", clash.message),
                check: Some(eq).filter(|eq| !eq.contains(":=") && !is_watched(layout, eq)),
                meant: Named::in_ties(layout, &request),
                dismissal,
                ..clash
            }
        });
    }

    /// Puts the problem on show away, and says whether there was one. A rejection leaves the inbox.
    pub(crate) fn close_problem(&mut self, host: &mut impl Host) -> bool {
        self.focus.invalidate();
        let dismissal = || Some(Request::Batch(self.trouble.rejection.as_ref()?.dismissal.clone()));
        self.trouble.problem.take().is_some() || dismissal().is_some_and(|it| host.edit(&it).is_ok())
    }

    /// Applies one of the fixes on offer.
    pub(crate) fn fix(&mut self, host: &mut impl Host, index: usize) -> bool {
        let Some(problem) = self.trouble.shown() else { return false };
        let Some(fix) = problem.fixes.get(index) else { return false };
        let (removed, retry) = (fix.target(host.layout()), problem.meant.follow(host.layout(), &fix.retry));
        // A check takes the place of a tie of piping, unless a slope does.
        let check =
            removed.as_ref().filter(|it| is_piping(it)).and_then(|it| rules::watching(&describe(it).eq));
        let check = check.filter(|rule| !slope::tilts(host.layout(), &retry, rule));
        let removal = Vec::from_iter(removed.map(|it| match describe(&it).check {
            Some(check) => Request::Uncheck { check },
            None => Request::Remove { constraint: it.name().into() },
        }));
        let dismissal = problem.dismissal.clone();
        let watch = self.define_all(host.layout(), check.iter().cloned().map(Tie::check).collect());
        let request = Request::Batch([&removal, items(&retry), items(&watch), &dismissal].concat());
        let fixed = self.commit(host, "Replace constraint", &request);
        let words = check.filter(|_| fixed).and_then(|rule| rules::in_words(&rule, false));
        self.trouble.remark = words
            .map(|words| format!("“{words}” is now only a check. If it breaks, it is listed as a problem."));
        fixed
    }

    /// Adds the check that is on offer.
    pub(crate) fn watch(&mut self, host: &mut impl Host) -> bool {
        let Some(Problem { check: Some(rule), meant, dismissal, .. }) = self.trouble.shown() else {
            return false;
        };
        let request = Request::Check { check: self.names.fresh(host.layout(), "k"), rule: rule.clone() };
        let request = Request::Batch(
            [meant.follow(host.layout(), &request)].into_iter().chain(dismissal.clone()).collect(),
        );
        let added = self.commit(host, "Add check", &request);
        self.trouble.remark = added.then(|| ONLY_WATCHED.into());
        added
    }
}
