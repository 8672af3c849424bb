//! Values in terms of slots, as the compiler works them out. Each operation gives `None` if its result has no such
//! form, or is too large.

use num_integer::Integer;
use smallvec::SmallVec;

/// The exact fractions of a formula must not overflow where its line does not. They count in millimetres, and are
/// scaled once more to be rounded, which leaves this much of their 127 bits.
const MOST_WIDE: u128 = 1 << 105;

/// A slot times a factor.
#[derive(Clone, Copy, Default)]
pub(super) struct Share {
    pub slot: u32,
    pub factor: i64,
    /// The slot never holds more than this, either way.
    pub reach: i64,
}

/// `(Σ shares + constant) / denominator` micrometres, with a positive denominator.
#[derive(Clone)]
pub(super) struct Affine {
    pub shares: SmallVec<[Share; 2]>,
    pub constant: i64,
    pub denominator: i64,
}

impl Affine {
    /// The most that its numerator can be, either way.
    fn reach(&self) -> Option<u128> {
        let mut shares =
            self.shares.iter().map(|it| (i128::from(it.factor) * i128::from(it.reach)).unsigned_abs());
        shares.try_fold(self.constant.unsigned_abs().into(), u128::checked_add)
    }

    pub fn fixed(constant: i64) -> Self {
        Self { shares: SmallVec::new(), constant, denominator: 1 }
    }

    #[inline]
    pub fn add_share(&mut self, share: Share) -> Option<()> {
        match self.shares.iter_mut().find(|other| other.slot == share.slot) {
            Some(other) => other.factor = other.factor.checked_add(share.factor)?,
            None if share.slot != 0 => self.shares.push(share),
            None => {}
        }
        Some(())
    }

    /// Multiplies the numerator and the denominator. The latter's factor is positive.
    #[inline]
    pub fn scale(&mut self, above: i64, below: i64) -> Option<()> {
        for share in &mut self.shares {
            share.factor = share.factor.checked_mul(above)?;
        }
        self.constant = self.constant.checked_mul(above)?;
        self.denominator = self.denominator.checked_mul(below)?;
        Some(())
    }

    pub fn times(mut self, numerator: i64, denominator: i64) -> Option<Self> {
        self.scale(numerator.checked_mul(denominator.signum())?, denominator.checked_abs()?)?;
        (self.denominator != 0).then_some(())?;
        let factors = self.shares.iter().map(|share| share.factor).chain([self.constant]);
        let common = factors.fold(self.denominator, |common, factor| common.gcd(&factor));
        self.shares.iter_mut().for_each(|share| share.factor /= common);
        (self.constant, self.denominator) = (self.constant / common, self.denominator / common);
        Some(self)
    }

    /// Gives two the same denominator.
    pub fn align(&mut self, other: &mut Self) -> Option<()> {
        if self.denominator != other.denominator {
            let common = self.denominator.gcd(&other.denominator);
            let (own, others) = (other.denominator / common, self.denominator / common);
            self.scale(own, own)?;
            other.scale(others, others)?;
        }
        Some(())
    }

    pub fn plus(mut self, mut other: Self) -> Option<Self> {
        self.align(&mut other)?;
        self.constant = self.constant.checked_add(other.constant)?;
        other.shares.into_iter().try_for_each(|share| self.add_share(share))?;
        Some(self)
    }
}

/// `scale × Π above / below` micrometres, where only the numerators of those count.
pub(super) struct Ratio {
    /// It has no shares.
    pub scale: Affine,
    /// One or two.
    pub above: Vec<Affine>,
    pub below: Option<Affine>,
}

/// An affine value, and perhaps a ratio that is added to it.
pub(super) struct Value {
    pub affine: Affine,
    pub ratio: Option<Box<Ratio>>,
}

impl From<Affine> for Value {
    fn from(affine: Affine) -> Self {
        Self { affine, ratio: None }
    }
}

impl Value {
    pub fn into_affine(self) -> Option<Affine> {
        self.ratio.is_none().then_some(self.affine)
    }

    fn is_fixed(&self) -> bool {
        self.ratio.is_none() && self.affine.shares.is_empty()
    }

    pub fn plus(mut self, mut other: Self) -> Option<Self> {
        if other.ratio.is_some() {
            std::mem::swap(&mut self, &mut other);
        }
        let mut other = other.into_affine()?;
        self.affine.align(&mut other)?;
        self.check(&self.affine)?;
        self.check(&other)?;
        Self { affine: self.affine.plus(other)?, ..self }.checked()
    }

    pub fn scaled(mut self, numerator: i64, denominator: i64) -> Option<Self> {
        if let Some(ratio) = &mut self.ratio {
            ratio.scale = ratio.scale.clone().times(numerator, denominator)?;
        }
        Self { affine: self.affine.times(numerator, denominator)?, ..self }.checked()
    }

    /// A factor counts in millimetres.
    pub fn times(mut self, mut other: Self) -> Option<Self> {
        if self.is_fixed() || other.ratio.is_some() {
            std::mem::swap(&mut self, &mut other);
        }
        let other = other.into_affine()?;
        let denominator = other.denominator.checked_mul(1_000)?;
        if other.shares.is_empty() {
            return self.scaled(other.constant, denominator);
        }
        let mut ratio = self.into_ratio().filter(|ratio| ratio.above.len() < 2)?;
        ratio.above.push(other);
        Self { affine: Affine::fixed(0), ratio: Some(ratio) }.scaled(1, denominator)
    }

    pub fn over(self, other: Self) -> Option<Self> {
        let other = other.into_affine()?;
        let numerator = other.denominator.checked_mul(1_000)?;
        if other.shares.is_empty() {
            return self.scaled(numerator, other.constant);
        }
        let mut ratio = self.into_ratio().filter(|ratio| ratio.below.is_none())?;
        ratio.below = Some(other);
        Self { affine: Affine::fixed(0), ratio: Some(ratio) }.scaled(numerator, 1)
    }

    fn into_ratio(self) -> Option<Box<Ratio>> {
        if self.ratio.is_some() {
            return self.ratio.filter(|_| self.affine.shares.is_empty() && self.affine.constant == 0);
        }
        let scale = Affine { denominator: self.affine.denominator, ..Affine::fixed(1) };
        Some(Box::new(Ratio { scale, above: vec![self.affine], below: None }))
    }

    fn checked(self) -> Option<Self> {
        self.check(&self.affine).map(|()| self)
    }

    /// Whether an affine value and the ratio, if there is one, are within [`MOST_WIDE`] over one denominator.
    #[inline]
    fn check(&self, affine: &Affine) -> Option<()> {
        let Some(ratio) = &self.ratio else { return Some(()) };
        let times = |product: u128, factor: &Affine| product.checked_mul(factor.reach()?.max(1));
        let below = ratio.below.iter().try_fold(ratio.scale.denominator as u128, times)?;
        let above = ratio.above.iter().chain([&ratio.scale]).try_fold(affine.denominator as u128, times)?;
        let products = [above, times(below, affine)?, below.checked_mul(affine.denominator as u128)?];
        products.iter().all(|&product| product < MOST_WIDE).then_some(())
    }
}
