//! What a restore makes of a layout's servers and names.

use serde::{Deserialize, Serialize};

use crate::{Change, Directory, Layout, Life, Refusal, Source, Wanted};

/// The servers that a layout had when it was backed up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Staffing {
    /// Each of its sites, with the number there. There are none if that is not known.
    pub sites: Vec<(String, usize)>,
    /// Whether those were its cluster's usual numbers, so that it gets more where more are usual.
    pub is_usual: bool,
}

impl Directory {
    /// Asks for a layout with the servers that it had, as far as there are machines. Unless the cluster has all its sites, it
    /// gets the usual ones. It never gets both fewer than it had and fewer than is usual.
    pub fn restore(&mut self, name: &str, source: Source, had: &Staffing) -> Result<(), Refusal> {
        self.check_free(name, None)?;
        let is_known = |(site, _): &(String, usize)| self.machines.values().any(|it| it.site == *site);
        let wanted = match had.sites.iter().map(|&(_, count)| count).max() {
            Some(_) if had.sites.iter().all(is_known) => had.sites.clone(),
            most => {
                self.usual_sites().into_iter().map(|(site, usual)| (site, most.unwrap_or(usual))).collect()
            }
        };
        let fitted = |(site, count): (String, usize)| {
            let usual = self.usual_servers(&site);
            let most = if had.is_usual { count.max(usual) } else { count };
            let count = self.working_at(&site).count().clamp(count.min(usual), most);
            (site, count)
        };
        let sites = self.checked_sites(wanted.into_iter().map(fitted).collect())?;
        let life = Life::Wanted(Wanted { sites, source: Some(source) });
        self.layouts.insert(name.into(), Layout::new(name, life));
        Ok(())
    }

    /// Gives a restored layout the names that it had. One that it has been given since stays its present one.
    pub fn restore_names(&mut self, id: &str, names: &[String]) -> Result<(), Refusal> {
        let (_, layout) = self.find(id).ok_or_else(|| Refusal::Unknown("layout", id.into()))?;
        let given_since = (layout.names != [id]).then(|| layout.name().to_owned());
        let mut names = names.iter().cloned().chain(given_since);
        names.try_for_each(|name| self.apply(&Change::RenameLayout { layout: id.into(), name }))
    }

    /// Whether an entry of the register is that of a deleted layout, whose names no other can have.
    pub fn is_deleted_entry(key: &str, value: &[u8]) -> bool {
        key.starts_with(&Self::key_of(""))
            && serde_json::from_slice(value).is_ok_and(|it: Layout| it.life == Life::Deleted)
    }
}
