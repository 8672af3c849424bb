//! The request that says which shape a new one stands for.

use super::Draft;
use crate::{Field, Id, Op, Reason, Refusal, Value};

impl Draft<'_> {
    pub(super) fn give_origin(&mut self, name: &str, origin: Id) -> Result<(), Refusal> {
        let (shape, shapes) = (self.shape(name)?, &self.layout.shapes);
        let id = shapes.id(shape);
        if id.with_part(0) != self.context.edit || shapes.lines.origin_of(id) != id {
            let message = format!("{name} can be given an origin only once, in the batch that creates it");
            return Err(Refusal::malformed(message));
        }
        if origin >= self.context.edit {
            return Err(Refusal::new(Reason::Unknown, format!("the origin of {name} is no earlier shape")));
        }
        if let Some(first) = shapes.of_origin(origin) {
            let message = format!("that shape is there already, as {}", shapes.name(first));
            return Err(Refusal::new(Reason::Duplicate, message));
        }
        let value = Value::Text(format!("{origin:?}"));
        self.push(Op::Write { shape: self.shape_ref(shape), field: Field::origin(), value })
    }
}
