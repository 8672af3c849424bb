//! Random piping in space is frozen at one site and changed at two. What Loft says of that is checked against its own papers.

use std::collections::{BTreeMap, BTreeSet};

use loft_exchange::{Bill, ExportOptions, Listing, Stock, spools_to_remake};
use loft_formats::Lack;
use loft_layout::Edit;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::fabrication::{SPEC, import_spec, judge, paper};
use super::recuts::recuts;
use super::spools::records;
use super::*;

type Place = [f64; 3];

const AXES: [Place; 6] =
    [[1., 0., 0.], [-1., 0., 0.], [0., 1., 0.], [0., -1., 0.], [0., 0., 1.], [0., 0., -1.]];

fn step(from: Place, way: Place, length: f64) -> Place {
    [0, 1, 2].map(|it| ((from[it] + way[it] * length) * 1000.0).round() / 1000.0)
}

fn less(one: Place, other: Place) -> Place {
    [0, 1, 2].map(|it| one[it] - other[it])
}

fn dot(one: Place, other: Place) -> f64 {
    (0..3).map(|it| one[it] * other[it]).sum()
}

fn cross(one: Place, other: Place) -> Place {
    [[1, 2], [2, 0], [0, 1]].map(|[i, j]| one[i] * other[j] - one[j] * other[i])
}

fn norm(of: Place) -> f64 {
    dot(of, of).sqrt()
}

fn unit(of: Place) -> Place {
    of.map(|it| it / norm(of))
}

/// One site's copy, and the edits that it has made.
struct Site {
    layout: Layout,
    random: ChaCha8Rng,
    writer: Writer,
    edits: Vec<Edit>,
    /// What it calls its next shape or tie.
    count: u32,
}

impl Site {
    /// A refusal is no fault, since much is frozen.
    fn ask(&mut self, request: Value) {
        let request = loft_formats::parse_edit(&request.to_string()).unwrap();
        self.edits.extend(self.layout.author(self.writer, 0, &request).ok().map(|it| it.edit));
    }

    fn name(&mut self, stem: &str) -> String {
        self.count += 1;
        format!("{stem}{}", self.count)
    }

    fn tie(&mut self, follower: String, leader: String) -> Value {
        json!({"op": "define", "constraint": self.name("c"), "eq": format!("{follower} = {leader}")})
    }

    fn any(&mut self, kind: &str) -> Option<String> {
        let all = Vec::from_iter(
            self.layout.shapes().filter(|it| it.kind() == kind).map(|it| it.name().into_owned()),
        );
        all.choose(&mut self.random).cloned()
    }

    fn ends(&self, pipe: &str) -> [Place; 2] {
        let number = |name: String| match self.layout.shape(pipe).unwrap().value(&name) {
            Some(loft_layout::Value::Number(it)) => it as f64 / 1000.0,
            _ => 0.0,
        };
        [1, 2].map(|end| ["x", "y", "z"].map(|axis| number(format!("{axis}{end}"))))
    }

    fn pipe(&mut self, [x1, y1, z1]: Place, way: Place, bore: i64) -> (String, Value) {
        let [x2, y2, z2] = step([x1, y1, z1], way, f64::from(self.random.random_range(9..50) * 100));
        let (name, block) = (self.name("P"), ["A", "B"].choose(&mut self.random).unwrap());
        let create = json!({"op": "create", "shape": name, "kind": "pipe", "spec": "CS150", "bore": bore, "block": block,
            "x1": x1, "y1": y1, "z1": z1, "x2": x2, "y2": y2, "z2": z2});
        (name, create)
    }

    /// Joins a pipe to the end or the side of another, or puts a fitting on one.
    fn grow(&mut self) {
        let Some(host) = self.any("pipe") else { return };
        let [start, end] = self.ends(&host);
        let (way, length) = (unit(less(end, start)), norm(less(end, start)));
        let square = Vec::from_iter(AXES.into_iter().filter(|&it| dot(it, way).abs() < 1e-9));
        let Some(&aside) = square.choose(&mut self.random) else { return };
        let along = (length * self.random.random_range(0.2..0.8)).round();
        let ([x, y, _], is_along_x) = (step(start, way, along), way[0].abs() == 1.0);
        let bore = *[50, 50, 50, 80].choose(&mut self.random).unwrap();
        let has_sequel =
            self.layout.shapes().any(|it| it.kind() == "pipe" && self.ends(&it.name())[0] == end);
        let edits = match self.random.random_range(0..6) {
            0..3 if !has_sequel => {
                let ways =
                    [aside, aside, aside, way, unit(step(way, aside, 1.0)), unit(step(way, aside, 0.03))];
                let way = *ways.choose(&mut self.random).unwrap();
                let (name, create) = self.pipe(end, way, bore);
                let [x, y] = ["x", "y"].map(|it| self.tie(format!("{name}.{it}1"), format!("{host}.{it}2")));
                vec![create, x, y]
            }
            3 if is_along_x => {
                let (name, create) = self.pipe(step(start, way, along), aside, bore);
                vec![create, self.tie(format!("{name}.y1"), format!("{host}.y1"))]
            }
            4 | 5 if is_along_x => {
                let (name, &(kind, w)) =
                    (self.name("F"), [("valve", 270.0), ("flange", 50.0)].choose(&mut self.random).unwrap());
                let create = json!({"op": "create", "shape": name, "kind": kind, "x": x - w / 2.0, "y": y - 65.0, "w": w, "h": 130,
                    "facing": "right", "valve_type": "check", "block": self.layout.shape(&host).unwrap().attribute("block").unwrap().text()});
                vec![create, self.tie(format!("{name}.cy"), format!("{host}.y1"))]
            }
            _ => return,
        };
        self.ask(json!({"op": "batch", "edits": edits}));
    }

    fn change(&mut self) {
        let Some(pipe) = self.any("pipe") else { return };
        let [start, end] = self.ends(&pipe);
        let (way, length) = (unit(less(end, start)), norm(less(end, start)));
        let ends_at = |[x, y, z]: Place| json!({format!("{pipe}.x2"): x, format!("{pipe}.y2"): y, format!("{pipe}.z2"): z});
        let values = match self.random.random_range(0..10) {
            0 => ends_at(step(start, way, length + 200.0)),
            1 | 2 => {
                let tilt =
                    step(way, *AXES.choose(&mut self.random).unwrap(), self.random.random_range(0.002..0.2));
                ends_at(step(start, unit(tilt), length))
            }
            3 => json!({format!("{pipe}.field_welds"): self.random.random_range(0..9) * 100}),
            4 => {
                let Some(valve) = self.any("valve") else { return };
                let &(name, word) =
                    [("facing", "left"), ("valve_type", "gate")].choose(&mut self.random).unwrap();
                json!({format!("{valve}.{name}"): word})
            }
            5 => {
                let ties = Vec::from_iter(self.layout.constraints().map(|it| it.name().into_owned()));
                let tie = ties.choose(&mut self.random).cloned().unwrap_or("none".into());
                return self.ask(json!({"op": "remove", "constraint": tie}));
            }
            6 => return self.ask(json!({"op": "delete", "shape": pipe})),
            _ => return self.grow(),
        };
        self.ask(json!({"op": "set", "values": values}));
    }

    /// Gives the cut list of the pipes that it has frozen.
    fn freeze(&mut self, block: &str) -> BTreeMap<String, Vec<String>> {
        let sign = loft_layout::Sign { name: block.into(), owner: "ann".into(), ..Default::default() };
        let query = format!("block = {block}").parse().unwrap();
        let Ok(request) = loft_formats::freeze_where(&self.layout, sign.into(), &query) else {
            return BTreeMap::new();
        };
        self.edits.push(self.layout.author(self.writer, 0, &request).unwrap().edit);
        let (mut cuts, freeze) = (cut_list(&self.layout), self.layout.freeze(block).unwrap());
        cuts.retain(|pipe, _| freeze.shapes().any(|it| it.name() == *pipe));
        cuts
    }
}

/// A layout, and a site for each of two numbers that has it.
fn drawn(seed: u64) -> (Layout, [Site; 2]) {
    let site = |layout: &Layout, number: u32| Site {
        layout: layout.clone(),
        random: ChaCha8Rng::seed_from_u64(3 * seed + u64::from(number)),
        writer: Writer::from_random(u64::from(number) + 50),
        edits: Vec::new(),
        count: 1000 * number,
    };
    let mut first = site(&Layout::new(), 0);
    import_spec(&mut first.layout, "CS150", SPEC).unwrap();
    for y in [0.0, 100_000.0, 200_000.0] {
        let (_, create) = first.pipe([0.0, y, 0.0], AXES[0], 50);
        first.ask(create);
    }
    (0..45).for_each(|_| first.grow());
    judge(&mut first.layout);
    let sites = [1, 2].map(|it| site(&first.layout, it));
    (first.layout, sites)
}

fn merged([mut one, other]: [Site; 2]) -> Layout {
    other.edits.iter().for_each(|it| _ = one.layout.apply(it));
    one.layout.solve();
    judge(&mut one.layout);
    one.layout
}

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("LOFT_SEEDS").map_or(300, |it| it.parse().unwrap())
}

/// By pipe, the lengths of its pieces.
fn cut_list(layout: &Layout) -> BTreeMap<String, Vec<String>> {
    let mut cuts = BTreeMap::<_, Vec<_>>::new();
    for row in paper(layout, Listing::Cuts, &["id", "length_mm"]) {
        let (pipe, length) = row.split_once(' ').unwrap();
        cuts.entry(pipe.to_owned()).or_default().push(length.to_owned());
    }
    cuts
}

#[test]
fn a_frozen_pipe_whose_cut_list_differs_is_a_problem() {
    let (mut differing, mut spared) = (0, 0);
    for seed in seeds() {
        let (_, mut sites) = drawn(seed);
        let mut frozen = vec![("A", sites[0].freeze("A"))];
        assert_eq!(recuts(&sites[0].layout), [""; 0], "seed {seed}");
        if seed % 2 == 0 {
            sites[1].layout = sites[0].layout.clone();
            sites[0].edits.clear();
        }
        for site in &mut sites {
            (0..4).for_each(|_| site.change());
        }
        frozen.push(("B", sites[1].freeze("B")));
        let layout = merged(sites);
        let (now, listed) = (cut_list(&layout), recuts(&layout));
        for (block, cuts) in frozen {
            let Some(freeze) = layout.freeze(block) else { continue };
            for pipe in freeze.shapes().map(|it| it.name().into_owned()).filter(|it| cuts.contains_key(it)) {
                let (differs, is_listed) = (now.get(&pipe) != cuts.get(&pipe), listed.contains(&pipe));
                assert!(
                    is_listed || !differs,
                    "seed {seed}: {pipe} was {:?}, and is {:?}",
                    cuts[&pipe],
                    now.get(&pipe)
                );
                differing += usize::from(differs);
                spared += usize::from(!is_listed);
            }
        }
    }
    assert!(differing > 300 && spared > 5 * differing, "{differing} differ, and {spared} are not listed");
}

#[test]
fn a_frozen_pipe_whose_spool_differs_is_a_problem() {
    let (mut differing, mut alike) = (0, 0);
    for seed in seeds() {
        let (_, [mut site, _]) = drawn(seed);
        site.freeze("A");
        let frozen = site.layout.clone();
        (0..3).for_each(|_| site.change());
        let points = |layout: &Layout| {
            let (query, mut file) = ("has freeze".parse().unwrap(), Vec::new());
            loft_exchange::export(layout, Format::Pcf, Some(&query), &mut file).unwrap();
            let file = String::from_utf8(file).unwrap();
            let welded = records(&file).into_iter().filter(|it| it.0 == "PIPE" || it.1.contains(&"SKEY WW"));
            let said = |line: &&str| line.starts_with("END-POINT");
            BTreeSet::from_iter(
                welded.map(|it| BTreeSet::from_iter(it.1.into_iter().filter(said).map(String::from))),
            )
        };
        let changes = &points(&frozen) ^ &points(&site.layout);
        assert!(changes.is_empty() || !recuts(&site.layout).is_empty(), "seed {seed}: {changes:?}");
        differing += usize::from(!changes.is_empty());
        alike += usize::from(recuts(&site.layout).is_empty());
    }
    assert!(differing > 20 && alike > 20, "{differing} differ, and {alike} have no recut");
}

/// By spool, each point that the PCF has, with all that it says of that.
fn clouds(layout: &Layout) -> BTreeMap<String, Vec<(Place, String)>> {
    let (file, mut clouds) = (export(layout, Format::Pcf, None), BTreeMap::<_, Vec<_>>::new());
    for (keyword, lines) in records(&file) {
        let value = |name: &str| lines.iter().find_map(|it| it.strip_prefix(name)).map(str::trim);
        let Some(spool) = value("SPOOL-IDENTIFIER") else { continue };
        for (line, number) in lines.iter().filter(|it| it.contains("-POINT ")).zip(1..) {
            let words = Vec::from_iter(line.split(' '));
            let is_inlet = value("FLOW") == Some(&number.to_string());
            let said = format!(
                "{keyword} {:?} {:?} {:?} {is_inlet}",
                value("SKEY"),
                value("ITEM-CODE"),
                &words[4..]
            );
            // A bend's description has its angle, which shows in its points too.
            let said = if keyword == "BEND" { format!("{keyword} {:?}", &words[4..]) } else { said };
            clouds
                .entry(spool.to_owned())
                .or_default()
                .push(([1, 2, 3].map(|it| words[it].parse().unwrap()), said));
        }
    }
    clouds
}

/// Tries every three points of the new for the largest triangle of the old.
fn fits(old: &[(Place, String)], new: &[(Place, String)]) -> bool {
    const SLACK: f64 = 0.03;
    let triples = |cloud: &[(Place, String)]| {
        let places = Vec::from_iter(cloud.iter().map(|it| it.0));
        let count = places.len();
        (0..count.pow(3))
            .map(move |it| [it % count, it / count % count, it / count / count].map(|at| places[at]))
    };
    let sides = |[a, b, c]: [Place; 3]| [less(b, a), less(c, a), less(c, b)].map(norm);
    let size = |[a, b, c]: [Place; 3]| norm(cross(less(b, a), less(c, a))) + norm(less(b, a));
    let seen_from = |[a, b, c]: [Place; 3], point: Place| {
        let (ahead, point) = (unit(less(b, a)), less(point, a));
        let up = cross(ahead, less(c, a));
        match norm(up) < SLACK {
            true => [dot(ahead, point), norm(cross(ahead, point)), 0.0],
            false => [ahead, cross(unit(up), ahead), unit(up)].map(|it| dot(it, point)),
        }
    };
    let base = triples(old).max_by(|&one, &other| size(one).total_cmp(&size(other))).unwrap();
    let is_congruent = |it: &[Place; 3]| norm(less(sides(*it), sides(base))) < SLACK;
    old.len() == new.len()
        && triples(new).filter(is_congruent).any(|laid| {
            old.iter().all(|(point, said)| {
                new.iter().any(|it| {
                    it.1 == *said && norm(less(seen_from(laid, it.0), seen_from(base, *point))) < SLACK
                })
            })
        })
}

#[test]
fn a_spool_that_is_not_listed_fits_where_the_new_one_goes() {
    let (mut listed_count, mut moved) = (0, 0);
    for seed in seeds() {
        let (before, mut sites) = drawn(seed);
        for site in &mut sites {
            (0..5).for_each(|_| site.change());
        }
        let after = merged(sites);
        let listed = spools_to_remake([(&before, &|_| true), (&after, &|_| true)]).unwrap();
        let listed = BTreeSet::from_iter(listed.into_iter().map(|it| it.0));
        let [old, new] = [&before, &after].map(clouds);
        for name in old.keys().chain(new.keys()).filter(|&it| !listed.contains(it)) {
            let (old, new) =
                old.get(name).zip(new.get(name)).unwrap_or_else(|| panic!("seed {seed}: {name}"));
            assert!(old == new || fits(old, new), "seed {seed}: {name} was\n{old:?}\nand is\n{new:?}");
            moved += usize::from(old != new);
        }
        listed_count += listed.len();
    }
    assert!(listed_count > 1000 && moved > 50, "{listed_count} are listed, and {moved} have only moved");
}

/// The rows of the bill and of the cut list, the spools, and the PCF.
fn papers(layout: &Layout, lacks: &[Lack], query: Option<&str>) -> ([Vec<Value>; 3], String) {
    let (query, mut pcf) = (query.map(|it| it.parse::<loft_query::Query>().unwrap()), Vec::new());
    let lists = [(Listing::Totals, "rows"), (Listing::Cuts, "rows"), (Listing::Spools, "spools")].map(
        |(listing, field)| {
            let (mut bill, mut file) = (Bill::new(query.clone(), "", listing, true).unwrap(), Vec::new());
            bill.lacks = lacks.to_vec();
            bill.write(&Stock { layout, release: None, absence: None, part: None }, None, &mut file).unwrap();
            let mut rows = serde_json::from_slice::<Value>(&file).unwrap()[field].as_array().unwrap().clone();
            rows.iter_mut().for_each(|row| _ = row.as_object_mut().unwrap().remove("only_where"));
            rows.sort_by_key(Value::to_string);
            rows
        },
    );
    let options = ExportOptions { lacks: lacks.to_vec(), ..ExportOptions::default() };
    loft_exchange::export_with(layout, Format::Pcf, query.as_ref(), &options, &mut pcf).unwrap();
    (lists, String::from_utf8(pcf).unwrap())
}

fn changed(seed: u64) -> Layout {
    let (_, mut sites) = drawn(seed);
    sites.iter_mut().for_each(Site::change);
    merged(sites)
}

#[test]
fn a_parts_file_gives_its_papers_and_the_parts_add_up() {
    let mut with_context = 0;
    for seed in seeds().step_by(3) {
        let layout = changed(seed);
        let (whole, mut parts) = (papers(&layout, &[], None).0, Vec::new());
        for query in ["block = A", "block = B"] {
            let own = papers(&layout, &[], Some(query));
            let mut file = Vec::new();
            loft_exchange::export_released(&layout, &query.parse().unwrap(), &mut file).unwrap();
            let (part, report) = open("part.jsonl", file);
            assert_eq!(papers(&part, &report.lacks, None), own, "seed {seed}: {query}");
            with_context += usize::from(report.lacks.iter().any(|it| !it.context.is_empty()));
            assert!(own.0[2].iter().all(|it| whole[2].contains(it)), "seed {seed}: a spool of {query}");
            parts.push(own.0);
        }
        let mut cuts = [&parts[0][1][..], &parts[1][1]].concat();
        cuts.sort_by_key(Value::to_string);
        assert_eq!(cuts, whole[1], "seed {seed}");
        let quantities = |rows: &[Value]| {
            let mut sums = BTreeMap::<_, i64>::new();
            for row in rows {
                let key = ["kind", "bore", "to_bore", "angle_deg"].map(|it| row[it].to_string());
                *sums.entry(key).or_default() += row["quantity"].as_i64().unwrap();
            }
            sums
        };
        assert_eq!(
            quantities(&[&parts[0][0][..], &parts[1][0]].concat()),
            quantities(&whole[0]),
            "seed {seed}"
        );
    }
    assert!(with_context > 150, "{with_context}");
}

#[test]
fn bills_and_splits_outlast_the_upgrade_a_file_and_a_pipes_coming_back() {
    let splits = |layout: &Layout, query| {
        let [bill, _, spools] = papers(layout, &[], query).0;
        let spools = spools.iter().map(|it| format!("{} {}", it["pipes"], it["length_mm"]));
        (bill, BTreeSet::from_iter(spools))
    };
    let mut layout = Layout::new();
    import_spec(&mut layout, "CS150", SPEC).unwrap();
    let mut site = Site { layout, ..drawn(0).1.into_iter().next().unwrap() };
    let corners = [[0, 0], [2500, 0], [2500, 2500], [5000, 2500]];
    let create = |at: usize| {
        let ((id, block), [x1, y1], [x2, y2]) =
            ([("P3", "A"), ("P2", "B"), ("P1", "B")][at], corners[at], corners[at + 1]);
        json!({"op": "create", "shape": id, "kind": "pipe", "spec": "CS150", "bore": 50, "block": block,
            "x1": x1, "y1": y1, "x2": x2, "y2": y2})
    };
    let join = |site: &mut Site, later: &str, earlier: &str| {
        for axis in ["x", "y"] {
            let tie = site.tie(format!("{later}.{axis}1"), format!("{earlier}.{axis}2"));
            site.ask(tie);
        }
    };
    (0..3).for_each(|at| site.ask(create(at)));
    join(&mut site, "P2", "P3");
    join(&mut site, "P1", "P2");
    let mut old = site.layout.clone();
    old.read_as_in_0_6_0();
    assert_eq!(splits(&old, None).1.len(), 2);
    let (upgraded, origin) = (site.layout.clone(), old.shape("P3").unwrap().origin());
    site.ask(json!({"op": "delete", "shape": "P3"}));
    let claim = json!({"op": "origin", "shape": "P3", "origin": format!("{origin:?}")});
    site.ask(json!({"op": "batch", "edits": [create(0), claim]}));
    join(&mut site, "P2", "P3");
    assert_ne!(site.layout.shape("P3").unwrap().id(), origin);
    for layout in [&old, &upgraded, &site.layout] {
        let (filed, _) = open("whole.jsonl", export(layout, Format::Jsonl, None));
        for query in [None, Some("block = A"), Some("block = B")] {
            assert_eq!(splits(layout, query), splits(&old, query), "{query:?}");
            assert_eq!(splits(&filed, query), splits(&old, query), "{query:?}");
        }
    }
}

/// A known issue: where two pipes have an equal claim to a weld or an elbow, the older one gets it.
#[test]
#[should_panic(expected = "depends on age")]
fn papers_are_the_same_whatever_the_ages_of_the_shapes() {
    for seed in seeds().step_by(3) {
        let layout = changed(seed);
        let file = export(&layout, Format::Jsonl, None);
        let mut lines = Vec::from_iter(file.lines());
        lines[..layout.shape_count()].shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        let (shuffled, _) = open("shuffled.jsonl", lines.join("\n"));
        let ([bill, ..], _) = papers(&shuffled, &[], None);
        assert_eq!(bill, papers(&layout, &[], None).0[0], "seed {seed}");
        for query in [None, Some("block = A")] {
            assert!(
                papers(&shuffled, &[], query) == papers(&layout, &[], query),
                "seed {seed} depends on age"
            );
        }
    }
}

#[test]
fn a_layouts_file_gives_its_papers() {
    for seed in seeds().step_by(3) {
        let layout = changed(seed);
        let (filed, _) = open("whole.jsonl", export(&layout, Format::Jsonl, None));
        for query in [None, Some("block = A")] {
            assert_eq!(papers(&filed, &[], query), papers(&layout, &[], query), "seed {seed}");
        }
    }
}
