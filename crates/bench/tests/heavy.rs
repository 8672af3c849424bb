//! Settling and recording an edit of every shape takes memory that a server has, at 2 GB for every 250,000 shapes.

use loft_bench::heavy::{Folder, Kind};
use loft_bench::open;
use loft_workload::ship::Ship;

const SHAPES: usize = 8_000;

/// The most that the heap grows by, for each shape. It counts room that a list has reserved and never touches.
fn bytes_a_shape(kind: Kind) -> usize {
    let (ship, mut folder) = (Ship::generate(SHAPES, 3 * SHAPES, 1).unwrap(), Folder::new().unwrap());
    let (mut settler, edit) = kind.prepare(open(ship.lines()).unwrap(), &mut folder).unwrap();
    allocation_counter::measure(|| settler.settle(&edit, &mut folder).unwrap()).bytes_max as usize / SHAPES
}

#[test]
fn a_whole_ship_is_deleted_untied_frozen_or_thawed_in_the_memory_that_a_server_has() {
    for kind in [Kind::Delete, Kind::Untie, Kind::Freeze, Kind::Thaw] {
        let bytes = bytes_a_shape(kind);
        assert!(bytes < 5_200, "{kind:?} takes {bytes} bytes for each shape");
    }
}

#[test]
#[should_panic(expected = "lost writes take")]
fn so_is_a_list_of_every_shape_that_comes_after_their_deletion() {
    let bytes = bytes_a_shape(Kind::Lose);
    assert!(bytes < 5_200, "lost writes take {bytes} bytes for each shape");
}
