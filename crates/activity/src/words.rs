//! A change in words, the same in every interface.

use loft_layout::{Field, Role, Subject};

use crate::Summary;
use crate::take_back::goes_by_distance;

impl Summary {
    /// What it did, to follow its author's name: "moved V1 and 30,569 more".
    pub fn words(&self, role: Role) -> String {
        let set = match &self.attributes[..] {
            [] => "changed".into(),
            attributes => format!("set {} of", attributes.join(", ")),
        };
        // A text grows about its centre to hold its label.
        let is_relabelling = self.attributes.iter().any(|it| it == "label")
            && (1..=self.subjects.len()).contains(&self.altered);
        // A bore counts as a size, but nobody calls another bore a move.
        let is_place = |name: &String| goes_by_distance(&Field::named(name, false));
        let sets_bores =
            self.attributes.iter().any(|it| it == "bore") && !self.attributes.iter().any(is_place);
        let altered = if self.moved > 0 && !is_relabelling && !sets_bores {
            ("moved", self.moved)
        } else {
            (&*set, self.altered)
        };
        let mut names = &self.subjects[..];
        let mut parts = Vec::from_iter(self.freezes.iter().map(|(deed, name)| match deed {
            Subject::Thaw => format!("thawed {name}"),
            Subject::Mending => format!("mended {name}"),
            _ => format!("froze {name}"),
        }));
        for (verb, count) in [("created", self.created), ("deleted", self.deleted), altered] {
            if count > 0 {
                let named = std::mem::take(&mut names);
                parts.push(format!("{verb} {}", some_shapes(&named[..named.len().min(count)], count)));
            }
        }
        for (verb, count) in [("added", self.defined), ("removed", self.removed)] {
            if count > 0 {
                let named = std::mem::take(&mut names).join(", ");
                let on = if named.is_empty() { "" } else { " on " };
                parts.push(format!("{verb} {}{on}{named}", counted(count, "rule")));
            }
        }
        let role = if role == Role::Do { String::new() } else { format!("{}: ", role.as_str()) };
        let others = if self.is_joint { ", together with other changes that arrived with it" } else { "" };
        role + &if parts.is_empty() { "changed nothing".into() } else { parts.join("; ") + others }
    }
}

fn some_shapes(names: &[String], count: usize) -> String {
    match count - names.len() {
        _ if names.is_empty() => counted(count, "shape"),
        0 => names.join(", "),
        more => format!("{} and {} more", names.join(", "), grouped(more)),
    }
}

fn counted(count: usize, noun: &str) -> String {
    format!("{} {noun}{}", grouped(count), if count == 1 { "" } else { "s" })
}

fn grouped(count: usize) -> String {
    if count < 1_000 { count.to_string() } else { format!("{},{:03}", grouped(count / 1_000), count % 1_000) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_name_the_subjects_once_and_count_the_rest() {
        let of_v1 =
            Summary { subjects: vec!["V1".into()], attributes: vec!["label".into()], ..Summary::default() };
        let cases = [
            (
                Summary { moved: 30_070, altered: 30_071, ..of_v1.clone() },
                Role::Do,
                "moved V1 and 30,069 more",
            ),
            (Summary { altered: 1, ..of_v1.clone() }, Role::Undo, "undo: set label of V1"),
            (
                Summary {
                    moved: 1,
                    altered: 1,
                    attributes: ["x", "w", "label"].map(Into::into).into(),
                    ..of_v1.clone()
                },
                Role::Do,
                "set x, w, label of V1",
            ),
            (
                Summary { deleted: 1, moved: 1, removed: 2, ..of_v1.clone() },
                Role::Do,
                "deleted V1; moved 1 shape; removed 2 rules",
            ),
            (
                Summary {
                    moved: 1,
                    altered: 3,
                    attributes: ["bore", "part"].map(Into::into).into(),
                    ..of_v1.clone()
                },
                Role::Do,
                "set bore, part of V1 and 2 more",
            ),
            (Summary { defined: 1, ..of_v1 }, Role::Do, "added 1 rule on V1"),
        ];
        cases.into_iter().for_each(|(summary, role, words)| assert_eq!(summary.words(role), words));
    }
}
