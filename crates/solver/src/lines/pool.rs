//! Where long lines keep what does not fit in their places. Allocations of their own would be scattered, and each a wait.

use super::code::Instruction;
use super::line::Line;

/// A stretch of a pool.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) struct Span {
    start: u32,
    length: u32,
}

impl Span {
    pub fn store<T: Copy>(items: &[T], pool: &mut Vec<T>) -> Self {
        pool.extend(items);
        Self { start: (pool.len() - items.len()) as u32, length: items.len() as u32 }
    }

    #[inline]
    pub fn of<T>(self, pool: &[T]) -> &[T] {
        &pool[self.start as usize..][..self.length as usize]
    }
}

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct Pools {
    /// Slots with their factors.
    pub shares: Vec<(u32, i64)>,
    pub code: Vec<Instruction>,
    /// How many items the two had when they were last packed.
    packed: usize,
}

impl Pools {
    /// Drops what no line uses any more, once enough has been added to pay for that.
    #[inline]
    pub fn tidy(&mut self, lines: &mut [Line]) {
        if self.shares.len() + self.code.len() <= 2 * self.packed + lines.len() / 4 {
            return;
        }
        let old = std::mem::take(self);
        for line in lines {
            match line {
                Line::Long { shares, .. } => *shares = Span::store(shares.of(&old.shares), &mut self.shares),
                Line::Formula { code, .. } => *code = Span::store(code.of(&old.code), &mut self.code),
                _ => {}
            }
        }
        self.packed = self.shares.len() + self.code.len();
    }
}
