//! The request that says which shape a new one stands for.

use loft_layout::{Field, Id, Op, Reason, Refusal, Value};

use super::Draft;

impl Draft<'_> {
    pub(super) fn give_origin(&mut self, name: &str, origin: Id) -> Result<(), Refusal> {
        let (shape, raw) = (self.shape(name)?, self.layout.raw());
        let id = raw.shape_id(shape);
        if id.with_part(0) != self.context.edit || raw.origin_of(id) != id {
            let message = format!("{name} can be given an origin only once, in the batch that creates it");
            return Err(Refusal::malformed(message));
        }
        if origin >= self.context.edit {
            return Err(Refusal::new(Reason::Unknown, format!("the origin of {name} is no earlier shape")));
        }
        if let Some(first) = raw.shape_of_origin(origin) {
            let message = format!("that shape is there already, as {}", raw.shape_name(first));
            return Err(Refusal::new(Reason::Duplicate, message));
        }
        self.write_origin(shape, origin)
    }

    pub(super) fn write_origin(&mut self, shape: u32, origin: Id) -> Result<(), Refusal> {
        let value = Value::Text(format!("{origin:?}"));
        self.push(Op::Write { shape: self.shape_ref(shape), field: Field::origin(), value })
    }
}
