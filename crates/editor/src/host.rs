//! Whatever holds the layout that an editor works on.

use loft_authoring::{Author, Authoring, Restoration, Restoring};
use loft_layout::{Edit, Handle, Layout, Overheard, Piece, Refusal, Request, Sight, Writer};
use loft_settlement::lost::Provisional;

/// The owner of a layout.
pub trait Host {
    /// The layout, solved.
    fn layout(&self) -> &Layout;

    /// Applies and solves an edit, and says which writer made it.
    fn edit(&mut self, request: &Request) -> Result<Writer, Refusal> {
        self.edit_from(request, None)
    }

    /// The same, for an edit that was worked out from an earlier sight of the layout.
    fn edit_from(&mut self, request: &Request, sight: Option<&Sight>) -> Result<Writer, Refusal>;

    /// The same as `edit`, and also says which ties a mending has left out.
    fn edit_leaving_out(&mut self, request: &Request) -> Result<(Writer, Vec<String>), Refusal> {
        Ok((self.edit(request)?, Vec::new()))
    }

    /// What it has learnt from the colleagues' edits that it has merged.
    fn overheard(&self) -> &Overheard;

    /// The edit that would [bring some work back](Layout::restore). It changes nothing.
    fn restore(&mut self, pieces: &[Piece]) -> Restoration;

    /// The edit that would [merge some doubles](Layout::merge_doubles). It changes nothing.
    fn merge_doubles(&mut self, doubles: &[Handle]) -> Restoration;

    /// Says why an edit would be refused, if it would, and changes nothing.
    fn rehearse(&mut self, request: &Request) -> Result<(), Refusal> {
        self.foresee(request, &mut |_| {})
    }

    /// The same, and shows the layout as the edit would leave it.
    fn foresee(&mut self, request: &Request, look: &mut dyn FnMut(&Layout)) -> Result<(), Refusal>;

    /// A request with all that it implies [spelled out](Authoring::spell_out). It changes nothing.
    fn spell_out(&mut self, request: &Request) -> Result<Request, Refusal>;

    /// How many more definitions it would take now.
    fn room_for_definitions(&self) -> usize;

    /// Whether it seats fittings by `hypot`. Only tests of the seats that stored layouts have say no.
    fn has_roots(&self) -> bool {
        true
    }
}

/// A layout with one writer and no cluster.
pub struct Solo {
    /// The layout.
    pub layout: Layout,
    /// The edits made so far, for the caller to take.
    pub edits: Vec<Edit>,
    /// The requests that those were made from, if they are wanted.
    pub(crate) requests: Option<Vec<Request>>,
    /// Its watch on its own work.
    pub lost: Provisional,
    overheard: Overheard,
    author: Author,
    /// Its clock.
    pub now_us: u64,
    /// What it gives as its [room for definitions](Host::room_for_definitions).
    pub room_for_definitions: usize,
    /// Whether its edits say what needs level 7.
    pub states_in_full: bool,
    /// Whether it [has roots](Host::has_roots).
    pub has_roots: bool,
    writer: Writer,
}

impl Solo {
    /// An empty layout, and a writer made from `seed`.
    pub fn new(seed: u64) -> Self {
        let (layout, edits, now_us) = Default::default();
        Self {
            layout,
            edits,
            requests: None,
            overheard: Overheard::default(),
            lost: Provisional::default(),
            author: Author::default(),
            now_us,
            room_for_definitions: usize::MAX,
            states_in_full: false,
            has_roots: true,
            writer: Writer::from_random(seed),
        }
    }

    /// Applies a colleague's edit, and returns whether it was new. Solve next.
    pub fn merge(&mut self, edit: &Edit) -> bool {
        self.lost.note(edit);
        self.overheard.note(edit);
        self.layout.apply(edit)
    }
}

impl Host for Solo {
    fn layout(&self) -> &Layout {
        &self.layout
    }

    fn edit_from(&mut self, request: &Request, sight: Option<&Sight>) -> Result<Writer, Refusal> {
        let mut authored = self.author.edit(&mut self.layout, (self.writer, self.now_us), request, sight)?;
        if self.states_in_full {
            self.layout.keep_in_reserve(authored.state_in_full());
        }
        let edit = authored.edit;
        self.lost.note_own(&self.layout, &edit);
        self.edits.push(edit);
        self.requests.iter_mut().for_each(|all| all.push(request.clone()));
        Ok(self.writer)
    }

    fn edit_leaving_out(&mut self, request: &Request) -> Result<(Writer, Vec<String>), Refusal> {
        let left_out = self.layout.rehearse(self.writer, self.now_us, request)?.left_out;
        Ok((self.edit(request)?, left_out))
    }

    fn overheard(&self) -> &Overheard {
        &self.overheard
    }

    fn restore(&mut self, pieces: &[Piece]) -> Restoration {
        self.layout.restore(self.writer, pieces)
    }

    fn merge_doubles(&mut self, doubles: &[Handle]) -> Restoration {
        self.layout.merge_doubles(self.writer, doubles)
    }

    fn foresee(&mut self, request: &Request, look: &mut dyn FnMut(&Layout)) -> Result<(), Refusal> {
        self.layout.foresee(self.writer, request, look)
    }

    fn spell_out(&mut self, request: &Request) -> Result<Request, Refusal> {
        Ok(self.layout.spell_out(self.writer, request)?.0)
    }

    fn room_for_definitions(&self) -> usize {
        self.room_for_definitions
    }

    fn has_roots(&self) -> bool {
        self.has_roots
    }
}
