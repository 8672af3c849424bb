//! People, as a stream of news describes them.

use std::collections::BTreeMap;

use crate::{Card, News, PersonId, Pose, Report};

/// Somebody who is here.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Person {
    /// Who they are.
    pub card: Card,
    /// What is known of what they are doing.
    pub pose: Pose,
}

/// Some people, by id.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Room {
    /// The people.
    pub people: BTreeMap<PersonId, Person>,
}

impl Room {
    /// Takes in the next news of one connection.
    pub fn apply(&mut self, news: News) {
        for id in news.left {
            self.people.remove(&id);
        }
        for card in news.joined {
            self.add(card);
        }
        let cursors = news.cursors.into_iter().map(|(id, it)| (id, Report::Cursor(it)));
        let selections = news.selections.into_iter().map(|(id, it)| (id, Report::Selection(it)));
        let views = news.views.into_iter().map(|(id, it)| (id, Report::View(it)));
        for (id, report) in cursors.chain(selections).chain(views) {
            self.report(id, report);
        }
    }

    /// The first person of that name.
    pub fn named(&self, name: &str) -> Option<&Person> {
        self.people.values().find(|person| person.card.name == name)
    }

    pub(crate) fn add(&mut self, card: Card) {
        self.people.insert(card.id, Person { card, pose: Pose::default() });
    }

    pub(crate) fn report(&mut self, id: PersonId, report: Report) {
        if let Some(person) = self.people.get_mut(&id) {
            person.pose.apply(report);
        }
    }
}
