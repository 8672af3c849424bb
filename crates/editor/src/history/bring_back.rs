//! Bringing back work that was lost, and merging shapes that two people have each brought back.

use loft_authoring::Restoration;
use loft_layout::{Handle, Piece, Request};

use super::travel::renaming;
use crate::explain::Problem;
use crate::{Editor, Host};

impl Editor {
    /// Makes what it can of some lost work as one step, and returns why each other part could not be made.
    pub fn bring_back(&mut self, host: &mut impl Host, pieces: &[Piece]) -> Vec<String> {
        self.end_drag();
        let Restoration { requests, later, mut left_out, renamed } = host.restore(pieces);
        // A trial may leave a shape in another slot.
        self.layout_changed(host.layout());
        let waiting = later.iter().filter_map(Request::stated);
        left_out.extend(waiting.map(|(id, _)| format!("{id} ties it to a shape that has been deleted")));
        let made =
            |it: &Request| if let Request::Create { shape, .. } = it { Some(shape.clone()) } else { None };
        let shapes = Vec::from_iter(requests.iter().filter_map(made));
        if !requests.is_empty() {
            match self.edit(host, &Request::Batch(requests)) {
                Ok(()) => self.trouble.remark = renaming(&renamed),
                Err(refusal) => left_out.push(refusal.to_string()),
            }
        }
        self.history.close("Take back");
        self.select_named(host.layout(), &shapes);
        self.focus.invalidate();
        left_out
    }

    /// Merges a double, and all others that came back in the same edit, into the shapes that stand for their lines.
    pub(crate) fn merge_doubles(&mut self, host: &mut impl Host, name: &str) -> bool {
        let layout = host.layout();
        let edit = layout.shape(name).map(|it| it.id().with_part(0));
        let doubles = Vec::from_iter(layout.doubles().filter(|it| Some(it.id().with_part(0)) == edit));
        // Their constraints compete, and either's may be the ones that are accepted.
        let pairs = || doubles.iter().flat_map(|&it| it.double_of().into_iter().chain([it]));
        if pairs().any(|shape| shape.constraints().any(|it| it.is_pending())) {
            let message = "the two can be merged once their constraints have their verdicts";
            self.trouble.problem = Some(Problem::malformed(message.into()));
            self.focus.invalidate();
            return false;
        }
        let firsts =
            Vec::from_iter(doubles.iter().filter_map(|it| Some(it.double_of()?.name().into_owned())));
        let doubles: Vec<Handle> = doubles.iter().map(|it| it.handle()).collect();
        let Restoration { requests, left_out, .. } = host.merge_doubles(&doubles);
        self.layout_changed(host.layout());
        let is_done = !requests.is_empty() && self.commit(host, "Merge", &Request::Batch(requests));
        if is_done {
            self.select_named(host.layout(), &firsts);
            self.trouble.remark =
                left_out.first().map(|why| format!("Not all of it was carried over: {why}."));
        }
        is_done
    }
}
