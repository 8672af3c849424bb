//! Fractions and rounding equal plain arithmetic in integers of any size. The reference solver shares both with the
//! real one, so comparing the two says nothing about them.

use num_bigint::BigInt;
use num_integer::Integer;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::Fraction;
use crate::number::round;

/// A numerator, and a positive denominator.
type Plain = (BigInt, BigInt);

/// Any number that a fraction can hold, most often a small one or one beside a limit.
fn number(random: &mut ChaCha8Rng) -> i128 {
    let magnitude = match random.random_range(0..5) {
        0 => random.random_range(0..7),
        1 => 10i128.pow(random.random_range(0..39)),
        2 => (1 << [31, 32, 61, 62, 63, 64, 126].choose(random).unwrap()) + random.random_range(-2..3),
        3 => i128::MAX - random.random_range(0..3),
        _ => (random.random::<u128>() >> random.random_range(1..128)) as i128,
    };
    if random.random() { magnitude } else { -magnitude }
}

fn reduced((above, below): Plain) -> Plain {
    let divisor = above.gcd(&below);
    (above / &divisor, below / divisor)
}

fn fits(number: &BigInt) -> bool {
    number.bits() < 128
}

fn nearest((above, below): Plain) -> BigInt {
    (above * 2u8 + &below).div_floor(&(below * 2u8))
}

fn plain(fraction: Fraction) -> Plain {
    let (above, below) = fraction.lowest_terms();
    (above.into(), below.into())
}

/// In lowest terms, if 128 bits hold that.
fn held(exact: Plain) -> Option<Plain> {
    Some(reduced(exact)).filter(|(above, below)| fits(above) && fits(below))
}

/// A sum needs room for both terms over their least common denominator.
fn sum((a, b): &Plain, (c, d): &Plain) -> Option<Plain> {
    let below = b.lcm(d);
    let [first, second] = [a * &below / b, c * &below / d];
    let above = &first + &second;
    let has_room = [first, second].iter().all(|term| i128::try_from(term).is_ok());
    (has_room && fits(&above) && fits(&below)).then(|| reduced((above, below)))
}

#[test]
fn rounding_gives_the_nearest_integer_and_takes_a_tie_up() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    for _ in 0..50_000 {
        let (any, below) = (number(&mut random), number(&mut random).abs().max(1));
        let half = (any / below * below).saturating_add(below / 2);
        for above in [any, half - 1, half, half.saturating_add(1)] {
            assert_eq!(
                nearest((above.into(), below.into())),
                round(above, below).into(),
                "{above} / {below}"
            );
        }
    }
}

#[test]
fn fractions_are_exact_and_overflow_by_their_values_alone() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut earlier = None;
    for _ in 0..50_000 {
        let [fresh, second] = [(); 2].map(|()| {
            let (above, below) = (number(&mut random), number(&mut random).abs().max(1));
            let fraction = Fraction::new(above, below).unwrap();
            assert_eq!(plain(fraction), reduced((above.into(), below.into())));
            fraction
        });
        // A result is not in lowest terms, which must not change what comes of it.
        let first = earlier.unwrap_or(fresh);
        let (left, right) = (plain(first), plain(second));
        let ((a, b), (c, d)) = (&left, &right);
        let results = [first.plus(second), first.times(second), first.over(second)];
        let quotient = (*c != BigInt::ZERO).then(|| (a * d * c, b * c * c));
        let expected = [sum(&left, &right), held((a * c, b * d)), quotient.and_then(held)];
        assert_eq!(results.map(|it| it.map(plain)), expected, "{first:?} and {second:?}");

        let order = sum(&left, &(-c, d.clone())).map(|_| (a * d).cmp(&(c * b)));
        assert_eq!(first.compare(second), order, "{first:?} and {second:?}");
        let micrometres = held((a * 1000, b.clone())).and_then(|it| nearest(it).try_into().ok());
        assert_eq!(first.to_micrometres(), micrometres, "{first:?}");
        earlier = results[random.random_range(0..3)];
    }
}

#[test]
fn a_sum_at_the_lower_limit_is_reduced_like_one_beyond_it() {
    for above in [i128::MIN / 2, i128::MIN / 2 - 2] {
        let half = Fraction::new(above, 2).unwrap();
        assert_eq!(half.plus(half).map(Fraction::lowest_terms), Some((above, 1)));
    }
}
