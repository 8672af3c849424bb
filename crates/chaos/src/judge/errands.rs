//! Judges what servers answer with no copy in between: states, releases, histories and tokens.

use std::collections::BTreeSet;

use serde_json::{Map, Value};

use super::ledger::{Vector, raise};
use super::reads::State;
use super::{Judge, Rule};
use crate::history::{MAX_TRACED, Owed, Run};

impl Judge {
    pub(super) fn shown(
        &mut self,
        ticket: u64,
        source: String,
        owes: &Owed,
        values: &Map<String, Value>,
        hash: Option<String>,
    ) {
        self.report.count(match (&hash, owes) {
            (_, Owed::Without(_)) => "answers_without_a_site",
            (Some(_), _) => "releases_and_backups",
            (None, Owed::Saved) => "http_syncs",
            (None, _) => "http_reads",
        });
        let Some(saved) = self.saved_when_asked.remove(&ticket) else {
            return self.report.flag(Rule::Phantom, format!("{source} was never asked for"));
        };
        let (mut floor, state) = (Vector::new(), State::new(source.clone(), values, &self.names));
        match owes {
            Owed::Nothing => {}
            Owed::Edit(edit) => raise(&mut floor, *edit),
            Owed::Saved => floor = saved,
            Owed::Without(site) => {
                for (run, &count) in saved.iter().enumerate() {
                    let is_owed = |&number: &usize| {
                        let savers = self.ledger.edit((run, number)).map(|made| &made.savers);
                        let own = self.ledger.authors.get(&run).map(|it| &it.site).filter(|&own| own != site);
                        savers.zip(own).is_some_and(|(savers, own)| savers.iter().eq([own]))
                    };
                    raise(&mut floor, (run, (1..=count).rfind(is_owed).unwrap_or(0)));
                }
            }
            Owed::ByServer(server) => {
                if let Some(returned) = self.returns.get(server) {
                    returned.judge(&state, &mut self.ledger, &mut self.report);
                }
            }
        }
        if let Some(edit) = state.lacks(&floor) {
            self.report.flag(Rule::Stale, format!("{source} lacks the saved edit {edit:?}"));
        }
        state.judge(&self.ledger, &mut self.outranks, &mut self.report);
        // A server shows only what is saved.
        state.vector.iter().copied().enumerate().for_each(|edit| raise(&mut self.ledger.saved, edit));
        if let (Some(hash), Owed::Saved) = (hash, owes) {
            self.compare_final("export", source, hash);
        }
    }

    pub(super) fn released(&mut self, name: String, digest: String) {
        if self.releases.contains_key(&name) {
            return self.report.flag(Rule::ReleaseChanged, format!("release {name} was made twice"));
        }
        self.report.count("releases");
        self.releases.insert(name, digest);
    }

    pub(super) fn fetched(&mut self, name: &str, source: &str, hash: Option<String>) {
        self.report.count("release_fetches");
        let wrong = match (hash, self.releases.get(name)) {
            (None, _) => format!("{source} says that there is no release {name}"),
            (Some(hash), digest) if digest != Some(&hash) => {
                format!("{source} sent release {name} with the hash {hash}, and its digest is {digest:?}")
            }
            _ => return,
        };
        self.report.flag(Rule::ReleaseChanged, wrong);
    }

    pub(super) fn fetched_deleted(&mut self, name: &str, source: &str, status: u16) {
        self.report.count("deleted_releases");
        if status != 410 {
            self.report
                .flag(Rule::ReleaseChanged, format!("{source} answers {status} for the deleted {name}"));
        }
    }

    pub(super) fn counted(&mut self, source: &str, made: usize, found: usize, right: usize, is_owed: bool) {
        self.report.count(if is_owed { "heaps" } else { "unacknowledged_heaps" });
        let rule = match found {
            0 if is_owed => Rule::Lost,
            0 => return,
            _ if found > made => Rule::Phantom,
            _ if right < made => Rule::Torn,
            _ => return,
        };
        self.report.flag(rule, format!("{source} has {found} of {made} shapes, and {right} are right"));
    }

    pub(super) fn frozen(
        &mut self,
        source: &str,
        pinned: &Value,
        shown: &Value,
        breached: &BTreeSet<String>,
    ) {
        self.report.count(if breached.is_empty() { "freezes" } else { "breaches" });
        let changed = pinned.as_object().into_iter().flatten().filter(|(name, value)| shown[name] != **value);
        let shapes = BTreeSet::from_iter(
            changed.clone().filter_map(|(name, _)| Some(name.split_once('.')?.0.to_owned())),
        );
        if shapes != *breached || changed.clone().any(|(name, _)| !shown[name].is_null()) {
            self.report.flag(
                Rule::FrozenChanged,
                format!("{source} pinned {pinned}, and shows {shown} with breaches of {breached:?}"),
            );
        }
    }

    /// No client of the test forks. So a mended layout had diverged by a bug, which the mending would otherwise hide.
    pub(super) fn audited(&mut self, passed: usize, mended: usize, blamed: usize) {
        self.report.judged.insert("audits", passed + mended);
        if mended > 0 {
            self.report.flag(Rule::Diverged, format!("servers mended their layouts {mended} times"));
        }
        if blamed > 0 {
            self.report.flag(Rule::WrongAccess, format!("servers blamed a writer for a fork {blamed} times"));
        }
    }

    /// A counter's history is each of its values once, from the last down. Only those from before a date that it states may be missing.
    pub(super) fn traced(
        &mut self,
        run: Run,
        server: &str,
        numbers: &[usize],
        users: &BTreeSet<String>,
        recent: Option<usize>,
    ) {
        self.report.count(if recent.is_none() { "histories" } else { "thinned_histories" });
        let count = self.final_vector.get(run).copied().unwrap_or(0);
        let mut expected = (1..=count).rev();
        let whole = recent.unwrap_or(count).min(MAX_TRACED);
        let is_right = expected.by_ref().take(whole).eq(numbers.iter().copied().take(whole))
            && numbers.iter().skip(whole).all(|number| expected.any(|other| other == *number));
        let mut wrong = |message| self.report.flag(Rule::WrongHistory, format!("{server} {message}"));
        if !is_right {
            wrong(format!(
                "lists {} changes for the {count} edits of run {run}, or lists them wrongly",
                numbers.len()
            ));
        }
        if self.user.as_ref().is_some_and(|user| users.iter().any(|named| named != user)) {
            wrong(format!("puts the edits of run {run} down to {users:?}"));
        }
    }

    pub(super) fn knocked(&mut self, user: &str, node: &str, is_revoked: bool, is_let_in: bool) {
        self.report.count(if is_revoked { "revoked_tokens" } else { "good_tokens" });
        if is_revoked == is_let_in {
            let deed = if is_let_in { "lets in the revoked" } else { "turns away the good" };
            self.report.flag(Rule::WrongAccess, format!("{node} {deed} token of {user}"));
        }
    }
}
