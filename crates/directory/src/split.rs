//! The layouts of a register that had split.

use crate::{Layout, Life};

impl Layout {
    /// The one record that the sides' records of a layout come to, given the one that was written last at the end. It is the
    /// furthest in its life, since machines may have acted on that, and has every name.
    pub fn reconcile<'a>(sides: impl Iterator<Item = &'a [u8]>) -> serde_json::Result<Vec<u8>> {
        let mut sides: Vec<Layout> = sides.map(serde_json::from_slice).collect::<Result<_, _>>()?;
        sides.sort_by_key(|it| match it.life {
            Life::Wanted(_) => 0,
            Life::Founding(..) => 1,
            Life::Placed(_) => 2,
            Life::Deleted => 3,
        });
        let mut layout = sides.pop().expect("some side has it");
        for other in sides {
            let names = other.names.into_iter().filter(|it| !layout.names.contains(it));
            layout.names = [Vec::from_iter(names), layout.names].concat();
            if let (Life::Placed(own), Life::Placed(theirs)) = (&mut layout.life, other.life)
                && theirs.roster.version > own.roster.version
            {
                own.roster = theirs.roster;
            }
        }
        serde_json::to_vec(&layout)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_layout_that_one_side_has_deleted_stays_deleted_with_all_its_names() {
        let sides =
            [r#"{"names":["a"],"life":"deleted"}"#, r#"{"names":["a","b"],"life":{"wanted":{"sites":[]}}}"#];
        let layout = Layout::reconcile(sides.iter().map(|it| it.as_bytes())).unwrap();
        assert_eq!(String::from_utf8(layout).unwrap(), r#"{"names":["b","a"],"life":"deleted"}"#);
    }
}
