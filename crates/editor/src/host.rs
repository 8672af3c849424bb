//! Whatever holds the layout that an editor works on.

use loft_layout::{Edit, Layout, Refusal, Request, Sight, Watch, Writer};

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

    /// What it knows of its own edits' fate.
    fn watch(&self) -> &Watch;

    /// Says why an edit would be refused, if it would, and changes nothing.
    fn rehearse(&mut self, request: &Request) -> Result<(), Refusal> {
        self.foresee(request, &mut |_| {})
    }

    /// The same, and shows the layout as the edit would leave it.
    fn foresee(&mut self, request: &Request, look: &mut dyn FnMut(&Layout)) -> Result<(), Refusal>;

    /// How many more definitions it would take now.
    fn room_for_definitions(&self) -> usize;
}

/// A layout with one writer and no cluster.
pub struct Solo {
    /// The layout.
    pub layout: Layout,
    /// The edits made so far, for the caller to take.
    pub edits: Vec<Edit>,
    /// Apply others' edits through this, to find the losses.
    pub watch: Watch,
    /// Its clock.
    pub now_us: u64,
    /// What it gives as its [room for definitions](Host::room_for_definitions).
    pub room_for_definitions: usize,
    writer: Writer,
}

impl Solo {
    /// An empty layout, and a writer made from `seed`.
    pub fn new(seed: u64) -> Self {
        let (layout, edits, watch, now_us) = Default::default();
        Self {
            layout,
            edits,
            watch,
            now_us,
            room_for_definitions: usize::MAX,
            writer: Writer::from_random(seed),
        }
    }
}

impl Host for Solo {
    fn layout(&self) -> &Layout {
        &self.layout
    }

    fn edit_from(&mut self, request: &Request, sight: Option<&Sight>) -> Result<Writer, Refusal> {
        let stamp = (self.writer, 0, self.now_us);
        self.edits.push(self.watch.author(&mut self.layout, stamp, request, sight)?.edit);
        Ok(self.writer)
    }

    fn watch(&self) -> &Watch {
        &self.watch
    }

    fn foresee(&mut self, request: &Request, look: &mut dyn FnMut(&Layout)) -> Result<(), Refusal> {
        self.layout.foresee(self.writer, request, look)
    }

    fn room_for_definitions(&self) -> usize {
        self.room_for_definitions
    }
}
