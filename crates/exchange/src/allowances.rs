//! What a paper says of how a pipe's lengths were worked out.

use loft_layout::{Reading, ShapeView};
use loft_piping::spec::spec_of;

/// What stands for the specification of a pipe that has none.
const NO_SPEC: &str = "none: no specification";

/// A sheet names so many pipes that have no specification.
const MOST_NAMED: usize = 12;

/// The same for the pipes of a sheet, in a sentence or two.
pub fn remark_on<'a>(pipes: impl Iterator<Item = ShapeView<'a>> + Clone) -> String {
    let bare = Vec::from_iter(pipes.clone().filter(|&it| spec_of(it).is_none()));
    let mut sentences = match bare.len() {
        0 => Vec::new(),
        count if count == pipes.clone().count() => {
            vec!["No pipe here has a specification, so none has allowances.".into()]
        }
        count => {
            let names = Vec::from_iter(bare.iter().take(MOST_NAMED).map(|it| format!("{:.24}", it.name())));
            let more =
                if count > MOST_NAMED { format!(" and {} more", count - MOST_NAMED) } else { String::new() };
            vec![format!("* No specification, so no allowances: {}{more}.", names.join(", "))]
        }
    };
    for (reading, word) in Reading::ALL.into_iter().zip(["Heights", "Specs"]) {
        sentences.extend(
            pipes.clone().any(|it| it.passes_over(reading)).then(|| format!("{word} are not turned on.")),
        );
    }
    sentences.join(" ")
}

/// The specification that a pipe's allowances are from, or why it has none, and whether its heights are left out.
pub fn allowances_of(pipe: ShapeView) -> String {
    let spec = match spec_of(pipe) {
        Some(name) => name,
        None if pipe.passes_over(Reading::Specs) => "none: specs are not turned on".into(),
        None => NO_SPEC.into(),
    };
    if pipe.passes_over(Reading::Heights) {
        format!("{spec}; heights are not turned on")
    } else {
        spec.into()
    }
}
