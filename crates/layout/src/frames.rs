//! Merging a stream of wide moves so that a copy which is behind pays for the last one only.
//!
//! Writes commute with every other op. So a wide edit's are held until the layout is next read, and are dropped if its writer
//! has by then written the same attributes again.

use loft_solver::Tuning;

use crate::{Edit, Field, Layout, Op, Ref};

/// How many writers' edits are held at once.
const MOST_HELD: usize = 8;

/// Edits that a layout has counted, and whose writes it has yet to take. [Finish](Self::finish) before reading it, merging a
/// patch into it, or replacing it.
#[derive(Clone, Default)]
pub struct Frames {
    held: Vec<Edit>,
}

impl Edit {
    /// Whether it is wide, and only writes standard attributes.
    pub fn is_frame(&self) -> bool {
        let only_moves = |op: &Op| match op {
            Op::Write { field, .. } => !matches!(field, Field::Number(_) | Field::Text(_)),
            _ => matches!(
                op,
                Op::Start { .. }
                    | Op::Names(_)
                    | Op::HadRulings(_)
                    | Op::Gesture(_)
                    | Op::Incidental
                    | Op::Intent(_)
                    | Op::Returns { .. }
                    | Op::Undoes { .. }
            ),
        };
        self.ops.len() >= Tuning::current().frame_from_ops && self.ops.iter().all(only_moves)
    }
}

fn places(edit: &Edit) -> impl Iterator<Item = (&Ref, &Field)> {
    edit.ops
        .iter()
        .filter_map(|op| if let Op::Write { shape, field, .. } = op { Some((shape, field)) } else { None })
}

impl Frames {
    /// As [`Layout::apply`].
    pub fn apply(&mut self, layout: &mut Layout, edit: Edit) -> bool {
        if !edit.is_frame() || !layout.is_next(&edit) {
            return layout.apply(&edit);
        }
        layout.count_edit(&edit);
        let own = self.held.iter().position(|it| it.writer == edit.writer);
        if let Some(index) = own.or((self.held.len() == MOST_HELD).then_some(0)) {
            let earlier = self.held.remove(index);
            if earlier.time >= edit.time || !places(&earlier).eq(places(&edit)) {
                layout.apply_ops(&earlier);
            }
        }
        self.held.push(edit);
        true
    }

    /// Gives the layout all the writes that it lacks.
    pub fn finish(&mut self, layout: &mut Layout) {
        self.held.drain(..).for_each(|edit| layout.apply_ops(&edit));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Value, Writer};

    const SHAPES: usize = 300;

    #[test]
    fn only_the_last_of_a_writers_like_moves_is_applied_and_the_layout_is_the_same() {
        let edit = |writer, seq, time, ops| Edit { writer: Writer::from_random(writer), seq, time, ops };
        let create =
            |nth: usize| Op::Create { name: nth.to_string().into(), kind: "box".into(), values: [].into() };
        let made = edit(1, 1, 1, (0..SHAPES).map(create).collect());
        let shapes = Vec::from_iter(made.parts().map(|(id, _)| Ref(id)));
        let shift = |writer, time: u64, field: Field| {
            let write = |&shape| Op::Write { shape, field: field.clone(), value: Value::Number(time as i64) };
            edit(writer, time, time, shapes.iter().map(write).collect())
        };
        let (mut plain, mut layout, mut frames) = (Layout::new(), Layout::new(), Frames::default());
        let mut merge =
            |layout: &mut Layout, edit: Edit| assert_eq!(plain.apply(&edit), frames.apply(layout, edit));
        merge(&mut layout, made.clone());
        let attr = layout.attr_of(shapes[1].0, &Field::X).unwrap();
        (2..20).for_each(|time| merge(&mut layout, shift(2, time, Field::X)));
        assert_eq!(layout.solver.written(attr).1.time(), 1);

        merge(&mut layout, shift(2, 19, Field::X));
        merge(&mut layout, edit(1, 2, 20, vec![Op::Delete { shape: shapes[0] }]));
        merge(&mut layout, shift(2, 21, Field::Y));
        (3..3 + 2 * MOST_HELD as u64)
            .for_each(|writer| merge(&mut layout, shift(writer, 99 - writer, Field::W)));
        frames.finish(&mut layout);
        assert_eq!((layout.solve() > 0, layout.digest()), (plain.solve() > 0, plain.digest()));
    }
}
