//! The planner among simulated machines. [`World`] checks its rules at every step.

mod racks;
mod world;

use std::collections::BTreeSet;

use loft_directory::{Change, Directory, Usage};
use loft_roster::{Stage, machine_of};
use rand::Rng;
use rand::seq::IteratorRandom;

use self::world::{CAPACITY, MINUTE_MS, World};

fn yard(seed: u64, sites: usize, machines: usize, layouts: usize) -> World {
    with_layouts(World::new(seed, sites, machines), layouts)
}

fn with_layouts(mut world: World, layouts: usize) -> World {
    (0..layouts).for_each(|number| world.create(&format!("hull-{number}")));
    world.run_until_whole(MINUTE_MS);
    world
}

fn storm(seed: u64, has_racks: bool) {
    let mut world = yard(seed, 4, 24 + 12 * (seed % 2) as usize, 8);
    world.mishaps = 0.2;
    if has_racks {
        racks::put_in_racks(&mut world, 2);
    }
    for round in 0..40 {
        let (name, until_ms) =
            (world.any_machine(), world.now_ms + world.random.random_range(0..8 * MINUTE_MS));
        let site = world.machines[&name].site.clone();
        let mut seats = world.layouts.values().flat_map(|it| &it.roster().seats);
        let coming = seats.find(|it| it.stage == Stage::Joining).map(|it| it.name.clone());
        match (world.random.random_range(0..12), coming) {
            (0..5, Some(server)) => world.machine(machine_of(&server)).down_until_ms = until_ms,
            (0..3, _) => world.machine(&name).down_until_ms = until_ms,
            (3, _) => world.machine(&name).unheard_until_ms = until_ms,
            (4 | 5, _) => _ = world.cut_until_ms.insert(site.clone(), until_ms),
            (6, _) => world.replace_planner(),
            (7, _) => world.create(&format!("late-{round}")),
            (9, _) => {
                let sites = (0..4).map(|it| format!("s{it}")).filter(|it| *it != site).collect();
                _ = world.directory.apply(&Change::SetSites {
                    layout: "hull-1".into(),
                    sites,
                    servers: None,
                });
            }
            (10, _) => (2..4).for_each(|it| world.machine(&format!("{site}-{it}")).down_until_ms = until_ms),
            (8, _) => _ = world.directory.apply(&Change::DrainMachine { machine: format!("{site}-0") }),
            _ => world.directory.apply(&Change::ResumeMachine { machine: format!("{site}-0") }).unwrap(),
        }
        let copies = world.random.random_range(0..600);
        world.open_copies(&format!("hull-{}", round % 3), &site, copies, 3_000);
        let pause_ms = world.random.random_range(1_000..MINUTE_MS) >> world.random.random_range(0..4);
        world.run(pause_ms);
    }
    if has_racks {
        // Its rack's only other machine is about to die.
        world.directory.apply(&Change::ResumeMachine { machine: "s1-0".into() }).unwrap();
    }
    world.run(8 * MINUTE_MS);
    world.machine("s1-1").down_until_ms = u64::MAX;
    world.run_until_whole(10 * MINUTE_MS);
    world.run(2 * MINUTE_MS);
    assert!(world.is_whole(), "a late request has changed a layout behind the directory's back");
    assert!(!has_racks || racks::most_in_a_rack(&world) == 1);
    world.crowds.clear();
    world.run(5 * MINUTE_MS);
    assert!(world.layouts.values().all(|it| it.roster().relays.is_empty()));
}

#[test]
fn relays_follow_the_copies_and_outlast_a_cut_and_a_new_planner() {
    let mut world = yard(8, 3, 90, 4);
    let relays_after = |world: &mut World, copies, edits_per_s, time_ms| {
        world.open_copies("main", "s1", copies, edits_per_s);
        world.run(time_ms);
        world.relays("main")
    };
    assert_eq!(relays_after(&mut world, 750, 3_000, MINUTE_MS).len(), 0);
    assert_eq!(relays_after(&mut world, 1_200, 3_000, 15_000).len(), 6);
    let relays = relays_after(&mut world, 1_200, 32_000, 15_000);
    assert!(relays.len() == 19 && relays.iter().all(|it| it.starts_with("s1")), "{relays:?}");

    let version = world.layouts["main"].roster().version;
    relays_after(&mut world, 1_200, 0, 30_000);
    world.replace_planner();
    relays_after(&mut world, 1_100, 32_000, 2 * MINUTE_MS);
    world.cut_until_ms.insert("s1".into(), world.now_ms + 5 * MINUTE_MS);
    world.run(10 * MINUTE_MS);
    assert_eq!(world.layouts["main"].roster().version, version);

    world.machine(&relays[0]).down_until_ms = u64::MAX;
    world.directory.apply(&Change::DrainMachine { machine: relays[1].clone() }).unwrap();
    world.run_until_whole(2 * MINUTE_MS);
    assert_eq!(world.relays("main").len(), 19);
    assert_eq!(relays_after(&mut world, 0, 0, 2 * MINUTE_MS).len(), 0);
}

#[test]
fn idle_copies_have_the_relays_that_their_peak_will_need() {
    let mut world = World::new(8, 6, 180);
    world.sites_each = 6;
    let mut world = with_layouts(world, 2);
    for (edits_per_s, time_ms) in [(0, 15_000), (40_000, 2 * MINUTE_MS), (0, 5 * MINUTE_MS)] {
        for site in (0..6).map(|it| format!("s{it}")) {
            world.open_copies("hull-0", &site, 960, edits_per_s);
            world.open_copies("hull-1", &site, 252, edits_per_s / 4);
        }
        world.run(time_ms);
        assert_eq!((world.relays("hull-0").len() / 6 >= 16, world.relays("hull-1").len()), (true, 0));
    }
}

#[test]
fn levelling_ends_on_machines_whose_speed_keeps_changing() {
    let mut world = World::new(15, 6, 180);
    world.sites_each = 6;
    let mut world = with_layouts(world, 60);
    for id in (0..60).map(|it| format!("hull-{it}")).choose_multiple(&mut world.random, 20) {
        world
            .usage
            .insert(id.clone(), Usage { memory_mib: 300, millicores: world.random.random_range(180..260) });
        world.open_copies(&id, "s0", 30, 500);
    }
    let moves = [3, 10].map(|minutes| {
        for _ in 0..6 * minutes {
            world.machines.values_mut().for_each(|it| {
                it.slowness_percent = {
                    let most = if world.random.random_bool(0.05) { 150 } else { 20 };
                    world.random.random_range(0..most)
                }
            });
            world.run(10_000);
        }
        std::mem::take(&mut world.moves)
    });
    println!("moves in the first 3 minutes, and in the next 10: {moves:?}");
    assert!(moves[0] > 0 && moves[1] == 0, "{moves:?}");
}

#[test]
fn most_of_a_site_is_not_given_up_while_it_reboots_though_people_wait_for_it() {
    for (seed, down_ms) in (0..).zip([30_000, MINUTE_MS, 110_000]) {
        let mut world = yard(seed, 3, 36, 6);
        world.open_copies("main", "s1", 30, 500);
        world.run(3 * MINUTE_MS);
        let (until_ms, before) = (world.now_ms + down_ms, world.directory.roster("main").cloned());
        ["s0-0", "s0-1"].into_iter().for_each(|name| world.machine(name).down_until_ms = until_ms);
        world.run(5 * MINUTE_MS);
        assert_eq!(world.directory.roster("main"), before.as_ref());

        ["s0-0", "s0-1"].into_iter().for_each(|name| world.machine(name).down_until_ms = u64::MAX);
        world.run(150_000);
        assert!(world.is_layout_whole("main"));
    }
}

#[test]
fn relays_go_only_where_there_is_room_and_only_if_there_is_room_for_enough() {
    for (machines, expected) in [(24, 0), (30, 4)] {
        let mut world = yard(9, 3, machines, 1);
        world.usage.insert("hull-0".into(), Usage { memory_mib: 100, millicores: 800 });
        world.run(MINUTE_MS);
        world.open_copies("main", "s0", 3_000, 20_000);
        world.run(MINUTE_MS);
        assert_eq!(world.relays("main").len(), expected);
        assert!(world.relays("main").iter().all(|it| world.directory.layouts_on(it).next().is_none()));
    }
}

#[test]
fn every_layout_is_whole_after_a_storm_of_faults() {
    for seed in 0..std::env::var("LOFT_SEEDS").map_or(100, |it| it.parse().unwrap()) {
        println!("seed {seed}");
        storm(seed, false);
    }
}

#[test]
fn every_layout_is_whole_and_in_different_racks_after_a_storm_of_faults() {
    for seed in 0..std::env::var("LOFT_SEEDS").map_or(20, |it| it.parse().unwrap()) {
        println!("seed {seed}");
        storm(seed, true);
    }
}

/// Kills a tenth of the machines, which have 20 layouts in work and 500 at rest, and waits until all of those are whole.
fn lose_a_tenth(machines: usize, sites_each: usize) -> World {
    let mut world = World::new(1, 6, machines);
    world.sites_each = sites_each;
    let mut world = with_layouts(world, 520);
    let in_work = Vec::from_iter((500..520).map(|number| format!("hull-{number}")));
    for id in &in_work {
        world.open_copies(id, &world.layouts[id].roster().sites[0].clone(), 30, 500);
    }
    let dead = world.machines.keys().cloned().choose_multiple(&mut world.random, machines / 10);
    let lost = dead.iter().flat_map(|name| world.directory.layouts_on(name)).count();
    dead.iter().for_each(|name| world.machine(name).down_until_ms = u64::MAX);
    let began_ms = world.now_ms;
    while !in_work.iter().all(|id| world.is_layout_whole(id)) {
        assert!(world.now_ms < began_ms + 4 * MINUTE_MS, "the layouts in work did not go first");
        world.run(1_000);
    }
    let first_ms = world.now_ms - began_ms;
    let all_ms = first_ms + world.run_until_whole(10 * MINUTE_MS - first_ms);
    println!(
        "{lost} servers of {machines} machines were replaced in {all_ms} ms, those in work in {first_ms} ms"
    );
    assert_eq!(world.moves, lost as u64);
    world
}

#[test]
fn a_tenth_of_the_machines_are_replaced_within_ten_minutes() {
    lose_a_tenth(120, 6);
}

#[test]
fn two_dead_servers_of_one_site_are_replaced_too() {
    let mut world = lose_a_tenth(1_000, 3);
    let missing = |world: &World| {
        let seats = world.layouts.values().flat_map(|it| &it.roster().seats);
        BTreeSet::from_iter(
            seats.filter(|it| it.stage == Stage::Missing).map(|it| machine_of(&it.name).to_owned()),
        )
    };
    let lost = missing(&world);
    assert!(lost.len() > 20);
    for machine in lost.clone() {
        world.directory.apply(&Change::DrainMachine { machine }).unwrap();
    }
    world.run(MINUTE_MS);
    assert_eq!(missing(&world), lost, "a drain is no consent to a loss");
    for (number, machine) in lost.into_iter().enumerate() {
        match number % 2 {
            0 => world.machine(&machine).down_until_ms = 0,
            _ => world.write_off(&machine),
        }
    }
    world.run(MINUTE_MS);
    assert_eq!(missing(&world), BTreeSet::new());
}

#[test]
fn all_three_are_replaced_but_not_while_half_of_their_site_is_silent() {
    let mut world = yard(10, 3, 36, 6);
    world.open_copies("main", "s1", 30, 500);
    world.run(3 * MINUTE_MS);
    let until_ms = world.now_ms + 20 * MINUTE_MS;
    (0..6).for_each(|it| {
        world.machine(&format!("s0-{it}")).down_until_ms = if it < 3 { u64::MAX } else { until_ms }
    });
    world.run(21 * MINUTE_MS);
    assert_eq!(world.layouts["main"].roster().version, 0);
    world.run_until_whole(5 * MINUTE_MS);
}

#[test]
fn a_new_planner_goes_on_with_the_waits_of_the_last() {
    let mut world = yard(13, 3, 36, 6);
    ["s0-0", "s0-1", "s1-0"].into_iter().for_each(|name| world.machine(name).down_until_ms = u64::MAX);
    for _ in 0..8 {
        world.run(45_000);
        world.replace_planner();
    }
    assert!(world.is_whole());
}

#[test]
fn servers_leave_a_failed_disk_and_one_that_keeps_failing_leaves_alone() {
    let mut world = yard(11, 3, 18, 6);
    let count = |world: &World, machine| world.directory.layouts_on(machine).count();
    let before = count(&world, "s1-0");
    world.machine("s0-0").has_disk_failed = true;
    world.machine("s1-0").failing.insert("main".into());
    world.run(MINUTE_MS);
    assert_eq!(world.moves, 0);
    world.run(10 * MINUTE_MS);
    assert!(world.is_whole());
    assert_eq!((count(&world, "s0-0"), count(&world, "s1-0")), (0, before - 1));
}

#[test]
fn no_server_is_sent_to_a_machine_where_that_layout_keeps_failing() {
    let mut world = yard(11, 3, 12, 0);
    ["s1-0", "s1-3"].into_iter().for_each(|name| _ = world.machine(name).failing.insert("main".into()));
    world.run(10 * MINUTE_MS);
    assert_eq!(world.moves, 0);
    world.machine("s1-3").failing.clear();
    world.run(MINUTE_MS);
    assert_eq!(world.moves, 1);
}

#[test]
#[should_panic(expected = "main is not whole")]
fn a_layout_that_loses_five_of_its_nine_servers_is_mended() {
    let mut world = yard(11, 3, 36, 0);
    for name in ["s0-0", "s0-1", "s1-0", "s1-1", "s2-0"] {
        world.machine(name).down_until_ms = u64::MAX;
    }
    world.run_until_whole(20 * MINUTE_MS);
}

#[test]
fn one_of_two_layouts_leaves_a_machine_that_they_overload_unless_no_other_would_be_better_off() {
    let half = [Usage { memory_mib: 2_000, millicores: 0 }, Usage { memory_mib: 0, millicores: 480 }];
    for (usage, machines, moves) in [(half[0], 18, 9), (half[1], 18, 9), (CAPACITY, 18, 0)] {
        let mut world = yard(12, 3, machines, 2);
        let shares_all = |id: &&String| world.directory.layouts[*id].machines().contains(&"s0-0");
        let ids = Vec::from_iter(world.directory.layouts.keys().filter(shares_all).cloned());
        assert_eq!(ids.len(), 2);
        ids.iter().for_each(|id| world.open_copies(id, "s0", 9, 100));
        world.usage.extend(ids.into_iter().map(|id| (id, usage)));
        world.run(30 * MINUTE_MS);
        assert!(world.is_whole());
        assert_eq!(world.moves, moves);
    }
}

#[test]
fn servers_in_work_are_levelled_among_resting_ones_and_then_stay_though_their_load_wavers() {
    let mut world = yard(14, 3, 30, 200);
    let ids = world.directory.layouts.iter().filter(|(_, layout)| layout.machines().contains(&"s0-4"));
    let ids = Vec::from_iter(ids.take(8).map(|(id, _)| id.clone()));
    let work = |world: &mut World, seconds| {
        for _ in 0..seconds {
            for id in &ids {
                let millicores = world.random.random_range(195..215);
                world.usage.insert(id.clone(), Usage { memory_mib: 300, millicores });
                world.open_copies(id, "s0", 9, 100);
            }
            world.run(1_000);
        }
    };
    work(&mut world, 90);
    for name in world.machines.keys() {
        let count = ids.iter().filter(|id| world.directory.layouts[*id].machines().contains(&name.as_str()));
        assert!((2..=3).contains(&count.count()), "{name}");
    }
    let moves = world.moves;
    work(&mut world, 600);
    assert_eq!(world.moves, moves);
}

#[test]
fn no_cut_is_taken_for_a_death_and_nor_is_a_slow_start_after_a_power_failure() {
    let mut world = yard(2, 4, 40, 20);
    let until_ms = world.now_ms + 30 * MINUTE_MS;
    world.cut_until_ms.insert("s0".into(), until_ms);
    world.machine("s1-1").unheard_until_ms = until_ms;
    for (number, machine) in world.machines.values_mut().filter(|it| it.site == "s2").enumerate() {
        machine.down_until_ms = until_ms + 10_000 * number as u64;
    }
    world.run(40 * MINUTE_MS);
    assert_eq!(world.moves, 0);
}

#[test]
fn while_all_is_well_nothing_is_written_and_a_machine_does_the_same_however_many_there_are() {
    for machines in [12, 1_000] {
        let mut world = yard(3, 3, machines, machines / 2);
        for (name, machine) in &world.machines {
            assert!(machine.news <= 2 * world.directory.layouts_on(name).count() as u64);
        }
        world.run(MINUTE_MS);
        world.writes = 0;
        world.machines.values_mut().for_each(|it| (it.reports, it.calls) = (0, 0));
        world.run(MINUTE_MS);
        assert_eq!(world.writes, 0);
        assert!(world.machines.values().all(|it| (it.reports, it.calls) == (12, 0)));
    }
}

#[test]
fn servers_are_spread_evenly_and_keep_away_from_a_large_or_busy_layout() {
    let [large, busy] = [Usage { millicores: 0, ..CAPACITY }, Usage { memory_mib: 0, ..CAPACITY }];
    for usage in [large, busy] {
        let mut world = World::new(4, 3, 27);
        world.usage.insert("main".into(), usage);
        (0..20).for_each(|number| world.create(&format!("hull-{number}")));
        world.run_until_whole(MINUTE_MS);
        for name in world.machines.keys() {
            let has_main = world.directory.layouts["main"].machines().contains(&name.as_str());
            assert_eq!(world.directory.layouts_on(name).count(), if has_main { 1 } else { 10 }, "{name}");
        }
    }
}

#[test]
fn a_layout_never_runs_out_of_seats() {
    let mut world = yard(5, 3, 12, 2);
    for _ in 0..2_000 {
        let machine = world
            .machines
            .keys()
            .filter(|it| it.starts_with("s0"))
            .choose(&mut world.random)
            .unwrap()
            .clone();
        world.directory.apply(&Change::DrainMachine { machine: machine.clone() }).unwrap();
        world.run_until_whole(2 * MINUTE_MS);
        world.directory.apply(&Change::ResumeMachine { machine }).unwrap();
    }
    assert!(world.moves > 3 * loft_roster::MAX_SEATS as u64);
    assert!(world.layouts.values().all(|it| it.roster().seats.len() < 20));
}

#[test]
fn the_directory_reads_back_from_its_changes() {
    let mut world = yard(6, 3, 12, 2);
    racks::put_in_racks(&mut world, 2);
    let roster = || world.layouts["main"].roster().clone();
    let changes = world.directory.changes_since(&Directory::read("main", roster(), []).unwrap());
    let entries = changes.iter().map(|(key, value)| (key.as_str(), value.as_deref().unwrap()));
    assert_eq!(Directory::read("main", roster(), entries).unwrap(), world.directory);
}

#[test]
fn senseless_changes_are_refused_and_change_nothing() {
    let mut directory = yard(7, 3, 9, 2).directory;
    let cases = [
        (r#""rename_layout","layout":"hull-0","name":"aurora""#, ""),
        (r#""create_layout","name":"HULL-0""#, "a name of the layout aurora"),
        (r#""rename_layout","layout":"main","name":"aurora""#, "already"),
        (r#""delete_layout","layout":"aurora""#, "archive aurora"),
        (r#""archive_layout","layout":"hull-0""#, ""),
        (r#""delete_layout","layout":"aurora""#, ""),
        (r#""unarchive_layout","layout":"aurora""#, "there is no layout"),
        (r#""create_layout","name":"aurora""#, "a deleted layout"),
        (r#""delete_layout","layout":"main""#, "first layout"),
        (r#""create_layout","name":"b","servers":4"#, "has 3 machines"),
        (r#""create_layout","name":"b","servers":0"#, "1 to 5 servers"),
        (r#""create_layout","name":"b","sites":["s0","s0"]"#, "different sites"),
        (r#""create_layout","name":"b","sites":["s9"]"#, "has 0 machines"),
        (r#""set_rack","machine":"s9-0","rack":"r1""#, "there is no machine"),
        (r#""drain_machine","machine":"s0-0""#, "join one first"),
        (r#""remove_machine","machine":"s0-0""#, "drain it first"),
        (r#""join_machine","machine":"s0-0","site":"s1","address":"h:1""#, "at site s0"),
        (r#""join_machine","machine":"new","site":"s0","address":"s0-0:1""#, "has the address"),
    ];
    for (fields, expected) in cases {
        let before = directory.clone();
        match directory.apply(&serde_json::from_str(&format!("{{\"op\":{fields}}}")).unwrap()) {
            Ok(()) => assert_eq!(expected, "", "{fields}"),
            Err(refusal) => {
                assert!(
                    !expected.is_empty() && refusal.to_string().contains(expected),
                    "{fields}: {refusal}"
                );
                assert_eq!(directory, before);
            }
        }
    }
}

#[test]
fn a_new_layout_opens_without_founders_that_have_died_but_waits_for_a_site_that_is_cut_off() {
    for dead in [0, 2, 3] {
        let mut world = yard(3, 3, 30, 1);
        world.create("late");
        world.run(1_000);
        let founders =
            world.directory.layouts["late"].machines().into_iter().filter(|it| it.starts_with("s1"));
        for name in Vec::from_iter(founders.take(dead).map(String::from)) {
            world.machine(&name).down_until_ms = u64::MAX;
        }
        world.cut_until_ms.insert("s1".into(), world.now_ms + 10 * MINUTE_MS);
        world.run(9 * MINUTE_MS);
        assert!(world.directory.layouts["late"].placement().is_none());
        world.run_until_whole(6 * MINUTE_MS);
    }
}

#[test]
fn a_new_layout_does_not_open_with_too_few_founders_to_choose_an_arbiter() {
    let mut world = yard(3, 3, 30, 1);
    world.sites_each = 2;
    world.create("late");
    world.run(1_000);
    let founders = world.directory.layouts["late"].machines();
    for name in Vec::from_iter(founders.into_iter().take(2).map(String::from)) {
        world.machine(&name).down_until_ms = u64::MAX;
    }
    world.run(9 * MINUTE_MS);
    assert!(world.directory.layouts["late"].placement().is_none());
}

#[test]
fn sites_that_correct_others_hold_though_a_step_towards_those_shows_late() {
    let mut world = yard(1, 3, 12, 0);
    let (mut planner, roster) =
        (loft_directory::Planner::new(0), world.directory.roster("main").unwrap().clone());
    for count in [2, 3] {
        let sites = (0..count).map(|it| format!("s{it}")).collect();
        world.directory.apply(&Change::SetSites { layout: "main".into(), sites, servers: None }).unwrap();
        world.directory = planner.poll(0, &world.directory);
    }
    let close = loft_roster::Request { close: Some("s2".into()), ..Default::default() };
    planner.handle_roster("main", roster.begin(&close).unwrap());
    (0..3).for_each(|_| world.directory = planner.poll(0, &world.directory));
    assert_eq!(world.directory.layouts["main"].placement().unwrap().sites.as_ref().map(Vec::len), Some(3));
}
