//! Finding out whether an archived layout has stopped saving edits. Each machine goes by its own mirror, so each must say so.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use loft_api::Problem;
use loft_directory::{Directory, Refusal};
use loft_link::reqwest::Method;
use loft_roster::machine_of;
use loft_server::Register;
use loft_status::ListedLayouts;

use super::ask;
use crate::process::Node;

const CALL_TIMEOUT: Duration = Duration::from_secs(8);

/// What came of asking a layout's machines.
pub(super) struct RollCall {
    /// The layout's key in the register, and the version that they were asked about.
    record: (String, Option<u64>),
    /// The machines that did not confirm that it is archived.
    unheard: Vec<String>,
}

impl RollCall {
    /// Nobody is asked about a layout that is not archived.
    pub async fn take(node: &Node, name: &str) -> Result<Self, Problem> {
        let register = node.latest_register().await?;
        let directory = &*node.directory_in(&register)?;
        let id = directory.find(name).map_or(name, |(id, _)| id);
        let call =
            async |machine: &str| (!has_heard(node, directory, id, machine).await).then(|| machine.into());
        let unheard = join_all(machines_of_archived(directory, id).into_iter().map(call)).await;
        let key = Directory::key_of(id);
        let version = version_of(&register, &key);
        Ok(Self { record: (key, version), unheard: unheard.into_iter().flatten().collect() })
    }

    /// What to tell whoever has archived the layout, unless all have heard.
    pub fn warning(&self, name: &str) -> Option<String> {
        (!self.unheard.is_empty()).then(|| doubt(name, &self.unheard))
    }

    /// Checks that deleting the layout from this register loses no edit that its administrator has not written off.
    pub fn check_deletion(
        &self,
        register: &Register,
        name: &str,
        write_off: &[String],
    ) -> Result<(), Refusal> {
        if version_of(register, &self.record.0) != self.record.1 {
            return Err(Refusal::Rule(format!("{name} has changed meanwhile: try again")));
        }
        if self.unheard.iter().all(|machine| write_off.contains(machine)) {
            return Ok(());
        }
        Err(Refusal::Rule(format!(
            "{}. Nothing was deleted. Bring them back, or give up those edits with --write-off {}",
            doubt(name, &self.unheard),
            self.unheard.join(",")
        )))
    }
}

fn doubt(name: &str, unheard: &[String]) -> String {
    format!(
        "{} did not confirm that {name} is archived, so edits may still be saved at their site",
        unheard.join(", ")
    )
}

fn version_of(register: &Register, key: &str) -> Option<u64> {
    register.get(key).map(|it| it.version)
}

/// Those with one of its servers or relays.
fn machines_of_archived<'a>(directory: &'a Directory, id: &str) -> BTreeSet<&'a str> {
    let placement = directory.layouts.get(id).and_then(|it| it.placement()).filter(|it| it.is_archived);
    let Some(roster) = placement.map(|it| &it.roster) else { return BTreeSet::new() };
    let relays = roster.placed_relays().map(|relay| machine_of(&relay.name));
    relays.chain(directory.layouts[id].machines()).collect()
}

async fn has_heard(node: &Node, directory: &Directory, id: &str, machine: &str) -> bool {
    let Some(machine) = directory.machines.get(machine) else { return false };
    let request = node.connector.bare_request(Method::GET, &machine.address, "/layouts?stored");
    let Ok(listed) = ask::<ListedLayouts>(&node.cluster, request.timeout(CALL_TIMEOUT)).await else {
        return false;
    };
    listed.complete && listed.layouts.iter().any(|it| it.id == id && it.state == "archived")
}
