//! Reads the switches between rival designs from the environment. They go once they have been measured.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{env, process};

use rustix::fs::{FallocateFlags, fallocate};
use tenure_core::{RecipeFile, Rivals};

const BLOCK_BYTES: u64 = 4096;

pub fn choose() {
    let words = env::var("TENURE_RIVALS").unwrap_or_default();
    Rivals::choose(|| Rivals::parse(&words, || Box::new(Recipes::new())));
}

pub fn recipe_budget_bytes() -> Option<u64> {
    env::var("TENURE_RECIPE_BUDGET").ok()?.parse().ok()
}

/// Keeps the total of this node's downloads in a file, named for its process, in `TENURE_DOWNLOADS`.
pub fn count_download(bytes: u64) {
    static TOTAL: AtomicU64 = AtomicU64::new(0);
    static FILE: LazyLock<Option<File>> = LazyLock::new(|| {
        File::create(PathBuf::from(env::var_os("TENURE_DOWNLOADS")?).join(process::id().to_string())).ok()
    });
    if let Some(file) = &*FILE {
        let total = TOTAL.fetch_add(bytes, Ordering::Relaxed) + bytes;
        file.write_all_at(&total.to_le_bytes(), 0).expect("the count could not be written");
    }
}

struct Recipes {
    file: File,
    end: AtomicU64,
}

impl Recipes {
    fn new() -> Self {
        let path = env::temp_dir().join(format!("recipes-{}.spill", process::id()));
        let file = File::create_new(&path).expect("the file of recipes could not be made");
        Self { file, end: AtomicU64::new(0) }
    }
}

impl RecipeFile for Recipes {
    fn write(&self, bytes: &[u8]) -> u64 {
        let offset = self.end.fetch_add(blocks(bytes.len()), Ordering::Relaxed);
        self.file.write_all_at(bytes, offset).expect("recipes could not be written");
        offset
    }

    fn read(&self, offset: u64, len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        self.file.read_exact_at(&mut bytes, offset).expect("recipes could not be read");
        bytes
    }

    fn free(&self, offset: u64, len: usize) {
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        fallocate(&self.file, punch, offset, blocks(len)).expect("recipes could not be freed");
    }
}

fn blocks(len: usize) -> u64 {
    (len as u64).next_multiple_of(BLOCK_BYTES)
}
