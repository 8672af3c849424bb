//! Promise 2: copies with the same edits are byte-identical, and every active constraint holds.

use loft_layout::Layout;
use loft_piping::CheckPiping;

use super::{Check, Checked, Violation, ensure};
use crate::history::Edits;

/// A copy's or server's layout equals one rebuilt from the edits and rulings that it claims to have.
pub fn equal(who: &str, layout: &Layout, rebuilt: &Layout) -> Checked {
    ensure!(
        layout.digest() == rebuilt.digest(),
        Check::Convergence,
        "{who} differs from a rebuild of its edits: {}",
        difference(&export(layout), &export(rebuilt))
    );
    ensure!(
        layout.ranks_digest() == rebuilt.ranks_digest(),
        Check::Convergence,
        "{who} has other noted ranks than a rebuild of its edits"
    );
    Ok(())
}

/// A copy that has loaded a snapshot puts its unsaved edits back on top, so none of them may be in it already.
/// Most edits do no visible harm when applied twice, and this does not wait for one that does.
pub fn applied_once(copy: usize, loaded: &Edits, unsaved: &[usize]) -> Checked {
    let twice = unsaved.iter().find(|&&edit| loaded.contains(edit));
    ensure!(twice.is_none(), Check::Convergence, "c{copy} loaded edit {twice:?}, and takes it for unsaved");
    Ok(())
}

/// The layout passes its own check against the reference solver, and the independent checker of layout files.
/// A constraint fails to hold only by way of an error value, which the workload provokes. Both find the same
/// checks broken.
pub fn sound(layout: &Layout) -> Checked {
    layout.self_check().map_err(|problem| Violation::new(Check::Convergence, problem))?;
    let file = export(layout);
    let report = loft_check::check(file.as_bytes()).expect("reading from memory cannot fail");
    let has_errors = file.contains(":null");
    let excused = |problem: &&loft_check::Problem| {
        problem.kind == loft_check::Kind::Broken || has_errors && problem.message.contains("error value")
    };
    let problem = report.problems.iter().find(|problem| !excused(problem));
    ensure!(problem.is_none(), Check::Convergence, "the independent checker says {problem:?} of\n{file}");
    let broken: Vec<_> = layout.checks().filter_map(|check| check.problem()).collect();
    let found = report.problems.iter().filter(|problem| problem.kind == loft_check::Kind::Broken);
    let agrees = |(own, found): (&loft_piping::Problem, &loft_check::Problem)| {
        own.subject == found.id
            && own.by.is_none_or(|by| found.message.contains(&format!(" {} mm", loft_layout::format_mm(by))))
    };
    let is_same = report.broken == broken.len() && broken.iter().zip(found).all(agrees);
    ensure!(is_same, Check::Convergence, "the independent checker does not find just {broken:?} in\n{file}");
    Ok(())
}

fn export(layout: &Layout) -> String {
    let mut file = Vec::new();
    loft_formats::write_layout(layout, &mut file).expect("writing to memory cannot fail");
    String::from_utf8(file).expect("a layout file is UTF-8")
}

/// The lines that only one of two texts has.
pub fn difference(found: &str, expected: &str) -> String {
    let only_in = |text: &str, other: &str, sign: &str| -> String {
        let lines = text.lines().filter(|line| !other.lines().any(|each| each == *line));
        lines.flat_map(|line| ["\n  ", sign, line]).collect()
    };
    let lines = only_in(found, expected, "found    ") + &only_in(expected, found, "expected ");
    if lines.is_empty() { "only in what does not show".into() } else { lines }
}
