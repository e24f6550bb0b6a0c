//! A scan's words again, with neighbours joined, so that vector instructions compare them with a third of the loads.

use std::ptr;

use super::layout::WORD;

const WORDS_PER_BLOCK: usize = 4;

/// Adjacent words with the values that they had.
struct Block<const WORDS: usize> {
    address: usize,
    known: [u64; WORDS],
}

#[derive(Default)]
pub struct Blocks {
    wide: Vec<Block<WORDS_PER_BLOCK>>,
    single: Vec<Block<1>>,
}

impl Blocks {
    /// `words` are addresses with their values. The blocks cover just those, and the last of a run may overlap another.
    pub fn of(words: &[(usize, u64)]) -> Self {
        let mut blocks = Self::default();
        for run in words.chunk_by(|one, next| one.0 + WORD == next.0) {
            let (whole, rest) = run.as_chunks();
            blocks.wide.extend(whole.iter().map(Block::of));
            match run.last_chunk().filter(|_| rest.len() > 1) {
                Some(last) => blocks.wide.push(Block::of(last)),
                None => blocks.single.extend(rest.iter().map(|&it| Block::of(&[it]))),
            }
        }
        blocks
    }

    pub fn count(&self) -> usize {
        self.wide.len() + self.single.len()
    }

    /// # Safety
    /// All the words are still allocated.
    pub unsafe fn are_unchanged(&self) -> bool {
        // SAFETY: the caller vouches for it.
        unsafe { Block::are_unchanged(&self.wide) && Block::are_unchanged(&self.single) }
    }
}

impl<const WORDS: usize> Block<WORDS> {
    fn of(words: &[(usize, u64); WORDS]) -> Self {
        Self { address: words[0].0, known: words.map(|it| it.1) }
    }

    /// It has no branch on the values, which lets the processor fetch many at once.
    unsafe fn are_unchanged(blocks: &[Self]) -> bool {
        let mut differences = [0; WORDS];
        for Self { address, known } in blocks {
            // SAFETY: the caller vouches for it.
            let now = unsafe { *ptr::with_exposed_provenance::<[u64; WORDS]>(*address) };
            differences = std::array::from_fn(|at| differences[at] | (now[at] ^ known[at]));
        }
        differences == [0; WORDS]
    }
}
