//! Switches between rival designs, so that one build can measure them all. They go once that is done.

use std::sync::OnceLock;

static CHOSEN: OnceLock<Rivals> = OnceLock::new();

/// Every node of a cluster must choose alike.
#[derive(Default)]
pub struct Rivals {
    /// Runners ask for work, and nothing is pushed but a probe.
    pub pull: bool,
    /// How far ahead a runner asks, if not the usual.
    pub pull_horizon_us: Option<u64>,
    pub no_followers: bool,
    pub no_lines: bool,
    pub keep_output: bool,
    pub keep_input: bool,
    /// Lineage is only ever cut.
    pub no_packs: bool,
    /// Recipes beyond the budget go here, and lineage is not cut...
    pub recipe_file: Option<Box<dyn RecipeFile>>,
    /// ...or only where a history is long.
    pub cut_long: bool,
    /// The shortest history that counts as long, so that a small budget does not make short chains long.
    pub least_long_bytes: u64,
}

/// It blocks, which flatters it: as effects, each read would also cost a turn of the loop.
pub trait RecipeFile: Send + Sync {
    /// Returns the offset.
    fn write(&self, bytes: &[u8]) -> u64;
    fn read(&self, offset: u64, len: usize) -> Vec<u8>;
    fn free(&self, offset: u64, len: usize);
}

impl Rivals {
    /// From words with commas between them.
    pub fn parse(words: &str, recipe_file: impl FnOnce() -> Box<dyn RecipeFile>) -> Self {
        let has = |word| words.split(',').any(|each| each == word);
        Self {
            pull: has("pull"),
            pull_horizon_us: words.split(',').find_map(|word| word.strip_prefix("horizon=")?.parse().ok()),
            no_followers: has("no-followers"),
            no_lines: has("no-lines"),
            keep_output: has("keep-output"),
            no_packs: has("no-packs"),
            keep_input: has("keep-input"),
            least_long_bytes: if has("scaled") { 128 << 10 } else { 0 },
            cut_long: has("cut-long"),
            recipe_file: has("disk-recipes").then(recipe_file),
        }
    }

    /// Only the first choice in a process counts, and only before its first node is made.
    pub fn choose(choice: impl FnOnce() -> Self) {
        CHOSEN.get_or_init(choice);
    }
}

pub(crate) fn chosen() -> &'static Rivals {
    CHOSEN.get_or_init(Rivals::default)
}
