//! Edits that are typed or clicked in a panel.

use loft_authoring::free_id;
use loft_layout::{
    AsTyped, ConstraintView, Field, LENGTH, Layout, Request, ShapeView, Value, attribute_name, attributes_in,
    format_mm,
};
use loft_piping::spec::SPEC;
use loft_piping::{HEIGHTS, LayoutPiping};

use crate::explain::{Problem, describe, eq_showing};
use crate::figure::{SYSTEM, axis_of, noun, number, term};
use crate::gesture::{offset_of, unwatching};
use crate::history::{definition_of, in_deleting_order};
use crate::length::{parse_equation, parse_length};
use crate::recipes::Recipe;
use crate::relations::stopped_short;
use crate::seat::tied_outside;
use crate::selection::Mode;
use crate::slope::typed_ties;
use crate::specs::PipeBox;
use crate::typed::Typed;
use crate::{Editor, Host};

/// The writes that widen a text about its centre to hold a label, unless that would move anything else.
fn room_for(shape: ShapeView, label: &str) -> Vec<(String, Value)> {
    let wanted = number(shape, "h").saturating_mul(label.chars().count() as i64) / 2;
    let growth = wanted - number(shape, "w");
    let is_placed_by_centre = |constraint: ConstraintView| {
        let has = |field| constraint.terms().any(|term| Some(term) == shape.attribute(field));
        !(has("x") || has("w"))
            || (constraint.adjustable() == 1 && constraint.output() == shape.attribute("x"))
    };
    if shape.kind() != "text" || growth <= 0 || !shape.constraints().all(is_placed_by_centre) {
        return Vec::new();
    }
    let writes = [("w", wanted), ("x", number(shape, "x") - growth / 2)].into_iter();
    let writes = writes.filter(|(field, _)| shape.attribute(field).is_some_and(|it| !it.is_locked()));
    writes.map(|(field, number)| (term(shape, field), Value::Number(number))).collect()
}

impl Editor {
    /// Selects those of some shapes that exist, if any do.
    pub(crate) fn select_named(&mut self, layout: &Layout, names: &[String]) {
        let shapes: Vec<_> = names.iter().filter_map(|name| layout.shape(name)).collect();
        if !shapes.is_empty() {
            self.selection.pick(Mode::Replace, shapes);
        }
    }

    pub(crate) fn commit_parsed(
        &mut self,
        host: &mut impl Host,
        label: &str,
        request: Result<Request, String>,
    ) -> bool {
        match request {
            Ok(request) => return self.commit(host, label, &request),
            Err(message) => self.trouble.problem = Some(Problem::malformed(message)),
        }
        false
    }

    /// Has every slope from an earlier release keep the length of its pipe.
    pub(crate) fn restate_slopes(&mut self, host: &mut impl Host) -> bool {
        let request =
            loft_authoring::restating_old_slopes(host.layout(), loft_layout::Writer::from_random(1));
        let cause = || "that would move something: remove the slope, and define it again".into();
        self.commit_parsed(host, "Keep the slopes’ lengths", request.ok_or_else(cause))
    }

    /// Gives a shape an attribute that it lacks. `system` has no box of its own, so it can be set here again.
    pub(crate) fn add_attribute(
        &mut self,
        host: &mut impl Host,
        shape: &str,
        field: &str,
        typed: &str,
    ) -> bool {
        let meant = host.layout().shape(shape).and_then(|it| PipeBox::named(it, field));
        // The inspector shows `x` as X and `label` as Label.
        let (lower, name) = (loft_layout::name_key(field), Typed::in_form(host.layout(), field).name);
        let clash = host.layout().shape(shape).and_then(|view| {
            let is_standard =
                view.attribute(&lower).is_some_and(|it| Field::standard(view.kind()).contains(it.field()));
            if meant.is_some() && ![LENGTH, SPEC, HEIGHTS[0], HEIGHTS[1]].contains(&&*name) {
                Some(format!("{shape} has a box for “{field}”. Change it there, or choose another name"))
            } else if is_standard {
                Some(format!("“{field}” is the name of {shape}’s {}. Choose another name", noun(&lower)))
            } else {
                let message = || format!("{shape} has “{name:.40}” already. Change it in its own box");
                (name != SYSTEM && view.attribute(&name).is_some()).then(message)
            }
        });
        match clash {
            Some(message) => self.commit_parsed(host, "", Err(message)),
            None if name == LENGTH => self.set_value(host, shape, &name, typed),
            None => self.type_value(host, shape, &name, typed),
        }
    }

    /// Takes what was typed into one of the inspector's boxes.
    pub(crate) fn type_value(&mut self, host: &mut impl Host, shape: &str, field: &str, typed: &str) -> bool {
        if field == LENGTH && host.layout().shape(shape).is_some_and(|it| it.measured_between().is_some()) {
            return self.set_length(host, shape, typed);
        }
        let selected =
            self.selection.only(host.layout()).filter(|it| it.name() == shape && it.kind() == "pipe");
        let end = HEIGHTS[..2].iter().position(|it| *it == field).filter(|_| selected.is_some());
        if let Some(end) =
            end.filter(|_| host.layout().reads(loft_layout::Reading::Heights) && parse_length(typed).is_ok())
        {
            return self.set_height(host, Some(end == 1), typed);
        }
        self.set_value(host, shape, field, typed)
    }

    /// Sets an attribute from what was typed.
    fn set_value(&mut self, host: &mut impl Host, shape: &str, field: &str, typed: &str) -> bool {
        let handled = host.layout().shape(shape).filter(|_| axis_of(field).is_some()).map(|it| it.id());
        self.renew_seats(host, handled.as_slice());
        let (view, meant) = (host.layout().shape(shape), Typed::named(host.layout(), field));
        let field = &*meant.name;
        let attribute = view.and_then(|shape| shape.attribute(field));
        let (name, value) = (attribute_name(shape, field), meant.value_in_form(view, typed));
        let (write, aim) = match (value, attribute.filter(|it| it.is_locked()).and_then(offset_of)) {
            (Ok(Value::Number(wanted)), Some(offset)) => {
                (offset.write(wanted - number(offset.attribute.shape(), field)), Some((name, wanted)))
            }
            (value, _) => (value.map(|value| (name, value)), None),
        };
        let label = attribute.filter(|it| field == "label" && !it.is_locked());
        let room = label.map(|label| room_for(label.shape(), typed)).unwrap_or_default();
        let end = host.layout().end_declared_by(&attribute_name(shape, field));
        let end = end.filter(|end| end.is_free() && !typed.trim().is_empty());
        let retired = end.map(|end| unwatching(host.layout(), end)).unwrap_or_default();
        let request = write.map(|write| {
            let set = Request::Set { values: [vec![write], room].concat() };
            if retired.is_empty() { set } else { Request::Batch([vec![set], retired].concat()) }
        });
        let request = request.and_then(|request| match aim {
            Some((name, wanted)) if misses(host, &request, &name, wanted) => {
                Err(format!("the formula for {name} does not come to {}", format_mm(wanted)))
            }
            _ => Ok(request),
        });
        let label = format!("Change {field}");
        match request {
            Ok(request) => {
                let is_done = self.commit_on(host, &label, &request, handled);
                if let Some(remark) = stopped_short(host.layout(), &request).filter(|_| is_done) {
                    self.trouble.remark = Some(remark);
                }
                is_done
            }
            refused => {
                self.history.close(&label);
                self.commit_parsed(host, "", refused)
            }
        }
    }

    /// Applies a recipe with the gap that was typed, if one was.
    pub(crate) fn constrain(&mut self, host: &mut impl Host, recipe: Recipe, gap: &str) -> bool {
        match (!gap.trim().is_empty()).then(|| parse_length(gap)).transpose() {
            Ok(gap) => self.apply_recipe(host, recipe, gap),
            Err(message) => self.commit_parsed(host, "", Err(message)),
        }
    }

    pub(crate) fn set_system(&mut self, host: &mut impl Host, system: &str) -> bool {
        let shapes = self.selection.shapes(host.layout());
        let system = Typed::named(host.layout(), SYSTEM).value(None, system, None);
        let values: Vec<_> = shapes.into_iter().map(|it| (term(it, SYSTEM), system.clone())).collect();
        !values.is_empty() && self.commit(host, "Change system", &Request::Set { values })
    }

    pub(crate) fn delete(&mut self, host: &mut impl Host) -> bool {
        let mark = self.selection.mark(host.layout()).mark;
        self.delete_marked(host, mark)
    }

    pub(crate) fn delete_marked(&mut self, host: &mut impl Host, mark: u32) -> bool {
        let leaving = tied_outside(&self.selection.marked(host.layout(), mark));
        self.renew_seats_for_good(host, &leaving);
        let shapes = self.selection.marked(host.layout(), mark);
        let requests = Vec::from_iter(in_deleting_order(shapes));
        let sight = self.selection.seen_at_mark.take_if(|_| !requests.is_empty());
        self.history.enter(sight);
        !requests.is_empty() && self.commit(host, "Delete", &Request::Batch(requests))
    }

    pub(crate) fn remove(&mut self, host: &mut impl Host, constraint: String) -> bool {
        self.commit(host, "Remove constraint", &Request::Remove { constraint })
    }

    pub(crate) fn define(&mut self, host: &mut impl Host, eq: &str) -> bool {
        let ties = parse_equation(eq).map(|eq| typed_ties(host, eq));
        let is_alone = ties.as_ref().is_ok_and(|it| it.len() == 1);
        let request = ties.map(|ties| self.define_all(host.layout(), ties));
        self.focus.show_moving(&[]);
        let ties = host.layout().constraint_count();
        let added = self.commit_parsed(host, "Add constraint", request);
        if added
            && host.layout().constraint_count() == ties
            && AsTyped::inequality(eq).is_none()
            && self.trouble.remark.is_none()
            && is_alone
        {
            self.trouble.remark =
                Some("Other constraints see to that already. It is listed as a problem if they stop.".into());
        }
        added || (self.trouble.problem.as_ref().is_some_and(Problem::is_inequality) && self.watch(host))
    }

    /// Replaces a constraint with one that has the same id and follower, and another gap. If that id passes to a
    /// namesake, the new one gets a free one.
    pub(crate) fn set_gap(&mut self, host: &mut impl Host, name: &str, typed: &str) -> bool {
        if let Some(check) = host.layout().constraint(name).and_then(|it| describe(&it).check) {
            return self.restate(host, &check, Some(typed));
        }
        let constraint = host.layout().constraint(name).ok_or_else(|| format!("{name} has been removed"));
        let request = constraint.and_then(|constraint| {
            self.has_seen_gap(host.layout(), constraint.id())?;
            let mut definition = definition_of(&constraint);
            if let Request::Define { eq, computes, .. } = &mut definition {
                *eq = eq_showing(&constraint, parse_length(typed)?);
                // Rearranged, it could start with an attribute of another class, which would then follow.
                if attributes_in(eq).ok() != attributes_in(&constraint.eq()).ok() {
                    *computes = constraint.terms().next().map(|follower| follower.name());
                }
            }
            Ok(definition)
        });
        let request = request.map(|mut definition| {
            let (removal, mut has_heir) = (Request::Remove { constraint: name.into() }, false);
            _ = host.foresee(&removal, &mut |layout| has_heir = layout.constraint(name).is_some());
            if let Request::Define { constraint, .. } = &mut definition
                && has_heir
            {
                *constraint = free_id(name, |id| host.layout().constraint(id).is_some());
            }
            Request::Batch(vec![removal, definition])
        });
        self.commit_parsed(host, "Change gap", request)
    }
}

/// Whether an edit would leave an attribute further than a rounding from what is wanted.
fn misses(host: &mut impl Host, request: &Request, name: &str, wanted: i64) -> bool {
    let mut misses = false;
    _ = host.foresee(request, &mut |layout| {
        misses = !matches!(layout.get(name), Some(Value::Number(got)) if got.abs_diff(wanted) <= 1);
    });
    misses
}
