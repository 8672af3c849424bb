//! Ending the tokens that a browser has stored at hosts which its sign-out could not reach.
//!
//! A browser keeps each host's storage apart, so nothing tells it from its user's other browsers at such a host. Theirs end too.
//!
//! A browser that cannot tell the cluster must forget its token all the same. So it holds a **slip**, which is good for nothing but
//! one sign-out, and hands that in when it can.
//!
//! **Word** of a sign-in is left in a cookie at other hosts, where other programs can read it. So it counts as a slip only
//! beside a slip of whoever signs out. A host that has it can also ask whether it has been handed in, and then signs out too.

use std::collections::{BTreeMap, VecDeque};

use loft_wire::revocation::USER_REMOVED;
use loft_wire::{Author, Claims, Role, StoredAt};
use serde::{Deserialize, Serialize};

use crate::{Denied, Gate, User, Users};

/// Any further ones count as missed.
const MAX_HOSTS: usize = 128;
/// So many of a user's slips are remembered as handed in.
const MAX_SPENT: usize = 32;
/// What word starts with, and what joins a slip to it.
const WORD: &str = "word.";
const BESIDE: char = '~';

/// Like the secret, the token that stands for it does not expire.
const FOR_THE_SECRET: Claims = Claims {
    author: Author::SECRET,
    role: Role::Administrator,
    generation: 0,
    expires_s: u64::MAX,
    id: 0,
    stored: None,
};

/// One user's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SignOuts {
    count: u32,
    /// For each host that the last has reached, the number of the last that missed it.
    reached: BTreeMap<u64, u32>,
    /// The numbers of the latest slips.
    #[serde(default)]
    spent: VecDeque<u32>,
}

/// What a slip says.
pub struct Slip {
    claims: Claims,
    number: u32,
    /// Whether its sign-in has yet to end.
    is_live: bool,
}

impl Gate {
    /// Signs a slip for a user's browser. `number` is random.
    pub fn issue_slip(&self, user: &User, number: u32) -> String {
        self.sign(format_args!("{number}.{}", claims_of(user)))
    }

    /// The same for word.
    pub fn issue_word(&self, user: &User, number: u32) -> String {
        self.sign(format_args!("{WORD}{number}.{}", claims_of(user)))
    }

    /// Checks a slip, which is good for as long as the token that its user gave the browser, or word with any user's slip.
    pub fn read_slip(&self, text: &str) -> Result<Slip, Denied> {
        let is_live = |claims: Claims| match claims.author {
            Author::SECRET => Ok(()),
            _ => self.judge(Claims { stored: None, ..claims }, self.date_and_doubt_us()).map(drop),
        };
        let Some((word, own)) = text.split_once(BESIDE) else {
            let slip = self.read_signed("", text)?;
            return is_live(slip.claims).map(|()| slip);
        };
        let (word, own) = (self.read_signed(WORD, word)?, self.read_signed("", own)?);
        // Its own sign-in has just been ended.
        if let Err(removed @ Denied::SignIn(USER_REMOVED)) = is_live(own.claims) {
            return Err(removed);
        }
        match is_live(word.claims) {
            Ok(()) => Ok(word),
            Err(Denied::SignIn(_)) => Ok(Slip { is_live: false, ..word }),
            Err(unknown) => Err(unknown),
        }
    }

    /// Whether some word has been handed in.
    pub fn is_spent(&self, word: &str) -> Result<bool, Denied> {
        let Slip { claims, number, .. } = self.read_signed(WORD, word)?;
        Ok(self.directory().sign_outs(claims.author).is_some_and(|it| it.spent.contains(&number)))
    }

    fn read_signed(&self, kind: &str, text: &str) -> Result<Slip, Denied> {
        let read = |(number, token): (&str, &str)| {
            Some(Slip { number: number.parse().ok()?, claims: Claims::read(token)?.0, is_live: true })
        };
        let is_signed = |Slip { claims, number, .. }: &Slip| {
            let signed = self.sign(format_args!("{kind}{number}.{claims}"));
            blake3::hash(signed.as_bytes()) == blake3::hash(text.as_bytes())
        };
        let slip = text.strip_prefix(kind).and_then(|it| it.split_once('.')).and_then(read).filter(is_signed);
        slip.ok_or(Denied::SignIn("the slip is damaged, or is another cluster's"))
    }
}

fn claims_of(user: &User) -> Claims {
    user.claims.or(user.stand_in).unwrap_or(FOR_THE_SECRET)
}

impl SignOuts {
    pub fn is_empty(&self) -> bool {
        self.count == 0 && self.spent.is_empty()
    }

    /// Whether one since a token was stored has missed its host.
    pub fn have_missed(&self, stored: StoredAt) -> bool {
        self.last_to_miss(stored.host) > stored.sign_outs
    }

    /// Takes in another side's, as if the last of all had reached no host.
    pub fn join(&mut self, other: &Self) {
        if self != other {
            (self.count, self.reached) = (self.count.max(other.count), BTreeMap::new());
        }
    }

    fn last_to_miss(&self, host: u64) -> u32 {
        self.reached.get(&host).copied().unwrap_or(self.count)
    }
}

fn hash_of(host: &str) -> u64 {
    u64::from_le_bytes(*blake3::hash(host.as_bytes()).as_bytes().first_chunk().expect("a hash is longer"))
}

impl Users {
    /// The claims for a page at a host to store, unless it has them. One that it has stored already is older than any sign-out.
    pub fn to_store(&self, user: &User, host: &str, is_new: bool) -> Option<Claims> {
        let claims = &claims_of(user);
        let sign_outs = self.sign_outs(claims.author)?;
        let (host, count) = (hash_of(host), sign_outs.count);
        let stored = Some(StoredAt { host, sign_outs: if is_new { count } else { 0 } });
        claims.stored.is_none_or(|it| it.host != host).then_some(Claims { stored, ..*claims })
    }

    /// Ends what a user's browsers have stored, but at the hosts where the one that signs out can forget its own.
    pub fn end_stored_tokens(&mut self, author: Author, reached: &[String]) {
        let own = self.sign_outs_of(author);
        let reached = reached.iter().take(MAX_HOSTS).map(|it| hash_of(it));
        own.reached = reached.map(|host| (host, own.last_to_miss(host))).collect();
        own.count = own.count.saturating_add(1);
    }

    /// Makes the sign-out that a slip stands for, unless it has been handed in before.
    pub fn hand_in(&mut self, Slip { claims, number, is_live }: &Slip, reached: &[String], now_s: u64) {
        let spent = &mut self.sign_outs_of(claims.author).spent;
        if spent.contains(number) {
            return;
        }
        spent.push_front(*number);
        spent.truncate(MAX_SPENT);
        if !is_live {
            return;
        }
        if claims.author != Author::SECRET {
            self.sign_out(claims, now_s);
        }
        self.end_stored_tokens(claims.author, reached);
    }

    fn sign_outs(&self, author: Author) -> Option<&SignOuts> {
        match author {
            Author::SECRET => Some(&self.secret_sign_outs),
            _ => Some(&self.accounts.get(&author)?.sign_outs),
        }
    }

    fn sign_outs_of(&mut self, author: Author) -> &mut SignOuts {
        match author {
            Author::SECRET => &mut self.secret_sign_outs,
            _ => &mut self.account(author).sign_outs,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Gate;

    const CLUSTER: &str = r#"{"cluster":"test","layout":"main","secret":"secret","nodes":[]}"#;

    fn showing(claims: Claims) -> User {
        let (author, role) = (claims.author, claims.role);
        User { name: String::new(), role, author, claims: Some(claims), stand_in: None, is_archived: false }
    }

    #[test]
    fn a_browser_stores_a_token_for_the_secret_which_a_sign_out_ends() {
        let (gate, mut users) = (Gate::new(&serde_json::from_str(CLUSTER).unwrap()), Users::default());
        let holder = gate.admit("secret", "main").unwrap();
        let [at_a, at_b] = ["a", "b"].map(|it| gate.issue(&users.to_store(&holder, it, true).unwrap()).token);
        let browser = gate.admit(&at_b, "main").unwrap();
        assert_eq!((browser.author, browser.role, &*browser.name), (holder.author, holder.role, "admin"));
        assert!(
            holder.has_secret() && !browser.has_secret() && users.to_store(&browser, "b", true).is_none()
        );

        users.end_stored_tokens(Author::SECRET, &["a".into()]);
        let entries = users.changes_since(&Users::default());
        let entries = entries.iter().map(|(key, value)| (key.as_str(), value.as_deref().unwrap()));
        gate.learn(1, Users::read(entries).unwrap());
        assert_eq!(["secret", &at_a, &at_b].map(|it| gate.admit(it, "main").is_ok()), [true, true, false]);
        assert!(gate.confirm(&browser).is_err(), "an open connection ends too");
    }

    #[test]
    fn a_slip_is_good_for_one_sign_out_and_nothing_else() {
        let (gate, mut users) = (Gate::new(&serde_json::from_str(CLUSTER).unwrap()), Users::default());
        gate.set_date(0, 0);
        users.add("ann", Role::Editor).unwrap();
        let ann = users.sign_in("ann", 0, 1_000, 1).unwrap();
        gate.learn(1, users.clone());
        let holder = gate.admit("secret", "main").unwrap();
        for (version, user) in [(2, holder), (3, showing(ann))] {
            let at_b = gate.issue(&users.to_store(&user, "b", true).unwrap()).token;
            let text = gate.issue_slip(&user, 7);
            for wrong in [&at_b, &format!("7.{at_b}"), &text.replacen('7', "8", 1), ""] {
                assert!(gate.read_slip(wrong).is_err(), "{wrong}");
            }
            assert_eq!(
                [&at_b, &text, &text[2..]].map(|it| gate.admit(it, "main").is_ok()),
                [true, false, false]
            );

            let slip = gate.read_slip(&text).unwrap();
            users.hand_in(&slip, &["a".into()], 0);
            let after = users.clone();
            users.hand_in(&slip, &[], 0);
            assert!(users == after, "it was good for a second");
            gate.learn(version, after);
            assert!(gate.admit(&at_b, "main").is_err());
        }
        assert!(gate.admit_claims(ann).is_err(), "a sign-in through the provider is revoked");
    }

    #[test]
    fn word_signs_nobody_out_without_a_users_slip() {
        let (gate, mut users) = (Gate::new(&serde_json::from_str(CLUSTER).unwrap()), Users::default());
        gate.set_date(0, 0);
        let [ann, bob, eve] = [("ann", 1), ("bob", 2), ("eve", 3)].map(|(name, id)| {
            users.add(name, Role::Editor).unwrap();
            users.sign_in(name, 0, 1_000, id).unwrap()
        });
        users.sign_out(&bob, 0);
        users.apply(&crate::Change::RemoveUser { user: "eve".into() }, 0, 0).unwrap();
        gate.learn(1, users.clone());
        let [word, later] = [7, 8].map(|number| gate.issue_word(&showing(ann), number));
        let [bobs, eves] = [bob, eve].map(|it| gate.issue_slip(&showing(it), 9));
        let bare = &word[WORD.len()..];
        for wrong in
            [&word, bare, &format!("{word}~{word}"), &format!("{word}~{bare}"), &format!("{word}~{eves}")]
        {
            assert!(gate.read_slip(wrong).is_err() && gate.admit(wrong, "main").is_err(), "{wrong}");
        }
        for (version, word) in [(2, word), (3, later)] {
            assert_eq!(gate.is_spent(&word), Ok(false));
            users.hand_in(&gate.read_slip(&format!("{word}~{bobs}")).unwrap(), &[], 0);
            gate.learn(version, users.clone());
            assert!(gate.is_spent(&word) == Ok(true) && gate.admit_claims(ann).is_err());
        }
    }

    #[test]
    fn a_sign_out_ends_its_users_stored_tokens_at_the_hosts_that_it_missed() {
        let (gate, mut users) = (Gate::new(&serde_json::from_str(CLUSTER).unwrap()), Users::default());
        gate.set_date(0, 0);
        let [ann, bob] = [("ann", 1), ("bob", 2)].map(|(name, id)| {
            users.add(name, Role::Editor).unwrap();
            users.claims(name, None, 0, 1_000, id).unwrap()
        });
        let mut version = 0;
        let mut admits = |users: &Users, claims: Claims| {
            version += 1;
            gate.learn(version, users.clone());
            gate.admit(&gate.issue(&claims).token, "main").is_ok()
        };
        let [at_a, at_b] = ["a", "b"].map(|host| users.to_store(&showing(ann), host, true).unwrap());
        let bobs = users.to_store(&showing(bob), "b", true).unwrap();
        assert_eq!(users.to_store(&showing(at_a), "a", true), None);
        assert_eq!(users.to_store(&showing(at_a), "b", true), Some(at_b));

        users.end_stored_tokens(ann.author, &["a".into()]);
        let [later, older] = [true, false].map(|is_new| users.to_store(&showing(ann), "b", is_new).unwrap());
        assert_eq!([ann, at_a, later, bobs].map(|it| admits(&users, it)), [true; 4]);
        assert_eq!([at_b, older].map(|it| admits(&users, it)), [false; 2]);

        users.end_stored_tokens(ann.author, &["a".into(), "b".into()]);
        assert_eq!([at_a, later, at_b].map(|it| admits(&users, it)), [true, true, false]);
        let entries = Vec::from_iter(users.changes_since(&Users::default()));
        let read = Users::read(entries.iter().map(|(key, value)| (key.as_str(), value.as_deref().unwrap())));
        assert!(read.unwrap() == users);

        users.sign_out(&later, 0);
        assert!(!admits(&users, ann), "it is revoked with the token that it stands for");
    }
}
