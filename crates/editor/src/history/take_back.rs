//! Bringing back work that was lost to a concurrent edit.

use loft_layout::{Layout, Refit, Request, Value, split_attribute};

use crate::{Editor, Host, items};

/// The same edit for a shape that was there when it was worked out, whatever its id is now.
fn aimed_at(layout: &Layout, identity: &str, request: &Request) -> Result<Request, String> {
    let Some(Request::Set { values }) = items(request).first() else { return Ok(request.clone()) };
    let named = values.first().and_then(|(name, _)| layout.shape(&split_attribute(name).ok()?.0));
    let mut shapes = named.into_iter().chain(std::iter::once(()).flat_map(|()| layout.shapes()));
    let shape =
        shapes.find(|it| format!("{:?}", it.id()) == identity).ok_or("its shape has been deleted since")?;
    Ok(Request::Set { values: values.clone() }.with_shapes(|_| shape.name().into()))
}

impl Editor {
    /// Makes a [loss's edit](loft_layout::Loss::request) as one step, part by part, since things may have changed.
    /// What is there already is passed over. Returns why each other part could not be made.
    pub(crate) fn take_back(&mut self, host: &mut impl Host, text: &str, identity: &str) -> Vec<String> {
        let request = loft_formats::parse_edit(text).map_err(|error| error.to_string());
        let request = match request.and_then(|request| aimed_at(host.layout(), identity, &request)) {
            Ok(request) => request,
            Err(error) => return vec![error],
        };
        self.end_drag();
        let Refit { requests, later, renamed } = host.layout().refit(&request);
        let (mut refusals, mut shapes) = (Vec::new(), Vec::new());
        for item in requests.iter().chain(&later) {
            let astray = |layout: &Layout| match item {
                Request::Set { values } => {
                    values.iter().find(|(name, it): &&(String, Value)| layout.get(name).as_ref() != Some(it))
                }
                _ => None,
            };
            match item {
                Request::Create { shape, .. } => shapes.push(shape.clone()),
                Request::Set { .. } if astray(host.layout()).is_none() => continue,
                Request::Set { .. } | Request::Define { .. } | Request::Check { .. } => {}
                _ => {
                    refusals.push("that is not the edit of a loss".into());
                    break;
                }
            }
            refusals.extend(match self.edit(host, item) {
                Ok(()) => astray(host.layout()).map(|(name, _)| format!("{name} is held by a constraint")),
                Err(refusal) => Some(refusal.to_string()),
            });
        }
        self.history.close("Take back");
        self.history.revived.add(shapes.iter().filter_map(|name| Some(host.layout().shape(name)?.id())));
        self.select_named(host.layout(), &shapes);
        self.trouble.remark =
            renamed.map(|[old, new]| format!("Another shape is called {old} now, so it is back as {new}."));
        self.focus.invalidate();
        refusals
    }
}
