//! A site's servers keep to different racks.

use loft_directory::{Change, Usage};
use loft_roster::{Stage, machine_of, rack_of};
use rand::Rng;

use crate::world::{MINUTE_MS, World};
use crate::{with_layouts, yard};

/// Neighbours by number share a rack, and so do the first layout's servers.
pub fn put_in_racks(world: &mut World, machines_each: usize) {
    for machine in Vec::from_iter(world.machines.keys().cloned()) {
        let number: usize = machine.split_once('-').unwrap().1.parse().unwrap();
        let rack = Some(format!("r{}", number / machines_each));
        world.directory.apply(&Change::SetRack { machine, rack }).unwrap();
    }
}

fn racked_yard(seed: u64, sites: usize, racks: usize, layouts: usize) -> World {
    let mut world = World::new(seed, sites, sites * racks * 3);
    world.sites_each = sites;
    put_in_racks(&mut world, 3);
    let mut world = with_layouts(world, layouts);
    world.run(2 * MINUTE_MS);
    world
}

/// The most servers of one layout that one rack has.
pub fn most_in_a_rack(world: &World) -> usize {
    let most = world.layouts.values().filter_map(|servers| {
        let seats = servers.roster().seats.iter().filter(|it| it.stage.is_old());
        let racks = Vec::from_iter(seats.map(|it| (it.site, &world.directory.racks[machine_of(&it.name)])));
        racks.iter().map(|rack| racks.iter().filter(|&it| it == rack).count()).max()
    });
    most.max().unwrap()
}

fn warnings(world: &World) -> Vec<String> {
    let crowded = world.directory.layouts.values().flat_map(|it| world.directory.crowded_racks(it));
    crowded.map(|it| it.to_string()).collect()
}

fn cut_power(world: &mut World, site: &str, rack: &str, for_ms: u64) {
    for (name, machine) in &mut world.machines {
        if machine.site == site && world.directory.racks[name] == rack {
            machine.down_until_ms = world.now_ms + for_ms;
        }
    }
}

#[test]
fn new_layouts_are_placed_in_different_racks_and_only_the_first_has_to_move() {
    for sites in [3, 6] {
        let world = racked_yard(1, sites, 3, 30);
        assert_eq!((most_in_a_rack(&world), world.moves, warnings(&world)), (1, 2 * 3, Vec::new()));
    }
}

#[test]
fn servers_move_apart_when_their_machines_are_given_racks_and_then_stay() {
    let mut world = yard(2, 3, 36, 30);
    put_in_racks(&mut world, 4);
    assert!(warnings(&world).contains(&"rack r0 at site s1".into()));
    world.run(10 * MINUTE_MS);
    assert_eq!((most_in_a_rack(&world), warnings(&world)), (1, Vec::new()));
    let moves = world.moves;
    world.run(30 * MINUTE_MS);
    assert_eq!(world.moves, moves);
}

#[test]
fn two_racks_are_used_as_well_as_they_can_be_and_are_warned_of() {
    let mut world = racked_yard(3, 3, 2, 4);
    world.run(30 * MINUTE_MS);
    assert_eq!((most_in_a_rack(&world), world.moves, warnings(&world).len()), (2, 3, 5 * 3));
}

#[test]
fn a_rack_that_dies_leaves_no_server_missing_and_is_used_again_when_it_returns() {
    for seed in 0..8 {
        let (sites, racks) = ([3, 6][seed % 2], 3 + seed / 2 % 2);
        let mut world = racked_yard(seed as u64, sites, racks, 8);
        world.mishaps = 0.1;
        for _ in 0..3 {
            let (site, rack) = (world.random.random_range(0..sites), world.random.random_range(0..racks));
            cut_power(&mut world, &format!("s{site}"), &format!("r{rack}"), 20 * MINUTE_MS);
            world.run(19 * MINUTE_MS);
            let mut seats = world.layouts.values().flat_map(|it| &it.roster().seats);
            assert!(world.is_whole() && seats.all(|it| it.stage != Stage::Missing), "seed {seed}");
            assert_eq!(most_in_a_rack(&world), if racks == 3 { 2 } else { 1 }, "seed {seed}");
            assert_eq!(warnings(&world).is_empty(), racks > 3, "seed {seed}");
            world.run(10 * MINUTE_MS);
            assert_eq!(most_in_a_rack(&world), 1, "seed {seed}");
        }
    }
}

#[test]
fn neither_a_drain_nor_a_death_nor_levelling_ever_puts_two_in_a_rack() {
    let mut world = racked_yard(4, 3, 3, 12);
    let ids = world.directory.layouts.iter().filter(|(_, layout)| layout.machines().contains(&"s0-4"));
    for id in Vec::from_iter(ids.map(|(id, _)| id.clone())) {
        world.usage.insert(id.clone(), Usage { memory_mib: 300, millicores: 200 });
        world.open_copies(&id, "s0", 9, 100);
    }
    world.directory.apply(&Change::DrainMachine { machine: "s1-0".into() }).unwrap();
    world.machine("s2-7").down_until_ms = u64::MAX;
    let before = world.directory.layouts_on("s0-4").count();
    for _ in 0..600 {
        world.run(1_000);
        assert_eq!(most_in_a_rack(&world), 1);
    }
    assert!(world.is_whole() && world.directory.layouts_on("s0-4").count() < before);
}

#[test]
fn no_server_moves_for_its_rack_to_a_machine_that_has_no_room_for_it() {
    let mut world = yard(5, 3, 18, 1);
    for id in ["main", "hull-0"] {
        world.usage.insert(id.into(), Usage { memory_mib: 2_000, millicores: 0 });
    }
    world.run(MINUTE_MS);
    put_in_racks(&mut world, 3);
    world.run(10 * MINUTE_MS);
    assert_eq!((world.moves, warnings(&world).len()), (0, 2 * 3));
}

#[test]
fn relays_are_spread_evenly_over_the_racks() {
    let mut world = World::new(6, 3, 90);
    put_in_racks(&mut world, 10);
    world.run(2 * MINUTE_MS);
    world.open_copies("main", "s1", 1_200, 3_000);
    world.run(MINUTE_MS);
    let mut racks = Vec::from_iter(world.relays("main").iter().map(|it| world.directory.racks[it].as_str()));
    racks.sort_unstable();
    assert_eq!(racks, ["r0", "r0", "r1", "r1", "r2", "r2"]);
}

/// How many of the first layout's relays say that they are in each rack.
fn relays_by_rack(world: &World) -> [usize; 3] {
    let relays = &world.layouts["main"].roster().relays;
    ["r0", "r1", "r2"].map(|rack| relays.iter().filter(|it| rack_of(&it.name) == Some(rack)).count())
}

#[test]
fn relays_take_their_racks_into_their_names_one_at_a_time_and_move_back_to_one_that_returns() {
    let mut world = World::new(6, 3, 90);
    world.run(2 * MINUTE_MS);
    world.open_copies("main", "s1", 1_200, 3_000);
    world.run(MINUTE_MS);
    assert_eq!((world.relays("main").len(), relays_by_rack(&world)), (6, [0; 3]));
    put_in_racks(&mut world, 10);
    for _ in 0..300 {
        world.run(1_000);
        assert!((5..=7).contains(&world.relays("main").len()));
    }
    assert_eq!(relays_by_rack(&world), [2; 3]);
    cut_power(&mut world, "s1", "r1", 20 * MINUTE_MS);
    world.run(19 * MINUTE_MS);
    assert_eq!(relays_by_rack(&world), [3, 0, 3]);
    world.run(30 * MINUTE_MS);
    assert_eq!(relays_by_rack(&world), [2; 3]);
    let version = world.layouts["main"].roster().version;
    world.run(10 * MINUTE_MS);
    assert_eq!(world.layouts["main"].roster().version, version);
}
