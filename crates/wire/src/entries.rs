//! Reading a journal: entries end to end, each a header and a body. A header starts with the body's length, least byte
//! first. The rest of it is the format's own checksums.

/// Takes the first entry's body, if that is whole and its header shows it to be sound. Otherwise `bytes`
/// stay as they are. The length takes `length_bytes`, of which there are at most 8.
pub fn take_entry<'a, const HEADER_BYTES: usize>(
    bytes: &mut &'a [u8],
    length_bytes: usize,
    is_sound: impl FnOnce(&[u8; HEADER_BYTES], &[u8]) -> bool,
) -> Option<&'a [u8]> {
    let (header, rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
    let length = header[..length_bytes].iter().rfold(0, |length, &byte| length << 8 | u64::from(byte));
    let (body, rest) = rest.split_at_checked(length.try_into().ok()?)?;
    is_sound(header, body).then(|| {
        *bytes = rest;
        body
    })
}
