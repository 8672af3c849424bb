//! What is entered in a box that shows a value.
//!
//! A box shows no news while it is typed in. So what it enters has seen only what the layout held at the first key, and is
//! meant for the shape that was shown then. Every such call goes through [`Editor::entering`].

use loft_layout::{Handle, Id, Layout, Sight};

use crate::{Editor, Host};

/// How things stood when the user began to type.
#[derive(Clone, Default)]
pub struct Typing {
    sight: Option<Sight>,
    /// The shape that is typed on, with the id that it showed.
    on: Option<(String, Handle)>,
}

impl Typing {
    pub fn begun(layout: &Layout, shape: Option<String>) -> Self {
        let on = shape.and_then(|name| layout.shape(&name).map(|it| (name, it.handle())));
        Self { sight: Some(layout.sight()), on }
    }

    /// The id that a shape has now, which may have passed to another since typing began.
    fn present_id(&self, layout: &Layout, shape: &str) -> String {
        let begun_on = self.on.as_ref().filter(|(name, _)| name == shape);
        begun_on.and_then(|it| layout.shape_by(it.1)).map_or_else(|| shape.into(), |it| it.name().into())
    }
}

impl Editor {
    /// Ends the typing with a command, whose edits have seen what the typing had. It is refused if its shape has gone.
    pub(crate) fn entering<H: Host>(
        &mut self,
        host: &mut H,
        typed: &str,
        command: impl FnOnce(&mut Self, &mut H) -> bool,
    ) -> bool {
        let Typing { sight, on } = std::mem::take(&mut self.typing);
        if let Some((shape, _)) = on.filter(|it| host.layout().shape_by(it.1).is_none()) {
            let message = format!("a colleague deleted {shape} while you were typing “{typed}”");
            return self.commit_parsed(host, "", Err(message));
        }
        self.end_drag();
        self.history.enter(sight);
        let is_done = command(self, host);
        self.history.enter(None);
        is_done
    }

    /// The same for a command on one shape, which is given that shape's present id.
    pub(crate) fn entering_on<H: Host>(
        &mut self,
        host: &mut H,
        (shape, typed): (&str, &str),
        command: impl FnOnce(&mut Self, &mut H, &str) -> bool,
    ) -> bool {
        let shape = self.typing.present_id(host.layout(), shape);
        self.entering(host, typed, |editor, host| command(editor, host, &shape))
    }

    /// The same for a form that hides no value, and that stays open on the same shape if it is refused.
    pub(crate) fn entering_new<H: Host>(
        &mut self,
        host: &mut H,
        what: (&str, &str),
        command: impl FnOnce(&mut Self, &mut H, &str) -> bool,
    ) -> bool {
        self.typing.sight = None;
        let typing = self.typing.clone();
        let is_done = self.entering_on(host, what, command);
        if !is_done {
            self.typing = typing;
        }
        is_done
    }

    /// Refuses a gap that is entered over a constraint or a check that it has not seen. Replacing one is no write, so no
    /// notice would tell of that. If it has seen it, it hides nothing else.
    pub(crate) fn has_seen_gap(&mut self, layout: &Layout, tie: Id) -> Result<(), String> {
        let has_seen = self.history.sight().is_none_or(|sight| sight.includes(layout, tie));
        self.history.enter(None);
        let refusal = "a colleague changed this gap while you were typing. Type it again to replace theirs";
        if has_seen { Ok(()) } else { Err(refusal.into()) }
    }
}
