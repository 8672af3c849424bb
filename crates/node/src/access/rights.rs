//! Changing the register for a user, whose rights may have ended since the request began, or at another server.
//!
//! Each change also writes the records that give those rights, as they are. So it takes effect only if they still
//! stand at its place in the arbiter's log.

use std::sync::Arc;

use loft_access::{Denied, Role, User, Users};
use loft_server::{Register, RegisterError, Write};

use crate::process::Node;

/// One user's changes conflict with each other, and each conflict means that another has been made.
const ATTEMPTS: usize = 512;

/// A write that changes nothing, and fails if somebody else has changed the key.
pub(super) fn keeping(register: &Register, key: String) -> Write {
    let value = register.get(&key).map(|stored| stored.value.clone());
    register.replacing(key, value)
}

impl Node {
    /// The register with every change so far. Without an arbiter, the caller should ask another server.
    pub async fn latest_register(&self) -> Result<Arc<Register>, Denied> {
        self.register.latest().await.map_err(|error| match error {
            RegisterError::NoArbiter => Denied::Unavailable(
                "no arbiter answered: that takes a majority of all servers, and of two sites. Nothing was changed"
                    .into(),
            ),
            error => Denied::Unavailable(error.to_string()),
        })
    }

    /// Makes all the writes or none, provided that the user has the role when they are made.
    pub async fn write_as(
        &self,
        user: &User,
        role: Role,
        writes: Vec<Write>,
    ) -> Result<Result<u64, RegisterError>, Denied> {
        for _ in 0..ATTEMPTS {
            let Ok(register) = self.register.read() else { return Ok(Err(RegisterError::Unavailable)) };
            super::teach(self, &register);
            self.gate.confirm(user)?.require(role)?;
            let keys = user.claims.iter().flat_map(Users::keys_of);
            let guards: Vec<Write> = keys.map(|key| keeping(&register, key)).collect();
            match self.register.write([&guards[..], &writes].concat()).await {
                Err(RegisterError::Conflict) if self.has_changed(&guards) && !self.has_changed(&writes) => {}
                outcome => return Ok(outcome),
            }
        }
        Ok(Err(RegisterError::Conflict))
    }

    /// The same with the writes that `decide` works out from the latest register, deciding again after a conflict.
    pub async fn update_as<E: From<RegisterError> + From<Denied>>(
        &self,
        user: &User,
        role: Role,
        mut decide: impl FnMut(&Register) -> Result<Vec<Write>, E>,
    ) -> Result<u64, E> {
        user.require(role)?;
        self.latest_register().await?;
        for _ in 0..ATTEMPTS {
            let register = self.register.read()?;
            super::teach(self, &register);
            self.gate.confirm(user)?;
            match self.write_as(user, role, decide(&register)?).await? {
                Err(RegisterError::Conflict) => {}
                outcome => return Ok(outcome?),
            }
        }
        Err(RegisterError::Conflict.into())
    }

    fn has_changed(&self, writes: &[Write]) -> bool {
        let Ok(register) = self.register.read() else { return false };
        writes.iter().any(|write| register.get(&write.key).map(|stored| stored.version) != write.expected)
    }
}
