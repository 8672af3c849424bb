//! A sample layout, and simulated colleagues who work on it gently and for ever.
//!
//! Colleagues work from what the layout holds now, add and remove nothing, and end every drag where it began. They
//! move equipment one at a time, since two who pulled at one group would each take the other's pull for its place.

use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use loft_client::{Client, ClusterFile};
use loft_layout::{Layout, Request, Value};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::load::run_for;
use crate::ship::Ship;

const SAMPLE_SHAPES: usize = 1200;
const STEP: Duration = Duration::from_millis(33);
const DRAG_STEPS: i64 = 60;

/// Writes the sample layout.
pub fn write_sample(path: &Path) -> Result<()> {
    let ship = Ship::generate(SAMPLE_SHAPES, Ship::usual_constraints(SAMPLE_SHAPES), 1)?;
    let write = || {
        let mut file = BufWriter::new(std::fs::File::create(path)?);
        ship.lines().try_for_each(|line| writeln!(file, "{line}"))?;
        file.flush()
    };
    write().with_context(|| format!("cannot write the sample layout {}", path.display()))
}

/// Keeps colleagues at work, spread over the sites, until it is dropped. It returns only if one of them fails, or
/// there are none.
pub async fn keep_working(cluster: &ClusterFile, colleagues: usize) -> Result<()> {
    let (turn, mut tasks) = (Arc::new(Semaphore::new(1)), JoinSet::new());
    for index in 0..colleagues {
        let (cluster, turn) = (cluster.clone(), turn.clone());
        tasks.spawn(async move {
            let sites = cluster.sites();
            let client = Client::open(&cluster, sites[index % sites.len()], Default::default()).await?;
            let random = ChaCha8Rng::seed_from_u64(rand::random());
            Colleague { client, random, index, colleagues }.work(&turn).await
        });
    }
    tasks.join_next().await.unwrap_or(Ok(Ok(())))?
}

struct Colleague {
    client: Client,
    random: ChaCha8Rng,
    index: usize,
    colleagues: usize,
}

impl Colleague {
    async fn work(&mut self, turn: &Semaphore) -> Result<()> {
        loop {
            run_for(&mut self.client, Duration::from_millis(self.random.random_range(500..2500))).await?;
            // Out of touch, it waits, so that its unsaved edits stay few.
            if self.client.unsaved() > 0 {
                continue;
            }
            let axis = if self.random.random() { "x" } else { "y" };
            match (self.random.random_range(0..6), turn.try_acquire().ok()) {
                (0, _) => self.renumber(),
                (_, Some(_turn)) => {
                    self.drag(&["tank", "pump", "exchanger"], axis, 260_000).await?;
                    // Time for the last step to reach the colleague whose turn is next.
                    run_for(&mut self.client, Duration::from_millis(500)).await?;
                }
                _ => self.drag(&["valve", "text"], &format!("d{axis}"), 110_000).await?,
            }
        }
    }

    /// An attribute of one of this colleague's shapes of the given kinds, with its value.
    fn pick(&mut self, kinds: &[&str], attribute: &str) -> Option<(String, Value)> {
        let layout: &Layout = self.client.layout();
        let own =
            layout.shapes().filter(|it| kinds.contains(&it.kind())).skip(self.index).step_by(self.colleagues);
        let names: Vec<_> =
            own.map(|it| format!("'{}'.{attribute}", it.name().replace('\'', "''"))).collect();
        let mut tries = names.choose_multiple(&mut self.random, 8);
        tries.find_map(|name| Some((name.clone(), layout.get(name)?)))
    }

    /// Returns whether the copy took it. A person may have locked or deleted the shape.
    fn set(&mut self, name: &str, value: Value) -> bool {
        self.client.edit(&Request::Set { values: vec![(name.into(), value)] }).is_ok()
    }

    /// Out and back along a parabola. It lets go if somebody else moves the shape meanwhile.
    async fn drag(&mut self, kinds: &[&str], attribute: &str, reach_um: i64) -> Result<()> {
        let Some((name, Value::Number(home))) = self.pick(kinds, attribute) else { return Ok(()) };
        let reach_um = if self.random.random() { reach_um } else { -reach_um };
        for step in 1..=DRAG_STEPS {
            let value = home + reach_um * 4 * step * (DRAG_STEPS - step) / DRAG_STEPS.pow(2) / 1000 * 1000;
            if !self.set(&name, Value::Number(value)) {
                break;
            }
            run_for(&mut self.client, STEP).await?;
            if self.client.layout().get(&name) != Some(Value::Number(value)) {
                break;
            }
        }
        Ok(())
    }

    fn renumber(&mut self) {
        if let Some((name, Value::Text(part))) = self.pick(&["valve", "pump", "tank"], "part")
            && let Some((system, number)) = part.split_once('-')
            && number.parse::<u32>().is_ok()
        {
            let part = format!("{system}-{}", self.random.random_range(1000..10_000));
            self.set(&name, Value::Text(part));
        }
    }
}
