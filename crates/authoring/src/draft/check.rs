//! Requests that add or remove a check.

use loft_layout::raw::Statement;
use loft_layout::{Op, Reason, Ref, Refusal, Template};

use super::curtain::check_free;
use super::{Draft, check_name};

impl Draft<'_> {
    pub(super) fn check(&mut self, name: &str, rule: &str) -> Result<(), Refusal> {
        check_name("a check's id", name)?;
        let [.., is_claimed] = self.layout.claims(name);
        check_free("check", name, self.layout.raw().check_named(name).is_some(), is_claimed)?;
        let explain = |refusal: Refusal| refusal.within(name, rule);
        let typed = Statement::new(rule).map_err(explain)?;
        let spelled = self.layout.with_lengths(&typed);
        let statement = match &spelled {
            Some(text) => typed.check_grammar().and_then(|()| Statement::new(text)).map_err(explain)?,
            None => typed,
        };
        let op = self.bind_check(name, &statement).map_err(explain)?;
        self.note_given(&statement)?;
        self.push(op)
    }

    pub(super) fn bind_check(&self, name: &str, statement: &Statement) -> Result<Op, Refusal> {
        let names = self.shapes_in(statement)?;
        statement.check_grammar()?;
        let (template, gap) = self.spell(statement, &names, Template::default())?;
        self.layout.raw().compile_rule(&template)?;
        Ok(Op::Check { name: name.into(), rule: template.into(), shapes: self.shape_refs(&names)?, gap })
    }

    pub(super) fn uncheck(&mut self, name: &str) -> Result<(), Refusal> {
        let unknown = || Refusal::new(Reason::Unknown, format!("there is no check {name:.80}"));
        let check = self.layout.raw().check_named(name).ok_or_else(unknown)?;
        if self.minds_relations() {
            self.untidy.note_unchecking(self.layout, check, true);
        }
        self.push(Op::Uncheck { check: Ref::new(self.layout.raw().check_id(check), self.context.edit) })
    }
}
