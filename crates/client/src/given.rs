//! The ids that a script gave, and that have gone to a colleague's shape, constraint or check.
//!
//! A script's request may have been written before it could hear of that. So in its requests such an id goes on meaning its own,
//! as it would have a moment earlier, until an edit has used the new id or a sync has finished since. If its own has been
//! deleted or rejected, the id means nothing until then.
//!
//! A client that goes on for one which handed nothing over cannot tell which its script means. It refuses to guess.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use loft_copy::{Event, LocalCopy, Matter, Memo, Renaming};
use loft_layout::raw::Statement;
use loft_layout::{
    Handle, Id, Reason, Refusal, Request, Subject, Value, WrittenBy, identity_in, split_attribute,
};
use loft_settlement::lost::{Key, Thing, holder, namesakes};
use loft_wire::Author;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Given {
    /// What the script has been told the new id of, and what it must know that of.
    told: Vec<Id>,
    heeded: BTreeSet<Id>,
    /// Those of `told` that lost an id in the live layout, by that id. They may be gone since.
    lost: BTreeMap<Thing, BTreeMap<String, Id>>,
    /// The script's latest sync, until that has ended.
    #[serde(skip)]
    pub(crate) sync: Option<u64>,
    /// Until the script syncs, any id that its user has lost may be one of its own. These are the new ids that it has used.
    doubt: Option<BTreeSet<Id>>,
}

/// Calls `visit` with each id that a request looks up.
fn visit_ids(request: &Request, visit: &mut impl FnMut(Thing, &str)) {
    visit_texts(request, &mut |form, text| match form {
        Form::Id(thing) => visit(thing, text),
        Form::Attribute => split_attribute(text).iter().for_each(|it| visit(Thing::Shape, &it.0)),
        Form::Equation => Statement::new(text)
            .iter()
            .flat_map(Statement::attributes)
            .for_each(|it| visit(Thing::Shape, it.0)),
    })
}

/// How a text has ids.
enum Form {
    Id(Thing),
    Attribute,
    Equation,
}

/// Calls `visit` with each text that has such ids.
fn visit_texts(request: &Request, visit: &mut impl FnMut(Form, &str)) {
    match request {
        Request::Batch(items) => items.iter().for_each(|item| visit_texts(item, visit)),
        Request::Set { values } => values.iter().for_each(|(name, _)| visit(Form::Attribute, name)),
        Request::Move { shapes, .. } | Request::Freeze { shapes, .. } => {
            shapes.iter().for_each(|shape| visit(Form::Id(Thing::Shape), shape))
        }
        Request::Define { eq: text, .. }
        | Request::Restate { eq: text, .. }
        | Request::Check { rule: text, .. } => visit(Form::Equation, text),
        Request::Delete { shape } => visit(Form::Id(Thing::Shape), shape),
        Request::Remove { constraint } => visit(Form::Id(Thing::Constraint), constraint),
        Request::Uncheck { check } => visit(Form::Id(Thing::Check), check),
        _ => {}
    }
}

fn with_ids(request: &Request, rename: &impl Fn(Thing, &str) -> String) -> Request {
    let shape_id = |id: &str| rename(Thing::Shape, id);
    match request {
        Request::Batch(items) => Request::Batch(items.iter().map(|item| with_ids(item, rename)).collect()),
        Request::Move { shapes, dx, dy } => {
            Request::Move { shapes: shapes.iter().map(|it| shape_id(it)).collect(), dx: *dx, dy: *dy }
        }
        Request::Set { .. } | Request::Define { .. } | Request::Restate { .. } | Request::Check { .. } => {
            request.with_shapes(shape_id)
        }
        Request::Freeze { sign, shapes } => {
            Request::Freeze { sign: sign.clone(), shapes: shapes.iter().map(|it| shape_id(it)).collect() }
        }
        Request::Delete { shape } => Request::Delete { shape: shape_id(shape) },
        Request::Remove { constraint } => {
            Request::Remove { constraint: rename(Thing::Constraint, constraint) }
        }
        Request::Uncheck { check } => Request::Uncheck { check: rename(Thing::Check, check) },
        _ => request.clone(),
    }
}

impl Given {
    /// What earlier runs have told is known.
    pub(crate) fn recall(&mut self, memos: &[Memo]) {
        let renamed = |memo: &Memo| match memo {
            Memo::Notice(Key::Name(id), _) => Some(*id),
            Memo::Renaming(told) => Some(told.thing),
            _ => None,
        };
        self.heeded.extend(memos.iter().filter_map(renamed));
    }

    pub(crate) fn doubt(&mut self) {
        self.doubt = Some(BTreeSet::new());
    }

    /// Refuses a request with an id that is in doubt.
    pub(crate) fn check(&mut self, copy: &LocalCopy, request: &Request) -> Result<(), Refusal> {
        let Some(used) = &mut self.doubt else { return Ok(()) };
        visit_ids(request, &mut |_, name| used.extend(identity_in(name)));
        let is_in_doubt = |(id, _): &(Id, String)| {
            let [maker, own] = [id.writer(), copy.writer()].map(|it| Author::of_writer(it.get()));
            maker == own && id.writer() != copy.writer() && !used.contains(id)
        };
        let mut refusal = None;
        visit_ids(request, &mut |thing, name| {
            if let Some((_, new)) = namesakes(copy.layout(), thing, name).into_iter().find(is_in_doubt) {
                let message = format!(
                    "this client has been upgraded, and cannot tell whether {name} means a colleague's or {new}. Use {new} for yours, or sync first"
                );
                refusal = Some(Refusal::new(Reason::Unknown, message));
            }
        });
        refusal.map_or(Ok(()), Err)
    }

    /// Whether an attribute's shape is in doubt.
    pub(crate) fn doubts(&self, copy: &LocalCopy, attribute: &str) -> bool {
        let reading = || Request::Set { values: vec![(attribute.into(), Value::Absent)] };
        self.doubt.is_some() && self.clone().check(copy, &reading()).is_err()
    }

    /// Takes each event that the script is given.
    pub(crate) fn hear(&mut self, event: &Event) {
        match event {
            Event::Notice { report, .. } if let Matter::Renamed { thing, from, .. } = &report.matter => {
                self.told.extend(report.own_op);
                let lost = report.keys.first().map(|key| (from.clone(), key.priority()));
                self.lost.entry(*thing).or_default().extend(lost);
            }
            Event::Verdict { verdict, own: true }
                if verdict.rejection.is_some() && verdict.subject == Subject::Constraint =>
            {
                self.told.push(verdict.id);
                self.lost
                    .entry(Thing::Constraint)
                    .or_default()
                    .insert(verdict.constraint.clone(), verdict.id);
            }
            Event::Synced { id } if self.sync.take_if(|wanted| *wanted <= *id).is_some() => {
                self.heeded.extend(self.told.drain(..));
                self.lost.clear();
                self.doubt = None;
            }
            _ => {}
        }
    }

    /// The attributes that a script means to read. A new id among them counts for this reading alone.
    pub(crate) fn meant_attributes(&mut self, copy: &LocalCopy, attributes: &[String]) -> Vec<String> {
        let values = attributes.iter().map(|name| (name.clone(), Value::Absent)).collect();
        let heeded = self.heeded.clone();
        let meant = self.meant(copy, &Request::Set { values });
        self.heeded = heeded;
        match meant {
            Some(Request::Set { values }) => values.into_iter().map(|(name, _)| name).collect(),
            _ => attributes.to_vec(),
        }
    }

    /// Whether no id has passed to anybody, and a request has none that was derived. That spares reading its equations.
    fn is_plain(&self, copy: &LocalCopy, request: &Request) -> bool {
        let mut has_derived = false;
        visit_texts(request, &mut |_, text| has_derived |= text.contains('~'));
        !has_derived
            && self.lost.is_empty()
            && !copy.layout().raw().may_have_namesakes()
            && [Thing::Shape, Thing::Constraint, Thing::Check]
                .iter()
                .all(|&it| copy.renamings(it).next().is_none())
    }

    /// The request as its author means it, if that is not as it stands.
    pub(crate) fn meant(&mut self, copy: &LocalCopy, request: &Request) -> Option<Request> {
        // A first edit may be a whole import, and none came before it to give an id.
        copy.writers().next()?;
        let (is_plain, heeded_before) = (self.is_plain(copy, request), self.heeded.len());
        if is_plain && !cfg!(debug_assertions) {
            return None;
        }
        let heeded = RefCell::new(&mut self.heeded);
        let own = |thing, name: &str| {
            let is_meant = |id: Id| copy.is_own(id.writer()) && !heeded.borrow().contains(&id);
            let had_it = |all: &&[Renaming]| all.iter().any(|it| it.from == name && is_meant(it.id));
            let on_branch = copy.renamings(thing).filter(had_it).last().and_then(<[_]>::last);
            let live = || namesakes(copy.layout(), thing, name).into_iter().find(|&(id, _)| is_meant(id));
            let gone = || {
                let id = *self.lost.get(&thing)?.get(name).filter(|&&id| is_meant(id))?;
                let is_theirs = !copy.is_own(holder(copy.layout(), thing, name)?.writer());
                is_theirs.then(|| Handle::first(id).lasting_id(name))
            };
            on_branch.map(|it| it.to.clone()).or_else(|| live().map(|it| it.1)).or_else(gone)
        };
        let mut differs = false;
        visit_ids(request, &mut |thing, name| {
            heeded.borrow_mut().extend(identity_in(name).filter(|id| copy.is_own(id.writer())));
            let used = copy.renamings(thing).flatten().filter(|it| it.to == name);
            heeded.borrow_mut().extend(used.map(|it| it.id));
            differs |= own(thing, name).is_some();
        });
        debug_assert!(!is_plain || !differs && heeded.borrow().len() == heeded_before);
        differs.then(|| with_ids(request, &|thing, name| own(thing, name).unwrap_or_else(|| name.into())))
    }
}
