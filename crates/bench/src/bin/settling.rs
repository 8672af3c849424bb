//! Measures the time and the memory that it takes to settle and record an edit of every shape of a ship.

use anyhow::Result;
use clap::Parser;
use loft_bench::heavy::{Folder, Kind};
use loft_bench::{cpu_time, open};
use loft_workload::ship::Ship;

#[global_allocator]
static HEAP: peak_alloc::PeakAlloc = peak_alloc::PeakAlloc;

#[derive(Parser)]
#[command(about)]
struct Args {
    /// How many shapes the ship has.
    shapes: usize,
    /// How many further attributes each has.
    #[arg(long, default_value_t = 0)]
    attributes: usize,
    /// The edits.
    kinds: Vec<Kind>,
}

fn main() -> Result<()> {
    let Args { shapes, attributes, kinds } = Args::parse();
    for kind in kinds {
        let ship = open(Ship::generate(shapes, 3 * shapes, 1)?.with_attributes(attributes).lines())?;
        let mut folder = Folder::new()?;
        let (mut settler, edit) = kind.prepare(ship, &mut folder)?;
        HEAP.reset_peak_usage();
        let (start, before) = (cpu_time(), HEAP.current_usage() >> 20);
        settler.settle(&edit, &mut folder)?;
        let [edit, peak, after] = [edit.len(), HEAP.peak_usage(), HEAP.current_usage()].map(|it| it >> 20);
        let (took, record) = (cpu_time() - start, blake3::hash(&settler.record.encode()));
        println!("{kind:?}: {edit} MiB, {took:.1?}; MiB before {before}, at most {peak}, after {after}");
        println!(
            "  record {:.12}, trailing copy {:.12}",
            record.to_hex(),
            blake3::hash(&settler.trailing.checkpoint()).to_hex()
        );
    }
    Ok(())
}
