//! Consent to a plan names its result. If the edit would by now do anything else, it is not made.

use loft_difference::Plan;

use crate::{Call, Problem};

/// Of each half of a result: one for what the edit does, and one for what it asks.
const DIGITS: usize = 16;

/// What the caller agrees to.
pub(crate) enum Consent {
    /// A plan with no question.
    None,
    /// Any plan.
    Any,
    /// The one that had this result. It may since have lost all its questions.
    To(String),
}

/// What is to become of a plan.
pub(crate) struct Weighed {
    pub outcome: &'static str,
    /// What names it in a later request.
    pub result: String,
}

impl Consent {
    /// Takes `yes`.
    pub fn take(call: &mut Call) -> Result<Self, Problem> {
        let is_result =
            |text: &str| text.len() == 2 * DIGITS && text.bytes().all(|it| it.is_ascii_hexdigit());
        let consent =
            call.take("yes", "true, false or the `result` of an earlier answer", |text| match text {
                "false" => Some(Self::None),
                "true" => Some(Self::Any),
                _ => is_result(text).then(|| Self::To(text.into())),
            })?;
        Ok(consent.unwrap_or(Self::None))
    }

    /// `warnings` are whatever else the answer says of the plan.
    pub fn weigh(&self, plan: &Plan, warnings: &[String]) -> Weighed {
        let deeds = Vec::from_iter(
            plan.deeds.iter().map(|it| (&it.shape, it.handle.origin, it.did as u8, &it.values)),
        );
        let deeds = digest(&(deeds, plan.removed, &plan.ties, warnings));
        let result = deeds.clone() + &digest(&Vec::from_iter(plan.questions.iter().map(|it| &it.message)));
        let outcome = match (self, plan.questions.is_empty()) {
            (_, true) if plan.requests.is_empty() => "nothing",
            (_, false) if plan.requests.is_empty() => "blocked",
            (Self::None, false) => "ask",
            (Self::To(seen), true) if !seen.starts_with(&deeds) => "changed",
            (Self::To(seen), false) if *seen != result => "changed",
            _ => "ready",
        };
        Weighed { outcome, result }
    }
}

fn digest(data: &impl serde::Serialize) -> String {
    blake3::hash(&postcard::to_stdvec(data).expect("it is plain data")).to_hex()[..DIGITS].into()
}
