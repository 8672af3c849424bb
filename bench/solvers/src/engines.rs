//! Each solver behind one interface. When `apply` returns, any attribute can be read in constant time.

use std::collections::BTreeMap;

use loft_solver::{Attr, ClashKind, Con, Keep, Naming, Priority, Rank, Relation, RelationId, Solver};

use crate::deltablue::{Planner, Strength};
use crate::problem::{Link, Problem};
use crate::traffic::Edit;

pub trait Engine {
    const NAME: &str;
    fn new(problem: &Problem) -> Self;
    fn apply(&mut self, problem: &Problem, edit: Edit);
    fn value(&self, attribute: u32) -> i64;
}

/// When the third terms were written. Every edit is older, or a third term would give way to it.
const THIRDS_TIME: u64 = 1 << 40;

pub struct Loft {
    solver: Solver,
    first: Attr,
    relations: BTreeMap<[i32; 3], RelationId>,
    constraints: Vec<Con>,
    clock: u64,
}

impl Loft {
    fn priority(&mut self) -> Priority {
        self.clock += 1;
        Priority::new(self.clock, 1, 0)
    }

    fn attr(&self, attribute: u32) -> Attr {
        self.first.nth(attribute as usize)
    }

    fn add(&mut self, link: &Link) -> Con {
        let key = [link.ends[0].1, link.ends[1].1, link.third.is_some().into()];
        let relation = *self.relations.entry(key).or_insert_with(|| {
            let coefficients = link.terms().map(|term| term.1.into()).collect();
            self.solver.add_relation(Relation::linear(coefficients, link.terms().count(), 0, 1))
        });
        let attrs: Vec<Attr> = link.terms().map(|term| self.attr(term.0)).collect();
        let priority = self.priority();
        self.solver.add_constraint(priority, relation, link.gap, &attrs)
    }

    fn define(&mut self, link: &Link) -> Con {
        let con = self.add(link);
        self.solver.activate(con).expect("the link fits");
        con
    }

    /// Tries to link two attributes, and says whether that was refused as a cycle, with the newest constraints round it.
    pub fn refuses(&mut self, ends: [u32; 2]) -> bool {
        let con = self.add(&Link { ends: [(ends[0], 1), (ends[1], -1)], third: None, gap: 0 });
        let attrs: Vec<Attr> = self.solver.terms(con).collect();
        let naming = Naming { since: self.solver.priority(con), newest: 64 };
        let clash = self.solver.activate(con).err().and_then(|_| self.solver.clash(&attrs, 2, naming));
        let refused = clash.is_some_and(|it| it.kind == ClashKind::Cycle && !it.with.is_empty());
        if refused {
            self.solver.remove_constraint(con);
        }
        refused
    }
}

impl Engine for Loft {
    const NAME: &str = "Loft";

    fn new(problem: &Problem) -> Self {
        let mut solver = Solver::default();
        let values: Vec<_> = problem.values.iter().map(|&value| (value, false)).collect();
        let first = solver.add_attributes(0, Priority::new(0, 1, 0), &values);
        let mut loft = Self { solver, first, relations: BTreeMap::new(), constraints: Vec::new(), clock: 0 };
        loft.constraints = problem.links.iter().map(|link| loft.define(link)).collect();
        for third in problem.links.iter().filter_map(|link| link.third) {
            let priority = Priority::new(THIRDS_TIME, 1, third);
            loft.solver.write(loft.attr(third), problem.values[third as usize], priority);
        }
        loft.solver.solve();
        loft
    }

    fn apply(&mut self, problem: &Problem, edit: Edit) {
        match edit {
            Edit::Write { attribute, value } => {
                let priority = self.priority();
                self.solver.write(self.attr(attribute), value, priority);
            }
            Edit::Remove { link } => {
                let con = self.constraints[link as usize];
                let (freed, taken_at) = self.solver.taken_by(con);
                let lift = self.priority();
                let rank = Rank { wish: taken_at.unwrap_or(lift), lift };
                self.solver.deactivate(con, Some((freed, Keep { rank, value: self.solver.value(freed) })));
                self.solver.remove_constraint(con);
            }
            Edit::Define { link, gap } => {
                let changed = Link { gap, ..problem.links[link as usize] };
                self.constraints[link as usize] = self.define(&changed);
            }
        }
        self.solver.solve();
    }

    #[inline]
    fn value(&self, attribute: u32) -> i64 {
        self.solver.value(self.attr(attribute))
    }
}

/// DeltaBlue with one edit constraint, whose plan is reused until the edit moves or a link changes.
pub struct DeltaBlue {
    planner: Planner,
    constraints: Vec<u32>,
    /// The attribute being edited, and its edit constraint.
    edit: Option<(u32, u32)>,
    plan: Vec<u32>,
}

impl Engine for DeltaBlue {
    const NAME: &str = "DeltaBlue";

    fn new(problem: &Problem) -> Self {
        let mut planner = Planner::new(problem.values.clone());
        for third in problem.links.iter().filter_map(|link| link.third) {
            planner.hold(third, Strength::Stay);
        }
        let constraints = problem.links.iter().map(|link| planner.require(link)).collect();
        Self { planner, constraints, edit: None, plan: Vec::new() }
    }

    fn apply(&mut self, problem: &Problem, edit: Edit) {
        match edit {
            Edit::Write { attribute, value } => {
                if let Some((_, elsewhere)) = self.edit.take_if(|edit| edit.0 != attribute) {
                    self.planner.remove(elsewhere);
                    self.plan.clear();
                }
                let hold = || (attribute, self.planner.hold(attribute, Strength::Edit));
                let (_, edit) = *self.edit.get_or_insert_with(hold);
                if self.plan.is_empty() {
                    self.planner.extract_plan(edit, &mut self.plan);
                }
                self.planner.values[attribute as usize] = value;
                self.planner.execute(&self.plan);
            }
            Edit::Remove { link } => {
                self.planner.remove(self.constraints[link as usize]);
                self.plan.clear();
            }
            Edit::Define { link, gap } => {
                let changed = Link { gap, ..problem.links[link as usize] };
                self.constraints[link as usize] = self.planner.require(&changed);
                self.plan.clear();
            }
        }
    }

    #[inline]
    fn value(&self, attribute: u32) -> i64 {
        self.planner.values[attribute as usize]
    }
}

pub struct Eager(eager_plan::Forest);

impl Engine for Eager {
    const NAME: &str = "eager plan";

    fn new(problem: &Problem) -> Self {
        let mut eager = Self(eager_plan::Forest::new(problem.values.clone()));
        for (link, number) in problem.links.iter().zip(0..) {
            eager.apply(problem, Edit::Define { link: number, gap: link.gap });
        }
        eager
    }

    fn apply(&mut self, problem: &Problem, edit: Edit) {
        match edit {
            Edit::Write { attribute, value } => self.0.write(attribute, value),
            Edit::Remove { link } => self.0.remove(link),
            Edit::Define { link, gap } => {
                let Link { ends, third, .. } = problem.links[link as usize];
                self.0.define(link, eager_plan::Link { ends, added: third, gap });
            }
        }
    }

    #[inline]
    fn value(&self, attribute: u32) -> i64 {
        self.0.values()[attribute as usize]
    }
}
