//! Text that the user supplies is shortened here, before it is copied into every record that mentions it.

/// Of a longer name of a task, file or script, this many characters are kept from each end.
const NAME_END_CHARS: usize = 120;

pub fn short_name(name: &str) -> String {
    abridged(name, NAME_END_CHARS, "...")
}

/// Keeps so many characters of each end, and puts `gap` in place of the rest.
pub fn abridged(text: &str, end_chars: usize, gap: &str) -> String {
    let mut starts = text.char_indices().map(|(start, _)| start);
    match (starts.nth(end_chars), starts.nth_back(end_chars - 1)) {
        (Some(head), Some(tail)) => [&text[..head], gap, &text[tail..]].concat(),
        _ => text.to_owned(),
    }
}
