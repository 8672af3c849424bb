//! Users and their tokens. A command that fails may have acted, so only what was acknowledged is judged.

use anyhow::Result;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::{Errands, at_each, success};
use crate::history::Event;
use crate::http::Call;
use crate::roster::{Node, Roster};
use crate::stage::{Outcome, insist};

#[derive(Clone)]
pub struct Token {
    user: String,
    text: String,
    is_revoked: bool,
}

impl Errands<'_> {
    /// Makes the user as whom the test edits, and waits until every node knows them.
    pub(super) fn sign_in(&self) -> Result<()> {
        let user = format!("{}editor", self.stage.names.prefix);
        let text = self.add_user(&user)?.map_err(anyhow::Error::msg)?;
        let call = knocking(self.stage.token.get_or_init(|| text));
        at_each(&Roster::read(&self.stage.cluster_file)?.nodes, |node| {
            insist(self.stage.patience, || {
                let answer = self.stage.http.at(node, &call)?;
                Ok(if answer.status == 200 { Ok(()) } else { Err(answer.to_string()) })
            })
        })?;
        self.record(Event::SignedIn { user });
        Ok(())
    }

    /// Adds a user, and usually takes their token away again, in one of two ways.
    pub(super) fn grant_or_revoke(&self, rng: &mut ChaCha8Rng) -> Result<Result<(), String>> {
        let user = format!("{}user{}", self.stage.names.prefix, self.stage.next_serial());
        let text = match self.add_user(&user)? {
            Ok(text) => text,
            Err(cause) => return Ok(Err(cause)),
        };
        let revocation = match rng.random_range(0..3) {
            0 => None,
            1 => Some(self.stage.command(&["token", "revoke", "--user", &user])?),
            _ => Some(self.stage.command(&["user", "remove", &user])?),
        };
        let note = |said: Option<String>| {
            self.tokens.lock().unwrap().push(Token { user, text, is_revoked: said.is_some() })
        };
        Ok(revocation.transpose().map(note))
    }

    /// Tries every token at one node.
    pub(super) fn knock(&self, node: &Node) -> Result<()> {
        let tokens = self.tokens.lock().unwrap().clone();
        for Token { user, text, is_revoked } in tokens {
            let call = knocking(&text);
            let answer = self.stage.http.at(node, &call)?;
            let is_let_in = answer.status != 401;
            if !is_let_in || success(self.stage, &call, answer).is_some() {
                self.record(Event::Knocked { user, node: node.name.clone(), is_revoked, is_let_in });
            }
        }
        Ok(())
    }

    /// Returns their token.
    fn add_user(&self, user: &str) -> Result<Outcome> {
        match self.stage.command(&["user", "add", user, "--role", "editor"])? {
            Ok(_) => Ok(self.stage.command(&["token", "create", user])?.map(|token| token.trim().into())),
            failed => Ok(failed),
        }
    }
}

fn knocking(token: &String) -> Call<'_> {
    Call { route: "shapes?limit=1".into(), token: Some(token), ..Call::default() }
}
