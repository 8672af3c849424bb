//! Long loops that are also quick the first time in a browser.
//!
//! A browser optimises WebAssembly a function at a time, and uses the result only from the next call. A loop over a
//! whole layout would run to its end in the slow form, so its body goes in a function that is called many times.

const BATCH_ITEMS: usize = 256;

/// As [`Iterator::try_for_each`].
pub fn try_in_batches<T, E>(
    mut items: impl Iterator<Item = T>,
    mut body: impl FnMut(T) -> Result<(), E>,
) -> Result<(), E> {
    while batch(&mut items, &mut body)? {}
    Ok(())
}

/// As [`Iterator::for_each`].
pub fn in_batches<T>(items: impl Iterator<Item = T>, mut body: impl FnMut(T)) {
    let Ok(()) = try_in_batches(items, |item| {
        body(item);
        Ok::<_, std::convert::Infallible>(())
    });
}

/// Returns whether there may be more.
#[inline(never)]
fn batch<T, E>(
    items: &mut impl Iterator<Item = T>,
    body: &mut impl FnMut(T) -> Result<(), E>,
) -> Result<bool, E> {
    for _ in 0..BATCH_ITEMS {
        let Some(item) = items.next() else { return Ok(false) };
        body(item)?;
    }
    Ok(true)
}
