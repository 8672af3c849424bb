//! Timings and tables, so that every benchmark counts and prints in the same way.

use std::time::Instant;

/// Does some work, and returns its result and the seconds that it took.
pub fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let start = Instant::now();
    let result = work();
    (result, start.elapsed().as_secs_f64())
}

/// The least sample that `fraction` of the samples do not exceed. There must be one.
pub fn quantile(samples: &[f64], fraction: f64) -> f64 {
    let mut sorted = samples.to_vec();
    sorted.sort_by(f64::total_cmp);
    sorted[((sorted.len() as f64 * fraction).ceil() as usize).max(1) - 1]
}

/// A figure with no more decimals than two or three digits need.
pub fn figure(value: f64) -> String {
    let decimals = [10.0, 1.0, 0.1].iter().filter(|&&limit| value < limit).count();
    format!("{value:.decimals$}")
}

/// Prints a caption and a Markdown table, whose first row is its header.
pub fn print_table(caption: &str, rows: Vec<Vec<String>>) {
    let mut table = comfy_table::Table::new();
    let mut rows = rows.into_iter();
    table.load_preset(comfy_table::presets::ASCII_MARKDOWN);
    table.set_header(rows.next().unwrap_or_default()).add_rows(rows);
    println!("{caption}\n\n{table}\n");
}

/// A row of a table.
pub fn row(name: impl Into<String>, cells: impl IntoIterator<Item = impl Into<String>>) -> Vec<String> {
    std::iter::once(name.into()).chain(cells.into_iter().map(Into::into)).collect()
}

#[test]
fn a_quantile_is_a_sample_by_nearest_rank() {
    let samples: Vec<f64> = (1..=200).rev().map(f64::from).collect();
    assert_eq!(
        [0.0, 0.5, 0.99, 1.0].map(|fraction| quantile(&samples, fraction)),
        [1.0, 100.0, 198.0, 200.0]
    );
}
