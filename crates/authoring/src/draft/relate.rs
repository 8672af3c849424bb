//! Definitions that are enforced in another form than they were typed in: see [`crate::relations`].

use loft_layout::{AsTyped, Layout, MAX_NAMED, Reason, Refusal, Request, Sense, format_mm};
use loft_solver::{Clash, ClashKind, Naming};

use super::curtain::check_free;
use super::{Draft, check_name};
use crate::blanks::terms_of;
use crate::relations::bounds::{Effect, effect_on, sum_of, wanted_by};
use crate::relations::forms::{Form, Implied, Search, UNNAMED};
use crate::relations::{keeper_of, straightened, with_lengths};

/// A request to define a constraint.
#[derive(Clone, Copy)]
pub(super) struct Definition<'a> {
    pub name: &'a str,
    pub eq: &'a str,
    pub adjust: Option<&'a [String]>,
    pub computes: Option<&'a str>,
}

impl Definition<'_> {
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
            None if restate => self.restate(definition, true),
            None => self.define_among_bounds(definition),
        };
        outcome.map_err(|refusal| Refusal { constraint: Some(definition.name.into()), ..refusal })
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
        let (layout, mut names) = (&*self.layout, Vec::new());
        for bound in self.formulas_against(definition).iter().filter_map(|it| layout.constraint(it)) {
            self.untidy.lift(&bound);
            names.push(bound.name().into_owned());
        }
        for constraint in names.iter().cloned() {
            self.imply(&Request::Remove { constraint })?;
        }
        self.untidy.spare_bounds();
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

    fn restate(&mut self, definition: Definition, may_narrow: bool) -> Result<(), Refusal> {
        let spelled = with_lengths(self.layout, definition.eq);
        let Some(typed) = AsTyped::parse(&spelled) else { return self.define_among_bounds(definition) };
        self.make_way(definition.name, &typed)?;
        let layout = &*self.layout;
        let linear = straightened(layout, &spelled);
        let is_kept = definition.adjust.is_some() || linear != spelled;
        let definition =
            if linear == spelled { definition } else { Definition { eq: &linear, ..definition } };
        let terms = terms_of(layout, &definition.request());
        let search =
            terms.as_ref().and_then(|(all, count)| Search::new(layout, definition.eq, &all[..*count]));
        let (Some((terms, adjustable)), Some(mut search)) = (terms, search) else {
            return self.define_as_it_is(definition);
        };
        let (solver, naming) = (layout.raw().solver(), Naming { newest: MAX_NAMED, ..UNNAMED });
        let (clash, is_text) = (solver.clash(&terms, adjustable, naming), solver.is_text(terms[0]));
        let implied = clash.as_ref().and_then(|_| search.implied());
        let clash = match (clash, implied) {
            (_, Some(Implied::Holds(slack))) => {
                let rule = if is_text { typed.rule_for_texts() } else { typed.rule(slack, &[]) };
                return self.imply(&Request::Check { check: definition.name.into(), rule });
            }
            _ if is_text => return self.define_as_it_is(definition),
            (Some(clash), Some(Implied::Misses(by))) => {
                let why = format!("other constraints keep its sides {} mm apart", format_mm(by));
                return Err(blaming(layout, clash, definition.refusal(Reason::Conflict, &why)));
            }
            _ if let Some(seat) = search.seat(1) => return self.enforce(definition.name, &typed, seat),
            // Whoever lists what it adjusts wants writes to go through, and a length is watched as that.
            (None, _) if is_kept && let Some(form) = search.as_it_is(definition.eq) => {
                return self.enforce(definition.name, &typed, form);
            }
            (None, _) => return self.define_as_it_is(definition),
            (Some(clash), _) => clash,
        };
        if clash.kind == ClashKind::Conflict && !self.formulas_against(definition).is_empty() {
            return self.define_among_bounds(definition);
        }
        let (direct, unlocked) = (search.gathered(false), std::cell::OnceCell::new());
        let form = direct.as_ref().and_then(|it| search.form(it)).or_else(|| search.seat(adjustable));
        let form = form.or_else(|| {
            let link = unlocked.get_or_init(|| search.gathered(true)).as_ref()?;
            search.form(link)
        });
        if let Some(form) = form {
            return self.enforce(definition.name, &typed, form);
        }
        let refusal = match clash.kind {
            ClashKind::Cycle => definition.refusal(Reason::Cycle, NO_FORM),
            ClashKind::Conflict => definition.refusal(Reason::Conflict, ALL_HELD),
        };
        let refusal = blaming(layout, clash, refusal);
        let links = [direct, unlocked.into_inner().flatten()].into_iter().flatten().filter(|_| may_narrow);
        let Some((link, other)) = { links }.find_map(|link| search.crowding(&link).map(|con| (link, con)))
        else {
            return Err(refusal);
        };

        // The other makes way, and is then restated in its turn.
        let other = layout.raw().view_of(other, &mut solver.flow());
        let eq = keeper_of(&other).map_or_else(|| other.eq(), |(_, kept)| kept.typed.to_string());
        let (name, adjust) = (other.name().into_owned(), other.adjust().filter(|_| other.eq() == eq));
        let mut narrow = || {
            self.imply(&Request::Remove { constraint: name.clone() }).and_then(|()| self.tidy()).ok()?;
            self.solve();
            let form = Search::new(self.layout, definition.eq, &terms[..adjustable])?.form(&link)?;
            self.enforce(definition.name, &typed, form).ok()?;
            self.restate(
                Definition { name: &name, eq: &eq, adjust: adjust.as_deref(), computes: None },
                false,
            )
            .ok()
        };
        narrow().ok_or(refusal)
    }

    fn enforce(&mut self, name: &str, typed: &AsTyped, form: Form) -> Result<(), Refusal> {
        let rule = typed.rule(form.slack, &form.marks());
        let defined = self.define_as_it_is(Definition {
            name,
            eq: &form.eq,
            adjust: form.adjust.as_deref(),
            computes: None,
        });
        defined.map_err(|refusal| Refusal {
            rule: refusal.rule.as_ref().map(|_| typed.to_string().into()),
            ..refusal
        })?;
        self.imply(&Request::Check { check: name.into(), rule })
    }

    fn bound(&mut self, definition: Definition, typed: &AsTyped) -> Result<(), Refusal> {
        let (name, eq) = (definition.name, definition.eq);
        self.make_way(name, typed)?;
        let spelled = with_lengths(self.layout, eq);
        let rule = loft_layout::raw::Statement::new(&spelled).and_then(|it| self.bind_check(name, &it));
        rule.map_err(|it| it.within(name, eq))?;
        let layout = &*self.layout;
        let unfit = |why| definition.refusal(Reason::Malformed, why);
        let (link, _) = sum_of(layout, typed).ok_or_else(|| unfit("only a sum on the left can be pushed"))?;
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
        let (effect, slack) =
            effect_on(layout, pushed, typed).ok_or_else(|| unfit("its constants are too large"))?;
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
        let rule = typed.rule(slack, &[layout.raw().attr_name(pushed)]);
        self.imply(&Request::Check { check: name.into(), rule })?;
        self.untidy.require(self.layout.check(name).expect("just added").id());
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
