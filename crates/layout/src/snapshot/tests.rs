//! Snapshots, patches, images and digests of a layout that has several sections, and so takes several threads.

use std::sync::LazyLock;

use rand::prelude::*;

use super::{MAGIC, SECTION_CONSTRAINTS, SECTION_SHAPES};
use crate::digest::{COLUMNS, Sink};
use crate::edit::op_priority;
use crate::keeps::Slot;
use crate::{Edit, Field, Id, Layout, Priority, Template, Value, Writer};

const SHAPES: usize = 2 * SECTION_SHAPES + 1_000;

struct Builder {
    layout: Layout,
    random: rand_chacha::ChaCha8Rng,
    time: u64,
    ops: usize,
}

impl Builder {
    fn begin_edit(&mut self) {
        (self.time, self.ops) = (self.time + 1, 0);
        let edit = Edit { writer: Writer::from_random(7), seq: self.time, time: self.time, ops: Vec::new() };
        self.layout.count_edit(&edit);
    }

    fn next(&mut self) -> Priority {
        self.ops += 1;
        op_priority(Id::new(self.time, Writer::from_random(7).get(), 0), self.ops)
    }

    fn any_shape(&mut self) -> u32 {
        let mut slots = std::iter::repeat_with(|| self.random.random_range(0..self.layout.shape_slots()));
        slots.find(|&slot| self.layout.is_occupied(slot)).unwrap()
    }

    fn write(&mut self, shape: u32, field: &Field) {
        let value = match self.random.random_range(0..300u32) {
            0 => Value::Error,
            number if field.is_text() => Value::Text("é".repeat(number as usize % 70)),
            number => Value::Number((i64::from(number) - 99).pow(4)),
        };
        let priority = self.next();
        self.layout.merge_write(shape, field, &value, priority);
    }

    /// Half of the fields are rare, and some names are of both types.
    fn any_field(&mut self) -> Field {
        let names = *[3, 900u32].choose(&mut self.random).unwrap();
        Field::named(&format!("f{}", self.random.random_range(0..names)), self.random.random())
    }

    fn create(&mut self, count: usize) {
        for index in 0..count {
            let (id, name) = (self.next(), format!("s{index}"));
            let kind = ["pipe", "valve", "tank"][index % 3];
            let values = Vec::from_iter(Field::standard(kind).iter().map(Value::empty));
            let shape = self.layout.create_shape(id, &name, kind, values.iter());
            self.write(shape, &Field::named("status", true));
            for _ in 0..index / 500 % 2 * 5 {
                let field = self.any_field();
                self.write(shape, &field);
            }
        }
    }

    fn define(&mut self, count: usize) {
        for index in 0..count {
            let text = format!("_0.f{0} = _1.f{0}", index % 20);
            let (id, shapes) = (self.next(), [self.any_shape(), self.any_shape()]);
            let layout = &mut self.layout;
            let relation =
                layout.forms.acquire(&mut layout.solver, &Template { text, ..Template::default() }).unwrap();
            layout.add_constraint(id, &format!("c{index}"), relation, &shapes, 0);
            layout.forms.release(&mut layout.solver, relation);
        }
    }

    fn churn(&mut self) {
        self.begin_edit();
        for _ in 0..300 {
            let (shapes, field) = ([(); 3].map(|()| self.any_shape()), self.any_field());
            self.write(shapes[0], &field);
            self.write(shapes[0], &Field::Label);
            let (version, attr) = (self.next(), self.layout.attr_or_unwritten(shapes[1], &field).unwrap());
            self.layout
                .set_slot(attr, Some(&Slot { version, keep: Some((version.into(), Value::empty(&field))) }));
            self.layout.delete(self.layout.shapes.id(shapes[2]));
        }
        self.create(200);
        self.define(100);
    }
}

/// The layout as it was made, and after changes of every kind.
static LAYOUTS: LazyLock<[Layout; 2]> = LazyLock::new(|| {
    let random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let mut builder = Builder { layout: Layout::new(), random, time: 0, ops: 0 };
    builder.begin_edit();
    builder.create(SHAPES);
    builder.define(SECTION_CONSTRAINTS + 9_000);
    builder.layout.solve();
    let first = builder.layout.clone();
    (0..4).for_each(|_| builder.churn());
    builder.layout.solve();
    [first, builder.layout]
});

fn assert_is_equal(found: &Layout, wanted: &Layout) {
    assert_eq!((found.size(), found.digest()), (wanted.size(), wanted.digest()));
    assert!(found.checkpoint() == wanted.checkpoint());
}

#[test]
fn a_snapshot_gives_the_same_layout_and_the_same_bytes_again() {
    LAYOUTS.iter().for_each(|layout| assert_is_equal(&Layout::load(&layout.checkpoint()).unwrap(), layout));
}

#[test]
fn a_patch_brings_an_earlier_layout_or_an_empty_one_up_to_date() {
    let [first, last] = &*LAYOUTS;
    let sizes = [first.clone(), Layout::new()].map(|mut behind| {
        let patch = last.patch(behind.base());
        behind.merge(&patch).unwrap();
        behind.solve();
        assert_is_equal(&behind, last);
        patch.len()
    });
    assert!(sizes[0] * 10 < sizes[1], "{sizes:?}");
}

#[test]
fn a_digest_is_what_it_was_when_attributes_were_held_by_row() {
    let digests = LAYOUTS.each_ref().map(|layout| blake3::Hash::from(layout.digest()).to_hex());
    assert_eq!(digests.each_ref().map(|it| &it[..16]), ["f0a45fa56edd4e56", "6b0a793f41a0be7e"]);
}

#[test]
fn attributes_that_were_taken_away_stay_so() {
    let [first, mut layout] = LAYOUTS.clone();
    let (shape, at) = (layout.shapes.in_order()[0], layout.latest_time);
    for (op, field) in [false, true].map(|text| Field::named("gone", text)).iter().enumerate() {
        layout.merge_write(shape, field, &Value::Absent, op_priority(Id::new(at, 9, 0), op));
    }
    let mut patched = first.clone();
    patched.merge(&layout.patch(first.base())).unwrap();
    for other in [patched, Layout::load(&layout.checkpoint()).unwrap()] {
        let same = other.shapes.find(layout.shapes.id(shape)).unwrap();
        assert_eq!(other.shape_record(same), layout.shape_record(shape));
    }
}

#[test]
fn a_snapshot_opens_whichever_column_first_has_each_writer() {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(3);
    let (mut layout, fields) = (Layout::new(), [Field::X, Field::named("weight", false)]);
    for time in 1..200 {
        let priority = op_priority(Id::new(time, random.random_range(1..40), 0), 0);
        match fields.get(random.random_range(0..3)).filter(|_| time > 1) {
            Some(field) => layout.merge_write(
                random.random_range(0..layout.shape_slots()),
                field,
                &Value::Number(1),
                priority,
            ),
            None => _ = layout.create_shape(priority, "s", "box", [].iter()),
        }
        layout.latest_time = time;
    }
    layout.solve();
    assert_is_equal(&Layout::load(&layout.checkpoint()).unwrap(), &layout);
}

fn read_image(label: &[u8], image: &[u8]) -> std::io::Result<Layout> {
    Layout::read_image(label, image.len() as u64, |to, at| {
        std::io::Read::read_exact(&mut &image[at as usize..], to)
    })
}

#[test]
fn a_layout_from_an_image_goes_on_as_the_original_does() {
    let mut image = Vec::new();
    LAYOUTS[1].write_image(b"this build", &mut image).unwrap();
    let [restored, original] =
        [read_image(b"this build", &image).unwrap(), LAYOUTS[1].clone()].map(|layout| {
            let random = rand_chacha::ChaCha8Rng::seed_from_u64(2);
            let mut builder = Builder { time: layout.latest_time, layout, random, ops: 0 };
            builder.churn();
            builder.layout.solve();
            builder.layout
        });
    assert_is_equal(&restored, &original);
    assert!(
        original.shapes().all(|it| restored.shape(&it.name()).is_some_and(|found| found.id() == it.id()))
    );
    assert!(original.constraints().all(|it| restored.has_constraint(it.id())));

    assert!(read_image(b"another build", &image).is_err());
    let bytes = image.len();
    for at in (0..8).map(|eighths| bytes * eighths / 8).chain([1, 34, 36, 50].map(|it| bytes - it)) {
        image[at] ^= 1;
        assert!(
            read_image(b"this build", &image).is_err() && read_image(b"this build", &image[..at]).is_err()
        );
        image[at] ^= 1;
    }
}

impl Sink for Vec<Vec<u8>> {
    fn begin(&mut self, _: u64) {
        self.push(Vec::new());
    }

    fn bytes(&mut self, bytes: &[u8]) {
        self.last_mut().unwrap().extend(bytes);
    }
}

#[test]
fn a_snapshot_of_version_1_opens() {
    let (layout, mut columns) = (&LAYOUTS[1], Vec::new());
    layout.pour(&mut columns);
    let start = postcard::to_extend(&layout.bookkeeping(|_| true), [MAGIC, &[1, 0]].concat()).unwrap();
    let bytes = columns[..COLUMNS].iter().fold(start, |bytes, it| postcard::to_extend(it, bytes).unwrap());
    assert_is_equal(&Layout::load(&bytes).unwrap(), layout);
}

#[test]
fn a_snapshot_that_is_cut_short_or_damaged_in_any_section_is_refused() {
    let mut bytes = LAYOUTS[0].snapshot();
    for tenths in 1..10 {
        let at = bytes.len() * tenths / 10;
        assert!(Layout::load(&bytes[..at]).is_err());
        bytes[at] ^= 0xff;
        assert!(Layout::load(&bytes).is_err());
        bytes[at] ^= 0xff;
    }
}
