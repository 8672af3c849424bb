//! A sample layout, and simulated colleagues who work on it gently and for ever.
//!
//! Colleagues work from what the layout holds now, add and remove nothing, and end every drag where it began. They
//! move equipment one at a time, since two who pulled at one group would each take the other's pull for its place.

use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use loft_client::{Client, ClusterFile, Presence};
use loft_layout::{Layout, Request, Value, attribute_name};
use loft_presence::{Point, Rect, Selection};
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
const APPROACH_STEPS: i32 = 30;
const HALF_VIEW_MM: Point = [6000, 3750];
const NAMES: [&str; 6] = ["Ingrid", "Tomasz", "Mei", "Kofi", "Lucía", "Arjun"];

/// Writes the sample layout.
pub fn write_sample(path: &Path) -> Result<()> {
    let ship = Ship::generate(SAMPLE_SHAPES, Ship::usual_constraints(SAMPLE_SHAPES), 1)?.with_specs(true);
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
            let site = sites[index % sites.len()];
            let client = Client::open(&cluster, site, Default::default()).await?;
            let name = format!("{} (demo)", NAMES[index % NAMES.len()]);
            let presence =
                Presence::join_in_colour(&cluster, site, &name, client.writer().get(), index as u8)?;
            let random = ChaCha8Rng::seed_from_u64(rand::random());
            Colleague { client, presence, random, index, colleagues }.work(&turn).await
        });
    }
    tasks.join_next().await.unwrap_or(Ok(Ok(())))?
}

struct Colleague {
    client: Client,
    presence: Presence,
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
                (0, _) => self.renumber().await?,
                (_, Some(_turn)) => {
                    self.drag(&["tank", "pump", "exchanger"], axis, 260_000).await?;
                    // Time for the last step to reach the colleague whose turn is next.
                    run_for(&mut self.client, Duration::from_millis(500)).await?;
                }
                _ => self.drag(&["valve", "text"], &format!("d{axis}"), 110_000).await?,
            }
        }
    }

    /// One of this colleague's shapes of the given kinds that has the attribute. Of a few, it is the nearest.
    fn pick(&mut self, kinds: &[&str], attribute: &str) -> Option<String> {
        let layout: &Layout = self.client.layout();
        let own =
            layout.shapes().filter(|it| kinds.contains(&it.kind())).skip(self.index).step_by(self.colleagues);
        let names: Vec<_> = own.filter(|it| it.value(attribute).is_some()).map(|it| it.name()).collect();
        let [x, y] = self.presence.pose.borrow().cursor.unwrap_or_default();
        let distance = |it: Rect| it[0].abs_diff(x).max(it[1].abs_diff(y));
        let few = names.choose_multiple(&mut self.random, 3);
        few.min_by_key(|name| bounds(layout, name).map(distance)).map(|name| name.to_string())
    }

    /// Glides to a shape and selects it. Returns the attribute's name and its value by then.
    async fn approach(&mut self, shape: &str, attribute: &str) -> Result<Option<(String, Value)>> {
        let Some(to) = bounds(self.client.layout(), shape).map(middle) else { return Ok(None) };
        let from = self.presence.pose.borrow().cursor.unwrap_or(to);
        for step in 1..=APPROACH_STEPS {
            let time = f64::from(step) / f64::from(APPROACH_STEPS);
            let eased = time * time * (3.0 - 2.0 * time);
            let [x, y] = [0, 1]
                .map(|axis| (f64::from(from[axis]) * (1.0 - eased) + f64::from(to[axis]) * eased) as i32);
            let view = [x - HALF_VIEW_MM[0], y - HALF_VIEW_MM[1], x + HALF_VIEW_MM[0], y + HALF_VIEW_MM[1]];
            self.presence.pose.send_modify(|pose| {
                (pose.cursor, pose.view, pose.selection) = (Some([x, y]), Some(view), None);
            });
            run_for(&mut self.client, STEP).await?;
        }
        self.hold(shape);
        let name = attribute_name(shape, attribute);
        Ok(self.client.layout().get(&name).map(|value| (name, value)))
    }

    /// Shows the shape as selected, with the cursor on it.
    fn hold(&self, shape: &str) {
        let Some(bounds) = bounds(self.client.layout(), shape) else { return };
        let ids = Some(shape.to_owned()).filter(|id| id.len() <= loft_presence::MAX_SELECTION_BYTES);
        let selection = Arc::new(Selection { ids: Vec::from_iter(ids), bounds });
        self.presence.pose.send_modify(|pose| {
            (pose.cursor, pose.selection) = (Some(middle(bounds)), Some(selection));
        });
    }

    /// Returns whether the copy took it. A person may have locked or deleted the shape.
    fn set(&mut self, name: &str, value: Value) -> bool {
        self.client.edit(&Request::Set { values: vec![(name.into(), value)] }).is_ok()
    }

    /// Out and back along a parabola. It lets go if somebody else moves the shape meanwhile.
    async fn drag(&mut self, kinds: &[&str], attribute: &str, reach_um: i64) -> Result<()> {
        let Some(shape) = self.pick(kinds, attribute) else { return Ok(()) };
        let Some((name, Value::Number(home))) = self.approach(&shape, attribute).await? else {
            return Ok(());
        };
        let reach_um = if self.random.random() { reach_um } else { -reach_um };
        for step in 1..=DRAG_STEPS {
            let value = home + reach_um * 4 * step * (DRAG_STEPS - step) / DRAG_STEPS.pow(2) / 1000 * 1000;
            if !self.set(&name, Value::Number(value)) {
                break;
            }
            self.hold(&shape);
            run_for(&mut self.client, STEP).await?;
            if self.client.layout().get(&name) != Some(Value::Number(value)) {
                break;
            }
        }
        Ok(())
    }

    async fn renumber(&mut self) -> Result<()> {
        if let Some(shape) = self.pick(&["valve", "pump", "tank"], "part")
            && let Some((name, Value::Text(part))) = self.approach(&shape, "part").await?
            && let Some((system, number)) = part.split_once('-')
            && number.parse::<u32>().is_ok()
        {
            let part = format!("{system}-{}", self.random.random_range(1000..10_000));
            self.set(&name, Value::Text(part));
        }
        Ok(())
    }
}

/// In whole millimetres. A place and a size are each within 10^9, so their sum fits.
fn bounds(layout: &Layout, shape: &str) -> Option<Rect> {
    let shape = layout.shape(shape)?;
    let [x, y, w, h] = ["x", "y", "w", "h"].map(|name| match shape.value(name) {
        Some(Value::Number(length_um)) => (length_um / 1000) as i32,
        _ => 0,
    });
    Some([x.min(x + w), y.min(y + h), x.max(x + w), y.max(y + h)])
}

fn middle([left, top, right, bottom]: Rect) -> Point {
    [left.midpoint(right), top.midpoint(bottom)]
}
