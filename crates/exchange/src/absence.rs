//! What an answer that did without some sites says of that.

use std::collections::BTreeMap;
use std::fmt;

use loft_formats::ObjectWriter;
use serde::{Deserialize, Serialize};

/// A sentence names so many people, and so many shapes for each.
const WORDED: usize = 4;
const MOST_NAME_CHARS: usize = 40;

/// The sites that a state lacks, and the work that it leaves out because of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absence {
    /// Their names. With none, nothing is lacking.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub without: Vec<String>,
    /// For each, the time in UTC since when its edits may be lacking. It is the start of 1970 if none is known.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub since: BTreeMap<String, String>,
    /// The saved edits that rest on those, by user.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unseen: Vec<Unseen>,
}

/// One user's edits that are saved, and not yet shown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unseen {
    /// Their user.
    pub user: String,
    /// How many there are.
    pub edits: usize,
    /// The ids of the first shapes that they make, set, tie or delete.
    pub shapes: Vec<String>,
    /// How many more shapes there are, with those that only an absent site has.
    pub more: usize,
}

/// What the return of the sites that a release lacks has come to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Return {
    /// The release's name.
    pub release: String,
    /// Its maker.
    pub user: String,
    /// The sites.
    pub without: Vec<String>,
    /// There is none until they are back, and their edits are settled.
    pub outcome: Option<Outcome>,
}

/// What returning edits have changed of a release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    /// The ids of the first of its shapes that they changed or deleted.
    pub shapes: Vec<String>,
    /// How many those are in all.
    pub count: usize,
    /// How many shapes they added.
    pub added: usize,
    /// If not, they could no longer be told from other edits, and every change since the release is counted.
    pub sure: bool,
    /// The sites that will never return. Only the edits that had left them count.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gone: Vec<String>,
}

impl fmt::Display for Return {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (release, sites) = (&self.release, self.without.join(" and site "));
        let Some(Outcome { shapes, count, added, sure, gone }) = &self.outcome else {
            return write!(formatter, "site {sites} has yet to return to release {release}");
        };
        let fate =
            |site| format!("site {site} is {}", if gone.contains(site) { "gone for good" } else { "back" });
        let fates = Vec::from_iter(self.without.iter().map(fate)).join(" and ");
        let cause = match (sure, gone.is_empty()) {
            (true, true) => "the returning edits",
            (true, false) => "the edits that still came",
            (false, _) => "the edits since",
        };
        write!(formatter, "{fates}, and {cause} changed {count} of the shapes of release {release}")?;
        write!(formatter, "{}", listed(shapes, count - shapes.len()))?;
        if *added > 0 { write!(formatter, ", and added {added}") } else { Ok(()) }
    }
}

/// The first few in brackets, after a space, unless there are none.
fn listed(shapes: &[String], more: usize) -> String {
    let mut named = Vec::from_iter(shapes.iter().take(WORDED).map(|it| format!("{it:.MOST_NAME_CHARS$}")));
    let rest = more + shapes.len() - named.len();
    named.extend((rest > 0).then(|| format!("+{rest}")));
    if named.is_empty() { String::new() } else { format!(" ({})", named.join(" ")) }
}

/// An [`Absence`] as one line, in letters that any header or file can hold as they are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Caveat(String);

impl Absence {
    /// Adds its fields to an answer, if it lacks anything.
    pub fn add_to(&self, answer: ObjectWriter) -> ObjectWriter {
        match self.without.is_empty() {
            true => answer,
            false => answer
                .field("without", &self.without)
                .field("since", &self.since)
                .field("unseen", &self.unseen),
        }
    }

    /// Its sentence, if it lacks anything.
    pub fn caveat(&self) -> Option<Caveat> {
        let site = |name: &String| match self.since.get(name).filter(|it| !it.starts_with("1970-")) {
            Some(time) => {
                format!("site {name} since {} UTC", time.split('.').next().unwrap_or(time).replace('T', " "))
            }
            None => format!("site {name}"),
        };
        let sites = Vec::from_iter(self.without.iter().map(site)).join(" and ");
        let mut work = Vec::from_iter(self.unseen.iter().take(WORDED).map(Unseen::to_string));
        work.extend(
            (self.unseen.len() > WORDED).then(|| format!("{} more users", self.unseen.len() - WORDED)),
        );
        let unseen = if work.is_empty() {
            String::new()
        } else {
            format!("; leaves out unseen work: {}", work.join(" and "))
        };
        (!sites.is_empty()).then(|| Caveat::new(&format!("without {sites}{unseen}")))
    }
}

impl fmt::Display for Unseen {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { user, edits, shapes, more } = self;
        let shapes = listed(shapes, *more);
        write!(
            formatter,
            "{edits} edit{} by {user:.MOST_NAME_CHARS$}{shapes}",
            if *edits == 1 { "" } else { "s" }
        )
    }
}

impl Caveat {
    /// The header of an HTTP answer that has it.
    pub const HEADER: &str = "loft-without";

    /// Any other letter than the plainest is given by its number, as in `U+00F8`.
    pub fn new(sentence: &str) -> Self {
        let plain = |letter: char| match letter.is_ascii_alphanumeric() || " -_.:;()+/@#~".contains(letter) {
            true => letter.to_string(),
            false => format!("U+{:04X}", u32::from(letter)),
        };
        Self(sentence.chars().map(plain).collect())
    }

    /// The one that a file bears after the digest of its release.
    pub fn find(file: &str, digest: &str) -> Option<Self> {
        Some(Self::new(file.split_once(&format!(" digest {digest} ["))?.1.split_once(']')?.0))
    }
}

impl fmt::Display for Caveat {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_abandoned_site_is_not_said_to_be_back() {
        let outcome = Outcome { shapes: Vec::new(), count: 0, added: 0, sure: true, gone: vec!["c".into()] };
        let (release, user, without) = ("A".into(), "ann".into(), vec!["b".into(), "c".into()]);
        assert_eq!(
            Return { release, user, without, outcome: Some(outcome) }.to_string(),
            "site b is back and site c is gone for good, and the edits that still came changed 0 of the shapes of release A"
        );
    }

    #[test]
    fn a_caveat_names_sites_times_and_work_in_plain_letters() {
        let shapes = ["Sjø", "<b>", "C", "D", "E"].map(String::from).into();
        let absence = Absence {
            without: vec!["c".into()],
            since: [("c".into(), "2027-01-05T15:07:24.5Z".into())].into(),
            unseen: vec![Unseen { user: "ann".into(), edits: 7, shapes, more: 2 }],
        };
        assert_eq!(
            absence.caveat().unwrap().to_string(),
            "without site c since 2027-01-05 15:07:24 UTC; leaves out unseen work: 7 edits by ann (SjU+00F8 U+003CbU+003E C D +3)"
        );
        assert_eq!(Absence::default().caveat(), None);
    }
}
