//! Bytes written as their difference from others that are laid out alike.
//!
//! ```text
//! difference = length run*
//! run        = same:5,changed:3 byte*      or 0, and then all the remaining bytes
//! ```

const MAX_SAME: usize = 31;
const MAX_CHANGED: usize = 7;

/// Appends the runs that turn `last` into `new`. The caller writes the length.
pub fn put_runs(out: &mut Vec<u8>, last: &[u8], new: &[u8]) {
    let mut at = 0;
    while at < new.len().min(last.len()) {
        let same =
            new[at..].iter().zip(&last[at..]).take(MAX_SAME).take_while(|(new, old)| new == old).count();
        let from = at + same;
        let kept = new[from..].iter().zip(&last[from..]).take(MAX_CHANGED).position(|(new, old)| new == old);
        let changed = kept.unwrap_or(MAX_CHANGED.min(new.len() - from));
        out.push((same << 3 | changed) as u8);
        out.extend_from_slice(&new[from..from + changed]);
        at = from + changed;
    }
    if at < new.len() {
        out.push(0);
        out.extend_from_slice(&new[at..]);
    }
}

/// Reads runs, and applies them to the last bytes, which have been given the new length.
pub fn take_runs(input: &mut &[u8], bytes: &mut [u8]) -> Option<()> {
    let mut at = 0;
    while at < bytes.len() {
        let run = usize::from(*input.split_off_first()?);
        let (same, changed) = if run == 0 { (0, bytes.len() - at) } else { (run >> 3, run & MAX_CHANGED) };
        at += same + changed;
        bytes.get_mut(at - changed..at)?.copy_from_slice(input.split_off(..changed)?);
    }
    Some(())
}
