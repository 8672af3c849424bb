//! The `--rack` that a machine last joined with. That counts only when it is new, so no restart undoes `loft machine rack`.

use std::path::PathBuf;

use crate::{Machine, MachineOptions, following, keeper};

pub struct GivenRack {
    now: Option<String>,
    before: Before,
    path: PathBuf,
}

enum Before {
    /// It is empty if the machine was given none.
    Noted(String),
    /// The folder is from a release that noted nothing.
    Unknown,
}

impl GivenRack {
    /// Call it before the machine starts.
    pub fn read(options: &MachineOptions, now: Option<String>) -> Self {
        // No layout's folder has this name, since no layout's name has a dot.
        let path = loft_node::hosting::layouts_in(&options.dir).join("rack.txt");
        let before = match std::fs::read_to_string(&path) {
            Err(_) if following::path(&options.dir).exists() => Before::Unknown,
            text => Before::Noted(text.unwrap_or_default()),
        };
        Self { now, before, path }
    }

    /// The rack to join with.
    pub async fn news(&self, machine: &Machine) -> Option<String> {
        let now = self.now.as_ref()?;
        machine.confirm().await;
        let (directory, name) = (&machine.view().directory, machine.name());
        let listed = directory.racks.get(name);
        let is_new = match &self.before {
            Before::Noted(before) => before != now,
            Before::Unknown => listed.is_none(),
        };
        if is_new || directory.machines.get(name).is_none_or(|it| !it.has_joined) {
            return Some(now.clone());
        }
        if listed != Some(now) {
            tracing::warn!("{name} is not in the rack {now}, since `loft machine rack` has said otherwise");
        }
        None
    }

    /// Call it once the machine has joined.
    pub async fn note(self) {
        let text = self.now.unwrap_or_default();
        if !matches!(&self.before, Before::Noted(before) if *before == text && self.path.exists())
            && let Err(error) = keeper::on_disk(move || loft_cluster::write_private(&self.path, &text)).await
        {
            tracing::warn!("cannot note its rack: {error:#}");
        }
    }
}
