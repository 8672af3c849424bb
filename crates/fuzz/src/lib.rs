//! Seeded mutation fuzzing. A target must not panic, and must stay within its allocation budget, on anything
//! made from its valid examples. Mutants that it accepts are mutated further.
//!
//! `cargo test -p loft-fuzz` runs a fixed quick set. `LOFT_FUZZ_SCALE=100` runs a hundred times as many, and
//! `LOFT_FUZZ_SEED` picks other ones. A failing input is shrunk and written to `kept/<target>/`, from where
//! every later run replays it first.

mod kept;
mod mutate;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Frames, records, files or edits, in order. They are mutated one by one, and dropped, repeated and swapped.
pub type Input = Vec<Vec<u8>>;

const MAX_POOL: usize = 256;
const MAX_FINDINGS: usize = 8;

/// Something to fuzz.
pub struct Target<'a> {
    /// Names its folder of kept inputs.
    pub name: &'a str,
    /// How many mutants the quick set tries.
    pub cases: u64,
    /// Valid inputs.
    pub examples: Vec<Input>,
    /// Tokens to insert, for text.
    pub words: &'a [&'a str],
    /// What it may hold at once, whatever the input.
    pub base_bytes: u64,
    /// What it may hold besides, for each byte of input.
    pub bytes_per_byte: u64,
    /// Runs one input, and says whether it was accepted.
    pub run: &'a dyn Fn(&Input) -> bool,
}

impl Target<'_> {
    /// Replays the kept inputs, then tries mutants. Panics at the end with each distinct failure.
    pub fn fuzz(&self) {
        let setting = |name, default| std::env::var(name).map_or(default, |n| n.parse::<u64>().expect(name));
        let cases = self.cases * setting("LOFT_FUZZ_SCALE", 1);
        let mut rng = ChaCha8Rng::seed_from_u64(setting("LOFT_FUZZ_SEED", 0));
        for example in &self.examples {
            assert_eq!(self.attempt(example), Ok(true), "{}: an example must be accepted", self.name);
        }
        let mut findings = BTreeMap::new();
        for (path, input) in kept::load(self.name) {
            if let Err(failure) = self.attempt(&input) {
                findings.insert(kind(&failure), format!("{}: {failure}", path.display()));
            }
        }
        let (mut pool, mut accepted) = (Vec::<Input>::new(), 0);
        for _ in 0..cases {
            let parents = if pool.is_empty() || rng.random() { &self.examples } else { &pool };
            let parent = &parents[mutate::below(&mut rng, parents.len())];
            let input = mutate::mutant(&mut rng, parent, self.words);
            match self.attempt(&input) {
                Ok(false) => {}
                Ok(true) => {
                    accepted += 1;
                    if pool.len() == MAX_POOL {
                        pool.swap_remove(mutate::below(&mut rng, MAX_POOL));
                    }
                    pool.push(input);
                }
                Err(failure) if findings.len() < MAX_FINDINGS => {
                    findings.entry(kind(&failure)).or_insert_with_key(|kind| {
                        let path = kept::save(self.name, &self.shrink(input, kind));
                        format!("{}: {failure}", path.display())
                    });
                }
                Err(_) => break,
            }
        }
        println!("{}: {cases} mutants, {accepted} accepted", self.name);
        assert!(findings.is_empty(), "{}", findings.into_values().collect::<Vec<_>>().join("\n"));
        assert!(0 < accepted && accepted < cases, "{}: mutants must be both accepted and refused", self.name);
    }

    /// Runs one input, and turns a panic or too much allocation into an error.
    pub fn attempt(&self, input: &Input) -> Result<bool, String> {
        let mut outcome = Ok(false);
        let usage =
            allocation_counter::measure(|| outcome = catch_unwind(AssertUnwindSafe(|| (self.run)(input))));
        let accepted = outcome.map_err(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            format!("panic: {}", text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("?"))
        })?;
        let input_bytes: u64 = input.iter().map(|piece| piece.len() as u64 + 1).sum();
        if usage.bytes_max > self.base_bytes + self.bytes_per_byte * input_bytes {
            return Err(format!("held {} bytes for {input_bytes} of input", usage.bytes_max));
        }
        Ok(accepted)
    }

    /// Drops every piece that the failure does not need.
    fn shrink(&self, mut input: Input, failure_kind: &str) -> Input {
        for index in (0..input.len()).rev() {
            let piece = input.remove(index);
            if !self.attempt(&input).is_err_and(|failure| kind(&failure) == failure_kind) {
                input.insert(index, piece);
            }
        }
        input
    }
}

/// The start of a failure's message without its numbers, so that one bug is reported once.
fn kind(failure: &str) -> String {
    failure.chars().filter(|c| !c.is_ascii_digit()).take(48).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn panics_and_large_allocations_are_failures() {
        let run =
            |input: &Input| !std::hint::black_box(vec![0_u8; 100 * usize::from(input[0][0])]).is_empty();
        let target = Target {
            name: "",
            cases: 0,
            examples: vec![],
            words: &[],
            base_bytes: 1000,
            bytes_per_byte: 0,
            run: &run,
        };
        assert_eq!(target.attempt(&vec![vec![10]]), Ok(true));
        assert_eq!(target.attempt(&vec![vec![11]]), Err("held 1100 bytes for 2 of input".into()));
        assert!(target.attempt(&vec![]).unwrap_err().starts_with("panic: index out of bounds"));
    }
}
