//! Judges the final export: it holds exactly what the saved edits made, and each duel has a rightful outcome.

use std::collections::{BTreeSet, HashMap, HashSet};

use serde_json::{Map, Value};

use super::ledger::{Ledger, includes};
use super::reads::State;
use super::report::{Report, Rule};
use crate::duel::{Duel, Game, TARGET};
use crate::workload::{Action, CHAIN_LENGTH, CHAINS, EditId, GAP, Names};

/// The `x` and `y` of the shapes in `lines`, with `null` for each counter and mark that is not among them.
pub fn values_in(lines: &[Value], names: &Names, ledger: &Ledger) -> Map<String, Value> {
    let mut values = Map::new();
    for (&run, author) in &ledger.authors {
        let marks = (1..=author.edits.len()).map(|number| names.mark((run, number)));
        values.extend(marks.chain([names.counter(run)]).map(|id| (id + ".x", Value::Null)));
    }
    for line in lines {
        if let Some(id) = line["shape"].as_str() {
            values.extend(["x", "y"].map(|attr| (format!("{id}.{attr}"), line[attr].clone())));
        }
    }
    values
}

pub struct Ending<'a> {
    pub state: &'a State<'a>,
    pub ledger: &'a Ledger,
    pub verdicts: &'a HashMap<String, Value>,
    pub lines: &'a [Value],
    /// For each notice of belated edits, those that have been put down to it.
    pub excused: Vec<Vec<EditId>>,
}

type Judged = Result<(), (Rule, String)>;

impl<'a> Ending<'a> {
    pub fn judge(&mut self, report: &mut Report) {
        let names = self.state.names;
        let mut shapes = self.ids("shape");
        let mut constraints = self.ids("constraint");
        for (&run, author) in &self.ledger.authors {
            shapes.remove(&*names.counter(run));
            for number in 1..=author.edits.len() {
                shapes.remove(&*names.mark((run, number)));
                if author.edits[number - 1].action == Action::Lock
                    && includes(&self.state.vector, (run, number))
                {
                    let id = names.lock((run, number));
                    if !(shapes.remove(&*id) & constraints.remove(&*id)) {
                        report.flag(Rule::Torn, format!("the layout lacks the shape or the constraint {id}"));
                    }
                }
            }
        }
        for id in
            (0..CHAINS).flat_map(|chain| (0..CHAIN_LENGTH).map(move |member| names.chain(chain, member)))
        {
            shapes.remove(&*id);
            constraints.remove(&*id);
        }
        for duel in (0..self.ledger.duels).map(Duel) {
            let ids = (0..duel.roles()).map(|role| names.duel(duel, role));
            let active: Vec<_> = ids.map(|id| (shapes.remove(&*id), constraints.remove(&*id)).1).collect();
            let linked = constraints.remove(&*duel.link(names));
            if let Err((rule, message)) = self.judge_duel(duel, &active, linked, report) {
                report.flag(rule, format!("duel {} ({:?}): {message}", duel.0, duel.game()));
            }
        }
        for id in shapes.into_iter().chain(constraints).collect::<BTreeSet<_>>() {
            report
                .flag(Rule::Phantom, format!("the layout has {id}, which no edit made: one applied twice?"));
        }
    }

    fn ids(&self, field: &str) -> HashSet<&'a str> {
        self.lines.iter().filter_map(|line| line[field].as_str()).collect()
    }

    fn play(&self, duel: Duel, role: usize) -> Option<EditId> {
        self.ledger.plays.get(&(duel, role)).copied().filter(|&edit| includes(&self.state.vector, edit))
    }

    fn number(&self, duel: Duel, role: usize, attr: &str) -> Option<f64> {
        self.state.number(&self.state.names.duel(duel, role), attr)
    }

    fn verdict(&self, duel: Duel, role: usize) -> Option<&Value> {
        self.verdicts.get(&self.state.names.duel(duel, role))
    }

    fn judge_duel(&mut self, duel: Duel, active: &[bool], linked: bool, report: &mut Report) -> Judged {
        let played: Vec<_> = (0..duel.roles()).map(|role| self.play(duel, role).is_some()).collect();
        if let Some(role) = (0..duel.roles())
            .find(|&role| !played[role] && (active[role] || self.verdict(duel, role).is_some()))
        {
            return Err((
                Rule::Phantom,
                format!("role {role} has a constraint or a verdict, and no saved edit"),
            ));
        }
        let stays_linked =
            duel.game() == Game::Locks || (matches!(duel.game(), Game::Unlink(_)) && !played[0]);
        if linked != stays_linked {
            return Err((if linked { Rule::Revived } else { Rule::Lost }, "its link".into()));
        }
        match duel.game() {
            Game::Ring(_) | Game::Locks => self.judge_clash(duel, &played, active, report),
            Game::Vanish => self.judge_vanish(duel, &played, active[1], report),
            Game::Unlink(dragged) => self.judge_unlink(duel, dragged, report),
        }
    }

    /// Of definitions that clash exactly one is rejected, for the right reason, and it leaves no trace.
    fn judge_clash(&self, duel: Duel, played: &[bool], active: &[bool], report: &mut Report) -> Judged {
        let wrong = |message| Err((Rule::WrongVerdict, message));
        let roles = 0..duel.roles();
        let losers: Vec<_> = roles.clone().filter(|&role| played[role] && !active[role]).collect();
        if losers.len() != usize::from(!played.contains(&false)) {
            return wrong(format!("the roles that played are {played:?}, and the active ones {active:?}"));
        }
        for role in roles.clone() {
            if let Some(verdict) =
                self.verdict(duel, role).filter(|verdict| verdict["accepted"] != active[role])
            {
                return wrong(format!("the layout contradicts {verdict}"));
            }
        }
        let Some(&loser) = losers.first() else { return Ok(()) };
        report.count("clashes");
        if let Some(verdict) = self.verdict(duel, loser)
            && !blames_rightly(verdict, duel, loser, self.state.names)
        {
            return wrong(format!("wrong reason or blame in {verdict}"));
        }
        match self.number(duel, loser, "x") {
            x if duel.game() != Game::Locks && x != Some(0.0) => {
                wrong(format!("the rejected one moved its follower to {x:?}"))
            }
            _ => Ok(()),
        }
    }

    fn judge_vanish(&self, duel: Duel, played: &[bool], active: bool, report: &mut Report) -> Judged {
        if self.number(duel, 0, "x").is_some() == played[0] {
            return Err((if played[0] { Rule::Revived } else { Rule::Lost }, "shape 0".into()));
        }
        if active != (played[1] && !played[0]) {
            return Err((
                Rule::WrongVerdict,
                format!("roles {played:?} played, and the link's being active is {active}"),
            ));
        }
        if let Some(verdict) = self.verdict(duel, 1).filter(|verdict| verdict["accepted"] != true) {
            report.count("links_to_deleted_shapes");
            if !played[0] || verdict["reason"] != "missing" {
                return Err((Rule::WrongVerdict, format!("no cause for {verdict}")));
            }
            if self.number(duel, 1, "x") != Some(0.0) {
                return Err((Rule::WrongVerdict, "the rejected link moved its follower".into()));
            }
        }
        Ok(())
    }

    /// A drag and a removal give the result of their order of priority, unless the earlier of the two was belated.
    fn judge_unlink(&mut self, duel: Duel, dragged: usize, report: &mut Report) -> Judged {
        let start = [0.0, GAP as f64];
        let together = start.map(|x| x + TARGET as f64 - start[dragged]);
        let mut apart = start;
        apart[dragged] = TARGET as f64;
        let removal_is_later = self.number(duel, 0, "y") == Some(1.0);
        let actual = [0, 1].map(|role| self.number(duel, role, "x").unwrap_or(f64::NAN));
        let right = match (self.play(duel, 0), self.play(duel, 1)) {
            (_, None) => start,
            (None, Some(_)) => together,
            (Some(removal), Some(drag)) if self.ledger.follows(removal, drag) => together,
            (Some(removal), Some(drag)) if self.ledger.follows(drag, removal) => apart,
            (Some(removal), Some(drag)) => {
                let (right, other, earlier) =
                    if removal_is_later { (together, apart, drag) } else { (apart, together, removal) };
                if actual == other && self.excuse(earlier) {
                    report.count("belated_removals");
                    return Ok(());
                }
                report.count("settled_removals");
                right
            }
        };
        if actual == right {
            return Ok(());
        }
        Err((Rule::Unsettled, format!("its shapes are at {actual:?}, and should be at {right:?}")))
    }

    /// Puts an edit down to a notice of belated edits, if one can be about it too. A run's belated edits are in a row.
    fn excuse(&mut self, (run, number): EditId) -> bool {
        self.ledger.belated.iter().zip(&mut self.excused).any(|(notice, excused)| {
            let is_near = |other: &EditId| other.0 != run || other.1.abs_diff(number) < notice.count;
            let fits =
                notice.among.iter().any(|(author, numbers)| *author == run && numbers.contains(&number))
                    && excused.len() < notice.count
                    && excused.iter().all(is_near);
            excused.extend(fits.then_some((run, number)));
            fits
        })
    }
}

/// Whether a rejection or refusal of `role` gives the duel's reason, and blames its rivals and nothing unrelated.
pub fn blames_rightly(answer: &Value, duel: Duel, role: usize, names: &Names) -> bool {
    let reason = match duel.game() {
        Game::Ring(_) => "cycle",
        Game::Locks => "conflict",
        Game::Vanish | Game::Unlink(_) => return false,
    };
    let link = duel.link(names);
    let blamed = answer["with"].as_array().into_iter().flatten().filter_map(Value::as_str);
    let blamed: BTreeSet<_> = blamed.filter(|id| *id != link).map(str::to_owned).collect();
    let rivals = (0..duel.roles()).filter(|other| *other != role).map(|other| names.duel(duel, other));
    answer["reason"] == reason && blamed == rivals.collect()
}
