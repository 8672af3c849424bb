//! Definitions that are enforced in another form than they were typed in: see [`crate::relations`].

use loft_layout::{
    AsTyped, Hold, Id, Kept, Layout, MAX_NAMED, Reason, Refusal, RelationKey, Request, Sense, attribute_name,
    format_mm,
};
use loft_solver::{Clash, ClashKind, Naming};
use rustc_hash::FxHashSet;

use super::curtain::check_free;
use super::{Draft, check_name};
use crate::blanks::terms_of;
use crate::relations::bounds::{Effect, effect_on, margin_of, sum_as_typed, wanted_by};
use crate::relations::forms::{Form, Implied, Search, UNNAMED};
use crate::relations::lengths::{straightened, with_lengths};
use crate::relations::sum::Link;
use crate::relations::{enforcer_of, keeper_of};

/// A request to define a constraint.
#[derive(Clone, Copy)]
pub(super) struct Definition<'a> {
    pub name: &'a str,
    pub eq: &'a str,
    pub adjust: Option<&'a [String]>,
    pub computes: Option<&'a str>,
}

impl<'a> Definition<'a> {
    /// That of a `Define`.
    #[inline]
    pub fn of(request: &'a Request) -> Option<Self> {
        let Request::Define { constraint: name, eq, adjust, computes } = request else { return None };
        Some(Self { name, eq, adjust: adjust.as_deref(), computes: computes.as_deref() })
    }

    fn request(self) -> Request {
        let (constraint, eq) = (self.name.into(), self.eq.into());
        Request::Define {
            constraint,
            eq,
            adjust: self.adjust.map(Into::into),
            computes: self.computes.map(Into::into),
        }
    }

    /// A refusal that offers it as a check.
    fn refusal(self, reason: Reason, why: &str) -> Refusal {
        Refusal::new(reason, why).within(self.name, self.eq).offering(self.eq.into())
    }
}

/// How it stands with an equation that is to be enforced.
#[derive(Clone, Copy, PartialEq)]
enum Standing {
    /// It has just been typed.
    New,
    /// It was an ordinary constraint, or had no key, and has made way for a new one.
    Displaced,
    /// It is a relation already, whose check stays.
    Checked(RelationKey),
}

fn keys_checked_in(request: &Request) -> FxHashSet<RelationKey> {
    match request {
        Request::Batch(items) => items.iter().flat_map(keys_checked_in).collect(),
        Request::Check { rule, .. } => RelationKey::in_text(rule).into_iter().collect(),
        _ => FxHashSet::default(),
    }
}

/// The same refusal, with the newest of the constraints in a clash.
fn blaming(layout: &Layout, mut clash: Clash, refusal: Refusal) -> Refusal {
    let raw = layout.raw();
    clash.with.sort_unstable_by_key(|&con| raw.constraint_id(con));
    let unnamed = clash.with.len().saturating_sub(MAX_NAMED);
    let with = clash.with[unnamed..].iter().map(|&con| raw.constraint_name(con).into()).collect();
    Refusal { with, more: clash.more + unnamed, ..refusal }
}

impl Draft<'_> {
    /// Makes any definition. With `restate`, an equation that does not fit is enforced in another form.
    pub(super) fn relate(&mut self, definition: Definition, restate: bool) -> Result<(), Refusal> {
        let outcome = match AsTyped::inequality(definition.eq) {
            Some(typed) => {
                let spelled = AsTyped::inequality(&with_lengths(self.layout, definition.eq));
                self.bound(definition, &spelled.unwrap_or(typed))
            }
            None if let Some(key) = RelationKey::in_text(definition.eq) => {
                let plain = (!self.will_have(key)).then(|| RelationKey::replaced_in(definition.eq, None));
                self.define_among_bounds(Definition {
                    eq: plain.as_deref().unwrap_or(definition.eq),
                    ..definition
                })
            }
            None if restate => self.restate(definition, Standing::New),
            None => self.define_among_bounds(definition),
        };
        outcome.map_err(|refusal| Refusal { constraint: Some(definition.name.into()), ..refusal })
    }

    /// Whether a relation may be there by the end of the edit. A constraint that comes without its own is an ordinary one.
    fn will_have(&mut self, key: RelationKey) -> bool {
        let Some(whole) = self.whole.filter(|_| !self.is_verbatim) else { return true };
        self.layout.checks_of_relation(key).next().is_some()
            || self.coming_keys.get_or_insert_with(|| keys_checked_in(whole)).contains(&key)
    }

    /// The identity for a new relation. The same request gives the same on a branch and in a sister.
    fn new_key(&self, name: &str, typed: &AsTyped) -> Option<RelationKey> {
        self.layout.may_key_relations().then(|| RelationKey::drawn_from(&(name, typed.to_string())))
    }

    pub(super) fn define_as_it_is(&mut self, definition: Definition) -> Result<(), Refusal> {
        self.note_spelled(|| definition.request());
        self.define(definition.name, definition.eq, definition.adjust, definition.computes)
    }

    /// Where only bounds' formulas keep it out, as when it ties two bounded bodies into one, those are made anew.
    fn define_among_bounds(&mut self, definition: Definition) -> Result<(), Refusal> {
        let formulas = self.formulas_against(definition);
        if formulas.is_empty() {
            return self.define_as_it_is(definition);
        }
        self.tidy()?;
        let (layout, mut names, mut lifted) = (&*self.layout, Vec::new(), Vec::new());
        for bound in self.formulas_against(definition).iter().filter_map(|it| layout.constraint(it)) {
            self.untidy.bodies.lift(&bound);
            lifted.push(bound.id());
            names.push(bound.name().into_owned());
        }
        lifted.into_iter().try_for_each(|it| self.take_out(it))?;
        self.define_as_it_is(definition)?;
        self.tidy().map_err(|refusal| {
            let why = format!("the bound {} could no longer push", refusal.constraint.unwrap_or_default());
            Refusal { with: names, ..definition.refusal(refusal.reason, &why) }
        })
    }

    /// The ids of the bounds' formulas among the constraints that keep a definition out.
    fn formulas_against(&self, definition: Definition) -> Vec<String> {
        let layout = &*self.layout;
        let against = || {
            let named =
                loft_layout::attributes_in(Some(definition.eq).filter(|_| self.minds_relations())?).ok()?;
            let mut attributes =
                named.iter().filter_map(|(shape, field)| layout.shape(shape)?.attribute(field));
            attributes.any(|it| layout.raw().solver().is_locked(it.attr())).then_some(())?;
            crate::obstacles(layout, &definition.request())
        };
        let formulas = against().into_iter().flatten().filter(|it| wanted_by(it).is_some());
        // A formula that comes as it is, as from an undo, is to take the place of none.
        let is_formula = || definition.eq.contains(".wanted_");
        formulas.filter(|_| !is_formula()).map(|it| it.name().into()).collect()
    }

    /// Makes ready for a relation with an id. One that says the same and is not enforced, as after a rejection, makes way.
    fn make_way(&mut self, name: &str, typed: &AsTyped) -> Result<(), Refusal> {
        self.tidy()?;
        self.solve();
        check_name("a constraint's id", name)?;
        let [_, is_claimed, _] = self.layout.claims(name);
        check_free("constraint", name, self.layout.raw().constraint_named(name).is_some(), is_claimed)?;
        if self.layout.check(name).and_then(|it| it.kept()).is_some_and(|it| it.typed == *typed) {
            self.imply(&Request::Uncheck { check: name.into() })?;
            self.tidy()?;
            self.solve();
        }
        Ok(())
    }

    fn restate(&mut self, definition: Definition, standing: Standing) -> Result<(), Refusal> {
        let spelled = with_lengths(self.layout, definition.eq);
        let Some(typed) = AsTyped::parse(&spelled) else { return self.define_among_bounds(definition) };
        let is_checked = matches!(standing, Standing::Checked(_));
        if !is_checked {
            self.make_way(definition.name, &typed)?;
        }
        let key = if let Standing::Checked(key) = standing {
            Some(key)
        } else {
            self.new_key(definition.name, &typed)
        };
        let enforce =
            |draft: &mut Self, form| draft.enforce(definition.name, (&typed, key), form, is_checked);
        let layout = &*self.layout;
        let (linear, _) = straightened(layout, &spelled);
        let is_kept = definition.adjust.is_some() || linear != spelled;
        let definition =
            if linear == spelled { definition } else { Definition { eq: &linear, ..definition } };
        let terms = terms_of(layout, &definition.request());
        let search =
            terms.as_ref().and_then(|(all, count)| Search::new(layout, definition.eq, &all[..*count]));
        let (Some((terms, adjustable)), Some(mut search)) = (terms, search) else {
            return if is_checked {
                Err(definition.refusal(Reason::Cycle, NO_FORM))
            } else {
                self.define_as_it_is(definition)
            };
        };
        // One of several terms may have to make way for another, and is then still the same relation.
        let is_kept = is_kept || is_checked || key.is_some() && adjustable > 2;
        let (solver, naming) = (layout.raw().solver(), Naming { newest: MAX_NAMED, ..UNNAMED });
        let (clash, is_text) = (solver.clash(&terms, adjustable, naming), solver.is_text(terms[0]));
        let implied = clash.as_ref().and_then(|_| search.implied());
        let clash = match (clash, implied) {
            (_, Some(Implied::Holds(_))) if is_checked => return Ok(()),
            (_, Some(Implied::Holds(slack))) => {
                let rule = if is_text { typed.rule_for_texts() } else { typed.rule(slack, &[], key) };
                return self.imply(&Request::Check { check: definition.name.into(), rule });
            }
            _ if is_text => return self.define_as_it_is(definition),
            (Some(clash), Some(Implied::Misses(by))) => {
                let why = format!("other constraints keep its sides {} mm apart", format_mm(by));
                return Err(blaming(layout, clash, definition.refusal(Reason::Conflict, &why)));
            }
            _ if let Some(seat) = search.seat(1) => return enforce(self, seat),
            // Whoever lists what it adjusts wants writes to go through, and a length is watched as that.
            (None, _) if is_kept && let Some(form) = search.as_it_is(definition.eq) => {
                let mut holds = layout.holds();
                return match is_checked && terms[..adjustable].iter().all(|&it| holds.on(it) != Hold::Free) {
                    true => Err(definition.refusal(Reason::Conflict, ALL_HELD)),
                    false => enforce(self, form),
                };
            }
            (None, _) if is_checked => return Err(definition.refusal(Reason::Cycle, NO_FORM)),
            (None, _) => return self.define_as_it_is(definition),
            (Some(clash), _) => clash,
        };
        if clash.kind == ClashKind::Conflict && !is_checked && !self.formulas_against(definition).is_empty() {
            return self.define_among_bounds(definition);
        }
        let (direct, unlocked) = (search.gathered(false), std::cell::OnceCell::new());
        let form = direct.as_ref().and_then(|it| search.form(it)).or_else(|| search.seat(adjustable));
        let form = form.or_else(|| {
            let link = unlocked.get_or_init(|| search.gathered(true)).as_ref()?;
            search.form(link)
        });
        if let Some(form) = form {
            return enforce(self, form);
        }
        let refusal = match clash.kind {
            ClashKind::Cycle => definition.refusal(Reason::Cycle, NO_FORM),
            ClashKind::Conflict => definition.refusal(Reason::Conflict, ALL_HELD),
        };
        let refusal = blaming(layout, clash, refusal);
        let links = [direct, unlocked.into_inner().flatten()]
            .into_iter()
            .flatten()
            .filter(|_| standing == Standing::New);
        let Some((link, other)) = { links }.find_map(|link| search.crowding(&link).map(|con| (link, con)))
        else {
            return Err(refusal);
        };

        // The other makes way, and is then restated in its turn.
        let other = layout.raw().view_of(other, &mut solver.flow());
        let kept = keeper_of(&other).map(|it| it.1);
        let eq = kept.as_ref().map_or_else(|| other.eq(), |it| it.typed.to_string());
        let (id, name) = (other.id(), other.name().into_owned());
        let adjust = other.adjust().filter(|_| RelationKey::replaced_in(&other.eq(), None) == eq);
        let standing = kept.and_then(|it| it.key).map_or(Standing::Displaced, Standing::Checked);
        let mut narrow = || {
            match standing {
                Standing::Checked(_) => self.take_out(id),
                _ => self.imply(&Request::Remove { constraint: name.clone() }),
            }
            .and_then(|()| self.tidy())
            .ok()?;
            self.solve();
            let form = Search::new(self.layout, definition.eq, &terms[..adjustable])?.form(&link)?;
            enforce(self, form).ok()?;
            self.solve();
            self.restate(
                Definition { name: &name, eq: &eq, adjust: adjust.as_deref(), computes: None },
                standing,
            )
            .ok()
        };
        narrow().ok_or(refusal)
    }

    /// Sees to an equation whose constraint has gone with a shape that it was not typed with. If it holds exactly, it is enforced on the
    /// ties that are left, where it can be. If not, that would move something.
    pub(super) fn outlast(&mut self, check: Id, name: &str, kept: &Kept) -> Result<(), Refusal> {
        let mut key = kept.key;
        if self.layout.check_with(check).is_none() {
            let typed = loft_layout::attributes_in(&kept.typed.to_string()).unwrap_or_default();
            let is_taken = self.layout.check(name).is_some();
            if key.is_some() || is_taken || typed.iter().any(|it| self.layout.shape(&it.0).is_none()) {
                return Ok(());
            }
            // It had no key, and so named that shape.
            key = self.new_key(name, &kept.typed);
            self.imply(&Request::Check { check: name.into(), rule: kept.typed.rule(kept.slack, &[], key) })?;
        }
        self.solve();
        let is_due = self.layout.check(name).is_some_and(|it| enforcer_of(&it).is_none())
            && margin_of(self.layout, kept) == Some(0);
        let Some(key) = key.filter(|_| is_due) else { return Ok(()) };
        let is_taken = |id: &str| self.layout.constraint(id).is_some();
        let name = &if is_taken(name) { crate::free_id(name, is_taken) } else { name.into() };
        let (eq, before) = (&kept.typed.to_string(), self.ops.len());
        let outcome =
            self.restate(Definition { name, eq, adjust: None, computes: None }, Standing::Checked(key));
        outcome.or_else(|refusal| if self.ops.len() == before { Ok(()) } else { Err(refusal) })
    }

    fn enforce(
        &mut self,
        name: &str,
        (typed, key): (&AsTyped, Option<RelationKey>),
        form: Form,
        is_checked: bool,
    ) -> Result<(), Refusal> {
        let marks = if key.is_some() { Vec::new() } else { form.marks() };
        let (rule, eq) = (typed.rule(form.slack, &marks, key), key.map(|it| it.added_to(&form.eq)));
        let defined = self.define_as_it_is(Definition {
            name,
            eq: eq.as_ref().unwrap_or(&form.eq),
            adjust: form.adjust.as_deref(),
            computes: None,
        });
        defined.map_err(|refusal| Refusal {
            rule: refusal.rule.as_ref().map(|_| typed.to_string().into()),
            ..refusal
        })?;
        if is_checked { Ok(()) } else { self.imply(&Request::Check { check: name.into(), rule }) }
    }

    /// Gives pipes the heights that a bound names and that they lack, which are 0, so that it has something to push.
    fn give_heights(&mut self, eq: &str) -> Result<(), Refusal> {
        let is_lacking = |(shape, field): &(String, String)| {
            self.layout
                .shape(shape)
                .is_some_and(|it| it.attribute(field).is_none() && self.is_height(it.slot(), field))
        };
        let lacking = loft_layout::attributes_in(eq).unwrap_or_default().into_iter().filter(is_lacking);
        let values =
            Vec::from_iter(lacking.map(|it| (attribute_name(&it.0, &it.1), loft_layout::Value::Number(0))));
        if values.is_empty() { Ok(()) } else { self.imply(&Request::Set { values }).map(|()| self.solve()) }
    }

    fn bound(&mut self, definition: Definition, typed: &AsTyped) -> Result<(), Refusal> {
        let (name, eq) = (definition.name, definition.eq);
        self.make_way(name, typed)?;
        let spelled = with_lengths(self.layout, eq);
        let rule = loft_layout::raw::Statement::new(&spelled).and_then(|it| self.bind_check(name, &it));
        rule.map_err(|it| it.within(name, eq))?;
        self.give_heights(eq)?;
        let layout = &*self.layout;
        let unfit = |why| definition.refusal(Reason::Malformed, why);
        let straight = || {
            let (eq, ends) = straightened(layout, &typed.to_string());
            Some((Link::of(layout, &eq)?, ends))
        };
        let (link, ends) = sum_as_typed(layout, typed)
            .map(|(link, _)| (link, Vec::new()))
            .or_else(straight)
            .ok_or_else(|| unfit("only a sum on the left can be pushed"))?;
        let chosen = definition.computes.or_else(|| Some(&**definition.adjust?.first()?));
        let pushed = match chosen {
            Some(chosen) => {
                layout.attribute(chosen).map(|it| it.attr()).filter(|&it| link.weight(it).is_some())
            }
            None => link.terms.first().map(|it| it.0),
        };
        let pushed = pushed.ok_or_else(|| {
            unfit("it has nothing to push: that is its first attribute, or one in `adjust`")
        })?;
        let first = layout.raw().attribute_view(pushed);
        let marks =
            [(first.shape().name().into(), first.field_name().into())].into_iter().chain(ends).collect();
        let kept = Kept { typed: typed.clone(), slack: 0, marks, key: self.new_key(name, typed) };
        let (effect, slack) =
            effect_on(layout, pushed, &kept).ok_or_else(|| unfit("its constants are too large"))?;
        let tied = || {
            let terms = Vec::from_iter(
                [pushed].into_iter().chain(link.terms.iter().map(|it| it.0).filter(|&it| it != pushed)),
            );
            layout.raw().solver().clash(&terms, 1, Naming { newest: MAX_NAMED, ..UNNAMED })
        };
        let refusal = match effect {
            Effect::Limit(_) | Effect::Fixed(0) => None,
            Effect::Fixed(by) => {
                let why = format!("other constraints keep it out by {} mm", format_mm(by));
                Some(definition.refusal(Reason::Conflict, &why))
            }
            Effect::Idle => Some(
                definition
                    .refusal(Reason::Cycle, "its two sides move together, so neither can push the other"),
            ),
        };
        if let Some(refusal) = refusal {
            return Err(tied().into_iter().fold(refusal, |refusal, clash| blaming(layout, clash, refusal)));
        }
        let marks = Vec::from_iter(kept.marks.iter().map(|(shape, field)| attribute_name(shape, field)));
        let rule = typed.rule(slack, &marks, kept.key);
        self.imply(&Request::Check { check: name.into(), rule })?;
        self.untidy.bodies.require(self.layout.check(name).expect("just added").id());
        self.tidy().map_err(|refusal| {
            let side = if typed.sense == Sense::AtMost { "hold back" } else { "push" };
            let why = match refusal.reason {
                Reason::Cycle => format!("what it would {side} moves its other side too"),
                Reason::Conflict if refusal.freeze.is_none() => format!("what it would {side} is locked"),
                _ => return Refusal { rule: Some(eq.into()), ..refusal },
            };
            Refusal { with: refusal.with, more: refusal.more, ..definition.refusal(refusal.reason, &why) }
        })
    }
}

const NO_FORM: &str =
    "it closes a loop in any form, since all that it could move is decided by the rest of that loop";
const ALL_HELD: &str = "all that it could move is locked";
