//! What a definition has put a pipe's end or a fitting on, where no [mount](crate::Field::MOUNTS) says so.
//!
//! Whoever deletes a shape writes mounts for the ties that they can see. For a tie that they cannot, its author has left
//! an *anchor*: a text that merges like any other, and that users can neither name nor see. It holds the shape's id and
//! identity, and is emptied with the tie's removal. So an anchor to a shape that is gone stands for a tie that was lost.

use crate::problems::Part;
use crate::{Field, Id, Layout, Request, ShapeView, Value, identity_in};

/// In the order of the mounts.
const ANCHORS: [&str; 3] = ["\0start_on", "\0end_on", "\0sits_on"];

pub(crate) fn is_anchor(name: &str) -> bool {
    ANCHORS.contains(&name)
}

impl Field {
    /// Whether it is bookkeeping, which is shown to nobody.
    pub fn is_hidden(&self) -> bool {
        matches!(self, Self::Text(name) if is_anchor(name))
    }
}

impl ShapeView<'_> {
    /// Its [request](Self::request), with a mount for each anchor to a shape that is gone, so that its open ends are still listed.
    pub fn request_with_open_ends(&self, layout: &Layout) -> Request {
        let mut request = self.request();
        for part in layout.parts_of(self.slot()) {
            if let (Request::Create { values, .. }, Some(host)) = (&mut request, layout.lost_anchor(part)) {
                values.retain(|(field, _)| field != Field::MOUNTS[part.index]);
                values.push((Field::MOUNTS[part.index].into(), Value::Text(host)));
            }
        }
        request
    }
}

impl Layout {
    fn text_named(&self, shape: u32, name: &str) -> Option<(Value, crate::Priority)> {
        let mut further = self.shapes.further_attrs(shape);
        let (_, attr) = further.find(|(field, _)| field.is_text() && field.name() == name)?;
        Some((self.shown(attr), self.solver.written(attr).1))
    }

    fn has_mount(&self, part: Part) -> bool {
        let mount = self.text_named(part.shape, Field::MOUNTS[part.index]);
        mount.is_some_and(|(value, _)| value != Value::Text(String::new()))
    }

    /// The identity and id of what a part is anchored to. A mount overrules that, unless it is empty and older.
    fn anchor(&self, part: Part) -> Option<(Id, String)> {
        let (Value::Text(text), written) = self.text_named(part.shape, ANCHORS[part.index])? else {
            return None;
        };
        let is_newer = self.text_named(part.shape, Field::MOUNTS[part.index]).is_none_or(|it| it.1 < written);
        let host = (identity_in(&text)?, text.rsplit_once('~')?.0.into());
        (is_newer && !self.has_mount(part)).then_some(host)
    }

    /// The id that the shape had which a part is anchored to, if that is gone.
    pub(crate) fn lost_anchor(&self, part: Part) -> Option<String> {
        self.anchor(part).filter(|(host, _)| self.shapes.find(*host).is_none()).map(|(_, name)| name)
    }

    /// The write that brings a part's anchor up to date, after an edit that has added ties to its shape, or has removed
    /// those to some shapes. Solve first.
    pub(crate) fn anchoring(
        &self,
        part: Part,
        edit: Id,
        is_untied_from: impl Fn(Id) -> bool,
    ) -> Option<(Field, Value)> {
        if self.has_mount(part) {
            return None;
        }
        let held = self.anchor(part).map(|(host, _)| host);
        let hosts = Vec::from_iter(self.holders(part).map(|host| (self.shapes.id(host), host)));
        let text = match hosts.iter().min() {
            _ if hosts.iter().any(|&(host, _)| Some(host) == held) => return None,
            // Nobody can see a shape without the ties that were made with it.
            Some(&(id, host)) if id.with_part(0) != edit => format!("{}~{id:?}", self.shapes.name(host)),
            Some(_) => held.map(|_| String::new())?,
            None => held.filter(|&host| is_untied_from(host)).map(|_| String::new())?,
        };
        Some((Field::Text(ANCHORS[part.index].into()), Value::Text(text)))
    }
}
