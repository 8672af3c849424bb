//! Branches, as the page lists, opens and ends them. A server compares and publishes one.

use loft_branch::{Branch, Ending, Identity, View};
use loft_copy::{Matter, Report};
use loft_layout::{Board, Refusal};
use serde::Deserialize;
use serde_json::{Value as Json, json};
use wasm_bindgen::prelude::*;

use crate::{Host, Session};

#[derive(Deserialize)]
#[serde(tag = "verb", rename_all = "lowercase")]
enum Errand {
    Create { name: String, note: String },
    Open { name: String },
    Leave,
    Discard { name: String },
}

/// What the editor and the page have been told.
#[derive(Default)]
pub(crate) struct Told {
    generation: Option<u64>,
    /// The version of the posts, and the number of moves.
    list: Option<(u64, u32)>,
    /// How often it has gone to a branch, or left one.
    moves: u32,
    /// The branches that it has discarded. Somebody may have published one unheard.
    discarded: Vec<Identity>,
    /// What the page has yet to hear.
    news: Vec<Json>,
}

#[wasm_bindgen]
impl Session {
    /// Carries out an errand, given as JSON, or says why not.
    pub fn branch(&mut self, now: f64, errand: &str) -> Result<Option<String>, JsError> {
        self.copy.at(now);
        Ok(self.run_errand(serde_json::from_str(errand)?).err().map(|it| it.message))
    }

    /// Says how many moves the page knew of when its user began what it asks next. After any later one, an edit is refused.
    #[wasm_bindgen(js_name = askedAfter)]
    pub fn asked_after(&mut self, moves: Option<u32>) {
        self.copy.is_misplaced = moves.is_some_and(|it| it != self.branches.moves);
    }
}

/// What has befallen a step of this tab's user, in words.
pub(crate) fn mishap_in_words(Report { matter, .. }: &Report) -> Option<String> {
    match matter {
        Matter::Renamed { from, to, .. } => {
            Some(format!("On this branch your {from} is now {to}, since its id was taken."))
        }
        Matter::Lost { shape, deleted, .. } => {
            let deed = if *deleted { "deleted it" } else { "changed it too" };
            Some(format!("On this branch your work on {shape} is lost: somebody {deed} without seeing that."))
        }
        _ => None,
    }
}

impl Session {
    fn run_errand(&mut self, errand: Errand) -> Result<(), Refusal> {
        let (copy, now_us) = (&mut self.copy.copy, self.copy.now_us);
        match errand {
            Errand::Create { name, note } => {
                copy.edit(now_us, &Branch::of(copy.layout(), &name).create(&note)?)?;
                self.go_to_branch(Some(&name))
            }
            Errand::Open { name } => self.go_to_branch(Some(&name)),
            Errand::Leave => self.go_to_branch(None),
            Errand::Discard { name } => {
                let branch = Branch::open(copy.layout(), &name)?;
                let (request, unpublished) =
                    (branch.discard()?, branch.publication().is_none().then(|| branch.identity()));
                copy.edit(now_us, &request).map(|_| self.branches.discarded.extend(unpublished))
            }
        }
    }

    fn go_to_branch(&mut self, name: Option<&str>) -> Result<(), Refusal> {
        let (was_live, is_chosen) = (self.copy.copy.branch().is_none(), self.ending().is_none());
        if is_chosen {
            self.post_step();
        }
        self.copy.copy.go_to_branch(self.copy.now_us, name)?;
        self.branches.generation = self.copy.copy.branch().map(View::generation);
        self.branches.moves += 1;
        if was_live {
            self.editor.leave_live();
        }
        self.editor.start_afresh(self.copy.layout());
        if name.is_none() {
            self.editor.return_to_live(is_chosen);
        }
        self.branches.news.push(json!({"type": "changed"}));
        Ok(())
    }

    /// Why the branch that it is on takes no more steps, if that has ended.
    fn ending(&self) -> Option<Refusal> {
        self.copy.copy.branch()?.branch(self.copy.copy.layout()).if_open().err()
    }

    fn post_step(&mut self) {
        if let Some(Err(refusal)) = self.copy.copy.post_step(self.copy.now_us) {
            let text = format!("Your last edit could not be kept on the branch: {refusal}.");
            self.branches.news.push(json!({"type": "unkept", "text": text}));
        }
    }

    /// Saves the step of a gesture that has ended, and has the editor follow a view that has been laid afresh.
    pub(crate) fn follow_branch(&mut self) {
        if !self.editor.is_dragging() {
            self.post_step();
        }
        let generation = self.copy.copy.branch().map(View::generation);
        if std::mem::replace(&mut self.branches.generation, generation) != generation {
            self.editor.layout_replaced(self.copy.layout());
            self.branches.news.push(json!({"type": "changed"}));
        }
    }

    /// Also leaves a branch that has ended.
    pub(crate) fn branch_news(&mut self) -> Vec<Json> {
        if let Some(refusal) = self.ending() {
            let drag = if self.editor.is_dragging() { " Your drag is cancelled." } else { "" };
            self.go_to_branch(None).expect("the live layout is always there");
            self.branches
                .news
                .push(json!({"type": "ended", "text": format!("This is the live layout: {refusal}.{drag}")}));
        }
        let (live, Told { list, moves, discarded, news, .. }) = (self.copy.copy.layout(), &mut self.branches);
        let state = Some((live.board_version(Board::Branches), *moves));
        if std::mem::replace(list, state) != state {
            for late in discarded.extract_if(.., |it| Branch::with(live, it).publication().is_some()) {
                let ending = Branch::with(live, &late).ending().unwrap_or(Ending::Published);
                let text = format!("You discarded the branch {} too late: it has been {ending}.", late.name);
                news.push(json!({"type": "unkept", "text": text}));
            }
            let current = self.copy.copy.branch().map(|it| it.branch(live).name());
            let listed = |it: Branch| {
                let [first, last] = it.span().unwrap_or_default();
                let by_user =
                    it.writers().into_iter().map(|it| (loft_wire::Author::of_writer(it), format!("{it:x}")));
                let workers = Vec::from_iter(std::collections::BTreeMap::from_iter(by_user).into_values());
                json!({
                    "name": it.name(), "note": it.note(), "steps": it.step_count(), "version": it.version(),
                    "identity": it.identity().to_string(),
                    "writer": format!("{:x}", first.writer_number()), "timeMs": last.time() / 1000,
                    "workers": workers,
                })
            };
            let all = Vec::from_iter(Branch::all(live).map(listed));
            let late = self.copy.copy.late_branches();
            let late =
                Vec::from_iter(late.map(|it| json!({"name": it.branch.name(), "message": it.message()})));
            let branches = json!({"current": current, "all": all, "late": late});
            news.push(json!({"type": "branches", "moves": moves, "branches": branches}));
        }
        std::mem::take(&mut self.branches.news)
    }
}
