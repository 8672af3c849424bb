//! Making an edit that a server has worked out, to take a change back or to restore shapes, as a step that can be undone.

use loft_layout::Request;

use crate::explain::{Deed, Problem};
use crate::{Editor, Host};

impl Editor {
    /// The edit names shapes by their ids and has final values. So it is made only if this copy has them as the server had.
    pub(crate) fn carry_out(
        &mut self,
        host: &mut impl Host,
        label: &str,
        request: &str,
        deeds: &[Deed],
    ) -> bool {
        let message = match (
            serde_json::from_str::<Request>(request),
            deeds.iter().find(|it| !it.can_be_done(host.layout())),
        ) {
            (Ok(request), None) => return self.commit(host, label, &request),
            (Ok(_), Some(deed)) => {
                format!("nothing was changed, since {} has just been edited: try again", deed.shape)
            }
            (Err(_), _) => "the server is of another version: reload the page".into(),
        };
        self.trouble.problem = Some(Problem::malformed(message));
        self.focus.invalidate();
        false
    }
}
