//! The mutations. They know that numbers and lengths are mostly varints, and nothing else of any format.

use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::Input;

const MAX_PIECE_BYTES: usize = 1 << 16;
const MAX_PIECES: usize = 2048;

pub fn below(rng: &mut ChaCha8Rng, bound: usize) -> usize {
    rng.random_range(0..bound as u32) as usize
}

pub fn mutant(rng: &mut ChaCha8Rng, parent: &Input, words: &[&str]) -> Input {
    let mut input = parent.clone();
    for _ in 0..[1, 1, 1, 2, 2, 3, 8][below(rng, 7)] {
        let (index, other) = (below(rng, input.len()), below(rng, input.len()));
        match below(rng, 16) {
            0 if input.len() > 1 => _ = input.remove(index),
            1 if input.len() < MAX_PIECES => input.insert(index, input[other].clone()),
            2 => input.swap(index, other),
            _ => {
                let donor = input[other].clone();
                mutate_piece(rng, &mut input[index], &donor, words);
                input[index].truncate(MAX_PIECE_BYTES);
            }
        }
    }
    if input == *parent { mutant(rng, parent, words) } else { input }
}

fn mutate_piece(rng: &mut ChaCha8Rng, piece: &mut Vec<u8>, donor: &[u8], words: &[&str]) {
    if piece.is_empty() {
        return piece.push(rng.random());
    }
    let at = below(rng, piece.len());
    let span = at..piece.len().min(at + 1 + below(rng, 8));
    match below(rng, if words.is_empty() { 14 } else { 28 }) {
        0 | 1 => piece[at] ^= 1 << below(rng, 8),
        2 => piece[at] = rng.random(),
        3 | 4 => piece[at] = piece[at].wrapping_add_signed(rng.random_range(-3..=3)),
        5 => piece[at] = below(rng, 8) as u8,
        6..=8 => {
            let length = piece[at..].iter().position(|byte| byte & 0x80 == 0).map_or(0, |last| last + 1);
            piece.splice(at..at + length, edge_varint(rng));
        }
        9 => piece[span].fill(if rng.random() { 0 } else { 0xff }),
        10 => _ = piece.drain(span),
        11 => piece.truncate(at),
        12 => {
            let from = below(rng, donor.len() + 1);
            let length = below(rng, 32);
            let replaced = if rng.random() { span } else { at..at };
            piece.splice(replaced, donor[from..].iter().copied().take(length));
        }
        // Repeating a few bytes thousands of times is what finds unbounded nesting.
        13 => {
            let repeated = piece[span].repeat([1, 2, 16, 200, 8000][below(rng, 5)]);
            piece.splice(at..at, repeated);
        }
        14..=20 => _ = piece.splice(at..at, words[below(rng, words.len())].bytes()),
        _ => _ = piece.splice(span, words[below(rng, words.len())].bytes()),
    }
}

/// A varint at or next to a power of two at which something tends to break.
fn edge_varint(rng: &mut ChaCha8Rng) -> Vec<u8> {
    const POWERS: [u32; 17] = [0, 1, 7, 8, 16, 20, 24, 28, 31, 32, 48, 53, 62, 63, 64, 64, 127];
    let mut number = (1_u128 << POWERS[below(rng, POWERS.len())]).saturating_sub(below(rng, 3) as u128);
    let mut bytes = Vec::new();
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
    bytes
}
