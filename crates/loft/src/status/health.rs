//! What the nodes' answers say about the whole cluster.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use loft_cluster::{ClusterFile, Node, Role};
use loft_node::Checkup;
use loft_server::{LineStatus, Status};
use loft_status::{NamedFork, NodeStatus};

/// A site that a full line keeps further behind than this is not well.
const BEHIND_US: u64 = 5_000_000;

/// Each value is the command's exit status. 1 and 2 are for a command that could not run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Healthy = 0,
    Degraded = crate::terminal::INCOMPLETE as isize,
    Failing = 4,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Digests {
    NotTaken,
    Equal,
    /// Those taken at one ruling are equal, but some were taken at another.
    Staggered,
    /// Two of the layout, its ranks, the register or the roster were taken at one point and differ, or a live layout differs from its server's settled one.
    Different,
}

/// How much a survey was to compare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Depth {
    Nothing,
    Digests,
    /// Only an administrator can.
    LiveLayouts,
}

/// Every node's answer, in the order of the cluster file.
pub struct Survey<'a> {
    pub depth: Depth,
    pub cluster: &'a ClusterFile,
    pub answers: Vec<Result<NodeStatus>>,
}

/// Each of these that is so, as one text.
fn joined(problems: impl IntoIterator<Item = Option<String>>) -> Option<String> {
    problems.into_iter().flatten().reduce(|all, next| format!("{all}; {next}"))
}

fn room_left(time_us: u64) -> String {
    let time = match time_us / 60_000_000 {
        minutes @ ..120 => format!("about {minutes} minutes"),
        minutes @ ..2_880 => format!("about {} hours", minutes / 60),
        minutes @ ..525_600 => format!("about {} days", minutes / 1_440),
        _ => "over a year".into(),
    };
    format!("at the present rate of edits, its disk's room will last {time}")
}

/// What a node that has been started has yet to do, if anything, and what it waits for.
pub fn unready(answer: &Result<NodeStatus>) -> Option<String> {
    let awaited = answer.as_ref().ok().and_then(|status| status.server.as_ref()?.awaits.clone());
    joined([Some(hindrance(answer)?), awaited])
}

fn hindrance(answer: &Result<NodeStatus>) -> Option<String> {
    let server = match answer {
        Err(error) => return Some(format!("{error:#}")),
        Ok(NodeStatus { problem: Some(problem), .. }) => return Some(problem.clone()),
        Ok(status) => status.server.as_ref()?,
    };
    let problems = [
        server.arbiter.is_none().then(|| "with no arbiter: verdicts and settlement wait".into()),
        server.unfinished.as_ref().map(|what| format!("not caught up: it has yet to {what}")),
        server.in_doubt.then(|| "auditing its layout for a fork: syncs wait".into()),
    ];
    joined(problems).map(|all| format!("saving edits, but {all}"))
}

pub fn is_serving(answer: &Result<NodeStatus>) -> bool {
    answer.as_ref().is_ok_and(|status| status.problem.is_none())
}

impl Survey<'_> {
    pub fn nodes(&self) -> impl Iterator<Item = (&Node, &Result<NodeStatus>)> {
        self.cluster.nodes.iter().zip(&self.answers)
    }

    /// All that keeps a node from doing its work, if anything does.
    pub fn problem(&self, node: &Node, answer: &Result<NodeStatus>) -> Option<String> {
        let Ok(status) = answer else { return unready(answer) };
        let expiry =
            |days| format!("its certificate expires in {days} days: renew it with `loft certificates`");
        let lasting = status.server.as_ref().and_then(|server| self.lasting(node, status, server));
        let known = joined([hindrance(answer), lasting]).or_else(|| self.unchecked(status));
        let fullness = status.is_full.then(|| "at its limit of connections: it closes new ones".into());
        let ailments = joined(status.stuck.iter().chain(&status.ailments).cloned().map(Some));
        let turn = status.awaits_turn.then(|| {
            "waiting for its turn to run, since its machine has started or its folder has changed".into()
        });
        joined([
            known,
            ailments,
            turn,
            self.slept_through(status),
            fullness,
            status.certificate_days.map(expiry),
        ])
    }

    /// What is amiss with a server that waiting for it to start would not mend.
    fn lasting(&self, node: &Node, status: &NodeStatus, server: &Status) -> Option<String> {
        let damage = match status.live_layout {
            Some(Checkup::Mended) => {
                Some("its live layout was damaged, and is mended: check this machine's memory")
            }
            Some(Checkup::Different) => {
                Some("its live layout differs from its settled one, and no majority says which is right")
            }
            Some(Checkup::Equal) => None,
            None => server.is_damaged.then_some("its live layout differs from its settled one"),
        };
        let unreached = self.unreached_by(node, server);
        let fullness = |it| format!("the layout has {it}, past which edits that add to it are refused");
        joined([
            damage.map(String::from),
            (!unreached.is_empty()).then(|| format!("cut off from {}", unreached.join(", "))),
            server.awaits.clone(),
            server.over_budget.then(|| "its data folder is past its disk budget".into()),
            server.room_left_us.map(room_left),
            (server.unseen_edits > loft_wire::LONG_BACKLOG_EDITS as u64 || server.unseen_percent() > 0).then(|| {
                let (edits, percent) = (server.unseen_edits, server.unseen_percent());
                format!("{edits} unseen edits wait to be shown, in {percent}% of the room past which no more are saved")
            }),
            status.fullness.as_ref().map(fullness),
        ])
    }

    fn slept_through(&self, status: &NodeStatus) -> Option<String> {
        let is_behind = self.answers.iter().flatten().any(|other| status.rests_behind(other));
        is_behind.then(|| "resting, but not caught up: it is woken once its peers can reach it".into())
    }

    fn unchecked(&self, status: &NodeStatus) -> Option<String> {
        status.server.as_ref().filter(|_| self.depth >= Depth::Digests)?;
        if !self.is_compared(status) {
            return Some("its digest could not be compared with another server's".into());
        }
        let registers = self.answers.iter().flatten().filter(|it| !it.is_resting).flat_map(|it| &it.register);
        if let Some(own) = &status.register
            && registers.into_iter().any(|it| it.digest != own.digest && !it.rulings.meets(own.rulings))
        {
            return Some("its register could not be compared with every other server's".into());
        }
        let is_unchecked = self.depth == Depth::LiveLayouts && status.live_layout.is_none();
        is_unchecked.then(|| "its live layout could not be checked".into())
    }

    /// The servers that are up, and that this one is not in touch with.
    fn unreached_by(&self, node: &Node, server: &Status) -> Vec<&str> {
        let roster = self.cluster.roster();
        let is_unreached = |name: &&str| {
            *name != node.name && roster.index_of(name).is_some_and(|seat| !server.reachable.contains(&seat))
        };
        let up = self.nodes().filter(|(_, answer)| answer.as_ref().is_ok_and(|it| it.server.is_some()));
        up.map(|(other, _)| other.name.as_str()).filter(is_unreached).collect()
    }

    fn is_compared(&self, status: &NodeStatus) -> bool {
        let Some(own) = &status.settled_digest else { return false };
        let taken = self.answers.iter().flatten().flat_map(|status| &status.settled_digest);
        let alike = taken.filter(|it| it.ruling == own.ruling || it.digest == own.digest);
        alike.count() >= self.cluster.servers().count().min(2)
    }

    /// Whether all that is amiss may be a moment's delay. What only one survey can see must not be asked away.
    pub fn may_pass(&self) -> bool {
        let is_lasting = |status: &NodeStatus| status.live_layout.is_some_and(|it| it != Checkup::Equal);
        self.health() == Health::Degraded
            && self.answers.iter().all(is_serving)
            && !self.answers.iter().flatten().any(is_lasting)
    }

    /// A server serves only while a majority of its site can save.
    pub fn sites_not_saving(&self) -> Vec<&str> {
        let servers = self.nodes().filter(|(node, answer)| node.role == Role::Server && is_serving(answer));
        let saving: BTreeSet<&str> = servers.map(|(node, _)| node.site.as_str()).collect();
        self.cluster.sites().into_iter().filter(|site| !saving.contains(site)).collect()
    }

    /// The server that a relay takes its feed from.
    pub fn upstream(&self, relay: &Node, status: &NodeStatus) -> Option<(&Node, &Result<NodeStatus>)> {
        let mut servers =
            self.nodes().filter(|(node, _)| node.role == Role::Server && node.site == relay.site);
        servers.nth(status.relay.as_ref()?.server?)
    }

    /// A server works out its own lag. A relay's is against its server's answer, which came at about the same time.
    pub fn lag_batches(&self, node: &Node, status: &NodeStatus) -> Option<u64> {
        let Some(relay) = &status.relay else { return Some(status.server.as_ref()?.lag_batches) };
        let ahead = &self.upstream(node, status)?.1.as_ref().ok()?.server.as_ref()?.visible;
        // With later rulings, the relay may have left out a stream for being sealed.
        let Some(rulings) = ahead.rulings.checked_sub(relay.visible.rulings) else { return Some(0) };
        Some(
            rulings + ahead.iter().map(|at| at.seq.saturating_sub(relay.visible.get(at.stream))).sum::<u64>(),
        )
    }

    pub fn digests(&self) -> Digests {
        if self.answers.iter().flatten().any(|status| status.live_layout == Some(Checkup::Different)) {
            return Digests::Different;
        }
        let taken = self.answers.iter().flatten().flat_map(|status| &status.settled_digest);
        let ranks = compare(taken.clone().filter_map(|taken| Some((taken.ruling, taken.ranks.as_deref()?))));
        if ranks == Digests::Different || !self.register_sides().is_empty() || self.has_rival_rosters() {
            return Digests::Different;
        }
        compare(taken.map(|taken| (taken.ruling, taken.digest.as_str())))
    }

    /// If the register has split, the servers of each side.
    pub fn register_sides(&self) -> Vec<Vec<&str>> {
        let all =
            self.nodes().filter_map(|(node, answer)| Some((node, answer.as_ref().ok()?.register.as_ref()?)));
        let (all, mut sides) = (Vec::from_iter(all), BTreeMap::<_, Vec<_>>::new());
        for (node, own) in all.iter().filter(|(_, own)| all.iter().any(|(_, it)| it.contradicts(own))) {
            sides.entry(&own.digest).or_default().push(node.name.as_str());
        }
        BTreeSet::from_iter(sides.into_values()).into_iter().collect()
    }

    /// Whether two servers go by different rosters of one version. Each has the first from its own file.
    pub fn has_rival_rosters(&self) -> bool {
        let changed = self.answers.iter().flatten().filter(|it| it.roster > 0 && it.server.is_some());
        compare(changed.filter_map(|it| Some((it.roster, it.roster_digest.as_deref()?))))
            == Digests::Different
    }

    /// What is to be said of a recent repair of the register.
    pub fn repair(&self) -> Option<&str> {
        self.answers.iter().flatten().find_map(|status| status.repair.as_deref())
    }

    /// The full lines by the sites that they are from and to, each as the server sees it that is furthest ahead.
    pub fn full_lines(&self) -> BTreeMap<[&str; 2], &LineStatus> {
        let servers =
            self.nodes().filter_map(|(node, answer)| Some((node, answer.as_ref().ok()?.server.as_ref()?)));
        let lines =
            servers.flat_map(|(node, server)| server.lines.iter().map(|it| ([&*node.site, &it.to], it)));
        let mut full = Vec::from_iter(lines.filter(|(_, line)| line.full));
        full.sort_by_key(|(_, line)| line.behind_us);
        full.into_iter().collect()
    }

    /// The forks of the last hour, from the server that knows of most.
    pub fn forks(&self) -> &[NamedFork] {
        self.answers
            .iter()
            .flatten()
            .map(|status| &status.forks[..])
            .max_by_key(|it| it.len())
            .unwrap_or_default()
    }

    /// The releases whose snapshots no server has.
    pub fn lost_releases(&self) -> BTreeSet<&str> {
        self.answers.iter().flatten().flat_map(|status| &status.lost_releases).map(String::as_str).collect()
    }

    /// How many batches' history no server has.
    pub fn lost_history(&self) -> u64 {
        self.answers.iter().flatten().map(|status| status.lost_history).max().unwrap_or(0)
    }

    pub fn health(&self) -> Health {
        if self.digests() == Digests::Different || !self.sites_not_saving().is_empty() {
            Health::Failing
        } else if self.nodes().any(|(node, answer)| self.problem(node, answer).is_some())
            || self.full_lines().values().any(|line| line.behind_us > BEHIND_US)
            || self.cluster.roster().missing().next().is_some()
            || !self.forks().is_empty()
            || !self.lost_releases().is_empty()
            || self.lost_history() > 0
        {
            Health::Degraded
        } else {
            Health::Healthy
        }
    }
}

fn compare<'a>(taken: impl Iterator<Item = (u64, &'a str)>) -> Digests {
    let mut by_ruling = BTreeMap::new();
    for (ruling, digest) in taken {
        if *by_ruling.entry(ruling).or_insert(digest) != digest {
            return Digests::Different;
        }
    }
    match by_ruling.values().collect::<BTreeSet<_>>().len() {
        0 => Digests::NotTaken,
        1 => Digests::Equal,
        _ => Digests::Staggered,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_problem_of_a_server_hides_another() {
        let dir = tempfile::tempdir().unwrap();
        let identity =
            loft_store::Identity { cluster: "c".into(), layout: "main".into(), server: "s".into() };
        let store =
            loft_store::Store::create(loft_store::Folder::lock(dir.path()).unwrap(), &identity).unwrap();
        let (server, _) =
            loft_server::start(loft_server::Config::new(0, vec![0], 7), store, Default::default()).unwrap();
        let server = Status { awaits: Some("bring back b-1".into()), ..server.status() };
        let answer = serde_json::json!({
            "version": "", "pid": 0, "run": 0, "roster": 0, "uptime_s": 0, "memory_bytes": 0, "forks": [], "server": server,
            "certificate_days": 3,
        });
        let cluster =
            crate::init::new_cluster("main".into(), vec![("a".into(), "127.0.0.1:1".into())]).unwrap();
        let answers = vec![Ok(serde_json::from_value(answer).unwrap())];
        let survey = Survey { depth: Depth::Nothing, cluster: &cluster, answers };
        let said = survey.problem(&cluster.nodes[0], &survey.answers[0]).unwrap();
        assert!(
            ["no arbiter", "not caught up", "bring back b-1", "3 days"].iter().all(|it| said.contains(it)),
            "{said}"
        );
        assert!(unready(&survey.answers[0]).unwrap().contains("bring back b-1"), "a wait hides its cure");
    }

    #[test]
    fn only_digests_at_one_ruling_can_differ() {
        let of = |taken: &[(u64, &'static str)]| compare(taken.iter().copied());
        assert_eq!(of(&[]), Digests::NotTaken);
        assert_eq!(of(&[(7, "a"), (7, "a"), (8, "a")]), Digests::Equal);
        assert_eq!(of(&[(7, "a"), (7, "a"), (8, "b")]), Digests::Staggered);
        assert_eq!(of(&[(7, "a"), (8, "b"), (7, "b")]), Digests::Different);
    }
}
