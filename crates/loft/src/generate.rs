//! `loft generate`: writes a seeded layout, or a script for one, to standard output.

use std::fmt::Display;
use std::io::{self, BufWriter, ErrorKind, Write};
use std::process::ExitCode;

use anyhow::{Context, Result};
use loft_workload::habits::Habit;
use loft_workload::script::Options;
use loft_workload::ship::{FULL_SHAPES, REAL_ATTRIBUTES, REAL_SHAPES, Ship};
use loft_workload::slipway::Slipway;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    what: What,
}

#[derive(clap::Subcommand)]
enum What {
    /// A layout file of a ship's piping.
    Layout(LayoutArgs),
    /// A workload script. Give it the size and seed of the layout that it is for.
    Script(ScriptArgs),
}

#[derive(clap::Args)]
struct LayoutArgs {
    /// A real ship: the defaults become 1,000,000 shapes, with 3 constraints and 15 further attributes each.
    #[arg(long)]
    real: bool,
    /// Shapes in the layout [default: 250,000].
    #[arg(long)]
    shapes: Option<usize>,
    /// Further attributes of each shape, such as its material, spool and weight [default: 0].
    #[arg(long, value_parser = clap::value_parser!(u8).range(..=100))]
    attributes: Option<u8>,
    /// Constraints in the layout, at most about 3 a shape [default: 2.8 a shape].
    #[arg(long)]
    constraints: Option<usize>,
    /// Leave out the heights, the specification's rows and the risers, which come on top of the shapes and constraints asked for.
    /// Give it to the script too, whose drags otherwise leave room for the specification's fittings.
    #[arg(long)]
    flat: bool,
    /// The layout's seed.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Large structures that are hard on the solver, to lay beside the ship. A script works on them too.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=36))]
    knots: u8,
    /// Costly ways of working, each with a plot beside the ship and a share of a script's rate: selections, locks,
    /// pastes, captions, rollup, moves, updates, tug.
    #[arg(long, value_delimiter = ',')]
    habits: Vec<Habit>,
}

#[derive(clap::Args)]
struct ScriptArgs {
    #[command(flatten)]
    layout: LayoutArgs,
    /// The seed of the traffic, for different scripts on one layout.
    #[arg(long, default_value_t = 1)]
    script_seed: u64,
    /// The script's length.
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// All clients, including laptops and joiners.
    #[arg(long, default_value_t = 400)]
    clients: u32,
    /// Sites in the cluster that will play it.
    #[arg(long, default_value_t = 3)]
    sites: u32,
    /// Edits a second.
    #[arg(long, default_value_t = 3000)]
    rate: u64,
    /// How many of those drag one of the large groups [default: 1 in 30, at most 400].
    #[arg(long)]
    ripple_rate: Option<u64>,
    /// Clients that work offline half of the time [default: 1 in 50].
    #[arg(long)]
    laptops: Option<u32>,
    /// How long a laptop stays offline [default: a quarter of the script, at most 60].
    #[arg(long)]
    offline_seconds: Option<u64>,
    /// Clients that work offline from the start until the end.
    #[arg(long, default_value_t = 0)]
    away: u32,
    /// Clients that open the layout a third of the way through [default: 1 in 100].
    #[arg(long)]
    joiners: Option<u32>,
    /// Spread the joins, and the laptops' returns, over this long [default: a sixth of the script, at most 60].
    #[arg(long)]
    spread_seconds: Option<u64>,
}

impl LayoutArgs {
    fn shapes(&self) -> usize {
        self.shapes.unwrap_or(if self.real { REAL_SHAPES } else { FULL_SHAPES })
    }

    fn generate(&self) -> Result<Slipway> {
        let shapes = self.shapes();
        let (constraints, attributes) = match self.real {
            true => (shapes.saturating_mul(3), REAL_ATTRIBUTES),
            false => (Ship::usual_constraints(shapes), 0),
        };
        let ship = Ship::generate(shapes, self.constraints.unwrap_or(constraints), self.seed)?;
        let ship =
            ship.with_attributes(self.attributes.map_or(attributes, usize::from)).with_specs(!self.flat);
        Ok(Slipway::new(ship, self.knots.into(), &self.habits, self.seed))
    }
}

impl ScriptArgs {
    fn options(&self) -> Options {
        let usual = Options::new(self.clients, self.rate, self.seconds);
        Options {
            seed: self.script_seed,
            sites: self.sites,
            ripple_rate: self.ripple_rate.unwrap_or(usual.ripple_rate),
            laptops: self.laptops.unwrap_or(usual.laptops),
            offline_seconds: self.offline_seconds.unwrap_or(usual.offline_seconds),
            away: self.away,
            joiners: self.joiners.unwrap_or(usual.joiners),
            spread_seconds: self.spread_seconds.unwrap_or(usual.spread_seconds),
            ..usual
        }
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    let written = match args.what {
        What::Layout(layout) => {
            let slipway = layout.generate()?;
            for ripple in slipway.ship.ripples() {
                eprintln!(
                    "dragging {} changes {} attributes ({:?})",
                    ripple.handle, ripple.attributes, ripple.form
                );
            }
            slipway.extras().iter().for_each(|extra| eprintln!("beside the ship: {extra}"));
            print_lines(slipway.lines())
        }
        What::Script(script) => print_lines(script.layout.generate()?.script(script.options())?),
    };
    match written {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error).context("cannot write the output"),
        _ => Ok(ExitCode::SUCCESS),
    }
}

fn print_lines(mut lines: impl Iterator<Item: Display>) -> io::Result<()> {
    let mut output = BufWriter::with_capacity(1 << 16, io::stdout().lock());
    lines.try_for_each(|line| writeln!(output, "{line}"))?;
    output.flush()
}
