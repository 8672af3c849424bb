//! Preparing a request's freezes and thaws for the user who makes it.

use std::borrow::Cow;

use loft_layout::{Layout, Reason, Refusal, Request};

/// Whether a request freezes or thaws.
pub fn needs_signing(request: &Request) -> bool {
    match request {
        Request::Batch(items) => items.iter().any(needs_signing),
        _ => matches!(request, Request::Freeze { .. } | Request::Thaw { .. }),
    }
}

/// The request with an `owner` for its freezes. `check_thaw` is given the name and the writer of each freeze that it thaws.
/// Either may say why the user cannot do that.
pub fn signed<'a>(
    layout: &Layout,
    request: &'a Request,
    owner: &dyn Fn() -> Result<String, String>,
    check_thaw: &dyn Fn(&str, u64) -> Result<(), String>,
) -> Result<Cow<'a, Request>, Refusal> {
    if !needs_signing(request) {
        return Ok(Cow::Borrowed(request));
    }
    let (mut request, forbidden) = (request.clone(), |why| Refusal::new(Reason::Forbidden, why));
    match &mut request {
        Request::Freeze { sign, .. } => sign.owner = owner().map_err(forbidden)?,
        Request::Thaw { freeze: name } if let Some(freeze) = layout.freeze(name) => {
            let refusal = |why| Refusal { freeze: Some(freeze.sign().clone().into()), ..forbidden(why) };
            check_thaw(name, freeze.id().writer_number()).map_err(refusal)?;
        }
        Request::Batch(items) => {
            for (index, item) in items.iter_mut().enumerate().filter(|(_, item)| needs_signing(item)) {
                let outcome = signed(layout, item, owner, check_thaw);
                *item = outcome.map_err(|it| Refusal { item: Some(index), ..it })?.into_owned();
            }
        }
        _ => {}
    }
    Ok(Cow::Owned(request))
}
