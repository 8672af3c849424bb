//! The requests of an import that arrives behind a curtain.

use loft_layout::raw::{ABANDONED, CURTAIN, RAISED, Statement, withdrawal_of};
use loft_layout::{
    Curtain, Field, Hanging, Id, ImportStep, Op, Reason, Ref, Refusal, Request, Template, Value, WrittenBy,
};

use super::Draft;

/// Refuses an id that is in use, or that an import has [claimed](loft_layout::Layout::claims).
pub(super) fn check_free(thing: &str, id: &str, is_used: bool, is_claimed: bool) -> Result<(), Refusal> {
    let place = match (is_used, is_claimed) {
        (false, false) => return Ok(()),
        (false, true) => ", in an import that is saved and will show with its verdict",
        (true, _) => "",
    };
    Err(Refusal::new(Reason::Duplicate, format!("there is a {thing} {id} already{place}")))
}

impl Draft<'_> {
    /// Anything else that an import's writer made would share its fate.
    pub(super) fn check_writer(&self, request: &Request) -> Result<(), Refusal> {
        let first = if let Request::Batch(items) = request { items.first() } else { Some(request) };
        let goes_on = matches!(first, Some(Request::Import(ImportStep::Load(..) | ImportStep::Raise(..))));
        if !goes_on && self.layout.is_behind_curtain(self.context.edit.writer()) {
            return Err(Refusal::new(
                Reason::ReadOnly,
                "this client has begun an import that does not show yet",
            ));
        }
        Ok(())
    }

    pub(super) fn import_step(&mut self, step: &ImportStep) -> Result<(), Refusal> {
        match *step {
            ImportStep::Lower => self.lower(Value::Text(self.context.edit.writer_number().to_string())),
            ImportStep::Withdraw(writer) => {
                let curtain = Curtain { id: self.next_priority(), hanging: Hanging::Down };
                self.lower(withdrawal_of(writer))?;
                self.lock(curtain, ABANDONED, 0)
            }
            ImportStep::Load(id, ref load) => {
                self.own_curtain(id)?;
                if !self.ops.is_empty() {
                    return Err(Refusal::malformed("a load is an edit by itself"));
                }
                load.left_off.iter().try_for_each(|&it| self.leave_off(it))?;
                let ops = load.ops(self.context.edit).map_err(|it| Refusal::malformed(it.to_string()))?;
                let edit = self.context.edit;
                self.ops.reserve(ops.len() + 1);
                ops.into_iter().try_for_each(|op| match op {
                    Op::Write { shape, .. } if shape.resolve(edit) >= edit => self.push_first_value(op),
                    _ => self.push(op),
                })
            }
            ImportStep::Raise(id, is_dormant) => self.raise(self.own_curtain(id)?, is_dormant),
            ImportStep::Abandon(id) => self.lock(self.curtain(id)?, ABANDONED, 0),
            ImportStep::Sweep(id, most) => self.sweep(self.curtain(id)?, most),
        }
    }

    fn curtain(&self, id: Id) -> Result<Curtain, Refusal> {
        let found = self.layout.curtains().into_iter().find(|it| it.id == id);
        found.ok_or_else(|| Refusal::new(Reason::Unknown, "that import has ended"))
    }

    fn own_curtain(&self, id: Id) -> Result<Curtain, Refusal> {
        let own = self.layout.curtain_of(self.context.edit.writer());
        own.filter(|it| (it.id, it.hanging) == (id, Hanging::Down)).ok_or_else(crate::import::given_up)
    }

    /// Its texts name a writer, so that no two imports start with the same ops.
    fn lower(&mut self, writer: Value) -> Result<(), Refusal> {
        let value = |field: &Field| if field.is_text() { writer.clone() } else { Value::empty(field) };
        let values = Field::standard(CURTAIN).iter().map(value).collect();
        self.push(Op::Create { name: CURTAIN.into(), kind: CURTAIN.into(), values })
    }

    fn raise(&mut self, curtain: Curtain, is_dormant: bool) -> Result<(), Refusal> {
        let contested = self.layout.raw().contested_ids(curtain.id.writer());
        for (thing, ids) in ["shape", "constraint", "check"].into_iter().zip(contested) {
            ids.first().map_or(Ok(()), |id| check_free(thing, id, true, false))?;
        }
        self.lock(curtain, RAISED, is_dormant.into())?;
        self.layout.raw_mut().look_behind(&mut self.context, curtain.id);
        Ok(())
    }

    fn lock(&mut self, curtain: Curtain, name: &str, gap_mm: u8) -> Result<(), Refusal> {
        let eq = format!("curtain.x := {gap_mm}");
        let (text, gap) = Statement::new(&eq)?.template_text(&["curtain"], true);
        let template = self.context.templates.len() as u32;
        self.push(Op::Template(Template { text, ..Template::default() }.into()))?;
        let shapes = [Ref::new(curtain.id, self.context.edit)].into();
        self.push(Op::Define { name: name.into(), template, shapes, gap })
    }

    fn sweep(&mut self, curtain: Curtain, most: usize) -> Result<(), Refusal> {
        let raw = self.layout.raw();
        let (checks, shapes): (Vec<Id>, Vec<u32>) = match curtain.hanging {
            Hanging::Raised => (Vec::new(), raw.find_shape(curtain.id).into_iter().collect()),
            Hanging::Abandoned => {
                let (checks, shapes) = crate::import::behind(self.layout, curtain);
                (checks.take(most).collect(), shapes.take(most).collect())
            }
            Hanging::Down | Hanging::Pending => return Err(Refusal::malformed("that import may yet show")),
        };
        let edit = self.context.edit;
        checks.into_iter().try_for_each(|id| self.push(Op::Uncheck { check: Ref::new(id, edit) }))?;
        self.delete_slots(&shapes)
    }
}
