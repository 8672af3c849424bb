//! Bringing back work that was lost to a concurrent edit.

use loft_layout::Request;

use crate::{Editor, Host, items};

impl Editor {
    /// Makes a [loss's edit](loft_layout::Loss::request) as one step, part by part, since things may have changed.
    /// What is there already is passed over. Returns why each other part could not be made.
    pub(crate) fn take_back(&mut self, host: &mut impl Host, text: &str) -> Vec<String> {
        let request = match loft_formats::parse_edit(text) {
            Ok(request) => request,
            Err(error) => return vec![error.to_string()],
        };
        self.end_drag();
        let (mut refusals, mut shapes) = (Vec::new(), Vec::new());
        for item in items(&request) {
            let layout = host.layout();
            let is_there = match item {
                Request::Create { shape, .. } => {
                    shapes.push(shape.clone());
                    layout.shape(shape).is_some()
                }
                Request::Define { constraint, .. } => layout.constraint(constraint).is_some(),
                Request::Check { check, .. } => layout.check(check).is_some(),
                Request::Set { values } => {
                    values.iter().all(|(name, it)| layout.get(name).as_ref() == Some(it))
                }
                _ => return vec!["that is not the edit of a loss".into()],
            };
            if !is_there {
                refusals.extend(self.edit(host, item).err().map(|refusal| refusal.to_string()));
            }
        }
        self.history.close("Take back");
        self.history.revived.add(shapes.iter().filter_map(|name| Some(host.layout().shape(name)?.id())));
        self.select_named(host.layout(), &shapes);
        self.focus.invalidate();
        refusals
    }
}
