//! Judges each line that a client prints.

use std::rc::Rc;

use serde_json::{Map, Value};

use super::ending::blames_rightly;
use super::ledger::raise;
use super::reads::State;
use super::{Judge, Rule};
use crate::duel::Game;
use crate::history::{ANY_SITE, Request, Run};
use crate::workload::{Action, Edit};

impl Judge {
    pub(super) fn got(&mut self, run: Run, line: &Value) {
        let id = line["id"].as_u64();
        match line["event"].as_str() {
            None => self.report.flag(Rule::WrongAnswer, format!("run {run} printed {line}")),
            Some("saved") => self.saved(run, id, line),
            // The errand that freezes waits for its own.
            Some("verdict")
                if ["freeze", "thaw", "mend"].iter().any(|it| line[it].is_string())
                    && line["constraint"].is_null() => {}
            Some("verdict") => self.verdict(run, line),
            Some("belated") => self.ledger.note_belated(run, line["edits"].as_u64().unwrap_or(0) as usize),
            Some("unconfirmed") => self.unconfirmed(run, line),
            Some("overridden" | "overwrote") => self.loss(run, line),
            Some("mismatch") => self.report.flag(Rule::Diverged, format!("run {run} printed {line}")),
            Some(event) => {
                if let Some((id, request)) = self.reader(run).asked.take_if(|(asked, _)| Some(*asked) == id) {
                    self.answered(run, id, request, event, line);
                }
            }
        }
    }

    fn answered(&mut self, run: Run, id: u64, request: Request, event: &str, line: &Value) {
        match (request, event, &line["values"]) {
            (Request::Edit(edit), "applied", _) => self.applied(run, id, edit),
            (Request::Edit(edit), "refused", _) => {
                self.report.count("refusals");
                self.ledger.withdraw(run);
                if !self.may_refuse(edit.action, line) {
                    self.report.flag(Rule::WrongAnswer, format!("run {run} answered {edit:?} with {line}"));
                }
            }
            (Request::Get, "values", Value::Object(values)) => self.read(run, values),
            (Request::Sync | Request::SyncWithin(_), "synced", _) => self.synced(run),
            (Request::SyncWithin(limit_ms), "timeout", _)
                if self.now_ms >= self.readers[&run].sync_asked_ms + limit_ms =>
            {
                self.report.count("sync_timeouts")
            }
            (Request::Digest, "digest", _) if line["digest"].is_string() => {
                self.compare_final("digest", format!("run {run}"), line["digest"].to_string());
            }
            (Request::Export, "exported", _) => {}
            (Request::Offline, "offline", _) => {
                let reader = self.reader(run);
                reader.offline = true;
                reader.unsaved.values_mut().for_each(|(_, faults)| faults.clear());
            }
            (Request::Online, "online", _) => self.reader(run).offline = false,
            (request, ..) => {
                self.report.flag(Rule::WrongAnswer, format!("run {run} answered {request:?} with {line}"))
            }
        }
    }

    fn applied(&mut self, run: Run, id: u64, Edit { number, action }: Edit) {
        self.report.count("edits");
        let reader = self.readers.entry(run).or_default();
        reader.applied = number;
        reader
            .unsaved
            .insert(id, (number, if reader.offline { Vec::new() } else { self.faults_in_force.clone() }));
        if let Action::Duel { duel, role } = action
            && duel.defines(role)
        {
            reader.unjudged.insert(self.names.duel(duel, role));
        }
        reader.unjudged.extend((action == Action::Lock).then(|| self.names.lock((run, number))));
    }

    /// Whether some other edit gives a client cause to refuse `action` as it did.
    fn may_refuse(&self, action: Action, refusal: &Value) -> bool {
        match action {
            Action::Delete { mark } | Action::Touch { mark } => {
                self.ledger.deleters.get(&mark).is_some_and(|deleters| !deleters.is_empty())
            }
            Action::Duel { duel, role } if duel.defines(role) => {
                let rivals_played = (0..duel.roles())
                    .all(|other| other == role || self.ledger.plays.contains_key(&(duel, other)));
                let rightly = duel.game() == Game::Vanish || blames_rightly(refusal, duel, role, &self.names);
                refusal["reason"] == "cut_off" || (rivals_played && rightly)
            }
            _ => false,
        }
    }

    fn saved(&mut self, run: Run, id: Option<u64>, line: &Value) {
        // A client also announces the edits that it took over from its folder, which this run never asked for.
        let Some((number, faults)) = id.and_then(|id| self.reader(run).unsaved.remove(&id)) else { return };
        self.report.count("acknowledgements");
        raise(&mut self.ledger.saved, (run, number));
        let author = self.ledger.author(run);
        author.acknowledged = author.acknowledged.max(number);
        let Some(made) = author.edits.get_mut(number - 1) else { return };
        let is_anywhere = line["elsewhere"] == true || author.site == ANY_SITE;
        made.savers = if is_anywhere { self.sites.clone() } else { [author.site.clone()].into() };
        // No server owes such an edit until a `sync` has ended.
        made.savers.retain(|_| line["unseen"] != true);
        for kind in faults {
            let slowest_ms = &mut self.report.faults.entry(kind).or_default().slowest_save_ms;
            *slowest_ms = self.now_ms.saturating_sub(made.sent_ms).max(*slowest_ms);
        }
    }

    fn verdict(&mut self, run: Run, line: &Value) {
        let Some(constraint) = line["constraint"].as_str().filter(|id| id.starts_with(&self.names.prefix))
        else {
            return;
        };
        self.report.count("verdicts");
        let mut wrong =
            |message| self.report.flag(Rule::WrongVerdict, format!("run {run} printed {line}, {message}"));
        let reader = self.readers.entry(run).or_default();
        reader.unjudged.remove(constraint);
        if !reader.verdicts_heard.insert(constraint.to_owned()) {
            wrong("its second verdict on that".into());
        }
        let first = self.verdicts.entry(constraint.to_owned()).or_insert_with(|| line.clone());
        if ["accepted", "reason", "with", "message"].iter().any(|field| first[field] != line[field]) {
            wrong(format!("but another printed {first}"));
        }
        if line["accepted"] != true && self.names.numbers('d', constraint).is_none() {
            wrong("though nothing clashes with that".into());
        }
    }

    fn synced(&mut self, run: Run) {
        self.report.count("syncs");
        let reader = self.readers.entry(run).or_default();
        if let Some((id, _)) = reader.unsaved.first_key_value() {
            self.report
                .flag(Rule::WrongAnswer, format!("run {run} synced before it said that {id} was saved"));
        }
        if let Some(constraint) = reader.unjudged.drain().min() {
            self.report
                .flag(Rule::WrongVerdict, format!("run {run} synced with no verdict on its {constraint}"));
        }
        for edit in reader.saved_when_asked.iter().copied().enumerate() {
            raise(&mut reader.floor, edit);
        }
        self.ledger.author(run).settled = reader.applied;
        for &edit in &self.ledger.authors[&run].inherited {
            raise(&mut reader.floor, edit);
            raise(&mut self.ledger.saved, edit);
        }
    }

    fn read(&mut self, run: Run, values: &Map<String, Value>) {
        self.report.count("reads");
        let state = State::new(format!("run {run}"), values, &self.names);
        let reader = self.readers.entry(run).or_default();
        let mut flag = |rule, message| self.report.flag(rule, format!("run {run} {message}"));
        if state.vector.get(run) != Some(&reader.applied) {
            let shown = state.vector.get(run);
            flag(Rule::OwnEditHidden, format!("has applied {} edits and shows {shown:?}", reader.applied));
        }
        if let Some(edit) = state.lacks(&reader.seen) {
            flag(Rule::WentBack, format!("no longer shows edit {edit:?}"));
        }
        if let Some(edit) = state.lacks(&reader.floor) {
            flag(if self.quiet { Rule::Lost } else { Rule::Stale }, format!("lacks the saved edit {edit:?}"));
        }
        state.judge(&self.ledger, &mut self.outranks, &mut self.report);
        if let Some(returned) = reader.returned.take() {
            returned.judge(&state, &mut self.ledger, &mut self.report);
        }
        self.ledger.note_shown(run, &state.vector);
        reader.seen = Rc::new(state.vector);
    }
}
