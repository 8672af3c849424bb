//! Judging secrets and tokens, when they are shown and for as long as their connections last.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use loft_cluster::ClusterFile;
use loft_link::Caller;
use loft_wire::revocation::{ENDED_BY_PROVIDER, REVOKED, ROLE_TAKEN, USER_REMOVED};
use loft_wire::{Author, Claims, Role};
use tokio::sync::watch;

use crate::quota::Quota;
use crate::users::{Account, Ended, id_text};
use crate::{Certainty, Denied, Guarded, NewToken, Pass, Scope, User, Users};

/// The name of whoever holds the cluster's secret.
pub(crate) const SECRET_NAME: &str = "admin";
/// A timer does not follow a date that is corrected.
const EXPIRY_CHECK_INTERVAL_S: u64 = 10;
/// The date is told more often than this, so a longer gap may be a jump of this machine's clocks.
const COUNTED_ON: Duration = Duration::from_secs(5);

/// One node's judge of callers. Clones share their state.
#[derive(Clone)]
pub struct Gate(Arc<Inner>);

struct Inner {
    layout: String,
    /// Hashes compare in constant time.
    secret: blake3::Hash,
    signing_key: [u8; 32],
    has_certificates: bool,
    /// With the version of the register that it is from.
    directory: watch::Sender<(u64, Arc<Users>)>,
    /// Likewise.
    guarded: watch::Sender<(u64, Arc<Guarded>)>,
    /// Why the node cannot learn of changes to the directory, if it cannot.
    outage: watch::Sender<Option<String>>,
    certainty: Certainty,
    quotas: Mutex<HashMap<Author, Arc<Quota>>>,
    told: Mutex<Option<Told>>,
}

/// The cluster's date, as it was last heard.
#[derive(Clone, Copy)]
struct Told {
    at: Instant,
    date_us: u64,
    doubt_us: u64,
}

impl Gate {
    /// A gate that knows of no user yet.
    pub fn new(cluster: &ClusterFile) -> Self {
        let material = format!("{} {}", cluster.cluster, cluster.secret);
        let guarded =
            Guarded { scope: Scope::First, names: vec![cluster.layout.clone()], is_archived: false };
        Self(Arc::new(Inner {
            layout: cluster.layout.clone(),
            secret: blake3::hash(cluster.secret.as_bytes()),
            signing_key: blake3::derive_key("loft 2027-01-05 tokens", material.as_bytes()),
            has_certificates: cluster.authority().is_some(),
            directory: watch::Sender::default(),
            guarded: watch::Sender::new((0, Arc::new(guarded))),
            outage: watch::Sender::default(),
            certainty: Certainty::default(),
            quotas: Mutex::default(),
            told: Mutex::default(),
        }))
    }

    /// Takes the cluster's date, in microseconds since 1970, and how much later it may really be.
    pub fn set_date(&self, date_us: u64, doubt_us: u64) {
        *self.told() = Some(Told { at: Instant::now(), date_us, doubt_us });
    }

    fn told(&self) -> MutexGuard<'_, Option<Told>> {
        self.0.told.lock().expect("a panic ends the process")
    }

    /// The cluster's date, and how much later it may really be. It is this machine's until the node has learnt that.
    pub fn date_and_doubt_us(&self) -> (u64, u64) {
        let us = |duration: Duration| duration.as_micros() as u64;
        let Some(Told { at, date_us, doubt_us }) = *self.told() else {
            return (SystemTime::UNIX_EPOCH.elapsed().map_or(0, us), 0);
        };
        let since = at.elapsed();
        (date_us + us(since.min(COUNTED_ON)), doubt_us + us(since.saturating_sub(COUNTED_ON)))
    }

    /// The cluster's date, in microseconds since 1970.
    pub fn date_us(&self) -> u64 {
        self.date_and_doubt_us().0
    }

    /// The date in seconds.
    pub fn now_s(&self) -> u64 {
        self.date_us() / 1_000_000
    }

    pub(crate) fn layout(&self) -> &str {
        &self.0.layout
    }

    /// The users and tokens as they are now.
    pub fn directory(&self) -> Arc<Users> {
        self.0.directory.borrow().1.clone()
    }

    /// Takes the directory in a version of the register, if that is newer. Connections that it does not allow end.
    pub fn learn(&self, version: u64, directory: Users) {
        self.0.directory.send_if_modified(|known| take_newer(known, version, directory));
    }

    /// The layout as it is now.
    pub fn guarded(&self) -> Arc<Guarded> {
        self.0.guarded.borrow().1.clone()
    }

    /// Takes what a version of the register says of the layout, if that is newer.
    pub fn guard(&self, version: u64, guarded: Guarded) {
        self.0.guarded.send_if_modified(|known| take_newer(known, version, guarded));
    }

    /// Takes why the node has stopped following the register, or that it follows it again. Meanwhile any token may
    /// have been revoked, so none works.
    pub fn set_outage(&self, outage: Option<&str>) {
        if self.0.outage.borrow().as_deref() != outage {
            self.0.outage.send_replace(outage.map(String::from));
        }
    }

    /// Whether tokens work.
    pub fn is_open(&self) -> bool {
        self.0.outage.borrow().is_none()
    }

    /// Whether it may have missed a removal.
    pub fn certainty(&self) -> &Certainty {
        &self.0.certainty
    }

    /// Waits until it can judge what a caller has shown. One that is out of order refuses a token at once.
    pub async fn await_for(&self, secret: &str, patience: Duration) -> Result<(), Denied> {
        if self.0.certainty.is_sure() || Claims::read(secret).is_none() {
            return Ok(());
        }
        let outage = self.0.outage.borrow().clone();
        match outage {
            Some(outage) => self.identify(secret).and(Err(Denied::Unavailable(outage))),
            None => self.0.certainty.await_news(patience).await,
        }
    }

    /// The user that a token, or the cluster's secret, stands for.
    pub fn admit(&self, secret: &str, layout: &str) -> Result<User, Denied> {
        self.confirm(&self.recognise(secret, layout)?)
    }

    /// An admitted user, as things stand now.
    pub fn confirm(&self, user: &User) -> Result<User, Denied> {
        let claims = user.claims.or(user.stand_in);
        let judged = claims.map(|claims| self.judge(claims, self.date_and_doubt_us())).transpose()?;
        let user = self.on_layout(judged.unwrap_or_else(|| user.clone()));
        self.unless_deaf(user.ok_or(Denied::SignIn(ROLE_TAKEN))?)
    }

    fn unless_deaf(&self, user: User) -> Result<User, Denied> {
        let outage = user.claims.and_then(|_| self.0.outage.borrow().clone());
        outage.map_or(Ok(user), |outage| Err(Denied::Unavailable(outage)))
    }

    /// The user that some claims of this gate's own making stand for.
    pub fn admit_claims(&self, claims: Claims) -> Result<User, Denied> {
        self.confirm(&self.judge(claims, self.date_and_doubt_us())?)
    }

    /// The same as [`admit`](Self::admit), by what the node last knew.
    pub(crate) fn recognise(&self, secret: &str, layout: &str) -> Result<User, Denied> {
        let user = self.on_layout(self.identify_at(secret, self.date_and_doubt_us())?);
        user.filter(|_| self.guarded().is_called(layout)).ok_or_else(|| Denied::Layout(layout.into()))
    }

    /// The user that a token or the secret stands for, with the highest role that the user has on any layout.
    pub fn identify(&self, secret: &str) -> Result<User, Denied> {
        self.unless_deaf(self.identify_at(secret, self.date_and_doubt_us())?)
    }

    /// The same for a gate that does not know the date, and leaves expiry to one that does.
    pub fn identify_at_any_date(&self, secret: &str) -> Result<User, Denied> {
        self.identify_at(secret, Default::default())
    }

    fn identify_at(&self, secret: &str, date_and_doubt_us: (u64, u64)) -> Result<User, Denied> {
        match Claims::read(secret) {
            Some((claims, _))
                if blake3::hash(self.sign(claims).as_bytes()) == blake3::hash(secret.as_bytes()) =>
            {
                self.judge(claims, date_and_doubt_us)
            }
            Some(_) => Err(Denied::SignIn(loft_wire::revocation::FOREIGN_TOKEN)),
            None if blake3::hash(secret.as_bytes()) == self.0.secret => Ok(holder_of_secret(None)),
            None => Err(Denied::SignIn(loft_wire::revocation::WRONG_SECRET)),
        }
    }

    /// The role that an [identified](Self::identify) user has on any one of the cluster's layouts.
    pub fn role_on(&self, user: &User, scope: &Scope) -> Option<Role> {
        let Some(claims) = user.claims else { return Some(user.role) };
        Some(self.directory().accounts.get(&user.author)?.role_on(scope)?.min(claims.role))
    }

    fn on_layout(&self, user: User) -> Option<User> {
        let Guarded { scope, is_archived, .. } = &*self.guarded();
        Some(User { role: self.role_on(&user, scope)?, is_archived: *is_archived, ..user })
    }

    /// Counts an HTTP request against its user's limit.
    pub fn count_request(&self, user: &User) -> Result<(), Denied> {
        user.claims.map_or(Ok(()), |_| self.quota(user).request(user))
    }

    /// Admits the hello of a WebSocket, if its user may open another.
    pub fn connect(&self, caller: &Caller, secret: &str, layout: &str) -> Result<Pass, Denied> {
        let user = self.admit(secret, layout)?;
        let pass = self.quota(&user).connect(user)?;
        caller.has_signed_in();
        Ok(pass)
    }

    /// The cluster's secret gets a new one each time.
    pub(crate) fn quota(&self, user: &User) -> Arc<Quota> {
        if user.claims.is_none() {
            return Arc::default();
        }
        self.0.quotas.lock().expect("a panic ends the process").entry(user.author).or_default().clone()
    }

    /// Checks that a caller is the node that it says it is. No token will do, and where the cluster has
    /// certificates, nor will the secret without that of the node's machine.
    pub fn admit_node(&self, caller: &Caller, secret: &str, layout: &str, name: &str) -> Result<(), Denied> {
        if !self.admit(secret, layout)?.has_secret() {
            return Err(Denied::Forbidden("a token does not make its holder a node".into()));
        }
        if self.0.has_certificates && caller.node.as_deref() != Some(loft_cluster::machine_of(name)) {
            return Err(Denied::Forbidden(format!("it did not show the certificate of {name:?}")));
        }
        caller.has_signed_in();
        Ok(())
    }

    /// Waits until an admitted user's token expires or is revoked, or the user's role changes.
    pub async fn ended(&self, user: &User) -> Denied {
        let (mut directory, mut outage) = (self.0.directory.subscribe(), self.0.outage.subscribe());
        let mut guarded = self.0.guarded.subscribe();
        loop {
            match self.confirm(user) {
                Ok(now) if now.role == user.role && now.copy_role() >= user.copy_role() => {}
                Ok(now) => {
                    return Denied::Unavailable(format!("{} now has the {} role", now.name, now.copy_role()));
                }
                Err(denied) => return denied,
            }
            let wait_s =
                user.claims.map(|it| it.expires_s.saturating_sub(self.now_s()).min(EXPIRY_CHECK_INTERVAL_S));
            tokio::select! {
                () = tokio::time::sleep(Duration::from_secs(wait_s.unwrap_or_default())), if wait_s.is_some() => {}
                _ = guarded.changed() => {}
                _ = directory.changed() => {}
                _ = outage.changed() => {}
            }
        }
    }

    /// Waits until stored copies are forbidden, which may be at once.
    pub async fn forbids_stored_copies(&self) {
        _ = self.0.directory.subscribe().wait_for(|(_, directory)| directory.forbids_stored_copies).await;
    }

    /// The name of the user who made a writer's edits.
    pub fn name_of_writer(&self, writer: u64) -> String {
        self.name_if(writer, |_| true)
    }

    /// The same, but a user who has no role on this layout looks like one that there is not.
    pub fn name_of_member(&self, writer: u64) -> String {
        self.name_if(writer, |account| account.role_on(&self.guarded().scope).is_some())
    }

    /// The names of all who have a role on this layout.
    pub fn people(&self) -> Vec<String> {
        let (directory, scope) = (self.directory(), self.guarded().scope.clone());
        let members = directory.accounts.values().filter(|account| account.role_on(&scope).is_some());
        members.map(|account| account.name.clone()).chain([SECRET_NAME.into()]).collect()
    }

    fn name_if(&self, writer: u64, is_named: impl Fn(&&Account) -> bool) -> String {
        match Author::of_writer(writer) {
            Some(Author::SECRET) => SECRET_NAME.into(),
            Some(author) => match self.directory().accounts.get(&author).filter(is_named) {
                Some(account) => account.name.clone(),
                None => format!("user {}", author.0),
            },
            None => "Loft".into(),
        }
    }

    /// Turns a number that a user has chosen into one that no other user can choose. It is the same at every node.
    pub fn own_number(&self, user: &User, chosen: u32) -> u32 {
        let hash =
            blake3::keyed_hash(&self.0.signing_key, format!("number {} {chosen}", user.author.0).as_bytes());
        user.claims
            .map_or(chosen, |_| u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer")))
    }

    /// Signs a new token.
    pub fn issue(&self, claims: &Claims) -> NewToken {
        NewToken { token: self.sign(claims), id: id_text(claims.id), expires_s: claims.expires_s }
    }

    pub(crate) fn sign(&self, text: impl ToString) -> String {
        let text = text.to_string();
        format!("{text}.{}", blake3::keyed_hash(&self.0.signing_key, text.as_bytes()))
    }

    pub(crate) fn judge(&self, claims: Claims, (date_us, doubt_us): (u64, u64)) -> Result<User, Denied> {
        let directory = self.directory();
        if claims.author == Author::SECRET {
            let stands = claims.stored.is_some_and(|it| !directory.secret_sign_outs.have_missed(it));
            return stands.then(|| holder_of_secret(Some(claims))).ok_or(Denied::SignIn(REVOKED));
        }
        let account =
            directory.accounts.get(&claims.author).filter(|it| it.newest_generation() >= claims.generation);
        let account = account.ok_or(Denied::Unavailable("this node has not heard of the user yet".into()))?;
        let role = account.role.ok_or(Denied::SignIn(USER_REMOVED))?;
        if account.generation > claims.generation
            || directory.tokens.get(&claims.id).is_some_and(|it| it.revoked)
            || claims.stored.is_some_and(|it| account.sign_outs.have_missed(it))
        {
            return Err(Denied::SignIn(REVOKED));
        }
        let is_ended = |it: Ended| claims.generation < it.generation && claims.expires_s <= it.until_s;
        if account.ended.is_some_and(is_ended) && !directory.lists(&claims) {
            return Err(Denied::SignIn(ENDED_BY_PROVIDER));
        }
        // A node that has heard of users has learnt the date too.
        if date_us / 1_000_000 >= claims.expires_s {
            return Err(Denied::SignIn("the sign-in has expired"));
        }
        if (date_us + doubt_us) / 1_000_000 >= claims.expires_s {
            let problem = "the sign-in may have expired: this node has yet to hear the date from other sites";
            return Err(Denied::Unavailable(problem.into()));
        }
        let (name, author) = (account.name.clone(), claims.author);
        Ok(User {
            name,
            role: role.min(claims.role),
            author,
            claims: Some(claims),
            stand_in: None,
            is_archived: false,
        })
    }
}

fn holder_of_secret(stand_in: Option<Claims>) -> User {
    let (name, role, author) = (SECRET_NAME.into(), Role::Administrator, Author::SECRET);
    User { name, role, author, claims: None, stand_in, is_archived: false }
}

/// Whether the value has changed.
fn take_newer<T: PartialEq>(known: &mut (u64, Arc<T>), version: u64, value: T) -> bool {
    let has_changed = version > known.0 && *known.1 != value;
    known.0 = known.0.max(version);
    if has_changed {
        known.1 = Arc::new(value);
    }
    has_changed
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_that_may_have_expired_is_left_for_another_node_to_judge() {
        let cluster = r#"{"cluster":"test","layout":"main","secret":"secret","nodes":[]}"#;
        let (gate, mut directory) = (Gate::new(&serde_json::from_str(cluster).unwrap()), Users::default());
        directory.add("ann", Role::Viewer).unwrap();
        let token = gate.issue(&directory.claims("ann", None, 0, 100_000, 1).unwrap()).token;
        gate.learn(1, directory.clone());
        let status = |date_s: u64, doubt_s: u64, jump_s: u64| {
            gate.set_date(date_s * 1_000_000, doubt_s * 1_000_000);
            gate.told().as_mut().unwrap().at -= Duration::from_secs(jump_s);
            gate.admit(&token, "main").map_or_else(|denied| denied.status().as_u16(), |_| 200)
        };
        assert_eq!([status(10, 10, 0), status(10, 200_000, 0), status(200_000, 0, 0)], [200, 503, 401]);
        assert_eq!([status(10, 0, 1_000), status(10, 0, 200_000)], [200, 503], "after its own clock jumps");
        assert!(gate.recognise(&token, "main").is_err(), "nor does it do for the status");

        directory.accounts.values_mut().for_each(|it| it.role = None);
        gate.learn(2, directory);
        gate.set_date(200_000_000_000, 0);
        assert!(
            matches!(gate.admit(&token, "main"), Err(Denied::SignIn(USER_REMOVED))),
            "expiry hides a removal"
        );
    }
}
