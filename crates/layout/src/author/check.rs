//! Requests that add or remove a check.

use super::define::shapes_in;
use super::{Draft, check_name};
use crate::equation::Statement;
use crate::{Op, Reason, Ref, Refusal, Template};

impl Draft<'_> {
    pub(super) fn check(&mut self, name: &str, rule: &str) -> Result<(), Refusal> {
        check_name("a check's id", name)?;
        if self.layout.checks.named(name).is_some() {
            return Err(Refusal::new(Reason::Duplicate, format!("there is a check {name} already")));
        }
        let op = Statement::new(rule).and_then(|statement| self.bind_check(name, &statement));
        self.push(op.map_err(|refusal| refusal.within(name, rule))?)
    }

    pub(super) fn bind_check(&self, name: &str, statement: &Statement) -> Result<Op, Refusal> {
        let names = shapes_in(statement)?;
        statement.check_grammar()?;
        let (template, gap) = self.spell(statement, &names, Template::default())?;
        self.layout.checks.compile(&template)?;
        Ok(Op::Check { name: name.into(), rule: template.into(), shapes: self.shape_refs(&names)?, gap })
    }

    pub(super) fn uncheck(&mut self, name: &str) -> Result<(), Refusal> {
        let unknown = || Refusal::new(Reason::Unknown, format!("there is no check {name:.80}"));
        let check = self.layout.checks.named(name).ok_or_else(unknown)?;
        self.push(Op::Uncheck { check: Ref::new(self.layout.checks.get(check).id, self.context.edit) })
    }
}
