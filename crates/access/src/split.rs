//! The users of a register that had split. Nobody keeps a right that any side has taken away.

use std::collections::BTreeMap;

use loft_wire::Author;

use crate::Users;
use crate::users::Account;

impl Account {
    fn is_called(&self, name: &str) -> bool {
        self.name.to_lowercase() == name.to_lowercase()
    }

    /// Leaves it only the roles that the same person has on another side too.
    fn share_roles(&mut self, other: &Account) {
        self.role = self.role.min(other.role);
        self.layouts.keep_within(&other.layouts);
    }

    /// And only the tokens, sign-ins and invitation that still hold there.
    fn share_tokens(&mut self, other: &Account) {
        let is_linked = |it: &Account| (it.generation, it.subject.is_some());
        if is_linked(other) > is_linked(self) {
            self.subject.clone_from(&other.subject);
        }
        self.generation = self.generation.max(other.generation);
        let ended =
            [self.ended, other.ended].into_iter().flatten().filter(|it| it.generation > self.generation);
        self.ended = ended.max_by_key(|it| (it.generation, it.until_s));
        self.invited.take_if(|it| Some(&*it) != other.invited.as_ref());
        self.sign_outs.join(&other.sign_outs);
    }
}

impl Users {
    /// Reconciles the sides, given the newest of each of their entries. Gives a sentence for each user who loses something by that.
    pub fn reconcile(&mut self, sides: &[Users]) -> Vec<String> {
        let (mut notes, mut displaced) = (BTreeMap::new(), Vec::new());
        for (&author, theirs) in sides.iter().flat_map(|side| &side.accounts) {
            let ours = self.account(author);
            ours.share_tokens(theirs);
            match ours.is_called(&theirs.name) {
                true => ours.share_roles(theirs),
                false => displaced.push((author, theirs)),
            }
        }
        // Tokens name users by number, so those of two who had one number would open each other's doors.
        for (author, theirs) in displaced {
            let holder = self.accounts[&author].name.clone();
            self.revoke_all(author);
            self.account(author).subject = None;
            self.accounts.insert(Author(self.accounts.len() as u16 + 1), theirs.clone());
            let name = &theirs.name;
            let note = format!(
                "{holder} and {name} had one number: both need new tokens, and the edits of both show as {holder}'s"
            );
            notes.insert(name.clone(), note);
        }
        self.join_namesakes(sides);
        for side in sides {
            self.forbids_stored_copies |= side.forbids_stored_copies;
            self.secret_sign_outs.join(&side.secret_sign_outs);
            for theirs in side.accounts.values() {
                let ours = self.find(&theirs.name).expect("every name is kept").1;
                let note = match ours.role {
                    None if theirs.role.is_some() => {
                        "had been removed at some servers only, and now is at all"
                    }
                    Some(_) if (ours.role, &ours.layouts) != (theirs.role, &theirs.layouts) => {
                        "keeps only the roles that all servers had"
                    }
                    _ => continue,
                };
                notes.entry(theirs.name.clone()).or_insert(format!("{} {note}", theirs.name));
            }
        }
        self.tokens.retain(|id, issued| {
            let holders = sides.iter().filter(|side| side.tokens.contains_key(id));
            issued.revoked = holders.clone().any(|side| side.tokens[id].revoked);
            let generation =
                |accounts: &BTreeMap<_, Account>| accounts.get(&issued.author).map(|it| it.generation);
            holders.into_iter().any(|side| generation(&side.accounts) == generation(&self.accounts))
        });
        notes.into_values().collect()
    }

    /// Leaves each name to the first account that has it. A later one is dropped, or removed if edits may have its number.
    fn join_namesakes(&mut self, sides: &[Users]) {
        for (author, mut account) in std::mem::take(&mut self.accounts) {
            if let Some((first, _)) = self.find(&account.name) {
                self.account(first).share_roles(&account);
                if sides.iter().all(|side| !side.accounts.contains_key(&author)) {
                    continue;
                }
                let (name, generation) =
                    (format!("{} {}", account.name, author.0), account.newest_generation() + 1);
                account = Account {
                    name,
                    role: None,
                    generation,
                    invited: None,
                    subject: None,
                    ended: None,
                    ..account
                };
            }
            self.accounts.insert(Author(self.accounts.len() as u16 + 1), account);
        }
    }
}

#[cfg(test)]
mod tests {
    use loft_wire::{Claims, Role};

    use super::*;
    use crate::{Change, Gate, Made, Scope};

    fn with(mut users: Users, changes: &[Change]) -> Users {
        changes.iter().for_each(|it| _ = users.apply(it, 0, 0).unwrap());
        users
    }

    fn add(user: &str) -> Change {
        Change::AddUser { user: user.into(), role: Role::Editor }
    }

    fn token(users: &mut Users, user: &str, id: u128) -> Claims {
        let create = Change::CreateToken { user: user.into(), role: None, lifetime_s: 1_000 };
        let Made::Token(claims) = users.apply(&create, 0, id).unwrap() else { panic!() };
        claims
    }

    /// With each side's entries taken for the newer in turn.
    fn reconciled(one: &Users, other: &Users) -> [Users; 2] {
        [[one, other], [other, one]].map(|sides| {
            let entries = Vec::from_iter(sides.iter().flat_map(|it| it.changes_since(&Users::default())));
            let mut users =
                Users::read(entries.iter().map(|(key, it)| (&key[..], it.as_deref().unwrap()))).unwrap();
            users.reconcile(&sides.map(Users::clone));
            users
        })
    }

    fn admits(users: &Users, claims: Claims) -> bool {
        let gate = Gate::new(
            &serde_json::from_str(r#"{"cluster":"c","layout":"main","secret":"s","nodes":[]}"#).unwrap(),
        );
        gate.set_date(0, 0);
        gate.learn(1, users.clone());
        gate.admit(&gate.issue(&claims).token, "main").is_ok()
    }

    fn roles(users: &Users) -> BTreeMap<String, Option<Role>> {
        users.list(&Scope::First, 0).users.into_iter().map(|it| (it.name, it.role)).collect()
    }

    #[test]
    fn what_either_side_took_away_stays_away() {
        let mut one = with(Users::default(), &["ann", "bob", "cat", "dan"].map(add));
        let tokens =
            [("ann", 1), ("bob", 2), ("cat", 3), ("dan", 4)].map(|(user, id)| token(&mut one, user, id));
        let lower = Change::SetRole { user: "dan".into(), role: Role::Viewer };
        let other = with(one.clone(), &[Change::RevokeAll { user: "bob".into() }, lower, add("eve")]);
        let revoke = Change::RevokeToken { id: crate::users::id_text(3) };
        let one = with(one, &[Change::RemoveUser { user: "ann".into() }, revoke]);
        for users in reconciled(&one, &other) {
            assert_eq!(tokens.map(|it| admits(&users, it)), [false, false, false, true]);
            let [viewer, editor] = [Role::Viewer, Role::Editor].map(Some);
            assert_eq!(Vec::from_iter(roles(&users).into_values()), [None, editor, editor, viewer, editor]);
            assert_eq!(
                Vec::from_iter(users.list(&Scope::First, 0).tokens.into_iter().map(|it| it.user)),
                ["dan"]
            );
        }
    }

    #[test]
    fn two_who_had_one_number_both_stay_and_lose_their_tokens_and_a_removal_goes_by_the_name() {
        let mut one = with(Users::default(), &["ann", "bob", "cat"].map(add));
        let mut other =
            with(Users::default(), &[add("dan"), add("ann"), Change::RemoveUser { user: "ann".into() }]);
        let tokens = [token(&mut one, "ann", 1), token(&mut other, "dan", 2), token(&mut one, "cat", 3)];
        for users in reconciled(&one, &other) {
            assert_eq!(tokens.map(|it| admits(&users, it)), [false, false, true]);
            let present = roles(&users).into_iter().filter(|it| it.1.is_some()).map(|it| it.0);
            assert_eq!(Vec::from_iter(present), ["bob", "cat", "dan"]);
            assert!(reconciled(&users, &users) == [users.clone(), users]);
        }
    }
}
