//! Turning shapes, constraints and edits back into requests, to make them again.

use std::collections::BTreeMap;

use loft_solver::Attr;

use super::{AttributeView, ConstraintView, ShapeView};
use crate::equation::{Slotted, slot_of};
use crate::{Edit, Field, Id, Layout, Op, Ref, Request, Template, Value, attribute_name, format_mm};

impl ShapeView<'_> {
    /// The request that would make it as it is now.
    pub fn request(&self) -> Request {
        let values = self.values_to_make(|attr| self.layout.solver.value(attr));
        Request::Create { shape: self.name().into(), kind: self.kind().into(), values }
    }

    /// The values in such a request, given what each attribute holds.
    pub(crate) fn values_to_make(&self, raw: impl Fn(Attr) -> i64) -> Vec<(String, Value)> {
        let mut values = Vec::new();
        for (field, attr) in self.layout.shown_attrs(self.slot()) {
            let held = self.layout.typed(attr, raw(attr));
            let shown = held.clone().shown();
            // The error value shows neither its type nor the number that it may stand for, so those go beside it.
            let before = (shown == Value::Error && field.is_text()).then(|| Value::Text(String::new()));
            let after = (held != shown).then_some(held);
            let name = self.layout.field_name(self.slot(), field);
            values.extend(before.into_iter().chain([shown]).chain(after).map(|it| (name.to_string(), it)));
        }
        values
    }
}

/// The values that a shape shows once it is made by such a [request](ShapeView::request).
pub fn shown_values(values: &[(String, Value)]) -> impl Iterator<Item = &(String, Value)> {
    let runs = values.chunk_by(|one, next| one.0 == next.0);
    runs.map(|run| run.iter().find(|(_, value)| *value == Value::Error).unwrap_or(&run[run.len() - 1]))
}

impl ConstraintView<'_> {
    /// The request that would define it as it is, with one of its adjustable terms as the follower, or else its own.
    pub fn request_for(&self, follower: Option<AttributeView>) -> Request {
        let follower = follower.map(|it| it.name()).or_else(|| self.terms().next().map(|it| it.name()));
        // Without `adjust`, it is `computes` that chooses which class of attribute may be adjusted.
        let template = self.layout.forms.template(self.layout.solver.equation(self.con).0);
        let computes = follower.filter(|_| self.adjustable() > 1 || template.computes.is_some());
        Request::Define { constraint: self.name().into(), eq: self.eq(), adjust: self.adjust(), computes }
    }
}

impl Layout {
    /// A request for each op, or a description of it if it names a shape that is neither here nor in `made`.
    ///
    /// `made` has the ids of what earlier edits of the series made, and gains those of this one. Removing or deleting
    /// what is not here needs no request.
    pub fn restate(&self, edit: &Edit, made: &mut BTreeMap<Id, String>) -> Vec<Result<Request, String>> {
        let (mut templates, mut requests) = (Vec::new(), Vec::new());
        for (id, op, _) in edit.parts_asked_for().filter(|it| it.2) {
            let name_of = |target: &Ref| {
                let id = target.resolve(edit.priority());
                let shape = || Some(self.shape_with(id)?.name().into());
                let constraint = || Some(self.constraint_name(self.find_constraint(id)?).into());
                let check = || Some(self.check_with(id)?.name().into());
                shape().or_else(constraint).or_else(check).or_else(|| made.get(&id).cloned())
            };
            requests.extend(match op {
                Op::Write { field, .. } if field.is_hidden() => None,
                Op::Write { shape, field, value } => Some(match name_of(shape) {
                    Some(shape) => Ok(Request::Set {
                        values: vec![(attribute_name(&shape, field.name()), value.clone())],
                    }),
                    None => Err(format!("{} = {}, on a shape that is gone", field.name(), typed(value))),
                }),
                Op::Create { name, kind, values } => {
                    let fields = Field::standard(kind).iter().map(|field| field.name().to_owned());
                    let values = fields.zip(values.iter().cloned()).collect();
                    Some(Ok(Request::Create { shape: name.to_string(), kind: kind.to_string(), values }))
                }
                Op::Template(template) => {
                    templates.push(&**template);
                    None
                }
                Op::Define { shapes, .. } | Op::Check { shapes, .. } => {
                    op.tie_request(&templates, &Vec::from_iter(shapes.iter().map(name_of)))
                }
                Op::Remove { constraint, .. } => {
                    name_of(constraint).map(|constraint| Ok(Request::Remove { constraint }))
                }
                Op::Delete { shape } => name_of(shape).map(|shape| Ok(Request::Delete { shape })),
                Op::Uncheck { check } => name_of(check).map(|check| Ok(Request::Uncheck { check })),
                Op::Freeze(freeze) if freeze.loosens() => continue,
                Op::Freeze(freeze) if freeze.mends().is_some() => {
                    return vec![Ok(Request::Mend { freeze: freeze.sign.name.clone() })];
                }
                Op::Freeze(freeze) => Some(Ok(Request::Freeze {
                    sign: freeze.sign.clone().into(),
                    shapes: freeze.frozen().iter().filter_map(name_of).collect(),
                })),
                Op::Thaw(thaw) => Some(Ok(Request::Thaw { freeze: thaw.name.clone() })),
                Op::Post(post) => {
                    Some(Ok(Request::Post { name: post.name.to_string(), body: post.body.clone() }))
                }
                Op::Unpost { name, .. } => Some(Ok(Request::Unpost { name: name.to_string() })),
                &Op::TurnOn(reading) => Some(Ok(Request::TurnOn(reading))),
                crate::attendant_op!() => None,
            });
            if let Op::Create { name, .. } | Op::Define { name, .. } | Op::Check { name, .. } = op {
                made.insert(id, name.to_string());
            }
        }
        requests
    }
}

impl Op {
    /// The request for a definition or a check, given its edit's templates and the ids of its shapes that are known.
    pub fn tie_request(
        &self,
        templates: &[&Template],
        shapes: &[Option<String>],
    ) -> Option<Result<Request, String>> {
        match self {
            Self::Define { name, template, gap, .. } => {
                definition(name, templates.get(*template as usize)?, shapes, *gap)
            }
            Self::Check { name, rule, gap, .. } => {
                let check = |rule| Request::Check { check: name.to_string(), rule };
                filled("check", rule, shapes, *gap).map(|rule| rule.map(check))
            }
            _ => None,
        }
    }
}

fn typed(value: &Value) -> String {
    match value {
        Value::Number(number) => format_mm(*number),
        Value::Text(text) => format!("{text:?}"),
        Value::Error => "#error".into(),
        Value::Absent => "nothing".into(),
    }
}

/// A template's text, or a description if a shape is gone. `None` if it makes no sense, so that it never made anything.
fn filled(
    what: &str,
    template: &Template,
    shapes: &[Option<String>],
    gap: i64,
) -> Option<Result<String, String>> {
    let is_sound = super::attributes_in(&template.text).ok()?.iter().all(|(it, _)| slot_of(it).is_some());
    let text = is_sound.then(|| template.fill(|slot, _| (shape_in(shapes, slot), None), gap))?;
    Some(if shapes.contains(&None) {
        Err(format!("the {what} {text}, of which a shape is gone"))
    } else {
        Ok(text)
    })
}

fn shape_in(shapes: &[Option<String>], slot: usize) -> &str {
    shapes.get(slot).and_then(Option::as_deref).unwrap_or("gone")
}

fn definition(
    name: &str,
    template: &Template,
    shapes: &[Option<String>],
    gap: i64,
) -> Option<Result<Request, String>> {
    let attribute = |Slotted(slot, field): &Slotted| attribute_name(shape_in(shapes, *slot), field);
    let adjust = template.adjust.as_ref().map(|list| list.iter().map(attribute).collect());
    let computes = template.computes.as_ref().map(attribute);
    Some(filled("constraint", template, shapes, gap)?.map(|eq| Request::Define {
        constraint: name.into(),
        eq,
        adjust,
        computes,
    }))
}
